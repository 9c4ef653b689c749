# Production decides with the explored rules

## The problem
The exploration called `EffectRules.decideStep`, with its own copy of one override. `StepPlanner` changed that step in seven places, and three watchers changed the kind of a reply before `EvidenceRules` saw it.
So the exploration said nothing of final doubts, resends of unconfirmed requests, or proofs that are discounted.

## The choice
| Option | Verdict |
|---|---|
| Model the leader's clocks and backoff | Multiplies the states by values that only decide when a call happens |
| Move the overrides into `EffectRules` | The state machine calls those rules without a leader's knowledge, and old entries pin them |
| Pure functions of yes-or-no observations, of which the exploration tries every combination | **Used.** It also shows that no step depends on an observation for its safety. The one assumption is that a leader notices the end of a retention |

`StepRules` and `ReplyRules` ask for observations through a predicate, so the exploration enumerates only those that a rule reads, and caches the steps for each obligation.
120 seeds of the simulation gave the same counts of steps and outcomes before and after the change.

## What failed
The first run reported a false `declined` for contracts without keys. The model had let one obligation be a restored copy for one lookup and an ordinary obligation for the next. Being a copy is now a property of the whole run.

I took that for the whole cause, but the trace came back in a longer form, which is a bug of production. A copy's first attempt is accepted, the reply is delayed, and the job is declined.
A lookup's decline counts as `absent`, so a second attempt starts. The late reply then makes the copy accepted, and the same decline fails it while the second attempt takes effect.
The next run found the same with an abort that reports the decline. Without keys, a decline from either call now counts only for an accepted copy with one attempt. The price is `outcome_unknown` for a copy that was retried, accepted and then declined.

## Cost
With 2 attempts and 1 message, the 32 contracts had 3.2M states, and 5.9M with all new replies. So `bin/test` explores those replies with 1 message, and the earlier ones with 2 as before.
A run of `bin/simulate explore 2 2` with all replies was stopped after 23 of the 32 contracts, with 38.5M states and no violation.

## Not explored
The lapse times and the retention clock themselves, withheld obligations, pending replies of a provider without a lookup, and inconclusive replies. The simulation covers them.
