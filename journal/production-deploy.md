# A deploy with TLS, large states and blocking handlers

## Problem
`deploy-storm` has no TLS, 1 KB states and handlers that never block. With those added, the release took 93 s at p99, and 107 s for the slowest stream of `deploy-blocking`.

Every figure here is a single run on one 8-core AMD EPYC VM that also ran the load generator and the providers, so it does not compare with a floor for 12 cores.
Later builds also contain changes to the nodes, so most changes' own gains were **not** isolated.

## Results
| `deploy-production` | p99, ms | CPU s: nodes | workers | providers |
|---|---|---|---|---|
| Release | 93,217 | 292 | 40.0 | 25.9 |
| Parallel suspects, virtual threads, BoringSSL in the worker, states sent at once (profiled) | 14,755 | 72 | 18.4 | 15.2 |
| The same with C2 in the workers, not profiled. Not kept | 12,165 | 55 | 24.7 | 9.7 |
| C1 again, + the nodes' BoringSSL and fewer provider handshakes (workers profiled) | 8,767 | 41 | 16.6 | 5.1 |
| + copying records, with `-Xmn256m` and huge pages in the workers. The flags were not kept | 6,935 | 35 | 9.2 | 4.6 |
| Default flags, + a smoothed carrier monitor and later changes to the nodes | 5,878 | 29 | 9.8 | 4.8 |

| Scenario, ms | Release | After |
|---|---|---|
| `deploy-blocking`, the kill | 106,906 | 2,337, 1,991 and **3,361**, on three successive builds |
| `deploy-blocking`, the pause | 56,228 | 755, 825, 880 |
| `deploy-storm` | 3,857 | 3,543 |
| `rolling-deploy` | 74 | 67 |
| `deploy-quiet` | 375 | **1,699** |

In the kill of 1,991 ms, both workers had started their whole backlog about 100 ms after connecting, and had finished it 500 ms later. The last second is spent after that.
The guess was a full accept queue at the provider, but the kernel counted no overflow. The cause is unknown. So is that of `deploy-quiet`, whose slowest event
took 6,804 ms before the kill, against 2,088.

## Roofline
The last run used 46 CPU seconds with the load generator, and 46 over 8 cores is 5.8 s: the storm is bound by CPU. The cluster's 39 s would take 3.2 s on 12 cores.
The floor allows 30 s and the goal 12. A worker now costs about 190 µs an event, and its first effect comes 1.7 s after the kill, because it starts beside the appends.

## Finding an event that kills its worker
| Option | Why not |
|---|---|
| Run every lost delivery alone, as the release did | 200 handlers of 500 ms take 100 s |
| Run them together once, then alone | Two deploys in a row, or one bad event, bring that back |
| **Together, then 32 at once, then alone** | Chosen. It costs one or two more crashes before a bad event is parked |

Only the last was built. The release also let the next suspect start after 1 s, so a slow, healthy handler could be blamed each time beside the bad one. An event that has been blamed once now runs alone however long it takes.

A silent worker's deliveries move after 800 ms, if another worker responds. Its connection still closes after 3 s, in both directions: a lower limit would discard
work after each long collection, and a worker is already connected to whichever node takes over.

## Threads
The old pool added at most one thread for each core and tick, and needed 30 ms to notice one that waits on a socket. A virtual thread frees its carrier at once.
But the scheduler never preempts, so a monitor adds carriers for handlers that keep theirs. Two things went wrong:

- `BadProcessorIT` failed for `leak-heap`: the stream was never parked. The likely cause is that the heap guard parked a virtual thread, which needs heap. It now spins, has its
  message allocated in advance, and also runs on the monitor's platform thread. Those three changes were not tried apart.
- On saturated cores, preempted threads looked busy, and a worker grew from 34 to 158 operating system threads. The monitor now uses a mean of the event rate. The count was not measured again.

## TLS and JSON
With BoringSSL, encryption and decryption take about 3% of a worker's samples, and C1 alone is enough. C2 cost 6 more CPU seconds.
Handlers took 43% of the samples: 30% of that to decode the state, 18% to encode it, 27% to decode it again and 12% to compare.
For plain records, the second decoding is now replaced by calling the accessors and the constructor, and the comparison is unchanged.

## Large states
A table of which worker caches which state would cost memory for each stream and be lost at each election. Instead, 12 bits of a checkpoint's epoch are its worker's hash.
A state of up to 16 KiB always travels, so idle eviction causes a second round trip only above that. The threshold was chosen without a measurement.
Loads and resets go in pages of 1,024 entries or about 1 MiB. Serializing the delivery, applying one large commit and reading a state through the API are still one task each.

## The node's cache
| `full-restart` | First append, ms | p99, ms | The burst before it, slowest, ms |
|---|---|---|---|
| Release, with its cache | 3,497 | 10,856 | 4,650 |
| No cache | 4,829 | 14,079 | 4,270 |
| Cache with profiles and late C2, as released | 4,139 | 13,379 | 6,066 |
| Cache with profiles | 4,075 | 14,843 | 4,613 |
| A later build, no cache | 5,012 | 15,035 | 3,919 |
| **That build, with only the cache's classes** | 3,090 | 12,926 | 3,130 |

So the compiler now has the same flags with and without a cache. **The restart is slower than the release's**, and was not profiled.
A node does not build its cache by itself, because the training runs a whole cluster beside it.

## A fault of the benchmark
Before the kill, `deploy-production` waited until no host was behind. Under blocking handlers that is rare, and two runs spent nearly all of their 5 minutes in set-up.
It now accepts 50 hosts. The number of waiting obligations is checked as before.
