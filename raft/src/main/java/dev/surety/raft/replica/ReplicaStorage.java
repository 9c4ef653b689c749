package dev.surety.raft.replica;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.LogListener;
import dev.surety.raft.jraft.JRaftTypes;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogRecord;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's log and snapshots, and what is known about their completeness. */
public record ReplicaStorage(LogStore store, GroupLog log, SnapshotStore snapshots) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);

  /** Equals no damage id, so the replica counts as damaged until it passes the disk check. */
  private static final String DISCARDED = "discarded";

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
    store
        .getGroup(groupId)
        .deleteData(ReplicaState.newBuilder().setCheckedDamageId(DISCARDED).build());
    if (Files.exists(snapshotDirectory)) {
      DurableFiles.movePath(snapshotDirectory, store.prepareDamagedPath("snapshots-" + groupId));
    }
  }

  DiskCondition getCondition() {
    ReplicaState state = log.getState();
    if (state == null) {
      return store.hasEverBeenDamaged() || hasEntries()
          ? DiskCondition.DAMAGED
          : DiskCondition.EMPTY;
    }
    return DiskProofs.decideCondition(state, store.getDamageId(), getMarker());
  }

  DiskMarker getMarker() {
    return store.getIdentity().getMarker();
  }

  ReplicaState getStateOrDefault() {
    return Objects.requireNonNullElse(log.getState(), ReplicaState.getDefaultInstance());
  }

  boolean hasEntries() {
    return log.getLastIndex() > 0 || snapshots.getNewest() != null;
  }

  LogPosition getStoredFloor() {
    return getStateOrDefault().getLogFloor();
  }

  public void markLostIfEmpty() throws IOException {
    if (getCondition() == DiskCondition.EMPTY) {
      log.updateState(state -> state.setCheckedDamageId(DISCARDED));
    }
  }

  /** {@code reportedFloor} binds other replicas' checks, and {@code tokenFloor} only this one's. */
  void markChecked(LogPosition reportedFloor, long token, LogPosition tokenFloor)
      throws IOException {
    log.updateState(
        state ->
            DiskProofs.recordCheck(state, getMarker(), token, tokenFloor)
                .setCheckedDamageId(store.getDamageId())
                .setLogFloor(reportedFloor));
  }

  public LogPosition readLastPosition() throws IOException {
    LogRecord last = log.readEntry(log.getLastIndex());
    LogPosition snapshot = snapshots.getNewestPosition();
    return last == null || last.index() <= snapshot.getIndex()
        ? snapshot
        : JRaftTypes.toPosition(last.term(), last.index());
  }

  /** The term of the entry at {@code index} is lost, so the snapshot gets the last one known. */
  public void importSnapshot(String soleVoterId, long index, LogListener listener)
      throws IOException {
    long term = Math.max(1, readLastPosition().getTerm());
    listener.saveSnapshot(snapshots.beginSave(), index).join();
    snapshots.finishSave(
        JRaftTypes.toPosition(term, index), Voters.newBuilder().addNodeIds(soleVoterId).build());
  }

  /** Returns the newest stored voters, or {@code initialVoterIds}. */
  Voters readVoters(List<String> initialVoterIds) throws IOException {
    List<Long> indexes = log.getVotersIndexes();
    if (!indexes.isEmpty() && indexes.getLast() > snapshots.getNewestPosition().getIndex()) {
      return Voters.parseFrom(
          Objects.requireNonNull(log.readEntry(indexes.getLast())).payload().duplicate());
    }
    SnapshotManifest snapshot = snapshots.getNewest();
    return snapshot != null
        ? snapshot.getVoters()
        : Voters.newBuilder().addAllNodeIds(initialVoterIds).build();
  }
}
