# The erasure recipe left a sandbox running

- **Source:** `user__erasure_recipe_leaves_a_sandbox_running`. Found by the tester who acted as a new user (a model).
- **Symptom:** the erasure discarded the timers of a sandbox's deletion and of an invoice.
- **Cause:** the recipe waited for obligations, but not for timers.
- **Fix:** the recipe ends the customer's work first, and erases only a stream without timers. A 409 for pending timers was the other option. It lost because the erasure guide promises that timers disappear, so an erasure job of 0.4.0 would start to fail for every stream with a recurring timer. The tester of these fixes (a model) found that an outcome could set a timer between the check and the erasure (`feeds__erasure_recipe_discards_a_timer_set_after_its_check`), so the recipe requires an idle stream with the same end before and after it lists the timers.
- **Test:** the script, which runs the recipe's text.
- **Cost:** none.
