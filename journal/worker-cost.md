# What the workers and the JVMs cost in a storm

## Problem
At `4039806d`, the two workers of `deploy-production` used 9 CPU seconds, against 4 in [the minimal cluster](where-the-time-goes.md#the-limit). The nodes' compilers used 3 to 4 more, and their collector 1.5 to 2.6.
The goal was to remove 4 seconds. **It is missed: the workers lost about 1.5, and no option of the nodes gained anything.**

## Result
`deploy-production`, two clusters side by side on 16 cores each of an otherwise idle 32-vCPU AMD EPYC machine, with [compare_options.py](experiments/worker-cost/compare_options.py). Two clusters slow each other by about a fifth.
Every run had zero violations. The new build's nodes also had the options of the row "No speculation" below.

| Pair | Workers' CPU s: before | after | p99, ms: before | after |
|---|---|---|---|---|
| 1 | 10.3 | 8.9 | 4,121 | 4,117 |
| 2 | 9.7 | 8.5 | 3,549 | 3,685 |
| 3 | 9.1 | 7.9 | 3,622 | 3,358 |
| 4 | 10.7 | 8.4 | 3,744 | 3,692 |

The gain in the p99 is within the noise, because the nodes' time varied by more than the workers saved.

## The worker's changes
[StormDriver](experiments/storm-changes/StormDriver.java) sends one new worker 25,000 deliveries (`-Dcount`), on 12 cores of a 32-vCPU Intel machine whose other cores were busy.
The figures are ms of CPU time in a profile, each the mean of three runs. One build varied by 20% between minutes, so each change has the threads that it touches, from neighboring runs.

| Change | Its own gain |
|---|---|
| [A generated class](#records) instead of method handles, and a plain `hashCode` for a host's id | Handlers 1,037 to between 557 and 660. The compiler 785 to between 521 and 584, and all threads 4,161 to between 2,609 and 3,086. The first figure is from one set of runs |
| Threads are woken outside the executor's monitor | Scheduling 401 and 390 to 365 and 333. The thread that unblocks monitors 51 and 45 to 30 and 27 |
| TLS gets direct buffers, so that Netty's allocator is neither used nor compiled. Measured with the previous row | The reader 288 and 280 to 217 and 212, the writer 166 and 159 to 137 and 133, the compiler 559 and 521 to 483 and 479 |
| The training's certificate has an issuer, and the JDK's list of authorities is parsed on a thread of its own | About 40 fewer classes come from outside the cache, and 30 ms leave the first handshake. The time to connect was not measured apart |
| Frames and encodings reuse their buffers | They were 7.6 of a delivery's 33 KB. The collector's time did not change: 105 to 101 |
| Scalar states, enums and maps with string keys are [converted directly](plain-codec.md) | With 250,000 deliveries to `relay` (`-Drelay=true`), whose state is a `Long`: handlers 1,382 to 772, and all threads 6,462 to 4,901, with the previous row. Maps and enums were not timed |

### Records
The first compiler has no intrinsic for the allocation in a constructor's method handle, so each record cost a native call. Each handle also spun classes, which the compiler then had to compile with the JDK's class file writer.
[plain-codec.md](plain-codec.md) held generated code to be impossible without a lookup that has full privileges. But package access is enough to define a class beside the record, and that class can supply such a lookup.
`RecordAccess` then defines a hidden nestmate, which calls the constructor and the accessors, and compares fields. If either step fails, the type is left to Jackson. The read-back check is unchanged.

When a mistake made every type fall back, the same deliveries cost 8.5 CPU seconds instead of 3.1. That is what a state pays whose type the plain codec lacks, and the reason for adding maps and enums.

### Lost
| Variant | Measured |
|---|---|
| One or two compiler threads | The compiler 480 to 353 and 408, but all threads 2,587 and 2,455 against 2,391 and 2,494: code stays interpreted |
| Less inlining | No gain in the compiler, and slower handlers |
| Five times the thresholds | All threads 4,580 against 3,880, before the other changes |
| `-Xmn192m` | The collector 170 to 90. In two pairs of storms, the workers used 8.2 and 7.9 s against 8.6 and 7.5 |
| Two carriers (`ActiveProcessorCount=2`) | Scheduling 486 to 289. Not built: a pool that grows under a backlog would grow in a storm, and a fixed one limits handlers that compute |

## What the nodes compile in a storm
A log of the compilations (`-Xlog:jit+compilation=debug,deoptimization=debug`) has about 190 by C2 on each node during the storm, at 5 ms each. One node's, by when the method was first profiled:

| Methods | Cause |
|---|---|
| 152 | They had run in the set-up, and crossed the threshold only now. Half are tiny. Many are on the path of a call that missed its commit |
| 17 | They run only after a deploy |
| 15 | Their code was invalidated, although the trap limits are 0 |

So I was wrong to expect recompilation: it is a twelfth. The limits do not cover three kinds of trap: type speculation, classes that are not yet loaded, and exception handlers that have never run.
The last kind hits the hottest code. A killed worker causes the node's first `IOException`, which invalidates the reads and writes of every socket.

Each row is a pair side by side, as above. Figures are the CPU seconds of three nodes, with the variant first.

| Variant | Nodes | C2 | Collector |
|---|---|---|---|
| No speculation: `-XX:-UseTypeSpeculation -XX:TypeProfileLevel=0 -XX:-ProfileExceptionHandlers`. It halves the recompilations, from 45 to 21 on three nodes | 35.6, 34.7; 31.6, 29.7; 29.0, 31.2; 32.6, 31.1; 29.7, 32.7; 28.7, 27.9 | 2.8, 2.8; 3.5, 3.7; 3.1, 4.5; 3.6, 3.3; 3.0, 3.8; 3.3, 2.8 | |
| Traps without branch profiles, which keeps the intrinsics but prunes no branch | 38.1, 32.8; 33.2, 30.2 | 4.6, 2.5; 5.1, 3.9 | |
| A third of C2's thresholds, with 3 collector threads; with 4, and promotion after one collection | 32.4, 32.4; 30.6, 33.2 | 4.5, 4.0; 4.0, 4.4 | 1.3, 1.5; 1.2, 1.4 |
| Three times the thresholds, with 2 collector threads | 33.6, 33.2 | 3.7, 4.1 | 1.5, 1.5 |
| The parallel collector with 4 threads | 31.6, 32.2 | 4.4, 4.0 | 1.8, 1.6 |

None was kept. Moving a threshold only changes which methods cross it during the storm. Fewer collector threads save 0.2 s, but would lengthen the pauses of a node that has its machine to itself.
A lower priority for a warm node's C2 was not built: an unprivileged process cannot raise it again, and a starved compiler thread can delay a safepoint.

## What survives a collection
The nodes allocate 130 KB for each of the storm's events, half of it in byte arrays. So each collects four or five times, for 15 to 80 ms. In one such collection, 55 MB were new and 3 MB had survived the previous one:
the survivors are work in flight, so no tenuring policy helps. The largest sources were copies of the state: 10 KB in parsing its entries, 6 in reads from RocksDB, 3 in the delivery's frame, 3 in the second parse of a large message, and 16 in change sets.

## `resident-deploy`
One profiled run at `4039806d` took 14,983 ms, with the 12 cores 97% busy. The five nodes used 164 CPU seconds and the workers 15, so the worker's changes can gain 2% at most. It was not run again.

| Of the nodes | Share |
|---|---|
| Event loops | 61%: applying 19%, of which the read of a head at the append is 6%, and starting calls 7% |
| Memtables, flushes and compaction | 17% |
| Peer network and log | 7% |
| Collector; C2 | 5%; 3% |

Appends are the limit: an event's effect followed its acknowledgment within 200 ms, at each percentile.

## What stands in the way
A new worker uses 2,400 ms in the driver: handlers and their codec 560, the compiler 490, scheduling 370, sockets and frames 360, initialization 380, the rest of a delivery 130 and the collector 100.

- About 900 ms are the same for any number of deliveries. The JDK's table for P-256 takes 100 of them, because the first compiler has no intrinsic for `multiplyHigh`. Only compiled code in the start-up cache would remove most of the rest, and JDK 25 has none.
- A state is still decoded, encoded and sent whole. Results with splices would save about 0.5 s of a storm by the profiles, and need a change of the worker protocol.
