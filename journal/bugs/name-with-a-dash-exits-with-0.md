# A command did nothing and exited with 0 if a name started with `-V` or `-h`

- **Source:** `user__append_to_a_stream_that_starts_with_a_dash_exits_0_and_stores_nothing`. Found by the tester who acted as a new user (a model).
- **Symptom:** `surety append -V7k…` printed the version, so the outbox recipe deleted an invoice that was never stored. `streams erase`, `import` and `tokens revoke` did the same.
- **Cause:** picocli reads the name as clustered options, and checks nothing else once help is requested.
- **Fix:** `-h` and `-V` are a usage error beside any other argument, with a message that names `--`. Only turning clustering off would have left `streams erase -V --yes`. A name that is exactly `-h`, `-V`, `--help` or `--version` cannot be told from a request for help, so the recipes and the CLI's reference use `--`. The first fix still accepted `--version` beside other arguments. The tester of the SDKs and test kits (a model) found that `cancel-obligations billing --version 7` then cancels nothing (`kits__cancel_with_version_option_exits_0_and_cancels_nothing`), so `--version` follows the same rule.
- **Test:** `CommandFailureTest.exitsWith2ForANameThatStartsLikeAHelpOption`.
- **Cost:** `surety read s -h` now exits with 2. `--help` works everywhere.
