# An account change was acknowledged before it applied

- **Found by** the simulation of a submission that was not released.
- **How it showed.** Work that was appended after the answer could still use the former account.
- **Cause.** Only a pause waited for the partitions.
- **Fix.** `set-account`, `remove-account` and `apply` wait too.
- **Test.** `ProviderPauseTest.aChangeOfAnAccountWaitsToo`.
- **Cost.** They answer 503, with the change stored, while a partition has no leader for 5 s.
