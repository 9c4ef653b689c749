# A finding reaches everybody who was told "unknown"

**Problem.** A model tester resolved an `outcome_unknown` as fulfilled. The processor, the outcome feed and the console's headline all still said unknown.
The stream had a `surety.obligation.note`, but its data had only the obligation's id and the outcome, and the SDK had no type for it. A second "unknown" silently took the obligation off the worklist.

## The event
| Option | Verdict |
|---|---|
| A second `surety.obligation.settled` | Rejected. Every existing outcome processor would run twice, and promise 2 says one outcome |
| A new record type beside the note | Rejected. A processor of 0.3.0 with `surety.obligation.*` would get two events for one finding, and so could cause two effects |
| A new type in place of the note | Rejected. A processor that declares the note would silently stop getting it |
| **The same note, with the obligation's key, processor, provider, target and tag** | Chosen. Old processors get the same events as before, and `outcome()` stays empty for them |

One obligation can have three notes: an operator's denial, the provider's proof of an effect, and the operator's acknowledgement. A processor that acts on each would act twice on
"fulfilled". So the state machine records each note's `kind`, and `Event.finding()` and the feed omit a confirmation. Confirmations are still stored, because a rerun needs the proof.
Notes from before feature version 3 have no kind and yield no `Finding`.

Making notes actionable had three consequences, all found by reading:
- A processor's retry after a denial and a rerun of the event must exclude each other, as they do for a failed outcome (`FindingRerunTest`).
- A lost history may have followed up the same obligation, so the note inherits the obligation's recovery count. Its id keeps the current count, or it could equal that of a lost record.
- An operator may have resubmitted before the finding, so the note names the copy.

## The feed
Showing the finding only inside the old entry was what 0.3.0 did, and a reader with a cursor never sees it. Replacing `outcome` in a new entry would make an old reader compensate, so the entry repeats the
recorded outcome and adds `entry` and `finding`. It matches the earlier causes too: a reader of `reason=outcome_unknown` is the one who most needs it.
The cost is that a reader of 0.3.0 sees an obligation again, which is an upgrade step.

## Left as it was
A provider's proof does not take the obligation off the worklist. A processor that declares no findings has escalated to a person, who should see the answer.

**Checked:** `FindingChecker` in the simulation, whose operator now resolves and dismisses: 1,500 rerun seeds, no violation.
