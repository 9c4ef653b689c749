# A rerun applied an older value after the newer one had settled

No script. Found by a model that read the source; a test then reproduced it.

**How it showed.** Two events set a limit under one supersede key. The second was fulfilled, and a rerun then sent the first.

**Cause.** `RerunApplier.isHeldByLaterEvent` sees only open obligations.

**Fix.** [The scan of supersede keys](rerun-charges-order-that-a-later-event-cancelled.md) finds the later event, and the older obligation expires as
`superseded`.

**Test.** `RerunTest.appliesNoOlderValueAfterTheNewerOneHasSettled`.

**Cost.** That of the scan.
