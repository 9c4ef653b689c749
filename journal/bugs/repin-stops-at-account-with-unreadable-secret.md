# A repin stopped at an account with an unreadable secret

- **Script:** `restore__repin_stops_at_account_with_unreadable_secret`. **Found by** a tester of the restore fixes (a model).
- **How it showed:** After a change of settings, one account's secret file was missing. Each `providers repin` ended at its first obligation, so 23 of 24 of another account stayed outdated.
- **Cause:** The command ended at any 409 for an obligation that still awaited a repin.
- **Fix:** It continues, and fails at the end with the number of refusals and the first one's obligation, account and reason.
- **Test:** `CommandFailureTest.repinContinuesPastARefusedObligationAndThenFails`.
- **Cost:** Two requests for each refused obligation.
