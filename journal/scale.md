# Scale: 3, 6 and 12 machines

The targets: a rate for each node at 12 nodes of at least 0.80 of that at 3 (goal 0.95), and 42,000 events/s (goal 150,000) on 12 nodes with one down, through a
deploy. At `05edb89` the medians of three runs are 0.92 and 44,000: both floors are reached and both goals missed. The worst run, with 0.67 and 41,198, misses both floors.
[The sizing guide](../docs/sizing.md) has the tables, [report.json](experiments/scale/report.json) the merged report, and [bugs/scale.md](bugs/scale.md) the bugs. All machines
were virtual, with 8 cores about half as fast as the reference machine's, and with traffic through tunnels.

## First attempts, with a one-off driver

Each figure is one run of 45 s.

| Step | 3 nodes | 6 nodes | 12 nodes | Finding |
|---|---|---|---|---|
| One mock provider for the cluster | 10,000 to 20,000 | 12,000 to 25,000 | | The tunnel of a machine is one thread. It was at 96% where the mock and a generator shared a machine. At 6 nodes, appends outran calls and 300,000 obligations were open |
| A mock on each node's machine | 19,300 | 35,000 | | Saturated, yet 45% idle. Over 80 s the rates fell to 12,000 and 23,000 |
| Every event loop on its own thread | 27,300 | 51,500 | 94,800 | 12 to 30% idle. The 3-node rate was flat for 45 s; the 6-node rate fell from 55,000 to 42,000 |

The first guess for the idle cores was the provider connection pool, and the second RocksDB write stalls. The list of threads by CPU showed the cause.

`bench throughput --url` needs one mock beside one generator, which the tunnels limit to about 25,000 events/s. So these runs used [their own driver](experiments/scale/ScaleDriver.java),
with the same generator, workload and checker. It reads the rate from the cluster's `fulfilled_count`, which ended at exactly the 10,610,000 events sent to the 12 nodes. For the checker it merges
the mocks' logs by time, and treats a key that a second mock sees as one provider would: a repeat. That happened to 50 keys in the fault run. A second effect under
another key would still be a violation.

Streams are created by their first event, so the runs stored about 1.2M (3 nodes), 2.2M (6) and 3.6M (12) streams by the end of saturation, and the 12 nodes about 6.0M before the fault run.
These counts follow from the uniform draw. Most events create a stream, which misses every cache.

Young collections then stopped a node for 110 to 140 ms about once a second. These figures, an efficiency of 0.87 among them, do not compare with those below: the store was
nearly empty, the holds were short, and the slow machines caught up after the load had ended.

## Making it a command

| Question | Choice | Rejected |
|---|---|---|
| How do generators agree? | A common start time, and then the cluster's own outcome count: a hold starts 6 s after it last changed | A coordinator, which needs a listening port on each generator |
| How is the highest rate found? | One closed-loop hold with a bounded backlog | A search by 3-minute holds, at 6 core-hours each on 12 nodes |
| When do the streams exist? | All 6M before the first hold | Creation by the load, where the share of new streams depends on the cluster's size |
| Who causes the faults? | The operator. The generators verify them in `GET /v1/cluster` | Commands run by the generators, which need access to every machine |

Four mistakes in the benchmark itself:

- **The first controller oscillated.** It allowed 1.5 s of the recent rate to be outstanding, which works on 3 nodes. On 12, about 50,000 open obligations collected,
  apparently on one node. Less was sent, the other nodes completed less, the limit shrank, and the cluster ran at 30,000 events/s for 10 s. A limit that never falls gave 58,100 against 53,400.
- **The backlog included the age of the polled count**, about 0.4 s against a limit of 0.5 s, while the median effect took 67 ms. It now uses open obligations and unacknowledged events.
- **Of two 3-node runs, the merge took the slower as the base**, because that is the "worse" median. It showed 0.84 where the faster gives 0.67.
- **The checker's 96 readers waited for round trips** of about 10 ms. With 384, the check of a 3-node run took 314 s against 413 to 473 or more. In the final runs it took up to 10 minutes again, which was not explained.

## What limits it

No cluster-wide component does: gossip is 0.1% of a node's CPU. The generators send to leaders, so forwarding was not measured.

