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

## Four other designs
[A model](experiments/archive-designs/compare_designs.py) gives each design Balsa's 417 events/s on three nodes, and a PUT time with a spread of 25%. It has no queueing for CPU or permits.
Times are milliseconds, and the two counts are means over the moment of a disaster.

| Design | A send waits for | While the store is unreachable |
|---|---|---|
| none | Nothing | Everything goes on, and the gap grows |
| **reservation** | An archived reservation | Effects wait. Appends and processors go on |
| attempt | Its own attempt's entry | The same, but each waiting attempt holds a permit, and is in doubt after a change of leader |
| acknowledgement | The same, and so does each append's reply, with uploads back to back | Nothing is accepted, so the cluster is at most as available as the store |
| intent | A PUT of its own, with its key and payload | Effects wait |

| A PUT takes 50 ms | Append p99 | Effect p50 | Effect p99 | PUTs/s | Effects missing from the log | Lost appends | Hot lane, sends/s |
|---|---|---|---|---|---|---|---|
| none | 2 | 6 | 6 | 3 | 115 | 230 | 333 |
| reservation | 2 | 110 | 177 | 30 | 0 | 42 | 333 |
| attempt | 2 | 108 | 175 | 30 | 0 | 42 | 10 |
| acknowledgement | 138 | 83 | 142 | 58 | 0 | 0 | 18 |
| intent | 2 | 56 | 96 | 213 | 105 | 230 | 18 |

| A PUT takes 150 ms | Append p99 | Effect p50 | Effect p99 | PUTs/s | Effects missing from the log | Lost appends | Hot lane, sends/s |
|---|---|---|---|---|---|---|---|
| none | 2 | 6 | 6 | 3 | 137 | 274 | 333 |
| reservation | 2 | 241 | 421 | 19 | 0 | 99 | 333 |
| attempt | 2 | 239 | 419 | 19 | 0 | 99 | 6 |
| acknowledgement | 414 | 237 | 418 | 19 | 0 | 0 | 6 |
| intent | 2 | 156 | 276 | 213 | 106 | 274 | 6 |

- **No gate** loses the record of over 100 effects, which producers' retries then repeat.
- **Waiting for the attempt** has the reservation's latency and cost, and a thirtieth of its rate on one lane. That rate is the only thing that the reservation's extra rules buy in these figures.
- **Waiting before the acknowledgement** alone loses no append, at 70 to 200 times the append's latency. A lost append had no effect, and its producer can repeat it, so we do not pay that.
- **An intent for each send** is the fastest gate, because it waits for no batch. Its PUTs grow with the load, to 21,000 a second at 100 times Balsa. A restore would know the effect but lack its cause, so a repeated event would cause it again under another key.

## Exploration
`bin/simulate explore 1 1 1` adds reservations, uploads and a restore at any step to the exhaustive exploration, with the old cluster's requests still in flight:
no violation in 34.5M states of 32 contracts.

Its first run reported a false `declined` for 12 contracts. That was the model's fault: a restore reopened a key window although the provider had already pruned the key, and time does not go back.

## Simulation
Seeds from 800,000,000 lose every disk, or start disk images, under the barrier, at about 1.3 s of CPU each. The first 400 had no violation, after one fault of the harness was fixed.
`ArchiveMutantTest` detects its 14 mutants. The simulation models the archive as an index for each group: the store, the uploader and the fence are tested only by the tests of `archive` and `node`.
