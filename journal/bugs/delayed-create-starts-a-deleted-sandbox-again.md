# A delayed create started a deleted sandbox again

- **Script.** `outside__delayed_create_starts_a_deleted_sandbox_again`
- **Found by** the outside tester (a model).
- **How it showed.** A proxy held the first create until the finalizer was gone.
- **Cause.** The cleanup's delay had no margin for the network.
- **Fix.** It also waits for `request_lifetime`, or else a quarter of `key_retention`, as the guarantees assume.
- **Not done, or wrong at first.** A tombstone in place of the deleted pod would free the node, but that swap is not atomic.
- **Test.** `CleanupTest.delaysTheCleanupWhileAnUnansweredSendCanStillArrive`, with the longer delay
- **Cost.** After an unanswered create, a deleted pod stays terminating for six hours at a `key_retention` of a day, which can hold up a drain.
