# Events between streams

## The problem
Pooled billing needs a project's event in its organization's stream. In 0.3.0 that took a relay service, which had to be highly available and exact itself (U4).

## Options
| Design | Why it lost or won |
|---|---|
| A connector that appends, behind the ordinary reconciler | No new protocol. But each event takes a permit, a reservation, an attempt and an outcome, and a lane sends one at a time. With the archive the target's answer waits for an upload, so by calculation a pair of streams carries under ten events a second. Not built |
| The same, with the head's call carrying its successors | The successors have no attempt, so a cancel could record `expired` for an event that has arrived. Not built |
| **An obligation that cannot be withdrawn, delivered in batches** | Without cancels and deadlines no attempt is needed, because no outcome has to prove absence. Lanes, their index, listings, the feed and withheld work come from the obligation. Built |
| An outbox table of its own | It would repeat the lane index, the lists and the rules for restores. Not built |

## Recognizing a repeat
- **Ids alone** fail once the target's deduplication period is shorter than an outage of the sender, and a restore from a week-old archive is such an outage. They also fail after an erasure: an event that arrived just before it would be reported as declined.
- **A position for each pair alone** was the first version. Offsets are used again after a recovery that loses history, so the position includes the count of those. It has to be the sender's count: `--history-lost` raises it in one partition before another.
  A position still drops new events silently if an operator wrongly vouches for disk images of different ages.
- **Both** is what runs: ids while the target has all of them, and the position after that. Its key is a hash of both names, so an erasure can leave it.

## Restores
The sender waits for the upload of the obligation, or a restore could keep an effect whose cause is lost. The target waits for the upload of its append, or a restore could keep `fulfilled` without the event. Each wait has a mutant.

The first guess was that a resubmitted copy is new work, as for a provider. But an operator who sees that the target lacks the event denies it truthfully, while the lost history may have charged for it there. So the received event keeps the recovery count of the original source, and its effects are withheld.

## Loops
A limit on hops does not end a loop that doubles. A budget that is divided among an event's outputs ends every loop, but a saga that also sends one notification at each step would halve it 30 times and stop.
So the chain's id travels with the event, and each stream counts that chain as it counts emitted events. A loop that keeps inventing new streams is not bounded.

## The simulation
Seeds from 70,000,000 in each range run a processor that passes events on for two hops, with a random part in their data, and causes an effect for each. The first run had three of 100 archive seeds that never settled. The cause was the workload: another simulated processor put one obligation for each of those effects into a single lane, whose provider takes minutes for each.

## On real processes
A model tester that did not write the code ran `repro/pooled__sent_events_rollouts_trims_and_erasures_under_faults.py`: kills, pauses, a wiped node and two restores, beside rollouts, erasures and a deduplication period of 1 s in the targets. It checks by payload.
No sent event was repeated, lost or reordered, and no outcome was false.

One combination that it lacks did fail. A producer used an id again after its deduplication period, so the new event's obligations had the old keys. Its sent event was declined as a conflict, and a provider answered `fulfilled` from its old record. Keys now include an id generation.

A wrong guess: lanes whose target has no quorum would hold the memory of calls, and delay other effects. They do not, because the router refuses such a request at once. With 6,000 senders and 18% of the targets unavailable, other effects took a median of 0.02 s, and other sent events 0.05 s (`repro/pooled__unavailable_target_delays_other_effects.py`).

## Speed
`journal/experiments/time_sent_events.py`, on three nodes with four cores each and a directory as the archive. The machine was shared, with a load of 60 to 110 on 32 cores. The figures are events a second, and include the senders' processing.

| Case | Archive, 256 events or 64 KiB a batch | Archive, 2,048 events or 4 MiB | No archive, larger batches, one run |
|---|---|---|---|
| One pair | 2,487, 2,406, 2,528 | 8,052, 10,061, 6,304 | 11,640 |
| One pair, 2 KiB | 304, 304, 306 | 3,729, 4,097, 3,649 | 7,465 |
| One pair, 1 MiB | 9, 9, 10 | 22, 26, 25 | 39 |
| 10,000 streams into one, one event each | 4,236, 6,045, 10,105 | 6,021, 8,115, 7,721 | 13,189 |
| 400 streams into one, 250 events each | 21,011, 30,395, 52,100 | 25,039, 44,459, 26,964 | 37,837 |

The two builds ran alternately, and the second also has a few unrelated commits. A lane sends one batch for each upload, which is ten a second, so the batch's size was the whole limit of one pair. The last two rows do not depend on it, and differ by less than their noise.

- A batch above 64 KiB reserves memory as it grows, and ends when there is none. After a failure it stays at 64 KiB, so that an outage does not read megabytes for each retry.
- The command that settles a batch has a few bytes, so one log entry could have settled 2,048 batches. Its cost now counts against the entry's size.
- Several batches of one lane in flight would remove the wait for the upload. That needs the target to refuse a gap, and was not built.
