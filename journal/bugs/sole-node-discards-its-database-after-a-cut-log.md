# A sole node discarded events that its database had

- **Source:** `consensus__sole_node_discards_event_that_its_state_still_has`. Found by the core's tester (a model).
- **Symptom:** after its log lost its end, a node that ran alone served four of five acknowledged events, although its database had all five.
- **Cause:** a log that ends before the witness makes the directory count as a copy. The recovery imported the newer database as a snapshot, and the next open set that snapshot aside as another directory's, because the log did not continue it.
- **Fix:** the marker records that the short log is the only evidence of a copy. Only then the import also resets the log behind the snapshot, before the database is deleted. A crash between the two leaves the database, and the import is repeated. A directory that is known to be a copy, also by `--restore`, keeps the check for leftovers.
- **Test:** `ForcedRecoveryTest.keepsTheDatabaseOfASoleNodeWhoseLogIsCut`.
- **Cost:** one field of the marker. The node still records a restore, because the database may be older than the lost end.
