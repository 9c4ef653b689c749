# A burst of large state changes hung the Java worker

Script: `scale__burst_of_large_state_changes_hangs_the_worker`.

- **Found by** the tester of scale (a model).
- **How it showed.** When 120 events each set 100,000 keys at once, the worker spent minutes in full collections and committed one.
- **Cause.** The worker counted only the input of its events, and ran up to 128 of them.
- **Fix.** `OutputMemory` counts changes and outputs as they grow, and results until they are written. Above an eighth of the heap, a processor that holds some starts no delivery. That alone is too late for events that have started, so above a quarter the context of a growing event throws, and its delivery is declined. Blocking it could deadlock the processor's own locks. The last one always continues.
- **Not done.** The worker still exits by the number of collections that free nothing, and not by their share of the time.
- **Test.** `DeliveryExecutorTest.discardsEventsWhoseChangesOutgrowTheHeapAndStartsNoMoreOfThem`.
- **Cost.** One addition for each change and output. An event with over 256 KiB of them can run again.
