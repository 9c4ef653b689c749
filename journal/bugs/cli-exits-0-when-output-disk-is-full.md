# The CLI ignored a failed write

- **Script:** `clients__cli_exits_0_when_output_disk_is_full`
- **Found by:** the client tester (a model)
- **How it showed:** An export had 532 of 3,000 records, and a new secret was lost, both with status 0.
- **Cause:** Every failed write was taken for a reader such as `head`.
- **Fix:** The exception is kept. It is ignored only for a query whose output is a pipe or a socket.
- **Test:** `CommandFailureTest.failsIfAnExportCannotBeWritten`, `failsIfANewSecretIsLost` and `endsAQueryQuietlyIfItsReaderHasExited`.
- **Cost:** None known.
