# A late rejection of a first request ended the repeats of a later one

- **Found by** the simulation, at seed 822000029, once [fewer reads of lanes](../effect-cost.md) had changed its schedule. It has no script.
- **How it showed.** A repeatable provider declined the request of a leader that had just been replaced. The new leader had repeated it, without an answer. The obligation ended as `outcome_unknown` with "It rejected a repeat", although no repeat was rejected, and a further one could have found the outcome.
- **Cause.** Any rejection beside an open attempt withdrew the obligation, whichever of the two came first.
- **Fix.** With `Rule.LATE_REJECTIONS`, a repeatable provider's rejection only closes its attempt while a later one is open. The history still lists it.
- **The option that lost.** Letting the checker excuse this order too, which would have kept an unknown outcome that a permitted call can resolve.
- **Test.** `RepeatableTest.lateDeclineOfAnEarlierRequestDoesNotEndTheRepeats`, and that seed in `RepeatableSimulationTest`.
- **Cost.** One more request after such a rejection. It needs feature version 4.
