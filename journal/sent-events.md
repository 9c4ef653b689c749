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
