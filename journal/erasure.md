# Erasing a stream

## The problem

Nothing could delete a customer. Deleting keys is not enough: the bytes stay in table files, RocksDB's manifest, snapshots, the shared log, whatever a node has set aside, and the archive.
And a restore to an earlier time would bring the stream back, with obligations that had settled since. The [withdrawn patch](experiments/withdrawn-features.patch) had the first half for backups. This port keeps its tombstones and its purge.

## Options

Only the chosen designs were built. The alternatives were rejected on paper.

| Decision | Alternative | Why not |
|---|---|---|
| Rewrite the files | Encrypt each stream, and discard its key | Every event would pay, and names and ids are in the database's keys |
| An erased name is closed, by a tombstone with its hash | Let it be used again | A producer's retry would cause its effect again |
| Each table has a scope, and every table that is keyed by stream is deleted by prefix | A list of tables in the purge | Three tables that were added during this work were covered without a change to the purge |
| Scans omit erased streams until their keys are deleted | Stop the partition while a restored stream has open obligations, as the patch did | Each other index needed a guard of its own, and a large stream would delay all others |
| The leader replaces a command for an erased stream when it builds the entry | Purge again after each late command, as the patch did | `complete` could be false for a while: a hung worker's result can come at any time |
| The archive lists erasures outside every history, and the restored configuration repeats them through the log | Erase them while the restore rebuilds each partition | A second restore replays the new history's log from the old base, which would lack that change |
| The partition's leader lists an erasure after its entry is archived | The node that serves the request writes it | An erasure whose request failed would never be listed. Listed earlier, disk images could give its number to another erasure |
| A round of base snapshots of all groups, at most 28 in a retention period | A base of the one partition after each purge | Groups share log objects, so an idle group would pin them. And each purge would upload a whole partition |
| Each base records its round, and `removed` follows from the bases that are left | Compute `removed` from the time | That would infer it |
| A purge releases the partition's entries first, and only then ends the log's segment | End the segment once a snapshot exists, as the patch did | The log now retains entries for the archive, and copying those forward would copy erased ones |

## What was wrong

- **Appends beside a large erasure had a p99 of 1,023 ms.** Two things were changed together, so their separate gains are not known.
  The leader now waits for its database's writes before the next step. And a follower that applies entries itself ended a step only after 64 KiB of them, which is over 400 deletion entries of 2,048 keys, on a thread that also serves clients.
- **A cancelled base upload left its files until the next start,** because the interrupt failed their deletion. A fault run found it: the erasure correctly stayed `purging`.
- **A shortened retention of the archive took up to 10 minutes to apply.** `ErasureIT` timed out on it.
- The first `erase_stream` fault tried only the oldest stream, so one doubt held back all erasures: 4 of 12 happened under faults.
- The simulation's first check of the store took other streams' records of sent events for leftovers. They stay by design.

## Searching compressed files

Table files are compressed with LZ4, and no reader returns a deleted key. LZ4 stores the first occurrence of random text in a block as it is, except for a few bytes at its ends.
So `FileSearch` looks for the middle 16 letters of a random marker. `ErasureIT` first requires that it finds the marker in each kind of file, and afterwards that it still finds another stream's marker in table files.

## Measured

[measure.py](experiments/erasure/measure.py) with three nodes, an archive directory and one disk, on a machine with 32 cores that was shared: its load average was 70 to 180, and the run had a higher priority.
A probe appended 100 events a second to another stream of the same partition, which had 1,070 MiB of table files. One run for each row.

| Build | Erased | Keys deleted, s | Complete, s | CPU of all nodes, s | Append p99 and maximum, ms |
|---|---|---|---|---|---|
| Before the pacing | nothing | | | | 6, 29 |
| | 1 event | 0.1 | 26 | 83 | 61, 113 |
| | 10,000,000 events | 68 | 80 | 320 | 1,023, 1,275 |
| With it | nothing | | | | 22, 48 |
| | 1 event | 0.1 | 27 | 82 | 41, 80 |
| | 10,000,000 events | 81 | 98 | 273 | 19, 63 |
| With it, again | nothing | | | | 8, 18 |
| | 1 event | 0.1 | 28 | 88 | 49, 89 |
| | 10,000,000 events | 99 | 114 | 358 | 19, 73 |

## What remains

Erasing a small stream costs a rewrite of its partition. Tiered compaction takes whole sorted runs, and RocksDB's Java API cannot run a compaction filter that is written in Java.
