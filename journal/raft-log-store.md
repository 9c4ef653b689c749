# The Raft log store

## The problem
JRaft's default is one RocksDB per group for entries, and a file per group, not fsynced, for votes. Twelve groups make twelve
independent streams of `fsync` on one disk, and write every entry twice. The spike's node had 726 MB resident while idle. One RocksDB
for all groups (the spike's prototype) cut the memory and gained no speed.

## The design
One sequence of segment files a node. Entries, votes and resets of all groups are checksummed records in it.

- **Group commit without a writer thread.** JRaft already gives each group a log thread that blocks in the store. The first in line writes
  for all behind it: one `pwrite`, one `fdatasync`. A writer thread would add a hand-off each way to an uncontended commit.
- **A batch is atomic, and is written only after the previous one is durable.** So an invalid batch with nothing behind it is a torn write,
  and any other is damage. Batch markers are salted per segment, so that a user's payload cannot imitate one. A segment's header has the used size of
  its predecessor, so truncation at a batch boundary is found too.
- **Truncation writes nothing.** An entry replaces all from its index on. A released prefix goes with its segment, one pass later, because
  JRaft reads entries without a lock and treats a missing one as fatal. A reset does need a record: otherwise the entries before an
  installed snapshot could connect to those after it at the next start.
- **No group pins a segment.** Each segment starts with every group's term and vote. Entries that no snapshot covers are copied forward.
  The first idea copied them record by record; on paper, a crash in the middle followed by a deletion lost the tail. A reset and the whole tail in one batch has no such state.
- **Snapshots and retention are separate.** Replay wants frequent snapshots (8 MiB a group), a lagging follower wants a long log (512 MiB a node).
  A snapshot reads only the files that are not hard links to the previous one's.
- **A cache of the last entries**, because JRaft reads a whole entry to learn its term, on every append.

## Measurements
Method and its noise: `consensus-library.md`. Three alternating runs, in order.

| Variant | p50 ms at 1,500 entries/s | Cluster CPU ms an entry there | Entries/s, 4.8 KB | RSS MB after the load | Start to all leaders, s |
|---|---|---|---|---|---|
| As built | 1.0, 1.1, 0.9 | 1.4, 1.6, 1.2 | 4,400, 4,200, 7,000 | 387, 401, 394 | 1.7, 2.2, 1.8 |
| `rocksdb-log`: JRaft's store | 6.0, 5.2, 1.7 | 2.8, 2.7, 1.6 | 3,200, 3,500, 3,200 | 837, 820, 853 | 2.4, 2.4, 2.8 |
| `no-preallocation` | 1.3, 1.4, 8.2 | 1.3, 1.2, 2.6 | 4,600, 4,000, 2,900 | 350, 367, 279 | 1.9, 1.7, 2.2 |

The store beat RocksDB on every column in every run, and halves the memory. Preallocation (a spare segment filled with zeros, so that
`fdatasync` commits no file metadata) had the lower median latency in each run, by about 0.3 ms in the two calm ones, and no clear effect
on throughput. It is on. It doubles the bytes that the log writes, so on a disk that is limited by bandwidth it may lose; reusing deleted
segments would remove that cost, and is not built.
