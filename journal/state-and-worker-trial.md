# An independent trial of states, workers and admission

A model tester that had written none of this code listed what the brief and the manual promise, and checked each promise on real processes with processors of its own.
All runs shared one machine, at a load average of 70 to 140 on 32 cores, so the times are upper bounds.

| Promise | Script in `repro/` | Result |
|---|---|---|
| A worker gets, and the API returns, exactly the state that the events produce. Each event has one effect | `state__model_under_faults.py` | Three seeds, 37,912 events and 5,232 reads of a state: no difference |
| The direct codec reads and writes what Jackson does | Not kept | 183,024 conversions of 41 record types, with and without the codec: no difference |
| A passing failure needs no operator | `workers__faulty_events_among_innocent_ones.py` | 300 streams resumed 8.9 s after an outage of 16 s with a change of leader. **Broken beside a full heap**, see below |
| One faulty worker parks no stream | The same | 0 of 300, also beside a worker of 0.3.0 |
| A drain pauses no stream | The same | Six drains, with events of 500 ms: at most 0.9 s to the effect |
| Only an event that exits, hangs, spins or overflows its stack is parked | The same | 5 of 5, and no other. The others waited up to 16 s, and 8.6 s beside a worker of 0.3.0 |
| New workers share a backlog | Not kept | 1,200 events of 200 ms took 17.3 s: 329, 292, 291 and 288 for each worker |
| New events precede the rebuilds of idle streams | Not kept | At most 0.24 s during the first 8 s of 20,000 rebuilds, which finished after a node was killed |
| The specification is enough to write a worker | `workers__minimal_worker_from_the_specification.py` | It ran at the first attempt, through a drain and a killed node. It has no timers, TLS, timeouts or cache. The page did not say how timers and outcomes arrive |
| No outage of workers, a processor, a provider or the archive refuses an append | `admission__outages_refuse_no_append.py` | No refusal at about 300 appends/s and outages of 12 s. Its mock is too slow for a rate near a cluster's limit |
| Overload ends by itself, and leaks nothing | The same, with heaps of 256 MiB | 98,651 appends of a flood were stored and 814 refused. The other streams got no 429, but 3 of their requests timed out after 3 s. No owner kept over 64 KiB |
| A partition's outage stays in it | The same, with two of five nodes down | The live nodes were serving and not ready, and answered each batch within 0.1 s |

The states can have up to 11,000 keys and values of up to 720 kB, with multibyte text, escapes and extreme numbers. A run has six deploys with migrations and rebuilds, two rollbacks, two requests for a rerun,
killed nodes, wiped disks and a restore from the archive. The first began on 0.3.0.

Eight earlier scripts about crashing, hung and heap-exhausting events also pass with the new dispatcher.

## An innocent event was blamed for a full heap
100 streams were parked by an outage, while 30 other events exhausted the heap. Three of the 100 got one `OutOfMemoryError` in a retry, lost `auto_retry`, and never resumed.
The worker had inferred the cause from the allocation that failed. Only the last option was built.

| Option | Judgement |
|---|---|
| Retry such events without end | Each would fill a heap once a minute |
| Require four such failures in a row | Still an inference: the first four tries take 2 s |
| Measure what the event has allocated | The JVM does not count that for a virtual thread |
| The worker reports `out_of_memory`, and the leader retries the parked event as `EXCLUSIVE` | Chosen. None of the 100 stayed parked, and all 30 lost `auto_retry` |

It costs a fifth try. That worker also starts nothing else until its running events have ended, which with a single worker can pause other streams for one event timeout.

## Found by reading
- Nine kills of one build within a minute of each other delayed half of its processors, even with nothing in flight. The delay now also needs a delivery that was lost twice. After that change, 14 kills delayed no event by over 0.2 s.
- A leader retries only the parked streams that fit into its budget. If those never succeed, the others are not retried. That takes thousands of them in one partition, and was not reproduced.
- Beside a worker of 0.3.0, `/v1/failures` shows `auto_retry` although the retries wait for that worker to leave.

## The second reading of changed checks
Of the tests, checkers and mutants that were changed or deleted with the work on speed, fairness and workers, one had become looser: the test of seed 25692 no longer asserted that it reaches its case.
The tests of lane admission and of the five isolation levels went with their mechanisms, and their successors assert the same outcomes. A restore still does not fall back from a damaged base snapshot, which is now a documented limit instead of a known issue.
