# A stream's name forged lines in the worker's log

- **Found by:** The access tester (a model).
- **Script:** `access__stream_name_forges_worker_log_line`
- **How it showed:** A line break and an escape sequence in a name reached the log.
- **Cause:** Names and errors were printed as they were.
- **Fix:** The worker escapes them with the CLI's function, now `TerminalText`, and indents the further lines of an entry. The node's log replaces all control characters, in stack traces all but tabs and line feeds.
- **Failed attempts and rejected fixes:** None.
- **Test:** `LogWriterTest.messageCanNeitherStartAnEntryNorControlTheTerminal`.
- **Cost:** Stack traces in a worker's log are indented with spaces.
