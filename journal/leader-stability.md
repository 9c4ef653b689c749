# Leaders on a slow network

In [the audit](audit.md#what-run-13-found), leaders were unstable under load from a round trip R of 300 ms. The guess was JRaft's quorum check: a leader steps down unless a majority has
answered a request that it sent within its lease of 900 ms, and the newest such request can be 2 R plus the heartbeat interval of 200 ms old.

**The check is the cause, but the formula explains only idle groups, above 350 ms.** At 300 ms it gives 800 ms, and idle leaders stay. They fall in a burst, when
heartbeats wait behind entries on the shared connection: an empty request then took 1.2 to 1.4 s. Presumably TCP's congestion window is still growing; it was not sampled. No code changed.

## The experiment

[leader-stability/run.sh](experiments/leader-stability/run.sh) runs the `raft` module alone, with 12 groups on three nodes, and delays IP packets, so that TCP (BBR) sees the round trip.
Each leader is idle for 10 s, keeps one entry of 2 KiB in flight for 8 s, and then one of 256 KiB for 12 s. `timeouts.patch` makes the lease and the heartbeat's timeout of 500 ms
adjustable. Two or three runs shared 3 cores. Each cell has three runs.

| R | Variant | Step-downs: idle | 2 KiB | 256 KiB | Slowest empty request at 256 KiB, s |
|---|---|---|---|---|---|
| 200 ms | Unchanged | 0, 0, 0 | 0, 0, 0 | 0, 0, 3 | 0.7, 0.7, 0.9 |
| | Lease and timeout of 3 s | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0.8, 1.0, 1.0 |
| 300 ms | Unchanged | 0, 0, 0 | 0, 0, 0 | 11, 4, 9 | 1.2, 1.3, 1.4 |
| | Timeout of 3 s | 0, 0, 0 | 0, 0, 0 | 4, 4, 1 | 0.9, 1.3, 1.2 |
| | Lease of 3 s | 0, 0, 0 | 0, 0, 0 | 2, 0, 0 | 3.9, 1.2, 1.2 |
| | Both | 0, 0, 0 | 0, 0, 0 | 0, 3, 0 | 1.1, 1.4, 1.5 |
| 400 ms | Unchanged | 12, 23, 7 | 0, 1, 1 | 12, 19, 12 | 1.7, 1.5, 1.3 |
| | Timeout of 3 s | 4, 7, 14 | 0, 0, 0 | 12, 13, 12 | 1.9, 2.2, 1.9 |
| | Lease of 3 s | 0, 0, 0 | 0, 0, 0 | 2, 2, 3 | 1.7, 1.8, 2.0 |
| | Both | 0, 0, 0 | 0, 0, 0 | 2, 0, 0 | 1.6, 1.6, 1.9 |

With the lease of 900 ms, the quorum check caused all 269 step-downs, start-up included. With 3 s it caused none: the remaining 14 were followers' elections.
An earlier run of the unchanged code at each R had 5, 13 and 13 step-downs in the burst.

## Why the lease stays

No read relies on the lease, so a longer one is safe. But the same check moves leaders away from a node whose own link is slow. With 600 ms on one node's connections only:

| Variant | Leaders left on that node before the burst | KiB committed in the 2 KiB phase |
|---|---|---|
| Unchanged | 0, 0, 0 | 3,840 each time |
| Lease of 3 s | 0, 0, 0, but **replaced 2.0 s later** | 3,840 each time |
| Lease and timeout of 3 s | **3, 7, 5** | 2,958, 1,782, 2,356 |

The 2.0 s are from two pairs of runs that started together. In the third, the unchanged node led nothing when its delay began.

A longer lease thus slows a failover to help a network that is outside the documented limit. A second connection for heartbeats and votes should remove the step-downs in
bursts at no such cost, up to 350 ms. It was not built: it changes the peer protocol, and the rule that a closed connection starts an election.
