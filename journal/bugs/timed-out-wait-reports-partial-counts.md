# A wait that timed out during its scan reported partial counts

- **Source:** `history__timed_out_wait_reports_settled_obligation_as_open`. Found by the tester who recorded histories (a model).
- **Symptom:** a repeated `wait=settled` reported a long-settled obligation as open, or `timed_out` with nothing missing.
- **Cause:** `WaitHandler.expireWait` answered with what the scan had read so far.
- **Fix:** the leader says how many records are unread, and the answer is then `unavailable` with that number. The scan is as slow as before.
- **Test:** `WaitTest.timeoutDuringTheScanReportsNoPartialCounts`.
- **Cost:** one field of a response. A node of 0.4.0 ignores it during an upgrade.
