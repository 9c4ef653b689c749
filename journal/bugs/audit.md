# Bugs found by the audit

| Bug | Found by | Fix |
|---|---|---|
| A 429 promises that nothing was stored, but could follow a stored append. A node repeats an append whose leader did not answer, and passed on the next leader's overload refusal. A client that then gave up, or sent the request under a new id, got an effect that it did not expect | Reading the router against the status table of `docs/reference/http-api.md`; reproduced in `PartitionRouterTest` | 503 once an earlier attempt may be stored |
| Any process with another boot id counted as proof that a sender had stopped. A machine that was suspended between its lease check and its write, replaced under the same node id and then woken, duplicated an effect or caused an expired one | Reading `Partition.hasStopped`; reproduced by the simulation's machine replacement, and kept as the mutant `REPLACEMENT_STOPS_SENDER` | Only a [real proof of exit](../sender-exit.md) counts. Otherwise the attempt waits `max_sender_pause` |
| At a provider with only keys, an obligation that was overdue and then rejected while in doubt was resent every 5 s until its key window closed. The first withdrawal kept its cause, so R6 still applied | Run 3: 121 requests in 7 minutes; reproduced in `ObligationTest` | `invalid` replaces the cause `deadline`. The doubt stays, as after any other rejection |

## Revoking a new token on another node answered 404

The recorder created a token and revoked it at once on a random node, with no fault. That node decided from its own copy of the metadata, which
did not have the token yet, so the token stayed valid. The route now commits a command that changes nothing, and decides from its result.
`TokenRevocationTest` expects 503, not 404, from a node without a quorum.
