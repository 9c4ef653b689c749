# Tests of the restore fixes that had never failed

They use an API of their fix, so the released build cannot run them. A model removed each rule for a moment, and saw every method of these classes fail.

| Test | Removed rules |
|---|---|
| `AdoptionCheckTest` | The survivor check, the comparison of disk ids, the stored start count |
| `RecoveryProposalsTest` | The comparison of ids and of times, the used count, the raised and the initial feature version, the pause of new providers, a replaced log as a voter |
| `PlacementVerdictTest` | The wait for placed nodes, the report of an absent voter |
| `MarkerRulesTest` | The witness's disk id, the earlier disk ids |
| `ForgottenHistoryTest` | One rule for each method, as a temporary mutant or one of `RestoreMutantTest`. The three newest rules' tests failed before their fix |
