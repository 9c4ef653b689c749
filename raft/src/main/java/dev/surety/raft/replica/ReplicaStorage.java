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
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's log and snapshots, and what is known about their completeness. */
public record ReplicaStorage(LogStore store, GroupLog log, SnapshotStore snapshots) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);

  /**
   * Opens the data of {@code groupId}. If its snapshot and log do not have all of its entries, the
   * replica counts as one that has lost data.
   *
   * @throws CorruptLogException instead, with the data unchanged, unless {@code mayDiscard} holds
   */
  public static ReplicaStorage open(
      LogStore store,
      String groupId,
      Path snapshotDirectory,
      Predicate<CorruptLogException> mayDiscard)
      throws IOException {
    GroupLog log = store.getGroup(groupId);
    SnapshotStore snapshots;
    try {
      if (store.describeDisk().getCondition(log.getState(), false) == DiskCondition.COPIED) {
        setLeftoverSnapshotsAside(store, log, snapshotDirectory);
      }
      snapshots = new SnapshotStore(snapshotDirectory);
    } catch (CorruptLogException e) {
      if (log.getFirstIndex() == 1
          && log.getLastIndex() >= SnapshotStore.findNewestIndex(snapshotDirectory)) {
        LOG.error(
            "Setting the snapshot of group {} aside, since its log has every entry: {}",
            groupId,
            e.getMessage());
        setSnapshotsAside(store, groupId, snapshotDirectory);
      } else if (mayDiscard.test(e)) {
        LOG.error("Setting the data of group {} aside: {}", groupId, e.getMessage());
        discardData(store, groupId, snapshotDirectory);
      } else {
        throw e;
      }
      snapshots = new SnapshotStore(snapshotDirectory);
    }
    long snapshotIndex = snapshots.getNewestPosition().getIndex();
    if (log.getFirstIndex() > snapshotIndex + 1) {
      var gap =
          new CorruptLogException(
              "entries %d to %d are in neither the log nor a snapshot"
                  .formatted(snapshotIndex + 1, log.getFirstIndex() - 1));
      if (!mayDiscard.test(gap)) {
        throw gap;
      }
      LOG.error("Discarding the log of group {}: {}", groupId, gap.getMessage());
      log.deleteData(NodeDisk.LOST_STATE);
    }
    return new ReplicaStorage(store, log, snapshots);
  }

  /**
   * A copy that was written over a used directory has that directory's snapshots too, which may be
   * of another history. The newest one that the copy's log continues is its own. If there is none
   * and the log needs one, the copy is of a running node, whose snapshot was copied later.
   */
  private static void setLeftoverSnapshotsAside(LogStore store, GroupLog log, Path directory)
      throws IOException {
    List<Long> leftoverIndexes = new ArrayList<>();
    boolean hasOwnBase = log.getFirstIndex() == 1 && log.getLastIndex() > 0;
    for (long index : SnapshotStore.listIndexes(directory)) {
      Map.Entry<Long, Long> term = log.getTermStarts().floorEntry(index);
      if (index == log.getFirstIndex() - 1
          || (index >= log.getFirstIndex()
              && index <= log.getLastIndex()
              && term != null
              && term.getValue() == SnapshotStore.readTerm(directory, index))) {
        hasOwnBase = true;
        break;
      }
      leftoverIndexes.add(index);
    }
    if (hasOwnBase && !leftoverIndexes.isEmpty()) {
      Path target = store.prepareDamagedPath("snapshots-" + log.getGroupId());
      LOG.warn(
          "The snapshots {} do not belong to the copy, and move to {}", leftoverIndexes, target);
      for (long index : leftoverIndexes) {
        DurableFiles.movePath(
            SnapshotStore.getPath(directory, index),
            SnapshotStore.getPath(DurableFiles.createDirectories(target), index));
      }
      DurableFiles.syncPath(directory);
    }
  }

  /**
   * Replaces the unusable snapshots of a group's only voter with the state of {@code listener},
   * which includes the entries up to {@code index}. Returns false unless the log continues that
   * state.
   */
  public static boolean replaceSnapshots(
      LogStore store,
      String groupId,
      Path snapshotDirectory,
      String soleVoterId,
      long index,
      LogListener listener)
      throws IOException {
    GroupLog log = store.getGroup(groupId);
    ReplicaState state = log.getState();
    if (state == null
        || index < Math.max(1, log.getFirstIndex() - 1)
        || index > log.getLastIndex()) {
      return false;
    }
    // The term of a released entry is lost. Without other voters, that of its successor serves.
    LogRecord entry = log.readEntry(Math.max(index, log.getFirstIndex()));
    long term = entry == null ? state.getTerm() : entry.term();
    setSnapshotsAside(store, groupId, snapshotDirectory);
    new ReplicaStorage(store, log, new SnapshotStore(snapshotDirectory))
        .saveSnapshot(soleVoterId, LogPositions.of(term, index), listener);
    return true;
  }

  /** Empties a replica, and marks it as one that has lost data. */
  public static void discardData(LogStore store, String groupId, Path snapshotDirectory)
      throws IOException {
    store.getGroup(groupId).deleteData(NodeDisk.LOST_STATE);
    setSnapshotsAside(store, groupId, snapshotDirectory);
  }

  private static void setSnapshotsAside(LogStore store, String groupId, Path snapshotDirectory)
      throws IOException {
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

  public void readContents(Consumer<Path> onSnapshot, Consumer<ByteBuffer> onEntry)
      throws IOException {
    long snapshotIndex = snapshots.getNewestPosition().getIndex();
    if (snapshotIndex > 0) {
      onSnapshot.accept(snapshots.getFilesDirectory(snapshotIndex));
    }
    for (long index = snapshotIndex + 1; index <= log.getLastIndex(); index++) {
      LogRecord entry = Objects.requireNonNull(log.readEntry(index));
      if (entry.type() == LogRecord.Type.DATA && entry.payload().hasRemaining()) {
        onEntry.accept(entry.payload());
      }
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
    saveSnapshot(soleVoterId, LogPositions.of(term, index), listener);
    if (store.describeDisk().marker().getHasShortLog()) {
      // A snapshot that the log does not continue would count as a leftover of another directory.
      log.appendRecords(
          List.of(LogRecord.createMarker(LogRecord.Type.RESET, log.getGroupId(), index + 1)));
    }
  }

  /** The replica counts as stored only after the last step, so a crash allows a repetition. */
  public void seedSnapshot(List<String> voterIds, long term, long index, Path directory)
      throws IOException {
    Path target = snapshots.beginSave();
    for (Path file : DurableFiles.listDirectory(directory)) {
      Files.move(file, target.resolve(file.getFileName()));
    }
    DurableFiles.syncPath(target);
    snapshots.finishSave(
        LogPositions.of(term, index), Voters.newBuilder().addAllNodeIds(voterIds).build());
    var disk = store.describeDisk();
    // The files are new, so this start is not on an image.
    log.updateState(
        state ->
            state
                .setTerm(term)
                .setCheckedDamageId(disk.damageId())
                .setCheckedWitnessId(disk.marker().getWitnessId()));
  }

  private void saveSnapshot(String soleVoterId, LogPosition position, LogListener listener)
      throws IOException {
    listener.saveSnapshot(snapshots.beginSave(), position.getIndex()).join();
    snapshots.finishSave(position, Voters.newBuilder().addNodeIds(soleVoterId).build());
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
