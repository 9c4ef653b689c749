# The outbox recipe could not repeat its appends after a disaster

- **Source:** `user__outbox_recipe_cannot_repeat_appends_after_a_disaster`. Found by the tester who acted as a new user (a model).
- **Symptom:** an invoice that the archive lacked was in neither the restored stream nor the database.
- **Cause:** the relay deleted each row at its acknowledgement. The webhook recipe kept nothing at all.
- **Fix:** the relay marks rows, and the disaster recipe clears the marks from `RESTORED UNTIL` before it confirms. Rows are pruned only while the archive is current and no restore awaits its confirmation. Without that last condition, a restored cluster's fresh archive would allow pruning the very rows that are missing. Webhooks go through the outbox.
- **Test:** `user__outbox_recipes_survive_an_outage_a_refusal_and_a_disaster`, which runs the recipes' text. The first script passes as soon as the row remains, so it is too weak.
- **Cost:** the application keeps a day of events.
