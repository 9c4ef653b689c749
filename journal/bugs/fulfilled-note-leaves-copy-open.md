# A note that an obligation took effect left its unsent copy open

No script. Found by a model that read the source; a test then reproduced it.

**How it showed.** After `resubmit` and `resolve --fulfilled`, the copy was still sent.

**Cause.** `Findings.appendNote` did not look at copies.

**Fix.** A note after which the obligation is known to be fulfilled, from an operator or the provider, cancels the chain's open copy unless that is too late.

**Test.** `ResubmitTest.fulfilledNoteWithdrawsAnUnsentCopy`.

**Cost.** A rule of feature version 2. Speed not measured.
