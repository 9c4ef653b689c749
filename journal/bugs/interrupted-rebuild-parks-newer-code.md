# An interrupted rebuild parked the code that began it

- **Found by:** `history_load.py --nodes 5`, whose checker reported 15 parked streams, and a model that read the record. No release had it.
- **How it showed:** Version 4 changed `stateVersion` and ran for 4 s. Version 3, with the same `stateVersion`, took over. When version 4 returned, streams parked with "Rolled-back code has rebuilt the state", although no rerun had selected them.
- **Cause:** The first commit of a rebuild made its version the state's newest writer. Older code that finished the rebuild then counted as having dropped that writer's state.
- **Fix:** A checkpoint keeps the writer from before an unfinished rebuild. If the rebuild ends without a rerun and without code older than that writer, no decision is due: the newer code has caused no effect on the stream.
  It still restarts a rebuild that it finds unfinished.
- **Rejected:** Never counting a writer that has only rebuilt. A finished rebuild can hold a flag for an effect of earlier code, which a later rerun by older code would drop silently.
- **Test:** `MixedCodeTest.newerCodeIsNotParkedIfItHadOnlyBegunTheRebuildOfItsStateVersion`, seen to fail without the fix, and the mutant `INTERRUPTED_REBUILD_PARKS`, which the simulation detects from seed 10,000. Of the first 5,000 seeds only one did, until the repeat of unsent aborts changed its run. Two more tests there require the parks that remain.
- **On real processes:** `history_load.py --nodes 5`, changed to alternate between versions 4 and 3, passed `history_check.py --strict` once. That variant was not run without the fix.
- **Replaced test:** Its first form had 2,000 events, and required only that there is no error. It now has five, and also requires that the stream is processed without another rebuild.
- **Cost:** Two fields in a checkpoint during a rebuild.
