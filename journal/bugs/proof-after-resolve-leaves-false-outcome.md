# `resolve --expired` before the attempt had lapsed

Script: `leads__proof_after_resolve_leaves_false_outcome`.

- **Found by** the tester of leads (a model).
- **How it showed.** A paused former leader held the proof of the effect, and the outcome stayed `expired`.
- **Cause.** A resolution waited only for about `call_timeout`.
- **Fix.** A finding that denies the effect gets 409, with the remaining time, until every open attempt has lapsed. Without `request_lifetime` it waits until each sender has stopped. `outcome_unknown`, followed by the finding as a note, releases a lane sooner, so no option to force it is needed.
- **Not done, or wrong at first.** With only keys, nothing bounds a request but `key_retention`. Once its sender has stopped, the operator still vouches that it will not arrive.
- **Test.** `ResolutionTest.cannotDenyAnEffectBeforeTheAttemptHasLapsed` and `cannotDenyAnEffectWhileItsSenderMayHoldTheReply`. Four tests of `ResolutionTest` and one of `ObligationTest` denied an effect before the lapse. They now do so after it, with the same assertions.
- **Cost.** After a power loss, a denial waits for `max_sender_pause`.
