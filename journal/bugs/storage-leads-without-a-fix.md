# Two leads on storage that led to no change

Both come from the core tester (a model).

| Lead | What was checked | Result |
|---|---|---|
| The scrub once found a diverged replica, after a hung disk, snapshot installs and power losses. The replica was rebuilt | The path of a snapshot was read: the reuse of downloaded files, `finishSave`, `installSnapshot`, `loadSnapshot` beside queued and deferred entries, and the index of a saved snapshot. Nothing was run | No cause was found there, and it is not reproduced. The run's log has no keys. One known cause of a divergence is `crashes__provider_message_makes_replicas_diverge`, but nothing shows that it was this one |
| On a full disk, RocksDB's listener prints "Illegal value provided for BackgroundErrorReason: 5" | RocksDB's Java enum lacks that reason, and the conversion is in a private method | By reasoning, only noise: a JNI call that throws returns false, which is the veto that the listener would give. `replication__space_returns_but_replicas_stay_quarantined` passes |
