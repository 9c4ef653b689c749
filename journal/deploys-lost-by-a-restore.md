# A deploy that a restore has lost

**Status: open.** `repro/recovery__processor_of_lost_deploy_skips_new_events.py` fails. The options below were judged by reading the code. None was implemented, because the one that is safe could not be built and tested in the time left.

**Problem.** The restored metadata lacks a `LATEST` processor that was first deployed after the backup. Its worker registers it as new, so it starts after every event that the restored cluster has acknowledged meanwhile. Those events get no run and no record.

The cluster cannot tell this processor from one that really is new. Starting a new one at the recovery is wrong too: it would charge events that its predecessor has charged. The missing fact is which deploys the lost history had, and only the operator has it in every case.

## The design to build

1. A recovery that loses history sets a flag in `ClusterConfiguration`, from feature version 4 on.
2. Each partition starts a generation at that configuration. `HeadUpdater` then stores each stream's next offset at the recovery, as it does for an absence. A second recovery with the flag still set keeps the first offset. `TrimRules` keeps the records from there while the flag is set.
3. While the flag is set, `ProcessorRules` does not register an unknown `LATEST` processor, and `RegistrationPolicy` does not propose it. Its worker stays connected, with a standby reason that names the remedy. Its other processors run, and appends continue.
4. One operator command names the processors that the lost history had. Each is registered with the offsets of step 2 as its start, and with a backfill, as for `EARLIEST`. They can be named before their workers return.
5. The same command declares that the list is complete, which clears the flag once those processors are registered. `cluster status` shows the flag, and "After history was lost" gets the step.

An operator who forgets the step has a processor that waits, and loses nothing. The script then needs that command as a step. In the simulation, `DeployChecker.beforeStart` and the restore's operator need the new start.

Events that the producers append again after the recovery would reach this processor too, although it may have charged them in the lost history. That has to follow the rule for any other processor, and needs a test of its own.

## Options that lost

| Option | Why it lost |
|---|---|
| Confirm the producers' tokens last, as the manual says | It is advice, and does not cover the root token |
| Refuse to confirm a producer's token before the workers' | A confirmed worker has not registered yet, and its token may be newer than the backup |
| Refuse appends until the deploys are confirmed | Every recovery is unavailable for longer, and other processors still emit and send events |
| The worker states that this cluster had accepted it | It needs three SDKs, and a worker that restarts during the disaster has forgotten it |
| Start at the recovery until the first `providers resume` | It infers the fact. A new processor before the resume repeats effects, and a lost one after it still skips events |
| Park at the events between the recovery and the registration | It is safe, but needs the same offsets and the same end, and a decision for each stream |
