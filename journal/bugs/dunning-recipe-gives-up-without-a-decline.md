# The dunning recipe gave up without a decline

- **Source:** `user__dunning_recipe_gives_up_without_a_decline`. Found by the tester who acted as a new user (a model).
- **Symptom:** after a provider's outage, an invoice was reported as uncollectible and never charged.
- **Cause:** `Outcome.Expired` fell into the last `else`, and `INVALID` counted as a decline.
- **Fix:** the charge has no expiry, the switch is exhaustive, and only `DECLINED` counts. Every other outcome goes to review. A second `invoice.due` for the same invoice, a lead, is ignored.
- **Test:** the script, which compiles the recipe's text.
- **Cost:** the state keeps one counter for each invoice.
