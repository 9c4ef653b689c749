# Scale: 3, 6 and 12 machines

The targets: a rate for each node at 12 nodes of at least 0.80 of that at 3 (goal 0.95), and 42,000 events/s (goal 150,000) on 12 nodes with one down, through a
deploy. At `b49eb52` all three runs sustain 45,000. **The efficiency misses its floor**: 0.58 against the faster of two 3-node runs, and 0.78 against the slower.
Two later changes, [leader penalties](leader-balance.md) and [shared messages](#messages-to-workers), were measured only [on one machine](#equal-cores).
[The sizing guide](../docs/sizing.md) has the tables, [report.json](experiments/scale/report.json) the merged report, and [bugs/scale.md](bugs/scale.md) the bugs. The separate machines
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
| 4,096 permits for each node instead of 1,024 (600,000 streams, 45 s, alternating, at `3fd8702`) | 19,500, 23,700 and 19,900 | 30,300, 26,400 and 32,500 | The limit at that time |

The goal of 150,000 needs 13,600 events/s from each of 11 nodes. The best rate for a node with 6M streams was 10,469.

### Permits

At saturation 21,000 lanes waited while about 200 calls were in flight. A permit is held through the commit of its attempt, and an append then took 165 ms, so 1,024 permits gave a node
6,000 to 7,000 calls/s. The rates below are of 3 machines, 600,000 streams and 45 s, alternately, and were stopped before their check.

| Limit | Events/s | With 1,024 | Finding |
|---|---|---|---|
| Always 4,096 | Above | | A slow provider gets four times the connections, and a crash leaves four times the doubts |
| 1,024 calls in flight, and a queue of committed attempts | Not built | | A queued attempt uses up its send lease, and `not_sent` then opens the breaker |
| 1,024 times the ratio of two [moving averages](experiments/scale/DefaultPermitLimit.java), commit time over call time | 26,780, 29,032 | 23,777, 25,463 | A review found that one commit stalled for 1 s gave a provider with 100 ms calls 4,080 at once |
| **The same ratio, approached by 1/8 of a permit for each call** | 30,201, 27,768, 28,808 | 25,056, 25,952, 26,856 | 11% more. The same stall gives 1,132 |

The wait for a connection counts as call time. As commit time, it would raise the limit for a provider that accepts few connections, and so lengthen itself.

### Two leaders on one thread

A partition keeps one event loop, and each node's four preferred leaders had one each. But the balancer stops once the counts are equal, which after a staggered start leaves cycles
of leaders that are not the preferred ones. Such a leader shared a loop with a preferred one. In one run 4 of 12 nodes had that, with loops at 79, 55, 52 and 23% on the worst.
A node loss has the same effect on the nodes that take over.

Replicas that a node does not prefer to lead now have a second set of loops. More loops for everything had been slower (above). Breaking the cycles would not help after a node loss.

| Machines | Shared loops, events/s | Standby loops | Was a loop shared by two leaders? |
|---|---|---|---|
| One is 45% slower than the rest; 3M streams, 90 s, unchecked | 57,876 | 60,032 | Not on the slow one |
| Another 12; 6M streams, 3 minutes | 58,932 | 72,568 | On four nodes |

Each is one pair. The change was dropped after the first, and taken after the next full run showed the shared loops. On one machine, with the next change included, it cost nothing that two pairs could show:
2,419 and 2,440 events for each CPU second against 2,412 and 2,454, and storms of 2,460 and 2,594 ms against 2,336 and 2,590.

### Messages to workers

With 12 workers, a partition's deliveries of one turn go into up to 12 messages. A small state travels with its delivery, so up to 32 now share one.
On separate machines that gave 60,483 events/s against 60,032, and it was dropped. But one slow machine set the rate there. [On equal cores](#equal-cores) it gains 5 to 7%, and the workers use 2.0 cores instead of 2.6.

The cost is that those 32 also share one worker's cores. By calculation, a burst of 32 events that compute for 50 ms each takes 400 ms on 4 cores instead of 50 to 100 on 12 workers.
A processor that blocks gets more threads, and under steady load a slow worker has 32 in flight and gets only its own streams.

### The slowest machine

Load is spread by leader count, so 12 nodes carry 12 times what the slowest does, and the slowest of 12 is slower than that of 3. Twelve machines that carried 51,775 events/s (4,315 each)
were then tried in threes, without the check: 14,571 (4,857 each) with the slowest among them, and 28,003 (9,334 each) without. So the efficiency is 0.89 against the first and 0.46 against the second.
Which machine is slowest also changes within 20 minutes, presumably with its host's other load.

A saturated hold's falling rate was first put down to growing data. It falls in the first minute and then stays level, which fits the outstanding load collecting at the slowest node.

A [prototype](experiments/scale/leaders-by-load.patch) gives a leadership away when a node's loops have used over two cores, and 1.3 times as much as another replica's, for 12 s.
On the same 12 machines, in this order:

| Leaders by | Events/s | Idle CPU of the busiest machine; of the others |
|---|---|---|
| Count | 73,978 | 20%; 20 to 37% |
| Load, with 6 transfers; stopped before its check | 102,684 | 19%; 17 to 37% |
| Count | 66,698 | 19%; 27 to 59% |

That is one run, and probably part luck: three leaders instead of four explain a third more, not a half. Three nodes chose the same
successor within 4 s, two transfers were undone, the threshold ignored `--threads`, and balancing by count stopped while any node was busy. [Leader penalties](leader-balance.md) replaced it.

### Equal cores

The slowest machine was taken for the whole cause. That was wrong. [On one machine](experiments/scale/one-machine.sh), 12 nodes with 2 cores each were compared with four 3-node clusters
that ran at the same time on the same cores, so that both sides had the same load on the host. Each node led 50,000 streams, and a hold lasted 60 s.

| Cluster | Events/s in three rounds | Efficiency |
|---|---|---|
| Four of 3 nodes, with shared messages | 84,036, 83,812, 78,720 | |
| 12 nodes, without | 63,091, 64,383, 63,097 | 0.75, 0.77, 0.80 |
| **12 nodes, with shared messages** | 67,489, 67,515, 65,958 | 0.80, 0.81, 0.84 |
| The same, with replicas in [fixed groups of three nodes](experiments/scale/groups-of-three.patch) | 72,417 | 0.86 |

No node of a 12-node cluster raised a penalty. Two earlier rounds had one generator for the 12 nodes against four for the others, and gave 0.72 and 0.67. In a profile of the second,
the peer network and the log took 11.5% of a node's CPU against 7.4%: with more peers, fewer messages share a write.

Fixed groups were not taken. When a node is down, its two partners would each get 50% more load instead of 25%, and they alone would rebuild its replicas.

## Spread of the runs

Saturated events/s with 6M streams. The checker found no violation in any.

| Commit | 3 nodes | 6 nodes | 12 nodes | Median efficiency | Highest rate sustained through the faults |
|---|---|---|---|---|---|
| `05edb89` | 14,260, 17,989, 21,273 | 30,368 | 48,029, 71,319, 66,147 | 0.92 | 41,198, 44,000 (not 61,250), 48,000 |
| `2bc6c33`: permits | 16,933, 21,647, 24,688 | | 70,269, 51,775, 58,932 | 0.68 | 60,000, none (not 45,000), 45,000 (not 60,000) |
| `b49eb52`: standby loops | 31,408, 23,268 | | 73,978, 72,568, 66,698 | 0.58 | 45,000 three times |

Most runs had fresh machines, and those differ by as much as the rows do. So the efficiency is not known to better than about 0.2, and the first row's was partly luck.
It is also a ratio that falls when a limit that all machines shared, such as the permits, is removed.

## Members

The first run had an append p99 of 1.3 s during the drain, and 729 ms when a fourth node took its leaders; the checker found no violation in 825,000 events. After the
hand-over fix these were 55 and 372 ms. The 10 GB copy ran before that fix, and ended with the same pause: 1.6 s without a leader, a p99 of 1.7 s, and no violation in 83,400 events.

### The pause of a new node

At `05edb89` the p99 of an addition rose to 0.7 to 1.3 s. The guess was that a follower now has up to 5 s of entries to apply when it becomes the leader.
So [a patch](experiments/scale/flush-before-transfer.patch) made the old leader flush its changes 100 ms before a transfer. The guess was wrong.
[On one machine](experiments/scale/add-node.sh), with 3 cores a node and other work on the remaining cores:

| Append p99 in the 5 s of the transfers, ms | Without the flush | With it |
|---|---|---|
| No AOT cache | 678, 1,247 | 1,023, 1,159, 1,163 |
| `surety node --prepare` | 132 | 248 |

The cause is the cold JVM. A follower applies few commands and calls no provider, and it gets three leaderships in the same tenth of a second. In a profile of the next second, the compilers had
34% of its CPU, and a fifth of the event loops' time went to loading and initializing classes. With the cache, the pause was about the p99 of other windows of those runs (20 to 230 ms).
The patch was not kept. Giving a new node one leadership at a time was not tried.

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

Any run on separate machines after `b49eb52`, a search for the highest rate through the faults on that commit, its third run on 3 nodes and any on 6, machines with dedicated cores, a rebuild of the dead node's
replicas at that load, Zipf keys or limited providers at scale, a machine that vanishes without closing its connections, and zones.
