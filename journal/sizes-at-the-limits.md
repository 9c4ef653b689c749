# Sizes at the limits

**Question.** At a usual size and at ten times that, does a node exit or lose an election during a deploy, a leader change or an outage of the archive?

**Answer.** With default heaps no node exited, and every run recovered by itself. No usual size lost an election. **Three of the six large sizes did:** the backlog in both runs, and the timers and the accounts in one run of three. All but one of these elections came while the size was being created, before any fault. With the minimum heap, the large sizes of processors, timers and backlog lost elections, and 60,000 accounts in `--config` ended two nodes.

## Method

`experiments/sizes/measure_size.py DIMENSION SIZE OUTPUT_DIRECTORY` makes one run, and `format_table.py` prints its row. The build was 6beacec1.

Three nodes with 12 partitions, two workers, a mock provider and the script shared 8 cores of a virtual Intel Xeon machine. Each JVM had `-XX:ActiveProcessorCount=4`, so a node had about half of the documented 4 cores. A second cluster used 8 other cores and the same disk, and builds and other tests ran on the remaining 16. The archive was a directory. There was no TLS and no start-up cache.

| Dimension | Workload | A round |
|---|---|---|
| Processors | On each of 5,000 streams, so 500,000 hosts at the large size | Each host increments a counter, and each stream has one effect |
| State keys | For each of 4 processors in each of 1,000 streams | The same |
| Accounts | In `--config`, each with a token, a rate limit and a stream. 120,000 is the documented limit | One effect for each account |
| Targets | Of 2,000 streams, with a limit of 1/s for each target | One effect for each target |
| Timers | Of 1,000 streams, due in 30 days | A third become due at once, and then each stream has one effect |
| Backlog | Of 10,000 streams. It is recorded behind a pause, and drains at 2,000/s during the faults | Each stream has one effect at another provider |

The setup creates the size in one burst, with one event for each stream. Each fault then comes with a round, which also appends one event to each stream:

1. **Deploy.** Both workers stop, the round is appended, and two workers of a new version start.
2. **Leader change.** The metadata leader's node gets SIGKILL after half of the round's appends. It restarts once the other two have finished the round.
3. **Archive.** Every access to the archive fails for 15 s, during which the round is appended.

| Column | Meaning |
|---|---|
| Peak heap | The most that any node's heap held after a young or full collection, from the GC log. It includes garbage in the old generation, so it is an upper bound of the live heap |
| Loop delay | A Java agent, `LoopProbe`, submits an empty task to each of a node's Netty loops every 10 ms. This is the longest delay of one. It is an upper bound of the longest task, apart from that interval, and includes queued tasks, collections and waits for a core |
| Loop CPU | The most CPU time that a loop's thread used during one such delay. In most rows it comes from the restart after the leader change, when one JVM is cold |
| Recovery | From the start of the new workers, the SIGKILL or the archive's return, until every effect of the round has its outcome and no host is behind. It includes the round's own work |
| Bystander | The longest time from an append to its fulfilled effect, with retries, in 48 other streams. During the outage effects wait by design, so that figure includes its 15 s |
| Lost elections | Terms that a running leader lost without handing over: `QUORUM_LOST` or `HIGHER_TERM`, which includes the replacement of a sick leader. Those of the killed node do not count |

The heap, the loops, the exits and the elections cover the whole run, with the start and the setup. Each row is one run, and every run with the final script is listed, except one that was stopped after its diagnosis of the bystanders.

## Default heap of 2 GiB

