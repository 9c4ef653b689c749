# Closing a tail did not wake a reader that was reconnecting

- **Script:** `clients__closing_tail_does_not_wake_its_reader_during_outage`
- **Found by:** the client tester (a model), from an earlier lead
- **How it showed:** The reader stayed blocked until the retry timeout, and then threw.
- **Cause:** `close` closed only the old connection.
- **Fix:** The tail reconnects on another thread, which `close` cancels.
- **Test:** `ClientFailureTest.wakesAReaderThatIsReconnectingWhenItsTailIsClosed`.
- **Cost:** None known.
