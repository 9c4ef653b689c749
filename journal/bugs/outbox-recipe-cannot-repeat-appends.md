# The outbox recipe could not repeat its appends after a disaster

- **Source:** `user__outbox_recipe_cannot_repeat_appends_after_a_disaster`. Found by the tester who acted as a new user (a model).
- **Symptom:** an invoice that the archive lacked was in neither the restored stream nor the database.
- **Cause:** the relay deleted each row at its acknowledgement. The webhook recipe kept nothing at all.
- **Fix:** the relay marks rows, and the disaster recipe clears the marks from `RESTORED UNTIL` before it confirms. Rows are pruned only while the archive is current and no restore awaits its confirmation. Without that last condition, a restored cluster's fresh archive would allow pruning the very rows that are missing. Webhooks go through the outbox. The tester of these fixes (a model) found two faults in that. A periodic run between the restore and the recipe let new rows overtake lost ones (`feeds__outbox_relay_reverses_a_stream_after_a_disaster`), so the relay now clears the marks itself while a restore is unconfirmed, under a lock. And one parked stream made the recipe wait forever (`feeds__disaster_recipe_never_resumes_while_a_stream_is_parked`).
- **Test:** `user__outbox_recipes_survive_an_outage_a_refusal_and_a_disaster`, which runs the recipes' text. The first script passes as soon as the row remains, so it is too weak.
- **Cost:** the application keeps a day of events.
