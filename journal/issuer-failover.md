# Calls during the issuer's failover

## Problem
A new issuer waited for its predecessor's lease, and then assumed a full window: 1.5 to 1.7 s without a limited call. It cannot tell a dead predecessor from one that is cut off and still spends the whole limit.

## Options
Only the last was built. The others were rejected by reasoning.

| Option | Against |
|---|---|
| A fixed share for each node while there is no issuer | It has to stay unused at all other times, and a backlog now gets 99.7% of a limit |
| A ramp from the worst bunch that pacing allows | Still waits for the lease and over half a window |
| Nodes reuse their own slots without any issuer | Also covers the election, but every unclaimed slot then waits for that longer lease |
| **Nodes claim their slots from the next issuer** | A silent node's share is unused for up to 2 s, also when it was not the issuer |

Each request names a time on the node's own clock, up to which it releases its slots. The issuer reuses no later slot until it hears more, so those are provably the node's.
A claim is sent in the session's second request, after the new issuer's confirmation, so no network delay can make it look younger. It is valid only in the very next term.

## Result
Virtual time, a backlog on three nodes at 200/s. Before, the first 1.5 s after the election had no call.

| The issuer is | First call after the election | Calls in 1.5 s | Longest gap |
|---|---|---|---|
| Killed | 0.10 s | 169 | 0.14 s |
| Transferred | 0.13 s | 241 | 0.17 s |
| Paused, or cut off | 0.10 s, 0.13 s | 205, 200 | 0.48 s |

Of five mutants, the random failovers missed the one that accepts a claim across two terms. It needs a direct test. The first two versions of that test missed it too:
they re-elected the first issuer, and a node whose issuer keeps its id waits for the timeout of its request before it opens a session.

Calls still stop from the end of a silent issuer's lease to the election, about 0.7 s. Claims give only the previous rate, so a backlog waits for the full limit as before.
