# A voided success still confirmed a refusal

Script: `leads__stale_refusal_confirmation_fails_valid_work`.

- **Found by** the tester of leads (a model).
- **How it showed.** Valid work failed as `invalid` at its first refusal after a short correction.
- **Cause.** `RefusalWatch` never reset its confirmation.
- **Fix.** Once further work is refused, a refusal that is not next to a success resets the confirmation, and a success starts a retry again.
- **Not done, or wrong at first.** Resetting at every further refusal would keep invalid work open for 24 hours where such work arrives more often than every 3 s.
- **Test.** `RefusalTest.aVoidedSuccessConfirmsNoLaterRefusal`.
- **Cost.** None measured.
