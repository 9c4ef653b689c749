# Flaky tests

CI failed once on a progress line of `surety append` ([api.md](api.md)). The search for other such failures read the tests for
assumptions about time and ports, and repeated them on overloaded virtual machines: up to 12 copies at once on 8 cores, in random class order.

| Fault | Found by | Fix |
|---|---|---|
| `LogStoreTest` flipped byte 256 of the third segment. A segment ends early when the preallocated file becomes ready, and had 101 or 157 bytes | 2 of 24 runs with 8 copies at once | It damages the first full segment from the third on |
| A vendor scenario expected send, send, lookup, and got send, lookup, send, lookup. The balancer moved a leader 17 ms after the first send. Each effect happened once | A run on 2 cores | Each scenario first waits until the leaders are balanced and unchanged for 2 s |
| JRaft logged an error in a normal start or stop, when a new leader stepped down before its first entry committed. The rolling-restart test forbids errors, but was not seen to fail | The logs of the same run | `RaftLogFilter` drops that message |
| The Raft tests drew four of 12,000 ports independently, so one cluster in 2,000 had two equal ports | Reading | Consecutive ports |
| The Raft and node tests used ports from 20,000, which are ephemeral on some machines | Reading | Ports below 16,384 |
| Two local clusters that started together could choose the same free range | Reading | The process holds one port of its range as a lock |

One suspicion was wrong: the property tests draw a new seed in each run, but two runs with 200 times as many tries found no failure.

The process tests took 8 of the suite's 11 minutes on 32 cores. They now run one class for every 10 cores. With three classes at once on
an 8-core virtual machine, `bin/test` took 522 to 631 s, against 909 and 915 s in series with fewer tests and some other load.
On 2 cores it took 18 to 31 minutes, depending on the machine and its load.
