# A replaced process that was still in its disk check ended its replacement

- **Script:** `replicas__replaced_process_in_disk_check_ends_its_replacement`. **Found by** the tester of the replica fixes (a model). A regression of `RunFence`, never released.
- **Symptom:** the ready replacement exited, and the process on the faulty machine stayed. No event was lost.
- **Cause:** a run in its check advanced past every generation that it met, so the last process to check stayed, not the last to start.
- **Fix:** a generation is at least the start time of its process. A run in its check exits if it meets a higher one that is not in the future. It advances past one in the future,
  so a wrong clock bars at most one start. Safety needs no clock: the simulation runs with one that has stopped.
- **Rejected design:** exiting only if the later run is connected to the peer. The old process's connection replaces that one.
- **Tests:** `RunFenceTest.earlierProcessThatIsStillInItsCheckExits` and `processWhoseClockIsBehindReplacesTheEarlierOne`.
- **Cost:** none.