On 12 nodes at `dc3d79c`, a node's CPU went to the event loops (59%), compaction and flushes (11%), garbage collection (8%), RocksDB writes (7%) and Raft (15%). `RocksDB.get` was
28% of the event loops' time: with 6M uniform streams almost every event misses the head cache, and half of each read probes Bloom filters. Collections stopped most nodes for 9 to 15% of the time.

| Change, on the same 3 machines | Before, events/s | After | Finding |
|---|---|---|---|
| Followers install the leader's changes (1.5M streams, one run) | 20,300 | 23,100 | The extra bytes are no loss through the tunnels. The machines were then 28 to 40% idle at saturation |
| 6 event loops instead of 4 (the same) | 23,100 | 19,700 | A wrong guess: the loops were only half busy |
| 4,096 permits for each node instead of 1,024 (600,000 streams, 45 s, alternating, at `3fd8702`) | 19,500, 23,700 and 19,900 | 30,300, 26,400 and 32,500 | **This is the limit** |

At saturation 21,000 lanes waited while about 200 calls were in flight. A permit is held through the commit of its attempt, and an append then took 165 ms, so 1,024 permits give a node
6,000 to 7,000 calls/s. The experiment changed the constant in `Scope.getHeadroom`. The default stays at 1,024, because 4,096 would also open four times as many connections to a slow
provider, and leave four times as many attempts in doubt after a crash. The next thing to try is separate limits for calls in flight and for attempts that are being committed.

The goal of 150,000 needs 13,600 events/s from each of 11 nodes. The best rate for a node in any run here was 10,800, with 4,096 permits and a tenth of the streams.

## Spread of the final runs

The 3-node runs differ by 1.5 times, and so do the 12-node runs, so the efficiency is not known to better than about 0.2. The first 12-node run had a steal time of 8 to 21% on seven
of its machines in one 5 s sample. The second and third shared another set of machines, with at most 6% and 11%. The first ran at the same time as the 6-node run and the two slower 3-node runs.

The first run's fault rates were shares of its saturated rate, chosen beforehand. It sustained both, and was never offered 42,000. A second 6-node run and one 3-node run were
stopped before their holds, to save machine time.

## Members

The first run had an append p99 of 1.3 s during the drain, and 729 ms when a fourth node took its leaders; the checker found no violation in 825,000 events. After the
hand-over fix these were 55 and 372 ms. The 10 GB copy ran before that fix, and ended with the same pause: 1.6 s without a leader, a p99 of 1.7 s, and no violation in 83,400 events.

## 50 nodes, on paper

With 200 partitions a node still has 12 replicas and at most 24 Raft peers, so the cost of an event stops growing at about 25 nodes. In the order in which they break:

| Limit | At 50 nodes | Remedy |
|---|---|---|
| The partition count is fixed | A cluster created for 12 nodes has 48 partitions. At 50, two nodes lead nothing, and the others lead one partition each, on one thread | Create it with more partitions. Splitting does not exist |
| One replica moves at a time in the cluster | A dead node with 12 replicas of 10 GB takes 21 minutes at any size, while failures are 4 times as frequent as at 12. Growing from 12 to 50 nodes moves 456 of 600 replicas: 13 hours at that size | One move for each pair of nodes |
| The hottest lane is serial | Under Zipf traffic on 6M streams the first has 6.2% of the load. If a commit and a call take 2 ms, which is assumed here, it falls behind from 8,000 events/s, on any cluster | More targets |
| One permit issuer takes 5,000 requests/s | 100/s for each node. In simulation the share of the limit used stays at 99.7%, but a quiet stream's p99 beside a backlog grows from 59 to 454 ms | Shard the issuer by provider |
| Calls in flight are limited for each node | Without `concurrency`, a slow provider can get 51,200 connections | Set `concurrency` |
| `GET /v1/providers` asks every partition | 200 requests for each call, and 503 whenever one partition has no leader | `?partial=true` |
| A client that does not find leaders | 98% of its requests are forwarded, against 67% at 3 nodes | The Java client finds them |
| Gossip and worker connections are all to all | 490 gossip requests and replies a second from each node, and 2,500 worker connections. From 0.2% of a node's CPU at 6 nodes, gossip would reach about 2% | None needed yet |

## Not done

A search for the highest rate through the faults (48,000 held and 61,250 did not), repeats on 6 nodes, a hold long enough for the saturated rate to stop falling, a rebuild of the dead node's
replicas at that load, Zipf keys or limited providers at scale, a machine that vanishes without closing its connections, and zones.
