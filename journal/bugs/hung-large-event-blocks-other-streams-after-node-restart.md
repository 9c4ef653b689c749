# After a node's restart, a hung large event held up its partition again

- **Script:** `core__hung_large_event_blocks_other_streams_after_node_restart`
- **Found by:** the core tester (a model). 0.2.0 had it too, and [the earlier fix](hung-event-with-large-state-blocks-other-streams.md) missed this case.
- **How it showed:** The other streams of one partition waited until the hung event timed out.
- **Cause:** The new leader's delivery waited in the worker behind the run from the old connection. Only running deliveries return their bytes, so it kept the partition's 4 MiB of credit.
- **Fix:** The worker declines a large delivery whose predecessor has run for 200 ms.
- **Failed attempts and rejected fixes:** Sending `started` for it was rejected, because a crash would then count against an event that has not run.
- **Test:** `DeliveryExecutorTest.declinesALargeDeliveryThatWaitsForASlowOneOfItsHost`.
- **Cost:** With one worker, the node sends that delivery again until the first run ends, after a pause of 100 ms for each MiB. Speed was not measured.
