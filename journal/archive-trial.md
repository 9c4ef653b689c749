# A model tester's trial of the archive

`repro/archive__load_faults_and_restores.py`, which [`surety chaos` has since replaced](archive-chaos.md) and commit `c7dcd1cf` still has, ran steps on real processes under about 65 events/s. It had keyed, abortable and keyless providers with 6% ambiguous calls,
declines, TTLs, timers, and a processor that reacts to outcomes. Work is identified by its payload.

## Promises checked
- No effect is repeated or reordered, each outcome agrees with the provider, and a reaction follows only a true outcome.
- An outcome other than `fulfilled` that a client has read survives an exact restore, and none is `outcome_unknown`.
- A lost append is recent and had no effect. Producers can repeat their appends.
- Nothing is called before `recovery confirm`, or by a test copy. Old images make no send. A restore ends the old cluster.
- A revoked token stays revoked, a prefix stays in force, and no secret is in the archive's files.

## Runs

| Steps after `enable` | Obligations | Result |
|---|---|---|
| `outage_and_destroy interrupted_restore:3 replace_disk long_outage tokens` | 7,093 | No violation |
| On SeaweedFS: `pause_node overlap:3 reboot retention:5s verify destroy restore:1` | 4,573 | No violation |
| After `upgrade` from 0.3.0: `copies destroy restore:1 until lost` | 2,513 | No violation. 74 from lost history are `outcome_unknown` |
| `destroy restore:5 kill_node disable enable destroy restore:3 old_cluster_enables` | 2,925 | No violation. 26 from lost history are `outcome_unknown` |
| `reboot images deploy failing_writes destroy test_copy damage abandoned_restore` | 2,900 | No violation. Each of three damaged objects was named, and no history was created |

The oldest lost append was acknowledged 0.53 s before the destruction, or before the outage that preceded it.

## Bugs
All five were found by reading the code against the manual, not by the load. Each has a test in `ArchiveRestoreTest`.

| Trigger | Consequence | Fix |
|---|---|---|
| A restore is repeated before its confirmation | The end times were those of the abandoned restore. An earlier `archive disable` was then outside the operator's question, and producers repeated too little | The end times of an unconfirmed restore are inherited |
| A reboot on old images, an unreachable archive, and `archive disable` | 10 effects were repeated in 20 s | An unproved start clears `exact_from_ms` until every group has passed its check. Disabling before that pauses the providers |
| An old cluster with a disabled archive enables it after a restore | Nothing refused it, and its new history would fence the restored cluster | Refused unless the archive's last restore is this cluster's |
| `--restore-until` is removed, as the manual advises | The node exited at each start | The comparison ignores an omitted time |
| Every disk is lost while a new history has no bases | The restore's error named no remedy | It names a `--restore-until` |

A field for "the disks are checked" would keep `exact_from` across a reboot. Reusing `exact_from_ms` needs no new command, and errs towards a pause.

## Wrong guesses
- Images made by copying were detected as copies, and started a recovery that loses history. A hard link to `marker` makes a true image.
- A slow backlog after a restore came from the mock's random 429s, which lower the rate as documented.
- The script first forbade every call from old images, and failed once. Lookups and aborts do not wait for the archive, so it now forbids only sends. Whether an abort from an old image can end a job that the lost history had accepted is not tested.

## Not covered
Connectors with a prepare or cleanup call, TLS, and states of more than 600 MB.
An image from an outage, after which the archive was disabled, has every archived entry. By reading, it passes the check and can repeat effects.
