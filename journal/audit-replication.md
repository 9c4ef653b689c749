# Audit of replication and storage

The `raft` module, the RocksDB store and the node's metadata and placement code were read by a model that had not written them,
beside the sources of JRaft 1.4.1, RocksDB 11.8.1 and Netty 4.2.21. Each fault below has a test that fails without its fix.
The fault runs had missed them: they never grow a cluster from one node, force no recovery, and lose one disk at a time.

## Assumptions

| Assumption | Checked against | Verdict |
|---|---|---|
| No replica is elected without a message, so `MessageGate` can enforce the disk check | JRaft 1.4.1 `NodeImpl.init`, `preVote`, `electSelf` | **False** if the log names one voter: fault 1 |
| A read is confirmed by a quorum | JRaft 1.4.1 `NodeImpl.readLeader`, `getQuorum` | **False** during a change of voters: fault 3 |
| The entries on the heap are bounded for a node | JRaft 1.4.1 `LogManagerImpl.hasAvailableCapacityToAppendEntries`, `setAppliedId` | **False**, the limit is for a group: fault 8 |
| Reads use no lease, so `expireLeader` and clock rates cannot make one stale | JRaft 1.4.1 `RaftOptions.readOnlyOptions`, `ReadOnlyServiceImpl` | Holds |
| Elections use a monotonic clock | JRaft 1.4.1 `NodeImpl.isCurrentLeaderValid`, `Replicator.startHeartbeatTimer` | Holds. A step of the wall clock can delay one heartbeat |
| A vote is stored before it is sent or granted | JRaft 1.4.1 `NodeImpl.electSelf`, `handleRequestVoteRequest` | Holds |
| A term that cannot be stored stops the replica | JRaft 1.4.1 `NodeImpl.stepDown` | JRaft carries on, but the adapter has closed the gate |
| An entry counts only after `appendEntries` returns, also when it is repeated; a probe never counts | JRaft 1.4.1 `LogManagerImpl.AppendBatcher`, `checkAndResolveConflict`, `Replicator.onAppendEntriesReturned` | Holds |
| `truncateSuffix` need not be durable: the replacing entries always follow | JRaft 1.4.1 `LogManagerImpl.checkAndResolveConflict` | Holds |
| `truncatePrefix` may pass the last entry, and an empty log may report its first index minus one | JRaft 1.4.1 `LogManagerImpl.init`, `setSnapshot`, `checkConsistency` | Holds |
| A crash between a snapshot's download and the log's reset is repaired at the start | JRaft 1.4.1 `SnapshotExecutorImpl.init`, `LogManagerImpl.setSnapshot` | Holds |
| `flushLog` covers every entry that was sent | JRaft 1.4.1 `NodeImpl.executeApplyingTasks`, `LogManagerImpl.getLastLogId` | Holds |
| A refused proposal's closure runs before the next proposal | JRaft 1.4.1 `NodeImpl.executeApplyingTasks` | Holds: every refusal goes through the group's pool |
| `onLeaderStart` follows all earlier entries, and repeats only after a transfer times out | JRaft 1.4.1 `NodeImpl.ConfigurationChangeDone`, `handleTransferTimeout`, `FSMCallerImpl` | Holds |
| Every install request is answered, so `isInstalling` is reset | JRaft 1.4.1 `SnapshotExecutorImpl.registerDownloadingSnapshot`, `loadDownloadingSnapshot` | Holds while requests come one at a time |
| A checkpoint flushes every earlier write without RocksDB's own log, so the Raft log is never cut ahead of a flush | RocksDB 11.8.1 `java/rocksjni/checkpoint.cc`, `utilities/checkpoint.h`, `db/db_filesnapshot.cc` | Holds: Java leaves `log_size_for_flush` at 0 |
| Both column families are flushed at one applied index | RocksDB 11.8.1 `db_impl_compaction_flush.cc` (`FlushAllColumnFamilies`), `options.h` | Holds |
| A checkpoint is synced | RocksDB `checkpoint_impl.cc` (calls read in 11.14, present in 11.8.1) | Holds. The directory that its files move to is synced with the manifest |
| Closing flushes, and reads verify checksums | RocksDB 11.8.1 `db_impl.cc`, `options.h` | Holds by default |
| A database without `CURRENT` is not taken for a new one | RocksDB 11.8.1 `db_impl_open.cc` | Holds while its empty `.log` file exists. Otherwise the snapshot replaces it |
| Frames keep the order of the `sendRequest` calls | Netty 4.2.21 `AbstractChannelHandlerContext.write` | **False**: the event loop's own write passes a queued one. Harmless: the follower refuses, and the leader probes |
| Queued writes count towards the send buffer, and a failed one closes the connection | Netty 4.2.21 `AbstractChannelHandlerContext.WriteTask`, `ChannelOutboundBuffer`, `VoidChannelPromise` | Holds |
| A consolidated flush always happens, and a partial frame counts as traffic | Netty 4.2.21 `FlushConsolidationHandler`, `ByteToMessageDecoder` | Holds |
| Comparing host names has to be turned off explicitly | Netty 4.2.21 `io.netty.handler.ssl` | Holds |

