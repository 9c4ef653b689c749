# How the benchmarks measure

docs/performance.md gives the method. This entry says why, and where a scenario's definition left room.
The times here come from 2 to 5 cores of a machine with a load average of 50 to 130. They explain
decisions and are not results.

## The load generator

It has to stay open-loop when the cluster stalls, send 50,000 events at one instant, and remember
about 8M events for the checker.

| Option | Outcome |
|---|---|
| The Java client | Not used: it batches appends, and the definition is one event per request |
| HTTP/2 | Not built. It would save the nodes system calls, but the peers were measured over HTTP/1.1 |
| Netty's HTTP decoder with a stack of idle connections for each event loop and node | Chosen. A request is one buffer and one write, and taking a connection is O(1) |

An event is a function of a seed and its index, so a run stores 16 bytes an event and generates the
data again for the checker. Its scheduled time is a function of the index too, so a slow cluster
cannot slow the schedule. A pacer thread hands due events to the event loops, because their timers
round to milliseconds, and the latency goal is 3 ms.

The first version let every repeated append try to connect while all nodes were down. In a
`full-restart` with 5,000 streams, that made 87,000 failed attempts, and the generator used 10 s of
CPU, against 3 s in a `deploy-storm` ten times as large. Appends now back off without a connection
attempt while every node is marked down.

## Where the definitions left room

| Question | Choice | Why |
|---|---|---|
| Which provider holds the storm's 50,000 obligations? | A fifth one with the same limit and faults | Behind such a backlog, the workload's 5 s TTLs would measure the scheduler. The count is verified just before the kill |
| Is the cluster warm at the kill? | Nodes are: two bursts of 50,000 effects come first. The new workers are not | A deploy hits nodes that have run for hours. The second burst is reported as `burst_without_kill`, which separates throughput from start-up |
| When has a stream resumed in `deploy-quiet`? | At the first request for the event's effect | The commit time of the obligation is the cluster's own claim. The price is that waits behind ambiguous calls count: with no kill, one run had a p99 of 222 ms and a maximum of 3.3 s. `before_kill` shows that share |
| What is the next event of a stream in `node-kill`? | One sent at the kill, to each of 1,000 streams | Most Zipf streams get no event for minutes, and all 17,000 of a node's streams would be a storm |
| How many targets has the busy stream of `backlog`? | 64 | One lane is serial, so it could not take more than 20 of the 200 requests/s even without fairness |
| Does a declined obligation count for `quota_utilization`? | No | With 0.5% declined and 1% ambiguous, the ceiling is about 0.985 |
| What is a growing backlog? | More than 0.5 s of load at the end of the hold | Over 3 minutes that is a deficit of 0.3%. The median of the last tenth keeps one compaction from failing a hold |
| What does the checker read of the 50M events? | The records around them, and the processor's count of all of them | Reading them would take longer than loading them. Their ids are random, because sequential ones are cheap to index |
| What is a host's heap beyond its state? | The growth of the live heap for hosts that hold only a counter | Workers do not cache states of up to 2 KiB, so subtracting 1 KB would give a negative number |

For the same reason, the demo's relay states are 1 to 4 KB. With 1 KB, its idle timeout and memory
budget would have had nothing to evict.

## The throughput search

A fixed warm-up of two bursts was too short. In a small run, successive bursts ran at 599, 1,294 and
2,113 events/s; a probe failed while the JIT compilers were still busy, and capped the search. The
warm-up now lasts until a burst gains less than 10%, and a probe that fails narrowly is repeated.

The backlog was first only a count. With Zipf keys that let a 6 s probe pass with an effect p99 of 2.2 s:
the busiest lane was falling behind, but it is a small part of the total. The age of the oldest event
without an effect now counts too.

## The demo on two cores

| JVM options | Start | Acknowledged of the first 6,700 events, when they were due | Expired | Verdict |
|---|---|---|---|---|
| Default | 23 s | 3,254 | 661 of 8,343 | Fails the 5% limit |
| `-XX:TieredStopAtLevel=1` | 8 s | 6,513 | 69 of 8,374 | Passes |

One run each. Seven JVMs ran profiling code and queued for C2 on two cores, and obligations with a
5 s TTL expired meanwhile. Below 6 cores, `demo` and `cluster up` now use C1 alone. `bench` keeps the
defaults on any machine.

## Production deploys and gray failures

- A held event has to block in the old worker and not in the new one, and a processor cannot see that an event is redelivered. A marker file does not work on separate machines.
  So the event carries a time 5 s before its send, and a worker that loaded the processor before that time blocks. The run fails if a held event completes before the kill.
- `deploy-production` still activates its hosts with one burst, as `deploy-storm` does. Only the second burst, for comparison, is gone.
- In `deploy-blocking`, two events of one stream take 1 s even without a fault. So the figure is the longest time without progress, and not the time from the send.
  The pause is timed from SIGSTOP: a figure under 4 s needs the other worker to take over.
- Isolating one node without privileges needs a proxy on its HTTP port, and one for its provider calls. All nodes share the provider's URL, so a preloaded `connect` changes the port.
  Network namespaces need root. A proxy completes the TCP handshake where a lost machine would not, so a connect timeout cannot detect this isolation.
- Starvation uses affinity and busy loops, because a lower priority cannot be undone without privileges. At 150 events/s it cost only 0.3 to 0.4 s.
