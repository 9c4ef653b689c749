# A small worker protocol, and workers that scale out and heal

## The problems
- A worker had to implement five levels of isolation (`PARALLEL`, `GROUP`, `SERIAL`, `sequential`, `EXCLUSIVE`), overlap reports and a crash-loop gate. That was most of the protocol, and stood in the way of other languages.
- Model testers found four faults on 0.3.0. [A script](experiments/worker-protocol/worker_faults.py) repeats them on one real node. Each figure is one run, on a shared machine with a load of about 100.

| Fault | 0.3.0 | Now |
|---|---|---|
| A service fails for 5 s; 50 streams | No effect after 75 s, and 50 parked streams | Every effect 10.3 s after the outage began |
| One of three workers fails every event; 90 streams | The testers saw about 30 parked streams. The script's one run parked none | 1.2 s, and none parked |
| `maxConcurrency = 4`, 200 ms an event, 1,200 streams; three workers join after 3 to 5 s | 61.2 s; 1,200, 0, 0 and 0 events | 18.0 s; 340, 289, 285 and 286 |
| New events during the rebuild of 20,000 idle streams | 21.6 s | 0.4 s |

## Isolation
Only two things need the worker, because its deliveries come from many leaders: one suspect at a time, and one suspect alone. Everything before that became a limit on what a leader sends (8 suspects for each partition and worker, then 1).
A suspect that stays on the leader is in no crash, so it needs no `started` message to stay innocent.

| Option | Why not |
|---|---|
| Only "traced" and "alone" | Each of 12 partitions can have a slow, healthy suspect in flight beside the crash. Each would then run alone and pause the worker, which was [a bug of 0.2.0](bugs/one-crashing-event-pauses-other-processors.md) |
| `SERIAL` stops counting after 1 s, as before | It needs `overlapped` and `sequential`. Without them, N slow suspects take N times as long, but only those that reach this level |
| `SERIAL` after two losses if a partition has few suspects, as before | Without the overlap, a deploy and its rollback would serialize one slow handler of each partition. It now takes a third loss |

The cost: parking an event that ends its worker takes 8 or 9 exits instead of 7 or 8. One deploy still restricts nothing: 800 handlers that block for 1 s resumed in 2.3 to 2.6 s after a kill of all four workers.

The crash-loop gate moved to the leader too. Leaders cannot agree on loss counts, but all see the same workers connect and close. So after nine lost generations of one build, the worker's id selects half of its processors, which start late.
A model tester found that frequent deploys alone triggered that delay, so it now also needs a delivery that was lost twice.
[The script of that bug](bugs/continuous-crashes-stall-a-healthy-processor.md) passes after 9 exits. A healthy stream of the crashing processor itself is no longer preferred, so it waits until such events stop or are parked.

## Credit
| Option | Result |
|---|---|
| A fixed credit of `maxConcurrency` | Not built. 12 partitions still queue 12 times the capacity, and a fast handler gets one round trip for each batch |
| The leader recalls queued deliveries | Not built. A leader cannot know that another worker is idle, since it sees one partition, and the worker needs an index of its queue |
| A start timeout, and the queue time in each result | **Chosen.** One rule moves queued work. It also makes "this delivery is running" a fact after 2.5 s, so hung deliveries leave the window. That was the open risk of [the earlier patch](experiments/storm-credit-and-permits.patch) |

The first window rule subtracted one for each slow result. In the test with four workers it left 181 of 1,200 streams unprocessed after 18 s: results describe the window of a round trip ago, so it fell from 8 to 1 below a concurrency of 4.
A result can now lower the window only to three quarters of what it was when its delivery was sent.

## Retries
A retry waits for the stream's next worker in rendezvous order. Merely preferring it fails under load, since a worker that fails at once always has credit.

A parked event is retried after 2 to 60 s, at two failing tries a second for each partition and processor. A success adds two tokens, so recovery is not bound by that rate.
Whether a retry is safe is recorded, not read from the error: the worker sets `endangers_worker`, and the leader sets it for an exit. Failures that 0.3.0 stored, and its workers, do not have that fact, so they get no retries.
A failing retry keeps the failure's id and time, because bulk actions select by those.

The simulation now has a worker that always fails, one that always declines, and outages, all after the last deploy. It found three stalls in the first version:
- A retry stayed with its chosen worker when that declined.
- Each new leader began with the same worker. It now picks a random one.
- Each new leader began with a backoff of 2 s, which terms of 2 s never outlasted. The backoff now counts from the park.

The changed timing also led seed 900000147 into an older bug: state that only an unfinished rebuild had stored was taken for state of release 0.1.0, and a later version was parked without a cause.

## Rebuilds
A host without a new event is background work, with its own queue, a quarter of the credit in addition, and 128 commands in the log at most. A new event moves it to the live queue.
The worker starts such deliveries last. Under permanent saturation, idle streams are therefore not rebuilt until they get an event.

## The storm
Each change was switched by itself with [a patch](experiments/worker-protocol/storm-switches.patch). [Two clusters ran side by side](experiments/event-cost/compare_variants.py) on an otherwise idle 32-vCPU AMD EPYC virtual machine,
changing sides between pairs, and ended before the checker. Two clusters slow each other, so figures compare only within a pair. Each cell has `resume_p99_ms` as shipped, then with the switch.

| Switch | Pair 1 | Pair 2 | Pair 3 | Decision |
|---|---|---|---|---|
| A fixed credit of 512 | 4,449; 4,377 | 3,752; 3,927 | 3,697; 3,776 | The adaptive credit gains a median of 79 ms, within the noise. It stays for workers with a limited capacity |
| Redelivery at once | 4,290; 4,345 | 3,867; 4,052 | 3,962; 3,889 | The delay gains a median of 55 ms, within the noise. It stays because it makes a simultaneous kill one loss without traced deliveries |
| A waiting host keeps its event | 5,050; 5,538 | 4,374; 4,359 | 4,089; 4,487 | **Not kept.** The head cache and the retained write buffer now serve that read |

I had expected about 200 ms from each, as in the [earlier factorial experiment](bugs/deploy-production-misses-promise-5.md). A first pair on the shared machine, before other changes of the data path, had favored keeping the event (6,757; 6,331). A second did not (5,144; 5,229).

Lost deliveries now return to the front of their queue. In one checked run on the shared machine, `resume_max_ms` was 4,080 with a p99 of 4,036, and none of the slowest 500 streams had an event in flight at the kill.
`deploy-blocking` took 1,186 ms in one run there. The order's own gain was not measured.
