# Worker start-up and cold code

## Problem
`deploy-storm` counts from SIGKILL. No stream resumes before a new JVM returns its first result, and the new JVMs then compete with the
nodes for the same cores while they compile.

## Method
`experiments/worker-startup/ColdStart.java` stands in for a node. It spawns a worker with the example jar and offers 25,000 `relay`
deliveries (one worker's half of the storm), each with 1 KB of state. Variants alternate, 3 or 5 times. Driver and worker shared 4 cores of
an AMD EPYC whose other cores were busy, so compare rows only within one table. Temurin 25.0.3. Milliseconds from the spawn: median (range).

## The AOT cache and the collector
| Variant | Hello | First result | Last result | CPU |
|---|---|---|---|---|
| JVM defaults (G1) | 240 (191-262) | 694 (571-780) | 1,508 (1,237-1,733) | 4,710 |
| Serial GC, 64 MB young generation, compact headers | 217 (215-254) | 726 (681-761) | 1,498 (1,440-1,618) | 4,660 |
| That and the AOT cache | 146 (137-160) | 312 (285-330) | 1,011 (992-1,163) | 3,510 |
| That without the cache's method profiles | 136 (114-148) | 291 (244-336) | 1,078 (1,035-1,170) | 3,600 |
| The cache and only C1 | 141 (135-145) | 278 (277-298) | 645 (628-712) | 1,940 |

The cache gains 410 ms. The collector gains nothing measurable; Serial stays because it has no background threads and its young pauses were
3 to 5 ms. The profiles gain nothing. `-XX:-UsePerfData` and a 16 MB young generation changed nothing, and transparent huge pages cost 120 ms.
No picocli and no logging framework were ever on this path, so their cost was not measured. The transport has its own entry.

The launcher builds the cache in the background on the first start (about 8 s, niced), from a real worker that runs a built-in processor
against a stand-in node. Training on the user's processors was rejected: their constructors and `process` may do anything. The cache's
name is a checksum of the JDK release, the options and the runtime's jars. With that check, the launcher adds about 20 ms.

## The compiler
C1 alone gains 370 ms and 1.6 s of CPU for each worker. Over a million deliveries it costs 22 us of CPU for each against 15 us (one run
each), which at 40,000 events/s is 0.3 of 12 cores. One pair of real `deploy-storm` runs with 10,000 streams, on an overloaded machine
whose wall times mean nothing, had 4.4 and 4.9 s of worker CPU with both compilers, and 1.1 and 1.0 s with C1. So C1 is the default.

C1 has no AES intrinsics: `CipherSpeed.java` shows 33 MiB/s against 600 to 1,000. A worker with an `https` URL therefore keeps C2, and starts
as the third row above does.

Attempts to get C1 first and C2 later all failed:

| Variant | Last result | CPU |
|---|---|---|
| Both compilers | 1,001 (977-1,047) | 3,450 |
| Only C1 | 645 (622-715) | 1,780 |
| Cache trained with `TieredStopAtLevel=2`, so that trained methods delay their profiling | 997 (953-1,068) | 3,270 |
| That, and tier 4 thresholds 25 to 80 times higher | 1,144 (1,068-1,283) | 3,630 |
| That, and `Tier2ProfileDelayFactor=2500` | 1,019 (961-1,068) | 3,150 |

The first still left 125 C2 compilations. With higher thresholds the code stays longer in tiers that count, and is slower. Fewer compiler
threads and `Tier3DelayOn=0` changed nothing. Running on one thread cut the CPU with both compilers from 3,750 to 2,420 ms, which suggests
contention on those counters.

## The thread pool
The first pool added a thread for each one that had spent 20 ms in an event. On a cold JVM every thread waits for Jackson's initializer, so a
start under load created about 90 threads, which then stayed active and were preempted long enough to look blocked again. Now one thread serves
the queue, the count doubles on a tick that finds a backlog, and surplus threads go idle. Last result: 1,462 (1,285-1,463) before and 1,113
(1,069-1,364) after; CPU 4,420 and 3,750.

## Warming up in parallel
Jackson took 85 ms and protobuf's descriptors 20 ms to initialize, inside the first delivery. Two threads now do that while the main thread
loads the jar, and the hello waits for them. The expected gain was 100 ms. The first result moved only from 295 (283-369) to 282 (248-305)
with the cache. Without a cache it came at 532 (490-566), against about 700 in earlier tables. What matters more is that the time from the
hello to the first result fell from 149 to 39 ms: in a rolling deploy, streams move to a new worker at its hello.

## The user's jar
A jar of 9,336 classes (Netty, Vert.x, Guava and others), to the first result:

| Variant | First result |
|---|---|
| The example jar | 285 (274-301) |
| The large jar, scanned for processors | 458 (436-476) |
| The large jar with a `META-INF/services` file | 271 (248-284) |
| That, with a processor that creates a Vert.x HTTP client | 502 (457-560) |
| That, with the jar's classes in the cache | 467 (446-476) |

The scan stays the default, because a forgotten line in a list silently disables a processor. The list is optional, and a scan 10 s later
warns of omissions. Caching the user's classes gains only 35 ms and grows the cache from 34 to 90 MB: a class of a custom loader is still read
and checksummed, and its initializer still runs. It is kept because it needs no second cache. The JVM matches such a class by name, size
and checksum, so one cache serves every later version of the jar (`StartupCacheIT`). Putting the jar on the application class path might gain
more, but would tie the cache to one jar and expose the worker's protobuf to the user's libraries.

## What is left
Of about 280 ms, 90 are the JVM's own start and 40 the first use of the user's types by Jackson. The rest is class initialization, which JDK 25
does not cache. A steady delivery allocates about 9 KB and was not tuned.
