# A processor could not cancel a resubmitted obligation

Script: `undo__processor_cannot_cancel_resubmitted_obligation`. Found by the tester of the operator's undo tools (a model).

**How it showed.** `cancelObligation` did nothing, and the cancelled order was charged.

**Cause.** The copy had no supersede key, so that it could displace no newer obligation.

**Fix.** The copy has the key of the first obligation of its chain. The resubmit is refused while a newer obligation holds that key.

**Test.** `ResubmitTest.processorCancelsACopy`, `laterEventSupersedesACopy` and `refusesACopyOfAnIntentOlderThanAnOpenOne`.

**Cost.** That refusal is new. A rule of feature version 2. Speed not measured.
