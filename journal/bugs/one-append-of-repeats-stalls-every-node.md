# One append of repeats stalled every node

- **Source:** `access__one_append_of_repeats_stalls_every_node`. Found by the access tester (a model).
- **Symptom:** 9,999 small repeats of one event of 1 MiB stalled every replica for minutes, also after a restart.
- **Cause:** each repeat read and parsed its original again.
- **Fix:** after a match, the smaller event stands for the original, so a command's comparisons are linear in its size and its distinct originals. From feature version 2, the stored originals of one entry may be 16 MiB larger than their repeats; past that an append gets 429, or 413 if it is the cause. A retry has its original's size and is not affected. `JsonContent` compares digests instead of trees.
- **Test:** `LargeEntryTest.readsAnOriginalOnceForAllItsRepeats` and `boundsTheOriginalsThatAnEntryCompares`. `repro/recover_crash_loop.py` lets 0.2.0 commit the entry and then starts this release on its directory: ready after 3 s with every record (one run, on a loaded machine).
- **Cost:** the new limit on repeats that are far smaller than their originals.
