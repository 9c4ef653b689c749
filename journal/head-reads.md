# Reading a head and a state once for an event

## Problem
In `deploy-production`, heads took 4.6% of the nodes' samples, and the splice of a commit 2.2%. With 16 processors on a stream, every step handled the state of all 16.

All figures are from a 32-vCPU Intel machine whose other cores were busy. Its speed varied by 40% between minutes, so a change is judged by its share of the nodes' samples in async-profiler, from the kill to the last effect, in one run each.

## Kept

| Change | Before | After | What it costs |
|---|---|---|---|
| A parsed head keeps the result of applying the deploys since it was written | 1.2% | 0.7% | A second head object until the next write |
| Heads that are behind have 6 MiB beside the 4 MiB of parsed heads, in the order in which they fell behind | 3.3% | 1.2% | Up to 6 MiB for each replica with a backlog. It shrinks with the write buffer |
| A delivery keeps the stored values that it has read, for the splice of its commit | 1.6% | 0.1% | Up to 4 MiB for each leader |
| A delivery's newest record stays with its head until the commit | 0.4% | 0.1% | Counted in the heads' limit |
| JSON is validated on an array that ends in zeros, and not on a `ByteBuffer` | 1.3% | 1.2% | A copy of the value. **Within the noise** |

A backlog is served in the order of its appends. So the old cache, which evicted its oldest head, evicted exactly the next one to be delivered, and had no hit at all once a partition's backlog exceeded 2,400 heads.
Now the oldest heads stay, and a head that finds no space is encoded at once, while it is still in the processor's cache.

## Many processors with many keys
`deploy-processors` has 16 processors with 150 keys each on 3,125 streams. A head had 32 KiB, which each of 16 commits wrote again. Each commit also parsed and encoded its 150 entries, and each delivery did so twice more on the node and once in the worker.

| One run each, with the profiler | `resume_p99_ms` | CPU seconds: nodes | workers |
|---|---|---|---|
| Release 0.4.0, without the profiler. The run was stopped before the checker's verdict | 169,115 | | |
| Before all changes on this page | 5,304 | 41.8 | 16.8 |
| With those above and the first three below | 2,869 | 19.5 | 10.0 |
| With all | 1,890 | 12.1 | 6.8 |

The last two rows differ mostly by the machine: the mock providers did the same work in 3.5, 2.5 and 1.7 CPU seconds. Relative to them, the nodes used 11.9, 7.8 and 7.1 times as much.

| Change | Before | After | What it costs |
|---|---|---|---|
| The entries that changed last stay parsed, and the others stay encoded. A commit of the same keys touches no others, and one of other keys searches their bytes | `StateChanges`: 8.2% of the nodes | 0.6% | A stored field |
| A head with 4 KiB of encoded entries, or 16 KiB of parsed ones, stores further ones under a key of their own | Stores, flushes, compaction and the collector: 23% | 13% | A table, and one read for a delivery: 2.9% |
| Encoded entries reach the Java worker as they are, and it parses those that an event reads | 6.2% of the nodes. Parsing, measuring, indexing and collecting: 37% of the workers | 1.4%, and 21% | A field in the hello. Other workers get ordinary entries, which the node does not parse either |
| The event stays with its head while any host is behind, and a command for one processor builds no index of the checkpoints | 2.4% and 0.9% of the nodes | 2.0% and 0.7%. **Within the noise** | |
| Short entries are scanned without `CodedInputStream`, whose calls the worker's compiler does not inline | 11.8% of the workers | 3.3% | |

[An earlier round](process-budgets.md#inline-state) rejected moving inline state out of the head, because of that read. Now only a head that is full pays it: one or two processors with 2 KiB each keep everything in the head.

| Option | Why it was not built |
|---|---|
| A key for each checkpoint | An append marks every processor, so it would read and write 16 keys instead of one |
| A cache of the separate entries from the delivery to the commit | It would hold 8 MiB a partition in this storm. With the changed keys in the head, the commit does not need them |
| Reading heads on another thread while their append is replicated | At 6M streams a head is already read once for an event, which is 5% of a node. That would move the cost and add a wake-up |

**What failed.** The new table first had the tag `v`. A purge stores the end of the last table that it has visited, so entries of version 3 got another result, which `PinnedLogTest` showed. A table that is keyed by stream needs a tag below `u`.

## Memory
In one pair of `footprint --seconds 15`, a node had 999 MiB and a host 518 bytes, against 1,052 and 589 before. That scenario has no backlog, so it does not reach the new limits.

## What stands in the way
The changes removed about 5% of the nodes' samples in `deploy-production`, which is 1.4 of 27.6 CPU seconds. The aim was 3.

In `deploy-production`, what is left of this path is 15% of the nodes: reading a spilled state 1.9%, heads 1.9%, validating JSON 1.5%, encoding deliveries 0.8%, the event id's read 0.6%, and parts under 0.5%. The first is one point read for each stream with over 2 KiB.
