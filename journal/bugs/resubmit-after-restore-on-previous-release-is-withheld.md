# A resubmit was withheld after a restore on 0.2.0

This describes release 0.3.0. [Withholding all restored work](../withheld-work.md) has closed it, and its scripts are gone.

- **Script:** `upgrade__resubmit_after_restore_on_previous_release_is_withheld`
- **Found by:** the tester of the operator's tools (a model). It was a regression of [the second fix for forgotten reruns](resubmit-repeats-forgotten-rerun.md). No release had it.
- **How it showed:** One restore on 0.2.0 left an `outcome_unknown`. After the upgrade, its resubmit ended as `outcome_unknown` without a call.
- **Cause:** An outcome of feature version 1 lacks the recovery count at which it was written, so it seemed to precede the last restore.
- **Fix:** A doubt is an earlier restore's only if two recoveries follow its obligation.
- **Test:** `ForgottenRerunTest.resubmitOfTheDoubtOfARestoreBeforeTheUpgradeIsSent`, seen to fail without the fix. Its first version passed without the fix, because the fixture had kept feature version 2.
- **Still open:** After two restores on 0.2.0 the copy is withheld as before, because the outcome does not show which of them it follows. A later tester (a model) found that with `upgrade__resubmit_after_two_restores_on_previous_release_is_withheld`.
  No fix was tried. `ForgottenRerunTest.resubmitOfTheDoubtOfTwoRestoresBeforeTheUpgradeIsSent` is expected to fail.
- **Cost:** Not measured.
