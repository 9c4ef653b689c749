# A fulfilled outcome became unknown after a restore

- **Script.** `archive__fulfilled_outcome_becomes_unknown_after_restore`
- **Found by** the archive's tester (a model).
- **How it showed.** A client read `fulfilled`, the disk was lost, and the restored obligation ended as `outcome_unknown`.
- **Cause.** Reads of a fulfilled outcome waited for the archive only at a `repeatable` provider.
- **Fix.** Reads of a stream and of the outcome feed wait for every outcome of a provider (`Rule.ARCHIVED_FULFILMENTS`). Listings of a partition, which show no fulfilled outcome, do not.
- **Not done, or wrong at first.** Exempting contracts with a lookup lost: a key or a lookup expires during a long restore, and a message can be deleted.
- **Test.** `ArchiveBarrierTest.delaysTheReadsOfAFulfilmentButNotTheListOfOpenObligations`
- **Cost.** With an archive, a read or a wait that follows a fulfilment takes one more upload. During an outage of the store, such a stream and the feed answer 503.
