# The test kit's settled outcomes omitted a decline

- **Script.** `kits__settled_outcomes_of_the_test_kit_omit_a_decline`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** `findSettledOutcomes` returned 1,000 of 1,200 outcomes.
- **Cause.** It used a wait's capped list, and ignored its count.
- **Fix.** It throws if the count exceeds the list, and names `getOutcomes`.
- **Test.** `WaitAndImportTest.settledOutcomesAreNeverAbridgedSilently`
- **Cost.** None.
