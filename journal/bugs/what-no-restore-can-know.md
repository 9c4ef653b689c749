# What no restore can know

Earlier reviews (by models) listed these as bugs. None is fixed. In each, two runs give the restored cluster the same disks, clocks, settings and replies, and need
different answers. `docs/guarantees.md` states them as assumptions.

| Case | One run | The other run | The only policy that is safe in both |
|---|---|---|---|
| Settings, a secret or a processor's version were changed and changed back, or the restore set them back | The request went to the other account | It was never sent | Never send restored work |
| A clock erred by over 10 minutes | A timer that is due tomorrow has fired | It has not | Doubt every stored timer, however distant |
| Disk images start without `--restore` after a reboot | The cluster ran on after the images, and sent | All machines lost power at that moment | Pause every provider after each power loss, and doubt all work |
| A lost event changed a processor's state, or the processor is not deterministic | An outcome or timer had other outputs, so their keys now belong to other work | The outputs were the same | Never send restored work |
| A new event requests what the forgotten history did for an outcome that is open again | It is the same work | It is new work | Never send new work of a stream with restored work |
| A token was revoked after the backup | Its holder must be refused | Nothing was revoked, and clients must go on | Refuse every token after a restore |
| A cancel or rerun followed the backup | The obligation must not be sent | It must be sent | Never send restored work |

Each of those policies breaks a promise in the second run, which is the usual one. Where a trace does exist, it is used: a witness shows an image until the machine reboots, and
settings or versions that differ from the backup's close the key window. The restore's checklist names the rest, while every provider is still paused.

A secret that has another value at the resume than at the backup is not such a case, since the backup could have its hash. It is [an open bug](replaced-secret-of-another-account-charges-twice.md).

## Why the safe policies do not help

- **Clocks.** The only trace of a wrong clock is in the forgotten history. Doubting a distant timer needs a key window, which would have to open at the backup. So every timer that is due after that window would end as `outcome_unknown`.
- **Images.** After a reboot, every byte that a node can read is that of a power loss, and no client or worker has to survive either. Asking the provider first helps only if it has a lookup and still remembers.
  Otherwise each power loss would end the whole backlog as `outcome_unknown`, although only the calls in flight may be in doubt.

## Going back to 0.1.0

That release detects no copy, and cannot be changed. Its forced recovery does pause every provider and doubt all work, so `docs/upgrades.md` now starts such a backup with `--force-recovery`.
