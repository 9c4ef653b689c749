# Resolved credentials

## The problem
A Slack token for each of 60,000 customers meant 60,000 files on every node, and nothing renewed a token that lasts an hour.

## When to ask
| Option | Result |
|---|---|
| In the gateway, after the attempt is committed | The attempt and the archive's reservation must already name the account that they pin. An outage would also commit attempts that become doubts if the leader fails |
| Before the lane queues for a permit | Behind a rate limit the token expires in the queue, and the lane would lose its position for ever |
| **With the permit in hand, for up to 5 s** | Chosen. An account whose resolver fails or is slow waits without a permit |

The first version took a new permit as soon as the 5 s were over, so a hanging resolver held permits without end. `CredentialGateTest` found that.

The gateway still waits for a token that has expired since the decision, and for that of a cleanup call.

## Other decisions
- A hash of `account_id` takes the place of the hash of a secret. So pins, reservations, repins and restores needed no new stored field.
- The first 401 has the scope of one call. Pausing the account until a probe would make each early revocation an incident. Only the rejection of the replacement pauses it.
- A token is not used past `cache_ttl` during an outage, although it may be valid: that setting is how a user bounds a revocation.
- Errors never quote a reply, nor an exception's message that could: a malformed status line can be the token.
- The queue of requests is first in, first out, apart from retries. A stream with very many accounts can delay another's first token. That is not measured.

## Measurements
`experiments/rest-providers/measure.mjs`, with one node limited to 4 processors, on a shared machine at a load average above 100.

| Run | Result |
|---|---|
| 60,000 new accounts with one call each, from a cold JVM | 25 s, 60,000 requests to the resolver, 0.76 CPU ms each |
| 10,000 calls with cached tokens, three rounds | 0.31, 0.34 and 0.34 CPU ms each, and no request |
| The same without a token | 0.25, 0.24 and 0.30 |

After `surety chaos --providers rest --seed 1 --duration 60s`, with two restores, no file of the run had a token. 168 had the `[redacted]` of a 401 that echoed one.
