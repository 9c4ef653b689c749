# A bulk denial included work that the listing lacked

- **Script.** `recovery__bulk_denial_includes_work_that_the_listing_lacked`
- **Found by** the operator's tester (a model).
- **How it showed.** During a slow commit the listing was empty, and the denial then covered that work.
- **Cause.** An entry is dated at its proposal, and a read did not wait for it.
- **Fix.** A listing of withheld work first commits an empty command.
- **Not done, or wrong at first.** While the clocks disagree, `cluster time` can still be later than a following entry.
- **Test.** `RestoreDecisionTest.listOfWithheldWorkHasEveryEntryThatIsAlreadyDated`
- **Cost.** One entry for each page of that listing.
