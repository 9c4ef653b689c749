# Bugs in the node

| Bug | Found by | Fix |
|---|---|---|
| A move finished, and the old replica was deleted, while the new one was still empty. Nine partitions had two copies at once, for up to 24 s. JRaft calls a new voter caught up within 1,000 entries of the leader, and these logs had about 300 entries for 80 MB | Reading the logs of a fourth node that joined a cluster with 1 GB of data. The in-process test passed, because its replicas catch up in milliseconds | A margin of 8 entries, and a move ends only once the new replica may vote |
| Leader balancing cancelled snapshot downloads again and again | The same run | No transfer while a replica of the partition catches up |
| After a full restart, partitions had no leader for 15 s, while they replayed everything since their last snapshot | `bench full-restart` | Flush 5 s after a write |
| A read that threw was never answered, and a bug in one would have stopped each leader in turn | Reading the code | The read fails, and the node continues |
| A stopping node could leave before its successors were elected | Reading the code | It waits until each group has a leader |
| `bin/surety` rebuilt at every call: the assembly keeps the time of a copied file, so the stamp file never became newer | Timing a second call | Compare with the last jar |

## SIGTERM under load logged stack traces

[The audit](../audit.md#what-runs-14-to-16-found) saw `Failed to register an accepted channel`. In Vert.x 5.2.3, `HttpServer.close` detaches the server's event loop from the
shared port at once. The last server then closes the port, by a task on the first event loop and another on the acceptor thread. Until both have run,
the port accepts connections that no event loop can take. Load lengthens that interval, and the clients whose connections were just closed reconnect during it.

```sh
python3 journal/experiments/shutdown/sigterm_under_load.py 10500 20 BEFORE/cli/target/surety cli/target/surety
```

That stops one node with 2 event loops and 64 appending clients, on 6 cores. The builds alternate, and every exit status was 0.

| Option | Stops with a stack trace, before | After | Traces before | After |
|---|---|---|---|---|
| Call `HttpServer.close` on the acceptor thread. This overlooked the task on the first event loop, and still passed a unit test that was written for it | 4 of 8 | 3 of 8 | 24 | 9 |
| **Close the listening channel, and then the servers** | 7 of 20 | 0 of 20 | 48 | 0 |

The median stop took 605 ms before and 602 ms after. `ApiServerShutdownTest` blocks the event loops, and requires the port to close.
Vert.x exposes the listening channel only as the parent of a connection, so a node that has never had a connection still closes in the old order.
