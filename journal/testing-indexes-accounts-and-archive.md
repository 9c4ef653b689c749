# Testing the lane index, account deltas, skipped lookups and the archive's guards

A model tester that wrote none of these features ran them on real processes, on a heavily shared machine.

## Promises and their checks

| Promise | Check |
|---|---|
| One outcome for each obligation | Every expected obligation, timer and reaction settles within 150 s after the faults |
| A fulfilled effect occurs once, an expired one never, and lanes keep their order | The mock's effects, compared by payload and not by key |
| Nothing is sent before `not_before`, or expires before its deadline | The times at the mock and in the records |
| A request has its own account's current settings, and a doubt keeps its first ones | Each change of an account has another URL, secret and set of keys, so a wrong pin repeats an effect |
| A paused account gets no new work | The first send of each event that follows the acknowledged pause |
| A repeated append gets its first offset | Five forms of ids, two sources and imports, in streams from before and after feature version 3 |
| A restore from the archive loses only appends without an effect, and old disks send nothing | The mock's requests before and after |

The script is `experiments/effect-faults/effects.py`. Run it from the root with a list of steps, `PREVIOUS_DISTRIBUTION` and `LOG_DIRECTORY`.
It changes, pauses and removes 18 of 3,018 accounts throughout, and 6% of the mock's replies are ambiguous. Clusters have three partitions.

## Runs

| Steps | Result |
|---|---|
| `bin/test-upgrades` | 4 of 4 pass |
| 90,000 open obligations on 0.3.0, upgrade, SIGKILL of one and then all nodes right after version 3, archive, lagging node, new disk, restore, deploy | **Bug 1**: 21 obligations stay open. The backlog is right |
| Enable and disable at intervals from 0 to 1 s | **Bug 2** |
| Copies without `--restore`, exact restore, images from before an enable, refused enable, exact restore | No request from old disks. Bug 1 again: 66 stay open |
| 95,000 on 0.3.0 and a 512 MiB heap, upgrade with one node back on 0.3.0, reboot, enables and disables, restore on five nodes beside the old cluster | Passes with the fixes |
| 60,000 on a 256 MiB heap, most without keys, drained through kills, a pause, a new disk and a restore | Passes |
| Images of 0.3.0 after a reboot, then `--restore` | Providers are paused, no call, enable is refused. All 10,000 are withheld |
| Backlogs through `--restore`, a forced recovery and a restore on one node | Passes |
| `surety chaos --seed 77101 --rate 150 --duration 150s` | 18,100 obligations, no violation |
| The same with seed 77102, the vendor mocks and every fault of the archive, at 100/s for 120 s | 7,846 obligations, no violation |

No run showed a repeated or reordered effect, a request with wrong settings, or a repeated event.

## Bugs

No release had any of them.

1. **A restore stranded the obligations of an unlisted account.** No attempt can start without the account, but the obligation was reserved. The restore
   made that a doubt, pinned to the version without the account. Once the account was added with its own secret, the lane waited for a repin. Such an obligation
   now gets no reservation. Test: `ArchiveBarrierTest.restoreDoesNotDoubtAnObligationWithoutSecrets`.
2. **An early disable made the URL unusable.** A disable 50 ms after an enable left a history whose number was never committed, so it got no mark, and each later enable
   was refused. Marking it by its request id would race with its creation. The check now skips histories that no node has joined.
   Test: `ArchiveRestoreTest.replacesAHistoryThatNoNodeHasJoined`.
3. **A disable after a recovery marked nothing.** Found by reading, and then reproduced. A recovery forgot its old history at once. If the store was down and the operator
   disabled the archive, nothing could refuse a later `--archive-complete`, and the URL could not be enabled again. The settings now keep the ended history until the next exists.
   Test: `ArchiveRestoreTest.marksTheHistoryThatARecoveryEndedIfTheArchiveIsDisabledBeforeTheNext`.

## Wrong guesses and gaps

- Sends seemed up to 124 s later than their `not_before`. The measure ignored that a lane waits for its head's later time. Corrected, the maximum was 11.8 s in a run with a restore.
- Of three copied nodes, two exit. The third runs without a quorum and makes no call.
- Not tested here: reruns and emitted events with repeated appends, S3, and reads of the index's contents, so no run proves that a kill fell inside the reindexing.
