# The outcome feed and the stream listing

"Which charges failed today?" needed every stream's name and a read of its whole history, and no call listed the names.
The index must not give a fulfilled outcome a key of its own, because keys are what applying, flushing and compacting cost.

## Options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| A key for each outcome | One more key on the path of every effect |
| Keys only for failures and expiries | No feed of fulfilled outcomes, and a mass expiry pays in full |
| A key for each log entry | Below saturation an entry has about one outcome, so this is the first option again |
| A key for each flush | Replicas flush at different indexes. Their keys would differ, which breaks cursors and the scrub's comparison |
| **A key for each 256 outcomes** | Chosen. The last chunk is cached like the counters, and written once for each flush |

A position is then a count, a chunk is a point read, and a cursor is one count for each partition. A chunk has columns for every filter, so only a match
reads records. Commit times can step back, so a binary search by time would miss outcomes. Each chunk therefore has the running maximum of the time, which is
monotonic and finds `since`, and the largest regression so far, which says when no later outcome can precede `until`.
Partitions take turns within a page. Merging them by time would need a page from each before the first item.

Outcomes of unversioned entries are not indexed, since another replica may have applied the entry before its upgrade. A backfill would read every record and
put old outcomes behind new ones, so the feed starts at the upgrade.

Stream heads are keyed by hash, so a prefix costs a scan of all heads. An index by name would add a key to each stream's first event, and need a backfill.

## Measured

`experiments/outcome-feed/run.sh`: one node, a worker, the mocks and the CLI on three cores of a shared machine, so these show growth and are no benchmark.
Each cell is the range of three runs in seconds, of which about 0.7 start the CLI. Its heap was 96 MiB. Every count of lines was the expected one.

| Command | 10,000 outcomes, 1,000 streams | 100,000 and 10,000 | 1,000,000 and 100,000 |
|---|---|---|---|
| `outcomes --outcome expired` (0.1%) | 0.9-1.2 | 0.9 | 1.1-1.3 |
| `outcomes --since` (the last 1,000) | 1.0-1.6 | 0.9-1.1 | 1.0-1.2 |
| `outcomes` (all) | 1.4-1.8 | 5.3-5.7 | 48-55 |
| `streams list` | 1.0 | 0.8-1.0 | 1.6-1.9 |
| `streams list --prefix` (0.1%) | 0.8-0.9 | 0.7 | 1.2-1.3 |

The node's resident memory was 1,261 MiB before the three full reads of a million and 1,217 MiB after, with 36 MiB of live heap.
The cost on the write path was not measured. By construction it is six list appends for each outcome, and one key for each 256.

## Metrics

The latency histogram is in the replicated counters, so it survives a change of leader like the others. The oldest open obligation comes from the rescan that runs anyway;
a heap ordered by age would cost every obligation an insertion. A processor's lag is sampled at the front of its queue when statistics are requested.
An alert on all expiries would fire for each cancellation, so missed deadlines have their own counter. `promtool` checked the rules once: on synthetic series none of the eight new
alerts is active while they are healthy, and all fire afterwards.

## Accounts

A call that adds one account was not enough. Each provider version was stored whole in every partition, and parsed whole for each pinned obligation, so with 60,000 accounts each
addition would have stored megabytes for good. Versions now omit their accounts, and a change stores the account's former definition.
The configuration still travels whole through each partition's log.
