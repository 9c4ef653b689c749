# Bugs in the node

| Bug | Found by | Fix |
|---|---|---|
| A move finished, and the old replica was deleted, while the new one was still empty. Nine partitions had two copies at once, for up to 24 s. JRaft calls a new voter caught up within 1,000 entries of the leader, and these logs had about 300 entries for 80 MB | Reading the logs of a fourth node that joined a cluster with 1 GB of data. The in-process test passed, because its replicas catch up in milliseconds | A margin of 8 entries, and a move ends only once the new replica may vote |
| Leader balancing cancelled snapshot downloads again and again | The same run | No transfer while a replica of the partition catches up |
| After a full restart, partitions had no leader for 15 s, while they replayed everything since their last snapshot | `bench full-restart` | Flush 5 s after a write |
| A read that threw was never answered, and a bug in one would have stopped each leader in turn | Reading the code | The read fails, and the node continues |
| A stopping node could leave before its successors were elected | Reading the code | It waits until each group has a leader |
| `bin/surety` rebuilt at every call: the assembly keeps the time of a copied file, so the stamp file never became newer | Timing a second call | Compare with the last jar |
