# Bugs found by timing each feature at two sizes

The runs are in [breadth.md](../breadth.md). None of these gave a wrong answer.

| Bug | Found by | Fix and test |
|---|---|---|
| Timers with one due time fired in quadratic time. Each page's scan started at the due time, and passed the tombstone of every timer that had fired | 10,000 timers on one stream took 0.17 s, and 100,000 took 11 s | The scan starts at a whole key. `TimerTest` counts scanned entries: 109,840 for 5,000 timers before, at most 15,000 now |
| Readers could delay appends by seconds. Each node queued up to 96 pages of 4 MiB on one partition's thread | A background append every 20 ms during the read flood. Only the delay of small reads was known | Two large reads at once for each partition and node. `ReadLimiterTest`, `FlowControlTest` |
| Parallel reads of large states cost partitions their leaders. A state of 30 MiB counted as one page, so 96 of them could exceed the heap | Reading the limiter, then 240 reads of 24 states: 125 got 503, and an append took 13 s | The checkpoint is read first, and the state counts with its size. No 503 remains. Only the `state-readers` case of the tool covers this size |
| `obligations list` ran without the optimizing compiler, and JSON output took a system call for each line | The CLI listed 1M obligations in 89 s, and the Java client in 45 s | 35 s, with the listing's other changes |
