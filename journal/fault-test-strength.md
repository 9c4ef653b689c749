# Checks that could not fail

A review of the release found fault tests that had been weakened until they passed, and checks that no run could fail.
This file records what was restored, and how each check became strict without failing on a machine that stalls.
All runs here are on 4 cores of a shared machine, and their times are not benchmark results.

## The rate checks

A real bug made 218 calls in a second at a limit of 200. The harness allowed up to 400 and the audit 300. Both were loose for one reason: the limit
applies to writes, and a mock that stalls logs its waiting requests together. Correct runs had shown 366 arrivals in a second.

| Option | Why not |
|---|---|
| A strict window on the logged times | Fails at any stall of the mock |
| Treat a gap in the log as a stall | The real bug is also a gap and then a burst |
| The node sends its write time in a header | The system would report on itself, and older builds lack the header |
| The kernel's receive time | Node.js has no interface to it |
| **The mock measures its stalls with a 5 ms timer** | Chosen |

Each request has an interval in which it was written: from 20 ms, or the start of a stall, before its logged time. A window counts only the intervals that it contains.
The allowance is 3 calls, for the permit that each paused node may keep. An even 208 a second is reported, and so is 201 a second for 10 s.
In `bench backlog --streams 5000 --seconds 30`, the busiest window then had exactly 200 requests, with 3.1 s of recorded stalls. Beside another cluster
it also had 200, but with 36 s of stalls in 90 s. The check is weak during those, so reports have `provider_stall_ms`.
It does not see a delay in a real network, nor a node that is descheduled between its permit and its write.

## Fault runs

| Defect | Now |
|---|---|
| A missed recovery skipped the checker, and the load was never recorded | The run checks its history anyway |
| The deadline of 120 s was compared only between waits of 15 s, so 131 s passed | A probe counts only if it ends in time |
| The limit on expiries was off, because half of the load has TTLs that are meant to pass | It applies to the other half, outside outages |
| One unreadable stream skipped the providers' log and the search for lost events | Both run on what was read. Duplicate effects need no stream |
| A probe's read that got 404 counted as refused | `UNEXPECTED_REPLY` |
| A run without an acknowledged event or an answered read passed | `EMPTY_RUN` |
| A `--kill-command` that killed nothing gave an excellent `resume_p99_ms` | The benchmark fails unless the workers are replaced |

With all faults on, outages cover almost the whole run, so the load now continues for 15 s after the recovery. In seeds 1 to 3, at 100 events/s for 30 s,
0 of 245, 1 of 264 and 0 of 420 obligations outside the outages expired.

The audit's recorder resolves one kind of doubt as an operator, and its report counted those outcomes with the system's own. They are now under
`not_settled_by_system`, with the obligations that waited behind them. They are no violation: a provider with only keys gives no proof after a rejection.

## Benchmarks

- `scale` had dropped unprocessed events from its backlog, because the polled outcome count was about 0.4 s old. The due events are now counted at the sample's time instead.
  The old rule took the larger of two overlapping parts of the backlog, and `throughput` did the same. Both now use the whole.
- `node-kill` probes until no leader has moved for 6 s. Only the moved partitions count, or else any collection in those 6 s would set the figure.
- `node.aot` stayed in the distribution after some scenarios and changed the others. Deleting it would remove a user's cache, and another build's directory may be
  read-only, so each command works on a copy. Nodes have no cache by default, so `full-restart` now runs without one.
- A node has no endpoint for its clock, and a measurement has to work on older builds. So the harness compares the `committed_at` of probe events with their acknowledgements.
  That bound includes the commit latency: 14 and 28 ms on one busy machine with TLS. It would also excuse a node that backdated every event, hence the cap of 500 ms.

## Restored tests

| Test | Restored |
|---|---|
| Two vendor scenarios | Three nodes, a `call_timeout` of 2 s, and the wait for balanced leaders |
| Two scenarios with a late request | A second send only after the mock has logged that it discarded the first |
| The timer across a restart | 5 s. A first event now warms up the cluster, and the processes stay down until the timer is due, which the first version left to chance |
| `BadProcessorIT`, `ProcessorDeployIT` | An event timeout of 3 s |
| `HarnessIT` | 417 events/s in the demo and in the storm |
| `FairnessTest` | 0.4 s in the three older cases |
| `UnpinnedLeaderTest` | New: the four tests that suspend the election timeout, with it running |

All passed at the first attempt, without a change to the system.
`surety demo --seconds=30` on 2 cores expired 18, 21, 25 and 43 of about 6,250 obligations, where the limit is 312. Under
[stall.py](experiments/flaky-tests/stall.py) with a mean interval of 10 s it expired 159 and 205, so a slower machine can still fail it.

In three runs of `node-kill` on 2 cores, the pause of a later transfer exceeded the failover's p99 each time: 1,081, 934 and 1,584 ms against 899, 910 and 941.

## Oversubscribed cores

[oversubscribed-chaos.sh](experiments/recovery-tuning/oversubscribed-chaos.sh) recreates the overload in which [seed 1 failed](recovery-tuning.md#recovery-on-oversubscribed-cores).
Each row is one attempt on 4 cores with 4 busy loops, with JRaft.

| Seeds at once | Longest recovery, s | Expired outside an outage | Result |
|---|---|---|---|
| 1, 2 | 50, 95 | 2.0%, 0.4% | Passed |
| 1, 2, 3 | Over 120 in each | 8.5%, no such obligation, 8.9% | **`NO_RECOVERY` in all three, and `TOO_MANY_EXPIRED` in seeds 1 and 3** |

Each failure ended with "reports a partition without a leader". The checker now ran on those histories, and found no other violation.
