# Tokens, TLS and the console's access

## Scoped tokens
| Option | Verdict |
|---|---|
| Signed tokens (JWT) | Need no lookup, but revocation needs a replicated list anyway, and each request pays for a signature |
| Client certificates | Not usable from the console or a plain `curl`, and scopes still need a table |
| **Random secrets whose SHA-256 is in the metadata group** | Chosen: one hash and one map lookup for each request |

A secret has 256 random bits, so a slow password hash would add nothing. A tail or a worker connection outlives its
request, so each is registered with its secret's digest and is closed when that leaves the table or expires.

A client treats 401 as final. A node that is catching up may lack a valid token's record, so while it is not ready it
answers an unknown token with 503.

## Stream prefixes
The router checks the prefix against the path's stream or obligation id, and refuses a limited token on every other route
unless the route opts in. A new route is therefore closed by default.

A listing's position is a storage key, which contains a stream's name. As a plain page token it would have shown a limited
client the names that the filter had just removed, and let any client choose where a scan starts. Page tokens are sealed
with AES-GCM, under a key derived from the cluster id and the listing. Only unlimited tokens can read the cluster id. The
root token was the other candidate, but its rotation would have broken listings in progress.

## Rotating the root token
The root token also authenticates nodes to each other, so it cannot live in the metadata group. The first idea was a
separate peer secret: one more file, which would itself need a rotation. Instead the file may have several lines. Everyone
presents the first and accepts all, which allows a rotation in three steps without a restart.

## The console
Its files are public and hold no data. The token is typed into the page and kept in session storage, so there is no cookie
and no request forgery. `EventSource` cannot send a header, so the page polls instead of putting the token into a URL.
The content security policy requires Trusted Types and allows no policy, so any assignment of a string as HTML throws.

A browser resolves `.` and `..` even when they are percent-encoded: `/v1/streams/./events` would have shown the stream
named `events`. The console refuses these two names.
