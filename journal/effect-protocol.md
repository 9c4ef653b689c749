# The effect protocol

## Problem
A call that times out may or may not have worked. Retrying risks a duplicate and giving up risks a loss, and no algorithm on our side
alone removes the choice.

## Options
| Option | Verdict |
|---|---|
| Always retry with a key | Right only while the provider has keys and has not pruned them. Chat has none |
| Never retry | 1% of calls become work for a person: 2 each second at peak |
| Look up, and resend if absent | A lagging lookup or a late request makes a duplicate. This is the mutant `TRUST_EARLY_LOOKUP` |
| Declare what each provider promises, and derive the steps from that | Chosen. docs/internals/effect-protocol.md has the rules |

The design's Python model covered R1 to R8 for 12 contracts. It left out accepted and prepared obligations, withdrawal causes,
duplicated evidence and clocks. `Explorer` runs the Java functions themselves with the first four added, and the simulation covers clocks.

## A hole in the design, found by the first exploration
The design said that `declined` counts whenever it answers a lookup. The model never let a lookup answer `declined`. With that added, every
contract with keys, lookup and lifetime failed (the simplest within 245,825 states):

1. Attempt 1 is declined and the reply is lost. The key window closes.
2. A lookup is answered `declined`, and that reply is delayed, for example on a paused ex-leader.
3. The provider prunes the key. A second lookup says `absent`, which rightly closes attempt 1.
4. Attempt 2 is sent and applied. The delayed reply arrives and records `failed`.

A lookup or abort now carries the attempt count from when it was made, and its decline counts only if that is still the count.
The mutant `ACCEPT_STALE_LOOKUP_DECLINE` keeps the trace.

## Decisions where the design was silent
- **Keys derive from the source event's id, not its offset.** After a forced recovery an offset can belong to another event. A counter of
  recoveries in the key would fix that, but would give a re-processed old event a new key, and so a second charge. The id does both jobs.
- **Each call is one request.** Stripe needs a cancel after a decline, and Slack's lookup has pages. Hiding those inside one connector call
  would spend provider quota outside the budget. They became two kinds of evidence, `declined_pending_abort` and `more_pages`.
- **The key window uses the distance between clocks in both directions.** A monotonic partition time (the maximum seen) looked safer, but one
  step a year ahead would freeze it, and the window would then never close. The leader's monotonic clock closes it as well.
- **Only `not_sent` leaves the window unopened.** A throttled request reached the provider, which may have started the key's retention. A 408
  did too, so it is `not_applied`.
- **Attempts are merged to bound the state.** An unanswered attempt is dropped only if a later unanswered one of the same sender will stay open at
  least as long. 10,000 timeouts leave under 1 KB.
- **A new leader asks the old sender.** Otherwise each election would block keyless lanes for `max_sender_pause`, 10 minutes.
