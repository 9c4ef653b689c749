# A repin confirmed a removed secret, or none

- **Scripts:** `restore__repin_confirms_replaced_secret_and_charges_twice` and `upgrade__early_repin_misses_backup_of_previous_release`. **Found by** a tester of the effect fixes (a model). Regressions of [the confirmation](backlog-stalls-after-repin-of-renewed-token.md), never released.
- **How it showed:** With 2,000 accounts, the operator put a secret back and repinned, but the backlog went to the account of the removed one. After a restore of 0.2.0 with 640 accounts, the repin missed most, whose work then stalled.
- **Cause:** The confirmation copied the hashes that the leader had last stored. It reads only 16 accounts a second. The wrong guess was that a stale hash could only cause a wait, but a node retains replaced secrets.
- **Fix:** The leader reads the secrets for the request, and the command has their hashes.
- **Test:** `ForgottenCredentialsTest.confirmationReadsTheCurrentSecret`.
- **Cost:** In a cluster that was ever restored, each `providers repin` makes every partition read all of the provider's secrets, [in pages](repin-of-many-accounts-stalls-every-stream.md).
