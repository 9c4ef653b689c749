# A full quota delayed the outcomes of ready pods

- **Script.** `outside__full_quota_delays_outcomes_of_ready_pods`
- **Found by** the outside tester (a model).
- **How it showed.** Of 100 ready pods, fewer than 20 had an outcome after a minute.
- **Cause.** Each refused create paused and slowed every call of the account.
- **Fix.** It delays only its own obligation, by half of that obligation's age, between 5 and 60 s.
- **Not done, or wrong at first.** The scheduler has no scope for one kind of call, which would need only a few probes.
- **Test.** `VendorOperationsTest.fullQuotaDelaysOnlyTheRefusedCreate`
- **Cost.** Each waiting lane makes a create about once a minute, and more often at first, within the provider's limits. The API server's 429 still slows the account.
