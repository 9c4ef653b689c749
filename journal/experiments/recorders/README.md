# Earlier recorders

[The audit](../../../audit/README.md) is the recorder that CI runs. These scripts preceded it, and each checks something that it does not.
They are not maintained. Run them from the repository's root, on 20 ports from `REPRO_PORT`.

| Script | Seed | Only it checks |
|---|---|---|
| `wait_history.py` | `FAULT_SEED` | Imported timers, a wait's `outcome_count`, and changes of the replica count beside dead nodes |
| `pooled__sent_events_rollouts_trims_and_erasures_under_faults.py` | `POOLED_SEED` | The figures of a rollout |
| `state__model_under_faults.py` | `STATE_SEED` | Edits of large state values, against a model |
| `deploy__random_state_versions_under_faults.py` | `DEPLOY_SEED` | Migrations and rebuilds of states of 3 MB, with rollbacks in a random order |
| `limits__declared_limits_hold_under_faults.py` | | Rate and concurrency limits as hard bounds, fairness and `/v1/usage`. It needs idle cores |
| [`../audit/recorder`](../audit/recorder/README.md) | | Runs against a cluster on separate machines, and uses restricted tokens |
