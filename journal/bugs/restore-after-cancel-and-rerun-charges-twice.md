# A restore sent a charge that had been cancelled and rerun

- **Script:** `leads__restore_after_cancel_and_rerun_charges_twice`
- **Found by:** an earlier review (a model)
- **How it showed:** The second cancel, which the manual asks for, was refused as `too_late`.
- **Cause:** The attempt that a restore assumes counted as a request that is out.
- **Fix:** A cancel is accepted while no attempt since the recovery is open. Nothing more is sent, and the outcome is `outcome_unknown` unless the provider proves one. A backup is the same whether or not a cancel followed it, so the operator has to repeat it.
- **Test:** `ForgottenHistoryTest.cancelStopsAnObligationThatOnlyTheRestoreHasPutInDoubt`. `RerunChecker` no longer waives this duplicate.
- **Cost:** Feature version 2.
