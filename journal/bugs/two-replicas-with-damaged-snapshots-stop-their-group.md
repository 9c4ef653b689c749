# Two replicas with damaged snapshots stopped their group

- **Found by** `ScrubTest`, which failed once on a loaded machine.
- **Symptom:** two of three replicas had a flipped bit in a table file. Both discarded their logs, and the partition asked for a forced recovery, although the third replica was intact.
- **Cause:** only the rebuilds that the scrub starts take turns. A replica that meets the damage in any other way stops at once: in a read, while it verifies a new snapshot, or while it sends one
  to the replica that rebuilds first. Its snapshot has hard links to the damaged files, so it gives up its log too. The disk check then knew only that two logs were lost.
  The failed run kept no log. In 12 concurrent variants with extra logging, 11 had a replica stop in one of these ways, and two failed with the same symptom.
  With the fix, 60 of 60 passed.
- **Wrong guess:** a race in `RebuildCheck`. Reading it showed none, and no order of turns can delay a replica that has already stopped.
- **Fix:** a process that suspends a trusted replica keeps its term and the end of its log in memory. If the log is discarded, its disk report has both. `DiskVerdict` does not count it as lost
  if a reported log is at least as new. If none is, an acknowledged entry may be missing, and the group waits as before.
- **Rejected design:** storing the position as the replica's log floor. An uncommitted last entry could then block the group after one damaged disk, and an old copy of the disk would claim too little.
- **Tests:** `DiskTrustTest.twoLogsThatAreDiscardedAtOnceAreRebuiltFromTheThird` and `twoDiscardedLogsAreNotRebuiltFromOneThatLacksTheirEntries`.
- **Cost:** one optional field in the disk report, which c278b74 ignores.
