# An abort succeeded because of an old rollout

`repro/access__abort_reports_success_while_new_version_commits.py`, from the tester of access and operations (a model).

**How it showed.** `processors abort` reported success while version 3 kept charging, because version 2 had once been aborted.

**Cause.** Any barred version counted as proof that the command was a repeat. `promote` had the same mistake.

**Fix.** An abort records the registered version, and a repeat succeeds only until a higher one is registered. The reply names `aborted_version`. A promotion counts only until a higher version replaces it.

**Test.** `RolloutTest.anEarlierRolloutDoesNotAnswerForALaterVersion`.

**Cost.** One field in the metadata, and one in the reply.
