# Hedging and batching in the Java client

## Silent nodes
A machine that vanished without closing its connections held appends for the client's 10 s timeout, and tails for 15 s. Forwarding nodes needed no change:
they already forget a leader that is silent for a second, and repeat its calls.

| Trigger for a copy | Verdict |
|---|---|
| A shorter timeout | Not built. An overloaded cluster would get every request again |
| A latency percentile, with a budget of copies | Not built. A lost node needs copies of a third of the requests, and a budget that large amplifies an overload |
| **The node answers nothing, is not ready, or was deposed** | Chosen. One probe serves all waiting requests, and a busy node still answers some |

A stopped node forwards the copies in its sockets when it resumes. So an operator's change is never hedged: a late pause could undo a resume. It also showed a wrong
assumption of the release, that every 409 applies to all copies. A stream can still reach an `expected_offset` that is ahead of it, so that refusal now says that the append may have taken effect.

One shortened `gray-failure` run (`--faults freeze --rate 1000 --seconds 10`, everything on one 8-core virtual machine) had no violation. The slowest effect took 3,263 ms
with the metadata leader frozen, and 1,073 ms otherwise. The other faults and the full rate were not run.

## Batching across streams
A linger timer would add latency at low load, so a request is shared only while a window of two is full. The window is for each partition, not for each node: a response waits for its
slowest append, and a partition without a leader would delay the others. That costs batch size.

`bench throughput` at fixed rates on one 8-core virtual machine, five cores for the cluster. **One run each**, without violations; the two rates are different builds.

| Events/s | Sender | Events a cluster CPU second | Append p50, p99 in ms | Sender's CPU seconds |
|---|---|---|---|---|
| 8,000 for 20 s | One event a request | 1,904 | 19, 400 | 11 |
| | Java client | 1,961 | 44, 376 | 34 |
| 11,000 for 25 s | One event a request | 2,509 | 28, 291 | 16 |
| | Java client | 2,774 | 41, 499 | 35 |

The gains of 3% and 11% are within this host's noise. The client started cold, and used two to three times the CPU of the benchmark's own sender. The saturated rate and the latency at low load were not measured.
