# The simulation could not see a wrong key after a restore

- **Found by** a second reader of the checks (a model).
- **How it showed:** No simulated obligation depended on the order of timers and outcomes, on a supersede key of theirs, or on the kind of an outcome. The checker compared effects by key alone.
- **Fix:** Seeds from 900,000,000 restore copies under a processor with all of these. Each tag names its work, and `BillingChecker` requires that no work has two effects and that a fulfilled obligation's effect has its tag.
- **Result:** 500 seeds pass. Without `may_share_key` for outcomes, 1 of 100 seeds failed. Without the rule for races, 2 of 500 did.
- **Not covered:** No seed of 100 noticed the removal of the rule for state that a lost event has changed, probably because a race withholds those calls first. The checker allows the withholding of any restored step that reads state or has a supersede key, whether or not it raced. Unit tests cover both.
- **Test:** `BillingSimulationTest`.
