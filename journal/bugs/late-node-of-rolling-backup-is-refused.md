# A late node of a backup whose copies differ in age is refused (open)

- **Script:** `restore__late_node_of_rolling_backup_is_refused`. **Found by** the tester of the restore fixes (a model).
- **Symptom:** replicas moved between the copies of one backup, and the nodes with the newer copies started 20 s after the others. The cluster did not become ready.
- **Cause:** `RestoreRecorder` waits only 10 s for members that may have newer metadata. The restore is then recorded with the older placement, which lacks the late nodes' replicas.
- **State:** not fixed. Without the timeout, a single copied directory would wait for every member that is down, also for those that share no group with it.
- **Remedy:** restore again, and start all nodes together.
