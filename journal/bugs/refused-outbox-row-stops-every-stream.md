# One refused outbox row stopped every stream

- **Source:** `user__one_refused_outbox_row_stops_every_stream`. Found by the tester who acted as a new user (a model).
- **Symptom:** a late row of an erased customer blocked all later rows, and the relay exited with 0. A name with `|` and indented JSON did the same.
- **Cause:** one loop over all rows ended at its first failure, and split `sqlite3`'s output into fields.
- **Fix:** the relay appends each stream's rows in one command, so a failure delays only that stream and nothing overtakes it. It needs no guess about which refusals are permanent. It exits with 1 after any failure.
- **Test:** `user__outbox_recipes_survive_an_outage_a_refusal_and_a_disaster`, which runs the recipes' text.
- **Cost:** none.
