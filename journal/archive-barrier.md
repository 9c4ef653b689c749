# The archive's barrier

## The problem
Effects leave the cluster, but their record does not. A restore must know of every obligation that may have been sent, with its key, payload and account.
An archive without a barrier only shrinks the gap: one second hides 400 effects at 417 events/s.

## The rule
An attempt or a prepare call needs a *reservation* that the archive has. A restore turns each valid reservation into one open attempt without a sender, and the ordinary effect rules do the rest.
`Reservations` has the rules as pure functions. One number in each obligation, `barrier_index`, carries all three conditions: its reservation, its prepared handle, and the last outcome other than `fulfilled` before it in its lane.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does an unused reservation end? | It never does; a release command; an expiry time; an epoch | **An epoch.** Without an end, a paused provider's backlog is in doubt at every later restore. A release command costs a write for each obligation. An expiry time is unsafe: after a step back of the clock, a lost attempt can use a reservation that the archive's last entry shows as expired. The leader advances the epoch every 10 s, and a reservation holds for two, so 10 to 20 s |
| What bounds a lost attempt's `not_after` and key window? | The time of the archive's last entry and of the fence; the reservation's own interval | **The interval.** Apply refuses an attempt outside it, so both bounds are recorded facts of the old cluster's clock. It makes the key window up to 21 s shorter |
| When is a lane reserved? | Always with its commit; in a window before the permit queue; when it has a permit | **With its commit if its provider has no queue, and otherwise with a permit, which it keeps for the upload.** Always would doubt a whole backlog. A window would override the scheduler's fairness. Returning the permit would hand it to the next lane, and so reserve the whole queue. Keeping it costs a provider with a `concurrency` limit some throughput while it has a backlog |
| When does a restore add the attempts? | A pass over the index; at each read | **At each read,** from a list of lost suffixes. The first effect then waits for no pass |
| When do lost attempts lapse? | One send lease after the fence; also `max_sender_pause` | **Also `max_sender_pause`.** A fenced process can be paused between its check of the lease and its write, like any other sender. The epochs add up the monotonic time since the recovery, so all such attempts lapse together and a restart resets nothing |
| Which reads wait? | All while any outcome is unarchived; those of the stream | **Those of the stream,** by an index in its head. Otherwise an outage of the archive, with one declined charge, would stop every read of a partition |
| May a restored cluster work before the operator's declaration? | Processors run; nothing runs | **Nothing runs.** If history is lost after all, an expiry or a processor's cancellation in that time records a false outcome |

The design also had a new leader archive an entry of its own term first. That is not built: the archived index only names committed entries, and the lease on uploads already stops a fenced process.

## Exploration
`bin/simulate explore 1 1 1` adds reservations, uploads and a restore at any step to the exhaustive exploration, with the old cluster's requests still in flight:
no violation in 34.5M states of 32 contracts.

Its first run reported a false `declined` for 12 contracts. That was the model's fault: a restore reopened a key window although the provider had already pruned the key, and time does not go back.

## Simulation
Seeds from 800,000,000 lose every disk, or start disk images, under the barrier, at about 1.3 s of CPU each. The first 400 had no violation, after one fault of the harness was fixed.
`ArchiveMutantTest` detects its 14 mutants. The simulation models the archive as an index for each group: the store, the uploader and the fence are tested only by the tests of `archive` and `node`.
