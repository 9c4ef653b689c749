# An interrupted rerun accepted events that never ran

`repro/deploys__interrupted_rerun_accepts_events_that_never_run.py`, from the tester of deploys (a model).

**How it showed.** A page ended within a stream, and no further page was requested. The stream's accepted events never ran. This explains the audit's `lost_rerun` in [the final check](../final-check.md).

**Cause.** Only a stream's last page started the rebuild.

**Fix.** Every page with an accepted event requests it. That alone would restart the rebuild for each page, so the leader delays it for 5 s after a page that another should follow (`RebuildDelays`). Flagging the items as provisional lost: each client would have to interpret the flag.

**Test.** `LaterOutputTest.runsTheAcceptedEventsOfAPageThatNoOtherFollows`. `BadDeployTest.rerunOfManyPagesRebuildsOnce` still holds.

**Cost.** A stream's new events now wait from its first page on. A client that takes more than 5 s between pages causes further rebuilds.
