# A secret on a hung file system stalled all appends

- **Script:** `bounds__hung_secret_file_stalls_appends`, also with `--token`. **Found by** a model that read the source.
- **How it showed:** While opening a provider's secret hung, an idle node answered no append. With the token file instead, requests got no answer either.
- **Cause:** Event loops read secrets themselves: for calls, and each second for the fingerprints of a backup. The token file was reloaded each second in the common pool, and each reload kept a thread that reads need.
- **Fix:** `TimedFileReader` reads on another thread, and the event loop waits at most 1 s, or 0.1 s while another read is overdue. The secret then counts as missing until that read ends, so obligations wait.
  `TokenReloader` runs one reload at a time on its own thread, and revocations go on meanwhile.
- **Rejected fix:** Using the last value after a timeout could send a secret that was replaced long ago.
- **Tests:** the script, which `bin/test` runs, `TimedFileReaderTest` and `TokenReloaderTest`.
- **Cost:** A hand-off between threads for each read, not measured. A file whose reads always take over 1 s is no longer usable.
