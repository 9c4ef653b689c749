# One crashing event paused a worker once for each slow event beside it

- **Found by:** The tester of the workers' fixes (a model). It was a regression that no release had.
- **Script:** `workers__one_crashing_event_pauses_other_processors`
- **How it showed:** With one worker, 273 of 752 quick events of another processor waited over 5 s, and up to 23 s.
- **Cause:** `SERIAL` deliveries overlap after 1 s, so one crash raised all the slow ones to `EXCLUSIVE`, and each then [ran beside nothing else](crash-of-one-processor-parks-a-healthy-one.md). An exclusive delivery also held the others while it waited for slow suspects.
- **Fix:** The worker reports an overlap in `started`. Such a delivery is repeated as `sequential`: one at a time, beside ordinary deliveries. An exclusive one holds nothing until the other suspects are complete. In three runs, no quick event waited over 2.1 s.
- **Rejected fixes, neither of them run:** Without any overlap, slow suspects would resume one after the other after repeated kills. Without the exclusive run, a healthy stream is parked until an operator acts.
- **Test:** `WorkerChoiceTest.serialDeliveriesThatOverlappedAreRepeatedSequentiallyBeforeOneIsExclusive`, `DeliveryExecutorTest.reportsEachSerialDeliveryThatOverlapsAnother` and `sequentialDeliveriesWaitForEachOtherAndPauseNoOrdinaryOne`.
- **Cost:** Two fields of the worker protocol, and one more crash for an event that overlapped another suspect.
