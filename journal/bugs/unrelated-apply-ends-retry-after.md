# An unrelated `apply` ended every Retry-After

Script: `operator__unrelated_apply_ends_retry_after`.

- **Found by** the tester of operators' tools (a model).
- **How it showed.** A provider that had ever been resumed was called at once.
- **Cause.** The merge reset `resume_count`.
- **Fix.** It keeps it, from feature version 2.
- **Test.** `ProviderUpdaterTest.aChangeOfAProviderIsNoResume`. The test uses a changed interface, so it was seen to fail with the new fields switched off.
- **Cost.** None.
