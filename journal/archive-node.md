# The archive on a node

## The problem
The [barrier](archive-barrier.md) needs to know what is archived, and the archive module knows only groups, entries and files. The node has to feed it,
and to create a cluster from it on any number of empty nodes, with a crash allowed at every step. None of the options below was benchmarked.

## Uploads

| Question | Options | Choice |
|---|---|---|
| Where do entries come from? | A copy at each commit; a read of the Raft log | **A read,** every 10 ms by one thread. A new leader and an outage need the log anyway, so a copy would be a second path. Without an archive the thread does not exist |
| How long is the log kept? | Until it is archived; a budget | **Four times its usual size,** on followers too, which learn the archived index by gossip. Beyond that a base replaces it, so an outage cannot fill the disk |
| Who creates the history? | The request handler; the metadata leader after the commit | **The leader.** Creating a history fences the previous one, so of two concurrent requests the loser would have stopped the cluster |
| Does the barrier stay on in a recovery from disks? | Off until the new bases exist, as at enabling; on | **On.** With the archive unreachable, effects would otherwise follow a history that still looks complete, although nobody disabled it |

## Old disk images
The first design compared indexes: a group whose log ends before its cut has lost entries. But appends go on while the archive is unreachable, so the log
of an image can grow past the cut, with other entries. A leader therefore also compares the last archived proposal with its own. `ArchiveRestoreTest` has that case.
Terms would not do, because images use them again.

If the log no longer has that entry, the first version compared only the indexes, so images that ran through a long outage of the archive could repeat effects.
Refusing always would stall every leader that a snapshot has just installed. Comparing `unproved_start_count` with that of the newest base fails too: an image counts the same number again.
So the metadata records `checked_start_count` once every group has archived the configuration of an unproved start. Until then, a leader that cannot compare uploads nothing.
My first version of that stalled every restore: the seeded replicas count as an unproved start, and their logs begin after the cut. I had run only the two tests of the change, and took the others' slowness for load.
The comparison now ends at the history's cut.

Two more orderings matter. The leader confirms its leadership after it has read the cut, or a deposed one would take its successor's uploads for a loss.
And no node touches the archive until it has seen a partition leader: the metadata group of restored disks elects before the recovery is recorded.

## Restore

| Question | Options | Choice |
|---|---|---|
| Who fences and chooses the cuts? | Every node; the first metadata leader | **The leader of an ordinary empty metadata group.** It commits the restored metadata with the cuts, so that nodes cannot disagree, also about a test copy's unstored plan |
| How do its indexes continue above the cut? | Seed that group too; an offset | **An offset,** which is the history's cut. Seeding needs the cut before any group exists. The entry that adopts the metadata replaces the whole state, so a later restore replays it over the old one |
| What makes a repetition find its history? | An id that the leader draws; a digest of the disks' ids | **The digest.** With drawn ids, a deposed leader that is still working would fence the cluster that its successor has created |
| Who rebuilds a partition? | One replica, which sends a snapshot; every replica | **Every replica,** as in the withdrawn patch. They then start as a group that has installed one snapshot |
| When is the archive verified? | While it is restored; before the fence | **Before,** so that a restore that cannot succeed stops no running cluster. It costs a second download |

A restore can itself be lost before it has archived anything. The next one then finds the older metadata, so it takes two facts from the chain of histories:
whether one of them ended at an earlier time, and how many recovery counts they may have used.

## Checks
`ArchiveRestoreIT` destroys three nodes' disks under load, restores them, and then restores onto two other nodes while the three keep running.
Its first two runs did not finish in time. With the default `max_sender_pause` of 10 minutes, a doubt waits that long after a restore unless it can be resent under its key.
I first shortened it only for keyless providers, but a key retention of 60 s does not outlast a restore either. The test now sets 10 s for all.
It then passed with 3,346 obligations on five contracts, none of them `outcome_unknown`. An enabling, a verification and a restore also ran by hand against SeaweedFS.
