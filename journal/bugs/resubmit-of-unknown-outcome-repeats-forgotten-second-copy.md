# The resubmit of an `outcome_unknown` repeats a forgotten second copy

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Script:** `restore__resubmit_of_unknown_outcome_repeats_forgotten_second_copy`
- **Found by:** the tester of the operator's tools (a model). It is a regression of [the second fix for forgotten reruns](resubmit-repeats-forgotten-rerun.md): 0.2.0 charges once in this script.
- **How it shows:** The backup has an `outcome_unknown` within its key window. After a restore, the operator resolves it as expired, and resubmits it and its withheld copy. After a second restore, a resubmit without the resolution charges again.
- **Cause:** The forgotten effect has the key of the second copy. The second restore forgets the denial, so it sends the first copy, whose key was never used.
- **Attempt, undone:** Withholding the copy if two recoveries follow the original. It passed a unit test with two recoveries, but not the script: each restore of one backup gives the same recovery count. The simulation also reported needless withholding.
- **Rejected without code:** Withholding every such copy. After one restore, the key of the first copy deduplicates a forgotten resubmit, and the second copy would lose that. The two histories leave the same data.
- **Why the fix that caused it stays:** The bug that it closed takes one restore and a resubmit that the manual calls safe. This one takes two, and a resubmit that the manual warns of.
- **Test:** `ForgottenRerunTest.resubmitOfAnUnknownOutcomeDoesNotRepeatASecondCopyThatASecondRestoreForgot`, which is expected to fail.
