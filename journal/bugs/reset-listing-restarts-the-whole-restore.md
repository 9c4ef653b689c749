# A broken listing restarted the whole restore

- **Script.** `reports__reset_listing_restarts_the_whole_restore` has a note, but no script.
- **Found by** the tester of the reports (a model).
- **How it showed.** A store that broke 2% of its listings prevented every restore.
- **Cause.** The SDK does not repeat a request whose body it cannot parse.
- **Fix.** `S3Store` makes four attempts.
- **Not done, or wrong at first.** A longer outage still repeats the whole step.
- **Test.** `S3FaultTest.repeatsAnEmptyOrBrokenListing`
- **Cost.** None.