| Dimension | Size | Peak heap, MiB | Loop delay, ms | Loop CPU, ms | Recovery, s: deploy / leader / archive | Bystander, s: setup / deploy / leader / archive | Node exits | Lost elections |
|---|---|---|---|---|---|---|---|---|
| Processors | 10 | 69 | 367 | 204 | 2.8 / 1.0 / 1.6 | 1.3 / 2.0 / 1.1 / 16.2 | 0 | 0 |
| Processors | 100 | 845 | 727 | 383 | 13.2 / 5.1 / 1.7 | 5.4 / 6.3 / 4.1 / 16.3 | 0 | 0 |
| Processors | 100 | 731 | 789 | 378 | 14.5 / 7.5 / 1.8 | 6.6 / 6.6 / 3.0 / 16.5 | 0 | 0 |
| State keys | 150 | 40 | 310 | 159 | 1.5 / 0.9 / 1.0 | 1.0 / 1.1 / 0.3 / 15.9 | 0 | 0 |
| State keys | 1,500 | 160 | 439 | 210 | 3.0 / 1.9 / 1.1 | 1.6 / 1.0 / 0.9 / 16.0 | 0 | 0 |
| State keys | 1,500 | 387 | 626 | 231 | 3.2 / 2.0 / 1.1 | 3.9 / 1.1 / 0.8 / 15.9 | 0 | 0 |
| Accounts | 12,000 | 114 | 390 | 204 | 3.5 / 2.5 / 2.4 | 0.5 / 2.6 / 1.2 / 16.6 | 0 | 0 |
| Accounts | 120,000 | 2,045 | 1,251 | 286 | 11.9 / 6.6 / 10.9 | 0.6 / 7.1 / 1.7 / 17.6 | 0 | **2** |
| Accounts | 120,000 | 2,043 | 1,374 | 296 | 17.6 / 8.3 / 10.0 | 0.6 / 6.1 / 1.8 / 18.0 | 0 | 0 |
| Accounts | 120,000 | 1,985 | 872 | 284 | 12.0 / 8.8 / 10.7 | 0.5 / 6.0 / 1.5 / 18.7 | 0 | 0 |
| Targets | 20,000 | 88 | 371 | 244 | 4.4 / 3.1 / 3.4 | 0.5 / 2.6 / 1.0 / 17.0 | 0 | 0 |
| Targets | 200,000 | 492 | 747 | 306 | 15.8 / 13.5 / 11.7 | 0.5 / 4.4 / 2.6 / 16.6 | 0 | 0 |
| Targets | 200,000 | 572 | 650 | 259 | 18.5 / 14.9 / 12.3 | 0.6 / 5.0 / 3.9 / 16.7 | 0 | 0 |
| Timers | 100,000 | 75 | 433 | 222 | 2.0 / 1.0 / 1.1 | 0.6 / 0.9 / 0.7 / 15.9 | 0 | 0 |
| Timers | 1,000,000 | 261 | 1,317 | 642 | 6.7 / 5.4 / 1.2 | 3.8 / 1.7 / 1.5 / 15.9 | 0 | **4** |
| Timers | 1,000,000 | 275 | 877 | 335 | 8.7 / 5.9 / 1.2 | 3.4 / 2.8 / 1.7 / 16.0 | 0 | 0 |
| Timers | 1,000,000 | 248 | 1,180 | 810 | 6.9 / 5.0 / 1.1 | 2.6 / 1.5 / 1.2 / 15.8 | 0 | 0 |
| Backlog | 1,000,000 | 339 | 616 | 255 | 3.2 / 1.1 / 2.2 | 2.1 / 3.1 / 0.7 / 16.2 | 0 | 0 |
| Backlog | 1,000,000 | 362 | 1,164 | 555 | 2.8 / 1.1 / 2.2 | 1.5 / 2.2 / 0.6 / 16.2 | 0 | 0 |
| Backlog | 10,000,000 | 2,048 | 2,572 | 280 | 3.4 / 1.1 / 2.4 | 24.6 / 3.0 / 0.7 / 16.5 | 0 | **16** |
| Backlog | 10,000,000 | 2,045 | 2,691 | 340 | 4.0 / 1.5 / 2.3 | 19.7 / 2.4 / 1.2 / 16.9 | 0 | **5** |

## Minimum heap of 256 MiB

| Dimension | Size | Peak heap, MiB | Loop delay, ms | Loop CPU, ms | Recovery, s: deploy / leader / archive | Bystander, s: setup / deploy / leader / archive | Node exits | Lost elections |
|---|---|---|---|---|---|---|---|---|
| Processors | 100 | 256 | 2,776 | 284 | 40.5 / 30.7 / 18.1 | 22.1 / 15.8 / 16.2 / 18.2 | 0 | **2** |
| Processors | 100 | 256 | 1,728 | 281 | 34.3 / 35.0 / 16.2 | 23.1 / 10.8 / 14.1 / 18.1 | 0 | **2** |
| State keys | 1,500 | 256 | 1,233 | 171 | 4.0 / 2.1 / 1.1 | 10.3 / 1.2 / 0.8 / 15.7 | 0 | 0 |
| Accounts | 60,000 | 255 | 872 | 82 | - / - / - | - / - / - / - | **2** | **10** |
| Targets | 200,000 | 256 | 1,110 | 453 | 28.7 / 27.9 / 22.5 | 0.6 / 7.0 / 3.7 / 16.4 | 0 | 0 |
| Timers | 1,000,000 | 222 | 2,926 | 760 | 9.9 / 7.2 / 1.2 | 5.4 / 4.4 / 3.0 / 16.0 | 0 | **7** |
| Backlog | 1,000,000 | 180 | 679 | 276 | 2.7 / 0.9 / 1.8 | 2.2 / 2.0 / 0.4 / 16.4 | 0 | 0 |
| Backlog | 10,000,000 | 256 | 3,786 | 811 | 2.4 / 1.0 / 2.0 | 59.2 / 1.8 / 0.4 / 16.5 | 0 | **44** |

