# Scale: 3, 6 and 12 machines

The targets: a rate for each node at 12 nodes of at least 0.80 of that at 3 (goal 0.95), and 42,000 events/s (goal 150,000) on 12 nodes with one down, through a
deploy. The results are 0.87 and 44,000, so both floors are reached and both goals missed. [The sizing guide](../docs/sizing.md) has the tables, and
[bugs/scale.md](bugs/scale.md) the bugs. All machines were virtual, with 8 cores about half as fast as the reference machine's, and with traffic through tunnels. Each figure is one run.

## Attempts

| Step | 3 nodes | 6 nodes | 12 nodes | Finding |
|---|---|---|---|---|
| One mock provider for the cluster | 10,000 to 20,000 | 12,000 to 25,000 | | The tunnel of a machine is one thread. It was at 96% where the mock and a generator shared a machine. At 6 nodes, appends outran calls and 300,000 obligations were open |
| A mock on each node's machine | 19,300 | 35,000 | | Saturated, yet 45% idle. Over 80 s the rates fell to 12,000 and 23,000 |
| Every event loop on its own thread | 27,300 | 51,500 | 94,800 | 12 to 30% idle. The 3-node rate was flat for 45 s; the 6-node rate fell from 55,000 to 42,000 |

The first guess for the idle cores was the provider connection pool, and the second RocksDB write stalls. The list of threads by CPU showed the cause.

`bench throughput --url` needs one mock beside one generator, which the tunnels limit to about 25,000 events/s. So these runs use [their own driver](experiments/scale/ScaleDriver.java),
with the same generator, workload and checker. It reads the rate from the cluster's `fulfilled_count`, which ended at exactly the 10,610,000 events sent to the 12 nodes. For the checker it merges
the mocks' logs by time, and treats a key that a second mock sees as one provider would: a repeat. That happened to 50 keys in the fault run. A second effect under
another key would still be a violation.

Streams are created by their first event, so the runs stored about 1.2M (3 nodes), 2.2M (6) and 3.6M (12) streams by the end of saturation, and the 12 nodes about 6.0M before the fault run.
These counts follow from the uniform draw. Most events create a stream, which misses every cache.

## What limits it now

A saturated node at 6 nodes, by CPU samples: event loops 47%, garbage collection 20%, writing change sets to RocksDB 19%, Raft 7%, flushes 4%. Each machine also gave about
0.7 core to its tunnel, 0.4 to the worker and 0.4 to the mock.

- Young collections stop a node for 110 to 140 ms, about once a second. The likely cause is that write-back buffers survive them. This is the first thing to try next: buffer encoded values, or use a larger young generation.
- The loss from 3 to 12 nodes was not attributed by experiment. Two causes fit. At 3 nodes all groups share two peer connections, and at 12 they spread over up to 11, so fewer messages
  share a packet. And a fixed share of the load goes to each node, so the slowest machine ends last: the 12-node run had a tail of 10 s at low rates.
- The permit issuer (0.1% of a node's CPU, with an unlimited provider) and gossip (0.2%) are not limits. The generators sent to leaders, so forwarding was not measured.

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

A 3-minute hold, a search for the highest rate through the faults, repeated runs, Zipf keys or limited providers at scale, a machine that vanishes without closing its connections, and zones.
The scale rows were measured before the last tuning of the JVM, and the large-state rows of the sizing guide before the event loop fix.
