# One restore of five nodes counts as two or three recoveries

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Found by** the operator tester (a model), whose script expected follow-ups that lookups find to be `fulfilled`, as with three nodes.
- **Cause:** Each group reports only its own voters' disks, so a group with a further node records another recovery. Release 0.2.0 does so too. One rule took the higher count for several forgotten histories.
- **What changed:** That rule [was wrong for any count, and is removed](found-effect-after-forgotten-unknown-reuses-key.md). Such follow-ups now end as `outcome_unknown` in every cluster, so that expectation no longer holds.
- **Not changed:** The count, of which the manual promises only that it grows. A group that passes its check late pauses the providers again, suspends the confirmed tokens and puts newer work in doubt. That loses and repeats nothing.
  Recording every member's disk at once was rejected without code: a status does not show whether its disk is a copy, so a directory from before the restore could be admitted.
  So was adding an unlisted node's disk to the last recovery. A later restore of two nodes that the first did not list proposes the same command, and its forgotten sends would then get no doubt.
- **Script:** `restore__five_nodes_count_one_restore_twice`, which now checks only the count. It failed at the first restore in 4 of 4 runs, and tries up to eight.
