# A late copy of a bulk cancel cancelled the rerun's obligations

Script: `leads__late_copy_of_bulk_cancel_cancels_the_rerun`. Found by the tester of the leads (a model).

**How it showed.** A paused node ran an abandoned `cancel-obligations` after the rerun, and no corrected charge was made.

**Cause.** A page selects whatever is open when it runs.

**Fix.** Each page has [a deadline](repeated-resume-undoes-later-pause.md), which the partition's leader checks in the task that scans and submits it.

**Test.** `OperatorCommandTest.abandonedCopyChangesNothingOnceTheClientHasReturned`. In the simulation, some pages arrive late, and `SimulatedReruns` refuses
one that is applied (mutant `LATE_PAGE_IS_APPLIED`).

**Cost.** That of the deadline.
