# What no restore can know

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

Earlier reviews (by models) listed these as bugs. None is fixed. In each, two runs give the restored cluster the same disks, clocks, settings and replies, and need
different answers. `docs/guarantees.md` states them as assumptions.

| Case | One run | The other run | The only policy that is safe in both |
|---|---|---|---|
| Settings, a secret or a processor's version were changed and changed back, or the restore set them back | The request went to the other account | It was never sent | Never send restored work |
| A clock erred by over 10 minutes | A timer that is due tomorrow has fired | It has not | Doubt every stored timer, however distant |
| Disk images start without `--restore` after a reboot | The cluster ran on after the images, and sent | All machines lost power at that moment | Pause every provider after each power loss, and doubt all work |
| A cancel or rerun followed the backup | The obligation must not be sent | It must be sent | Never send restored work |

Each of those policies breaks a promise in the second run, which is the usual one. Where a trace does exist, it is used: a witness shows an image until the machine reboots, and
settings or versions that differ from the backup's close the key window. The restore's checklist names the rest, while every provider is still paused.

A secret that has another value at the resume than at the backup is not such a case, since the backup could have its hash. That [is fixed](replaced-secret-of-another-account-charges-twice.md).

## Assumptions about processors

These come from a model's reasoning. Take a provider with keys alone, which shows nothing of earlier requests. In the usual run, nothing happened after the backup, so the restored request R must be sent and `fulfilled`.
In the other run the forgotten history sent a different request R'. The restored cluster has the same data and replies in both, so it sends R in both.
If R has the key of R', it is `fulfilled` without an effect, which is wrong if R' was other work. If it has another key, both take effect, which is wrong if R' was the same work with other details.
Only the application knows which it was, so no derivation of keys helps. An API in which a processor names its work would, and would be a new feature.

| Assumption | Where R' comes from | The narrowest safe policy | Why it is not taken |
|---|---|---|---|
| The same event and state give the same outputs | The same call, with another clock reading or random number | Withhold the whole backlog | A restore could finish no event that was unprocessed in the backup |
| No lost event had requested the same work, or moved it to another position in the output | A lost event that cancelled a timer and charged at once, or whose state change shifted the keys of a later call. A lost event can also supersede an open obligation | Withhold all restored work that a later event could have replaced | Every timer and follow-up would be dropped after each restore, although nothing was lost. The README lists the case. Its other half, a false `fulfilled`, [is fixed](lost-event-changes-state-of-a-timer.md) |
| A new event does not request what the lost history did | The call for an earlier record, whose state change would have stopped R | Withhold all new work, for good | The new event can be a client's repeat of a lost one, at any time and in any stream |

The [follow-up of a resent obligation](keyed-charge-after-forgotten-rejection-reuses-key.md) has the same form. There the safe policy is taken, because the request is still sent and only its outcome is `outcome_unknown`.

## Safe policies that exist, but are not taken

The README lists these two as open. They are choices, and no proofs that a fix is impossible. For revoked tokens, the safe policy [is taken](restore-revives-revoked-token.md).

- **A lost event and a restored timer.** Withholding the output of every timer, outcome and emitted event that is recorded after the restore was tried. At least 19 test cases then failed, among them `timerThatIsDueSoonAfterTheRestoreIsSentUnderItsKey`:
  no restore could send such work, even with a lookup and nothing lost. It would still leave an open obligation that a lost event had superseded. It was undone.
- **Images.** A lookup before the first send of older work [was tried, and undone](images-without-restore-repeat-keyless-effects.md).

## Why the safe policies do not help

- **Clocks.** The only trace of a wrong clock is in the forgotten history. Doubting a distant timer needs a key window, which would have to open at the backup. So every timer that is due after that window would end as `outcome_unknown`.
- **Images.** After a reboot, every byte that a node can read is that of a power loss, and no client or worker has to survive either. Asking the provider first helps only if it has a lookup and still remembers.
  Otherwise each power loss would end the whole backlog as `outcome_unknown`, although only the calls in flight may be in doubt.

## Going back to 0.1.0

That release detects no copy, and cannot be changed. Its forced recovery does pause every provider and doubt all work, so `docs/guides/upgrades.md` now starts such a backup with `--force-recovery`.
