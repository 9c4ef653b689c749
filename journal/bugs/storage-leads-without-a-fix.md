# Two leads on storage that led to no change

Both come from the core tester (a model).

| Lead | What was checked | Result |
|---|---|---|
| The scrub once found a diverged replica. The replica was rebuilt | See [the search for its cause](scrub-found-a-divergent-replica.md) | Not reproduced |
| On a full disk, RocksDB's listener prints "Illegal value provided for BackgroundErrorReason: 5" | RocksDB's Java enum lacks that reason, and the conversion is in a private method | By reasoning, only noise: a JNI call that throws returns false, which is the veto that the listener would give. `replication__space_returns_but_replicas_stay_quarantined` passes |
