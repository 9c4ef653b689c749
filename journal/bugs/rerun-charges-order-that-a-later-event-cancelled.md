# A rerun charged an order that a later event had cancelled

Script: `leads__rerun_charges_order_that_a_later_event_cancelled`. Found by the tester of the leads (a model).

**How it showed.** The cancelling event was refused as `fulfilled` because of its chat message, and the order was charged.

**Cause.** Only rerun events applied their cancellations, and a cancellation that finds nothing leaves no record.

**Fix.** At the first rerun event that requests an obligation with a supersede key, the rebuild starts again as a scan. That asks the worker for every event's
output, records nothing, and stores the last event that cancels or supersedes each such key. A final rebuild then records the obligations, and expires those
that a later event withdraws.

**Rejected.** Recording the obligations and holding them until the rebuild ends needs a release of unbounded size. Asking workers for the keys alone would not
work with released workers, or with code that returns early when `isRebuilding()`.

**Test.** `RerunTest.withdrawsAnObligationThatAMuchLaterEventCancels` and `skipOfTheLastEventDoesNotEndTheKeyScan`.

**Cost.** A stream whose rerun uses supersede keys is rebuilt up to three times, and its new events wait meanwhile. One new table. The worker protocol is
unchanged. Speed not measured.
