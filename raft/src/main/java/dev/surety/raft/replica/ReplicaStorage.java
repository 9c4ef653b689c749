package dev.surety.raft.replica;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.LogListener;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.RecoveredState;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.trust.NodeDisk;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogRecord;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's log and snapshots, and what is known about their completeness. */
public record ReplicaStorage(LogStore store, GroupLog log, SnapshotStore snapshots) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);

  /** Opens the data of {@code groupId}. Sets aside what is unusable. */
  public static ReplicaStorage open(LogStore store, String groupId, Path snapshotDirectory)
      throws IOException {
    GroupLog log = store.getGroup(groupId);
    SnapshotStore snapshots;
    try {
      snapshots = new SnapshotStore(snapshotDirectory);
      long snapshotIndex = snapshots.getNewestPosition().getIndex();
      if (log.getFirstIndex() > snapshotIndex + 1) {
        throw new CorruptLogException(
            "entries "
                + (snapshotIndex + 1)
                + " to "
                + (log.getFirstIndex() - 1)
                + " are in neither the log nor a snapshot");
      }
    } catch (CorruptLogException e) {
      LOG.error("Setting the data of group {} aside: {}", groupId, e.getMessage());
      discardData(store, groupId, snapshotDirectory);
      snapshots = new SnapshotStore(snapshotDirectory);
    }
    return new ReplicaStorage(store, log, snapshots);
  }

  /** Empties a replica, and marks it as one that has lost data. */
  public static void discardData(LogStore store, String groupId, Path snapshotDirectory)
      throws IOException {
    store.getGroup(groupId).deleteData(NodeDisk.LOST_STATE);
    if (Files.exists(snapshotDirectory)) {
      DurableFiles.movePath(snapshotDirectory, store.prepareDamagedPath("snapshots-" + groupId));
    }
  }

  public void markLostIfEmpty() throws IOException {
    boolean hasEntries = log.getLastIndex() > 0 || snapshots.getNewest() != null;
    if (store.describeDisk().getCondition(log.getState(), hasEntries) == DiskCondition.EMPTY) {
      log.updateState(_ -> NodeDisk.LOST_STATE.toBuilder());
    }
  }

  public LogPosition readLastPosition() throws IOException {
    LogRecord last = log.readEntry(log.getLastIndex());
    LogPosition snapshot = snapshots.getNewestPosition();
    return last == null || last.index() <= snapshot.getIndex()
        ? snapshot
        : LogPositions.of(last.term(), last.index());
  }

  /** The term of the entry at {@code index} is lost, so the snapshot gets the last one known. */
  public void importSnapshot(String soleVoterId, long index, LogListener listener)
      throws IOException {
    long term = Math.max(1, readLastPosition().getTerm());
    listener.saveSnapshot(snapshots.beginSave(), index).join();
    snapshots.finishSave(
        LogPositions.of(term, index), Voters.newBuilder().addNodeIds(soleVoterId).build());
  }

  RecoveredState recoverState(List<String> initialVoterIds) throws IOException {
    NavigableMap<Long, Voters> votersEntries = new TreeMap<>();
    for (long index : log.getVotersIndexes()) {
      if (index > snapshots.getNewestPosition().getIndex()) {
        LogRecord record = Objects.requireNonNull(log.readEntry(index));
        votersEntries.put(index, Voters.parseFrom(record.payload()));
      }
    }
    SnapshotManifest snapshot = snapshots.getNewest();
    ReplicaState state =
        Objects.requireNonNullElse(log.getState(), ReplicaState.getDefaultInstance());
    return new RecoveredState(
        state.getTerm(),
        state.getVotedFor(),
        snapshots.getNewestPosition(),
        snapshot != null
            ? snapshot.getVoters()
            : Voters.newBuilder().addAllNodeIds(initialVoterIds).build(),
        log.getFirstIndex(),
        log.getLastIndex(),
        log.getTermStarts(),
        votersEntries);
  }
}
