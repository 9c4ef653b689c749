# Bugs found at scale and on large inputs

| Bug | Found by | Fix |
|---|---|---|
| Only every second event loop thread ran anything: 2 of 4, or 1 of 2. Creating a provider gateway's HTTP client took a turn of Vert.x's round robin between two of the node's contexts | A saturated cluster was 45% idle. A thread dump had 58 s of CPU on two loops and 0.03 s on the others | The contexts are created first. 3 nodes went from 19,000 to 27,000 events/s, and 6 from 35,000 to 52,000 |
| After a staggered start or a failover, two leaders of a node could share an event loop while another loop had none | The threads of a saturated 12-node cluster: 79, 55, 52 and 23% on one node | [Standby loops](../scale.md#two-leaders-on-one-thread) |
| One 1 MiB event on a stream with 10,000 tails ended a node with `OutOfMemoryError`. The waiting reads were all answered at once, outside the read limiter, whose exemption assumed that 64 records are small | The breadth run | A waiting read returns at most 8 KiB, and waiters at one offset share their page |
| Stalled tails filled the response budget. Then every other tail stopped, and each refused one read its 4 MiB page again every 200 ms | 2,000 tails that never read: another client's append and read took 7.8 s | Small pages are outside the budget, and a refused page is read again only when it would fit: 2.7 s |
| `append`, `read` and `tail` ran without the optimizing compiler, and every output line was copied by code point | Reading 300 MiB took the CLI 15.6 s and the Java client 4.5 s | 6.6 s |
| The steps for removing a node wait on a replica count that `cluster members` printed only with `--json` | Following the steps | A `REPLICAS` column |
| During a drain, 2 of the 4 partitions whose leader was moved away had no leader for 1.6 s. A leader that removes itself names a successor. The likely cause is that this was the new replica, which cannot campaign before its disk check | Append p99 of 1.3 s in the elastic run, and the nodes' logs | The leader hands over to a remaining voter before the move. The p99 of the same drain is 55 ms |
| 250,000 lanes of small streams that waited for one account filled a partition's lane table, and the provider's other accounts got no call | The maintainer review; reproduced in `BacklogTest` | An [overflow quota](../lane-admission.md) by account and target |
