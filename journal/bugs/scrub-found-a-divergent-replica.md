# A snapshot could lack its last entries, so a replica diverged

- **Found by** the core tester (a model), once in ten runs of c278b74 under load, hung disks and power losses on a very small disk.
- **Symptom:** a node installed a snapshot, lost power, replayed about 40 entries, and then differed from the other two. Its data was not kept, so the cause below fits that run but is not proved for it.
- **Cause:** `DBImpl::AtomicFlushMemTables` of RocksDB 11.8.1 takes the column families from a vector and their memtable ids from an unordered map, and pairs them by position.
  If an earlier flush is still running and the families have had different numbers of memtables, the wait ends with that earlier flush. A checkpoint relies on this wait, and the databases have no WAL.
  So the snapshot was consistent, but older than the index that it named. Whoever installed it skipped the entries in between. RocksDB fixed the pairing in 11.12 (pull request 15273).
- **Worst case:** two replicas install the same snapshot, and the scrub outvotes the correct one. That was not observed.
- **Fix:** `MemtableFlush` repeats the flush until no immutable memtable is left. The marker of a spill relied on the same wait. A replica also refuses a snapshot whose database has another applied index than its name, because earlier releases may have stored or may send one.
- **Tests:** `RocksStoreTest.snapshotIncludesTheWritesBehindARunningFlush`, whose four cases all failed in their first round without any injected fault, and `SnapshotLoadTest.refusesASnapshotThatLacksItsLastEntries`.
- **Cost:** up to 10 ms for a snapshot that starts beside a flush.

| Other fix | Why not |
|---|---|
| Flush each family alone, which pairs correctly | Another flush thread could run that request first, and store one family without the others |
| Upgrade RocksDB | Right later on, but it needs the storage benchmarks again, and repairs no stored snapshot |

## How it was found

The programs are in [experiments/divergent-replica](../experiments/divergent-replica). The first guess, a nondeterministic apply, was wrong.

| Suspicion | What was done | Result |
|---|---|---|
| The same faults repeat it | Ten runs, eight of them with a 16 MB disk and 211 snapshot transfers in all | No difference |
| Apply depends on flushes or caches | Two logs of 31,000 entries were replayed with four flush intervals, and compared with 36 databases | Equal bytes |
| RocksDB's column families part at a flush or an install | Related keys in all three families, under hung syncs and 119 simulated power losses | 540 opens, all consistent. **This missed the bug, because an old snapshot is consistent too** |
| Apply reads something that differs between replicas | `HeadCache`, the write buffers and the undo log were read, and the appliers searched for inserts, scans, hash maps, formats and memory limits | Nothing. A page's length depends on the buffers, but the appliers read on, or scan a table without deletions. `%d` reaches records, and `Main` fixes the format locale |
| A leader's changes differ from a replay | `ReplayChecker` now compares every change set in the simulation with a replica that parses each entry, restarts and flushes | No difference in 1,200 seeds |
| The same on processes | `stress.py`: a scrub every 100 ms, one follower that only applies entries, one with a small heap and a Turkish locale, hung syncs, full disks and SIGKILL. 420 s each on c278b74 and on this release before the fix | 696 and 600 comparisons of three replicas, 90 and 74 snapshot copies, no difference. Nor in 339 comparisons of 0.3.0 with slow syncs, so **the bug was never reproduced in a cluster** |
| A flush that fails with `ENOSPC` parts the families | `StoreStress`: tiny memtables, slow syncs and random errors. It also compared each snapshot with its index, almost as an afterthought | The families never parted. In its third short run, a snapshot named 36 and held 35. Its manifest showed no error before the checkpoint, which led to RocksDB's source |

With the fix, `StoreStress` ran for 400 s: 7,132 opens, 5,701 stopped stores and 999 installed snapshots, each at its index. `stress.py` with slow syncs made 78 comparisons without a difference.
