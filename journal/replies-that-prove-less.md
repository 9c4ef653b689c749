# Replies that prove less than they seemed to

**Problem.** Thirty bugs of 0.4.0 in effects and connectors shared three mistakes. A 2xx that proves nothing was stored as a running job. A reply that names neither the key nor the account counted as proof of both. A repin moved more than the operator had confirmed. Nothing here was benchmarked.

## Facts travel in the evidence
The leader sets `unconfirmed` and `reports_state` on evidence only once feature version 4 is committed. The pure rules read those fields and need no version, and old entries apply as before.

For the lane's hold, a flag in the contract lost. A stored provider would lack it until its next `apply`, and it would hold the lanes of the provider's keyed operations too.

## A repin is checked, not merged
Keeping the pinned request and taking the rest from the new settings needs a merge for each connector. The leader instead builds the request under both settings and compares them, which also covers `payload_pointer`, `namespace` and users' connectors. Constant headers may change, since a retired API version would otherwise leave no remedy.

`providers repin` groups by what would be replaced, and not by the pinned version. So one changed `url` is one group for any number of accounts, and each replaced secret is its own.

## Secrets that this process never had
Abridging every result after a failover lost: it destroys results, and the short fields that remain can have the token. A digest has 16 bits of length, 16 of a rolling checksum and 32 of a hash. The search is linear, and once it has found the token, the usual redaction handles every encoding.

## Progress in the exploration
In each state in which the head's requests are lost and the provider answers, some step other than a lookup must be possible if the table in `docs/guarantees.md` promises an outcome. The check is existential over the leader's observations, so it finds a rule that never allows the step, and no wrong delay. Those have tests on the virtual clock.
