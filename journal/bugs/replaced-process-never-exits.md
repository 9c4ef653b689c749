# A replaced process ignored the reply that told it to exit

- **Script:** `replicas__replaced_process_never_exits`. **Found by** the tester of the replica fixes (a model).
- **Symptom:** the old process kept running and reported ready, and its replacement led no partition. No event was lost.
- **Cause:** `NodeDiskPorts` ran a report's callback in `whenCompleteAsync`, whose future swallowed the `SupersededRunException`. The simulation has its own ports, and caught it.
- **Fix:** the callback is a task of the replica's loop, which fails the replica.
- **Test:** `NodeDiskPortsTest`.
- **Cost:** none.