The row of accounts has 60,000, because the documentation asks for 4 KiB of heap for each. That cluster never became ready.

## What is open

### An entry can hold 31,000 obligations

`CommandBatcher` bounds an entry by 1 MiB of estimated cost. `CommandCosts` charges an output for its own bytes and four times the length of its stream's name, and nothing for the records and index entries that it becomes. Each replica applies an entry in one task, on a thread that also sends heartbeats. Most stacks that the probe took during the long delays of the timers and the backlog are in `StateMachine.applyBatch`.

`EntrySizeTest.boundsTheObligationsOfAnEntryWithShortStreamNames` shows it, and is expected to fail. The runs above name their streams `s0` and up. Longer names make entries smaller, so they are a control, here with default heaps:

| Dimension | Size | Peak heap, MiB | Loop delay, ms | Loop CPU, ms | Recovery, s: deploy / leader / archive | Bystander, s: setup / deploy / leader / archive | Node exits | Lost elections |
|---|---|---|---|---|---|---|---|---|
| Timers, prefix of 40 | 1,000,000 | 390 | 466 | 183 | 6.8 / 5.5 / 1.0 | 3.0 / 1.6 / 1.7 / 15.8 | 0 | 0 |
| Timers, prefix of 124 | 1,000,000 | 646 | 508 | 213 | 8.0 / 5.9 / 1.2 | 3.7 / 2.4 / 1.6 / 15.9 | 0 | 0 |
| Timers, prefix of 124 | 1,000,000 | 703 | 592 | 224 | 8.2 / 5.7 / 1.2 | 3.9 / 2.4 / 1.5 / 15.8 | 0 | 0 |
| Backlog, prefix of 40 | 10,000,000 | 2,048 | 1,542 | 255 | 2.5 / 1.1 / 2.4 | 28.9 / 2.0 / 0.5 / 16.6 | 0 | **4** |
| Backlog, prefix of 124 | 10,000,000 | 2,048 | 1,235 | 207 | 3.5 / 1.5 / 2.6 | 46.0 / 2.2 / 1.1 / 16.5 | 0 | 0 |
| Backlog, prefix of 124 | 10,000,000 | 2,047 | 1,133 | 166 | 2.4 / 0.9 / 2.3 | 43.8 / 1.7 / 0.6 / 16.1 | 0 | 0 |

With a prefix of 124 characters no run lost an election. With 40, about the length of a UUID, the backlog still did. A constant cost for each output, as `OUTCOME_BYTES` is for sent events, should have the effect of the long names. It was not tried.

### A first start with many accounts exhausts the minimum heap

`limits__first_start_with_many_accounts_exhausts_minimum_heap` failed in 6 of 6 runs. `providers apply` of the same file passes. Each node merges its own file on parsed copies of all accounts, and submits the result. At its last full collection, the fullest node held 352,390 `AccountDefinition` objects and 180,019 `EntryOrigin` objects, which is three origins for each account. In the table's run, the two nodes that exited were those that had led the metadata group. So the likely cause is that the leader holds all three commands at once, which the rule of 4 KiB does not count. Whether restarts end the failure was not tested.

With default heaps, 120,000 accounts make the start take 32 to 40 s instead of about 10, with one or two full collections. In one run a node counted as sick during them, which caused that row's two elections.

### Seen, without a test

- **A burst of 10M obligations delays other streams for 20 to 46 s,** also with long names. The budget for commands stayed full. Appends to new streams got 429, or waited 8 to 20 s to be processed. It ends with the burst.
- **That burst also fills the default heap with garbage.** Full collections took up to 0.7 s and left under 800 MiB. They may contribute to the elections.
- **100 processors on the minimum heap** had 77 and 95 full collections during the setup, although at most 123 MiB was live. Most stacks of the long delays are in a replica's replay of commits. That was not traced further.
- **`DirectoryStore` can create its root again.** An early version of the script renamed the archive's directory, and once found a new one in its place. If the root vanishes between a temporary file's write and its link, `createParents` creates every ancestor. Uploads still failed, because `tmp` was missing. The script now replaces a symbolic link.

## Not measured

- The usual sizes on the minimum heap, except for the backlog.
- Two large sizes together, two faults together, or a steady load beside them other than the bystanders.
- The whole drain of a backlog. Without its rate limit, that of 10M drained at 17,600 and 21,200 calls/s for 20 s.
- An S3 store, TLS, separate machines, and Python or TypeScript workers.
- The exactness of effects. The script only counts distinct idempotency keys and open obligations.
