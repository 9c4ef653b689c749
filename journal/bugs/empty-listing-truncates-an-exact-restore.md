# An empty listing truncated an exact restore

- **Script.** `reports__empty_list_response_truncates_an_exact_restore`
- **Found by** the tester of the reports (a model).
- **How it showed.** One listing with status 200 and no body made a restore keep 1 of 6 events.
- **Cause.** The SDK parses it as a page without keys, and the restore did not look for its own fence.
- **Fix.** A page without `IsTruncated` is an error, and is repeated. After the fence, the list of runs and every log must end with a terminal object, or the restore starts again.
- **Not done, or wrong at first.** The second check hid the mutants of the fence, whose restores then repeated for ever. The archive's simulation now counts its failure as a violation.
- **Test.** `S3FaultTest.repeatsAnEmptyOrBrokenListing`, `ArchiveTest.takesNoEmptyListingAfterTheFenceForTheEndOfARun`
- **Cost.** Three more requests in a restore.
