# After one lost response, `providers apply` of a large file blocked for minutes

- **Script:** `clients__large_configuration_exceeds_documented_deadline`
- **Found by:** a tester of the clients and connectors (a model). It was a regression of the deadlines of operators' commands.
- **How it showed:** 75 s for 1 MB, although the retry had succeeded at once.
- **Cause:** The deadline allowed 1 s for each 16 kB, but the client abandons the attempt after its timeout anyway, and then waits for the deadline.
- **Fix:** A deadline is never later than its attempt's timeout, which still doubles after a large upload has timed out.
- **Test:** `ClientFailureTest.endsTheDeadlineOfALargeCommandWithItsAttempt`, which failed without the fix.
- **Cost:** None known.
