# The scrub once found a divergent replica (not reproduced)

- **Found by** the core tester (a model), once in ten runs of c278b74 under load, hung disks and power losses on a very small disk.
- **Symptom:** a node installed a snapshot, lost power, replayed about 40 entries, and then differed from the other two. It was rebuilt, and the check of the clients' history found no violation. Its data was not kept.
- **Not the cause:** spills, which c278b74 does not have.

| Suspicion | What was done | Result |
|---|---|---|
| The same faults repeat it | Five runs each on c278b74 and on this release. Four of each had a 16 MB disk, with 96 and 115 snapshot transfers in all | The scrub found no difference |
| The state depends on when a replica flushes, or on its caches | The logs of one run of each release, about 31,000 entries each, were replayed with four flush intervals, one with a restart after every entry | Equal bytes |
| A leader applies another batch than it encodes, or a follower installs wrong changes | All 36 databases of those two runs were compared with a replay of their log | Equal bytes |
| RocksDB's column families part at a flush, a checkpoint or an install | Four stores wrote related keys to all three families, under hung syncs and 119 simulated power losses | 540 opens, all consistent |
| A stale entry survives a snapshot, a relocation or a restart | `GroupLog`, `BufferedLog`, `RaftLog`, `Delivery` and the snapshot path were read | Nothing found |

Two causes of a divergence are known and fixed, but neither fits: [an unpaired surrogate](provider-message-makes-replicas-diverge.md), which that load did not send,
and [a stale base index after a failed flush](spill-blocks-event-loop-on-hung-disk.md), which c278b74 cannot have. The tester's simulation of power losses is not ruled out.
If it happens again, compare `state/partition-N.corrupt` with another replica, key by key.
