# Some usage errors exited with 1

- **Script:** none.
- **Found by:** the tester of the manual (a model)
- **How it showed:** `--nodes garbage`, `providers limit` without a limit, `certificates bad` and `node --threads 0` exited with 1, where the manual says 2.
- **Cause:** They were checked after parsing, with an ordinary exception.
- **Fix:** They are usage errors, as are the other checks of a node's options. An unknown host stays a failure, since a later start may resolve it.
- **Test:** `CommandFailureTest.exitsWith2ForABadArgument`.
- **Cost:** None.
