# A copy could be resubmitted although its original took effect

Script: `leads__resubmit_of_copy_ignores_fulfilled_original`. Found by the tester of the leads (a model).

**How it showed.** The provider observed a second charge.

**Cause.** The guard read only the named obligation's findings.

**Fix.** It follows `resubmitted_from_offset` to the first obligation.

**Test.** `ResubmitTest.refusesACopyOfACopyWhoseOriginalTookEffect`.

**Cost.** A rule of feature version 2. Speed not measured.
