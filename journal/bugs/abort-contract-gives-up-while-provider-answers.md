# No abort after the key window

Script: `effects__abort_contract_gives_up_while_provider_answers`.

- **Found by** the effects tester (a model).
- **How it showed.** A doubt waited for `doubt_timeout` and became `outcome_unknown`, although one abort would have proved its outcome.
- **Cause.** R4 applied only to withdrawn obligations.
- **Fix.** A doubt whose key window has closed is aborted at once, in turn with lookups, unless a lookup can prove absence. `aborted` gives `failed` with reason `declined` and a message that names the abort.
- **Not done, or wrong at first.** A new cause would break `switch` statements over the SDK's enums, and `expired` is not handled by a processor whose obligations have no deadline.
- **Test.** `EvidenceRetentionTest.abortsADoubtWhoseKeyWindowHasClosed`. The explorer takes the new step.
- **Cost.** An abort can end work that the provider had accepted without our knowledge. The outcome is true in either case. The simulation accepts `declined` after such an abort.
