# One restore of five nodes counts as two or three recoveries

- **Found by** the operator tester (a model), whose script expected follow-ups that lookups find to be `fulfilled`, as with three nodes.
- **Cause:** Each group reports only its own voters' disks, so a group with a further node records another recovery. Release 0.2.0 does so too. One rule took the higher count for several forgotten histories.
- **What changed:** That rule [was wrong for any count, and is removed](found-effect-after-forgotten-unknown-reuses-key.md). Such follow-ups now end as `outcome_unknown` in every cluster, so the script's expectation no longer holds and it is not kept.
- **Not changed:** The count, of which the manual promises only that it grows. A group that passes its check late pauses the providers again, which is safe.
  Recording every member's disk at once was rejected without code: a status does not show whether its disk is a copy, so a directory from before the restore could be admitted.
