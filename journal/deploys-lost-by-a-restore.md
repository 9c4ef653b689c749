# A deploy that a restore has lost

**Problem.** The restored metadata lacks a `LATEST` processor that was first deployed after the backup. Its worker registers it as new, so it starts after every event that the restored cluster has acknowledged meanwhile. Those events get no run and no record.

The cluster cannot tell this processor from one that really is new. Starting a new one at the recovery is wrong too: it would charge events that its predecessor has charged. The missing fact is which deploys the lost history had, and only the operator has it in every case.

## Design

1. Every recovery sets `awaits_deploy_confirmation`, from feature version 4 on.
2. Each partition starts a generation at that configuration, and `HeadUpdater` stores each stream's next offset there. `TrimRules` keeps the records from that offset while the flag is set.
3. Meanwhile `DeployConfirmation` prevents the registration of an unknown `LATEST` processor. Its worker stays connected, with a standby reason that names the remedy.
4. `surety recovery confirm-deploys` names the processors that were deployed. One that a partition lacks starts at the offset of step 2, with a backfill, as for `EARLIEST`.
5. The flag is cleared once every named processor is registered. So a mistyped name leaves the real processor waiting, and the command can be repeated.

The names stay in the configuration, because a partition can get the registration and the end of the flag in one entry.

The first draft set the flag only if history was lost. But an exact restore loses the deploys of the archive's last moments, or of an outage of the store, and its step 4 has the producers append before any worker has to be back.

A second recovery with the flag still set keeps the first offset. A processor that was deployed between the two then also gets events from before its deploy. If the second recovery lost history, their work is withheld, so nothing is sent without a decision.

An event that a producer appends again is a new event for this processor, as for any other.

**Not covered.** The simulation builds its configurations without the metadata rules, so it never sets the flag.

## Options that lost

| Option | Why it lost |
|---|---|
| Confirm the producers' tokens last, as the manual says | It is advice, and does not cover the root token |
| Refuse to confirm a producer's token before the workers' | A confirmed worker has not registered yet, and its token may be newer than the backup |
| Refuse appends until the deploys are confirmed | Every recovery is unavailable for longer, and other processors still emit and send events |
| The worker states that this cluster had accepted it | It needs three SDKs, and a worker that restarts during the disaster has forgotten it |
| Start at the recovery until the first `providers resume` | It infers the fact. A new processor before the resume repeats effects, and a lost one after it still skips events |
| Park at the events between the recovery and the registration | It is safe, but needs the same offsets and the same end, and a decision for each stream |
| Trim as usual, and park a stream whose events a late confirmation needs | A forgotten step would then delete acknowledged events that nothing has processed |
