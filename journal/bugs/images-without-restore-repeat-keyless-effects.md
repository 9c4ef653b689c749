# Images that start without `--restore` repeat keyless effects

Fixed by [pausing the providers](../disk-images.md). **Found by** the journal's audit (a model), as number 11 of the known bugs. After a reboot, images are identical to disks that lost power.
`UnprovedStartTest` fails on 0.3.0.

## The attempt
[The patch](../experiments/lookup-after-unwitnessed-start.patch) gives each leader the time of a start without a witness. At a provider with a lookup and no keys, work whose source is older waits for
`request_lifetime` plus `lookup_lag`, and is sent only after an `absent`. The lookup takes a permit, so it counts against the rate limit. Only the leader's side was built: the fixture supplied the time, not the disk check.

| Case in the patch's `UnwitnessedStartTest` | Result |
|---|---|
| An image, with the effect of an open obligation, of the backlog, or still within `lookup_lag` | Not repeated |
| A power loss | One lookup and one send |
| An image, and the provider has no lookup | **Repeated** |
| An image of 3 hours ago, and the provider has pruned the effect | **Repeated** |
| A power loss, and lookups fail | **Still open after 2 hours and 435 lookups**, with a `doubt_timeout` of 10 minutes |

The other cases of `ForgottenHistoryTest` passed. In `SimulationTest`, where every term counted as such a start, 3 of 12 cases failed with "work never settled".
That was not diagnosed. The likely cause is the stand-in signal, since each short term restarts the wait, so it is no evidence against the idea.

## Why it was undone
It leaves the bug for two kinds of provider, and adds [a stall that was already a bug once](failing-lookups-block-resends.md) to every power loss of a whole cluster. Each remedy, none of which was run, moves the cost:

- Sending after some failed lookups ends the stall, and repeats the effect in that case too.
- Treating the start as a restore closes every case. Then each power loss ends as `outcome_unknown` all keyless work that has no lookup or is older than the retention, although none of it was sent.
- The time would also have to be replicated. Otherwise a second restart, which has a witness, or a new leader forgets it.

So a partial fix is possible, and a complete one is costly.