## Faults and fixes

| | Fault | Fix |
|---|---|---|
| 1 | **Two leaders.** A group that once had one voter (a grown node, a sole survivor) has that in its log. The same node, wiped and caught up only that far, elected itself when the leader fell silent | The vote storage refuses a replica's own vote below its floor |
| 2 | **Two leaders.** A copy of that node's disk from that time skipped the disk check | The check is skipped only if the placement agrees, after every listed node has shown that it has no newer metadata. A replica that learns it later is rebuilt |
| 3 | **Stale read.** JRaft confirms a read with the new voters alone, while the old ones can still elect another leader | Reads are refused, and retried by the router, during a change of voters |
| 4 | **Lost entries.** Damage in a segment's first batch left its header in the log. Every later start took that for new damage and cut everything written since | The whole file is set aside |
| 5 | **Lost data.** A forced recovery deleted the database first, even if the log and snapshot were damaged and it was the last copy | A sole survivor's database is verified and becomes its snapshot. Among several survivors it is set aside |
| 6 | **Conflicting history.** A survivor that had missed an earlier forced recovery was accepted | The node and the replica both refuse |
| 7 | **Foreign data.** Another cluster's disk passed the disk check. Only a status message, racing it, stopped the node | Reports carry the cluster id |
| 8 | **Heap.** A slow follower could hold 192 MiB for each of 12 partitions, in a heap of 2 GiB | It refuses entries while 16 MiB of committed ones are undelivered |
| 9 | **Silent loss.** With four or more nodes, a partition that lost all three disks started again, empty, at offset 0 | The metadata records that the partitions have started; an empty replica then counts as lost |

Rejected for fault 1: stopping the election before it raises the term. JRaft's only hook there is the peer's priority, which is part
of its id. The refused candidate assumes the real voters instead, so it does not raise its term at every timeout.

## Other changes

- `failedTransferEndsTheTerm` pauses JRaft between queueing `onLeaderStart` and restoring its role. With the lock and the repeated
  step-down both removed, the group has no leader for the test's 60 s, as in `bugs/chaos.md`.
- Forced recovery is tested with a survivor that lags (by log, and by snapshot), has a longer uncommitted log, or is damaged, and when
  it is repeated. Those cases were already right.
- No product logic was written twice except the claim of a closed group, now one method. One unused method is gone. The forced recovery
  tests have their own classes, and the cluster tests share their helpers.

## Not changed: restarting a second node while one is down

With `c` silent, a restarted `b` cannot be told from this: `b` voted for `c`, committed entries with it while `a` was cut off, and came
back with a copy from just before. `a` and `b` see the same in both cases, so no rule on their reports is safe. Two designs avoid the case:

| Design | Why not now |
|---|---|
| At a clean shutdown, a replica leaves its term and last entry with exactly one peer, for one use | Covers no crash, and adds a second way through the disk check |
| The leader drops a silent voter, since `{a, b}` needs the same two nodes as `{a, b, c}` without `c` | If `c` was only cut off and then `a` fails, `b` and `c` can no longer continue. Every short outage becomes two changes of voters for each group |

With four or more nodes, `--replace-after` ends the exposure.

## Remaining weaknesses

- Old copies on two of three nodes at once, and an old copy on a node alone, were not detected. Fixed since, like the next item: `disk-copies.md`.
- A grown node that still lists only itself in `--peers`, restored from before it grew and cut off, serves alone until a peer reaches it.
  What it acknowledged meanwhile is set aside. Until its next status exchange it also answers Raft messages from that log.
- A process that has run since one forced recovery accepted a second one that left it out. Fixed since.
- A forced recovery fails if every survivor's `metadata` file is corrupt, although the log has its content.
- Among several survivors, a database that is ahead of every log is not used.
- Without TLS, the connections of workers and clients have no checksum besides TCP's. Those between nodes [got one later](frame-checksums.md).
- A torn write is assumed not to change the earlier bytes of its sector. After a failed `fdatasync`, a restart without a reboot may read
  from the page cache what the disk lacks. Each is then one faulty disk.
- JRaft takes over `SIGUSR2`, so starting Flight Recorder makes it write diagnostic files into the working directory.
