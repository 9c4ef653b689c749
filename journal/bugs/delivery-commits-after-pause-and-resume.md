# A delivery from before a pause committed after the resume

`repro/deploys__bad_version_commits_after_pause_cancel_and_resume.py`, from the tester of deploys (a model).

**How it showed.** A slow call of the bad version outlasted the whole undo, and its charge was sent.

**Cause.** A commit was refused only while the processor was paused.

**Fix.** Each partition counts a processor's pauses, and the count is part of each commit's condition. Dropping the leader's deliveries instead would leave a commit that is already on its way to the log.

**Test.** `LaterOutputTest.deliveryFromBeforeAPauseCommitsNothingAfterTheResume`.

**Cost.** The stream waits for the old call before its event runs again.
