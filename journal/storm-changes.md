# The changes to the deploy storm, one by one

[The storm is bound by CPU](where-the-time-goes.md), so each change is judged by CPU time. Runs of one build differed by up to 45% between minutes on the same
32-vCPU virtual machine, so a single run shows only a large effect. Every checked run had zero violations.

## Result
An otherwise idle machine, the same harness for both builds, in this order. The build also has the changes to the data path, the dispatcher and the scheduler.
"Eager" adds `-XX:Tier3DelayOn=1000 -XX:Tier4LoadFeedback=1000 -XX:TieredCompileTaskTimeout=60000` to the nodes, so that C2 finishes a burst's queue afterwards.

| `deploy-production` | p99, ms | Slowest, ms | CPU s: nodes | workers |
|---|---|---|---|---|
| 0.3.0 | 5,673 | 5,698 | 45.5 | 18.0 |
| Eager | 3,097 | 3,262 | 24.4 | 9.6 |
| **Default** | **2,969** | 3,004 | 24.0 | 9.2 |
| 0.3.0 | 4,863 | 4,901 | 39.3 | 15.8 |
| Eager | 2,744 | 2,768 | 22.1 | 8.4 |
| 0.3.0 | 4,745 | 4,794 | 37.8 | 15.7 |
| Eager | 2,756 | 2,777 | 22.0 | 8.5 |
| Eager, `--state-change whole` | 3,612 | 3,652 | 29.6 | 9.1 |

The medians' ratio is **0.57, which misses the floor of 0.55**. The eager flags did not beat the default beside them, and were not kept, so the default has only one run.
0.3.0 was not run with `--state-change whole`. Against its plain runs, which are no more work, that row is 0.74 to 0.76.

### What stands between this and 1 s
One second allows 12 CPU seconds, which is about what [the minimal cluster](where-the-time-goes.md#the-limit) uses. The default run, until 90% had resumed:

| Threads | CPU s | |
|---|---|---|
| Nodes' event loops | 15.3 | An earlier profile was flat. Each stream needs about six point reads, two HTTPS exchanges and three or four commands, each with protobuf builders |
| Workers' carriers | 4.4 | Half is the codec, without the optimizing compiler |
| Compilers | 3.8 | The workers are new, and the nodes under a minute old |
| Peer network, log and stores | 2.7 | |
| Workers' sockets and start | 2.3 | |
| Garbage collection | 2.0 | |
| Idle | 2.4 | |

The first effect comes after 0.8 s. Three fifths of the effects come in the last quarter of the time, so calls still lag behind commits, and such a call needs another read and command.

## The worker
[StormDriver](experiments/storm-changes/StormDriver.java) stands in for the nodes, and sends a new worker 17,000 of the storm's deliveries over TLS.
Medians of seven alternating runs, with 4 visible cores on a machine that was shared with builds.

| Variant | CPU ms | Kept |
|---|---|---|
| Jackson for everything | 6,490 | |
| [`PlainCodec`](plain-codec.md) for states | 4,940 | Yes |
| **And for event data and payloads** | **4,130** | Yes |
| That, but with the cache's method profiles | 4,280 | They stay off |
| Compiler threads that start on demand | 4,140 | No difference with 4 cores. All start at once, which [gained on 12](bugs/deploy-production-misses-promise-5.md) together with the rows around it |
| Without huge pages | 4,170, with 43,000 page faults instead of 18,000 | They stay on |
| Two carriers | 4,060 | No: within the noise, and the pool would need a ramp |
| A young generation of 192 MiB | 3,950 | No: it does not fit the small heaps that users set |

One TLS arena, the curve's table on a thread of its own, and training with P-256 were ported without a measurement of their own.
Copying a string before checking it for escapes, instead of `charAt`, gained nothing.
Netty's library is still unpacked at each start of a worker: a library path would replace the one that a processor's own native code needs.

## The nodes
| Change | Evidence |
|---|---|
| [State splices](state-splices.md) | Until 90% had resumed, the disk took 716 MiB instead of 2,369, and the loopback 705 instead of 1,251. One run each on the shared machine, where the nodes used 34 CPU s instead of 51, the first with a profiler and the second with more contention. On the quiet one, the same build's nodes used 39.3 s with `--state-change whole`, and 24.2 to 34.6 without |
| Handshakes back off on a busy loop | Handshakes took 1.3 s of the nodes' time in each profile. In one pair of clusters side by side, the event loops used 20.3 s instead of 21.3, and the mocks 6.3 instead of 7.5. In four later runs the mocks used 3.4 to 4.0. The p99 did not differ |
| Failing comparisons back off | They took 2.7% of the nodes' time with `--state-change whole`. Not measured again |

None of these was kept. Each is one run of `deploy-production`:

| Variant | p99, ms | C2, s | The default in the same series: p99; C2 |
|---|---|---|---|
| Queued compilations never expire (`TieredCompileTaskTimeout`) | 3,985 | 2.3 | 3,123 and 4,487; 2.0 and 2.6 |
| Niceness 10 for C2 and RocksDB's threads | 4,219 | 2.9 | The same |
| Workers that see 3 cores | 4,380 | 3.0 | The same |
| No branch profiles (`-C1ProfileBranches`) | 3,868 | 2.6 | 3,647 and 4,366; 2.7 and 2.3 |
| Half the inlining, and fewer loop passes | 4,104 | 2.0 | The same |
| Young generations of 1 GiB and 192 MiB, and promotion after one collection | 3,543 | 2.7 | The same. The nodes' collector took 0.7 s instead of 1.2, for 512 MiB more memory each |

## `full-restart`
Cold nodes use about 106 CPU seconds: 42 on the event loops, 32 in C2, 9 in C1 and 5 in the main threads. In a profile, 30% of the loops' time was followers applying entries
themselves, which includes the replay of the log since the last snapshot.

| Variant, without a start-up cache | p99, ms | Nodes' CPU s |
|---|---|---|
| 0.3.0 | 10,389 | 106 |
| This build | 10,812; 10,890 | 111; 108 |
| Only C1, which bounds what any compiler flag can gain | 8,442 | 78 |
| Niceness 10 for C2 | 13,570 | 140 |
| Less inlining, no branch profiles, and [followers that replay 6 s later](experiments/storm-changes/hold-replay.patch) | 10,261 | 103 |

With the cache and the eager flags, one run took 11,219 ms and 121 CPU s. The first append came after 2.9 s instead of 3.6 to 3.8, and the main threads used 3.2 s instead of 5 to 6,
but the event loops 51. The cache was not measured with the default flags. **The floor of 0.7 times 0.3.0 is missed.**

Three guesses were wrong:
- I expected a slower C2 to leave the cores to the event loops. But they then stay in profiled code, and took 74 s instead of 45.
- I expected the later replay to save its 16 s. It moved the median from 9.1 to 7.7 s, and hardly the p99. It would also delay a restarted node's first leadership.
- I believed that these runs used the new start-up cache. They did not: building it takes 11 CPU seconds on a busy machine, and the benchmark killed the nodes before it was ready.
  The benchmark now waits for it before its set-up.
