package dev.surety.raft.node;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.LogListener;
import dev.surety.raft.consensus.RecoveryTerms;
import dev.surety.raft.replica.ReplicaStorage;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads, repairs and deletes the logs and snapshots of closed replicas. Thread-safe. */
public final class StoredLogs {
  private final String nodeId;
  private final LogStore store;
  private final Path snapshotsDirectory;
  private final GroupClaims claims;

  StoredLogs(String nodeId, LogStore store, Path snapshotsDirectory, GroupClaims claims) {
    this.nodeId = nodeId;
    this.store = store;
    this.snapshotsDirectory = snapshotsDirectory;
    this.claims = claims;
  }

  /** Deletes the log and snapshots of a closed replica that is no longer a voter. */
  public void deleteLog(String groupId) throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      store.getGroup(groupId).deleteData(null);
      DurableFiles.deleteRecursively(snapshotsDirectory.resolve(groupId));
    }
  }

  /**
   * Gives up the log and snapshots of a closed replica whose state is corrupt. Opened again, with
   * an empty state machine, it catches up from the other replicas before it votes.
   */
  public void discardLog(String groupId) throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      ReplicaStorage.discardData(store, groupId, snapshotsDirectory.resolve(groupId));
    }
  }

  /** Makes a closed replica that has no data count as one that lost it, not as a new one. */
  public void markLostIfEmpty(String groupId) throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      openStorage(groupId).markLostIfEmpty();
    }
  }

  /** Passes the snapshot of a closed replica, and then its entries, committed or not. */
  public void readLog(String groupId, Consumer<Path> onSnapshot, Consumer<ByteBuffer> onEntry)
      throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      openStorage(groupId).readContents(onSnapshot, onEntry);
    }
  }

  /** Returns the last index that the snapshot and log of a closed replica can rebuild, or 0. */
  public long readLastIndex(String groupId) throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      return openStorage(groupId).readLastPosition().getIndex();
    }
  }

  /**
   * Makes the state of {@code listener}, which includes the entries up to {@code index}, the
   * snapshot of a closed replica. Only for the sole survivor of a forced recovery whose log ends
   * earlier.
   */
  public void importSnapshot(String groupId, long index, LogListener listener) throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      openStorage(groupId).importSnapshot(nodeId, index, listener);
    }
  }

  /**
   * Moves the durable files of {@code directory} into a closed replica without data, as its
   * snapshot at {@code index}. Every initial voter of the group must get the same state.
   *
   * @param recoveryCount selects a term above those of all earlier recoveries
   */
  public void seedSnapshot(
      String groupId, List<String> voterIds, int recoveryCount, long index, Path directory)
      throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      openStorage(groupId)
          .seedSnapshot(voterIds, RecoveryTerms.getFirstTerm(recoveryCount), index, directory);
    }
  }

  /** Returns why a closed replica's snapshot and log lack entries, or null. Discards nothing. */
  public @Nullable String findDamage(String groupId) throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      ReplicaStorage.open(store, groupId, snapshotsDirectory.resolve(groupId), _ -> false);
      return null;
    } catch (CorruptLogException e) {
      return e.getMessage();
    }
  }

  /**
   * Replaces the snapshots of a closed sole voter with the state of {@code listener}, which
   * includes the entries up to {@code index}. Returns false, and changes nothing, unless the log
   * continues it.
   */
  public boolean replaceSnapshots(String groupId, long index, LogListener listener)
      throws IOException {
    try (var _ = claims.claimClosedGroup(groupId)) {
      return ReplicaStorage.replaceSnapshots(
          store, groupId, snapshotsDirectory.resolve(groupId), nodeId, index, listener);
    }
  }

  /** Discards nothing for a read error, since no other replica may have the entries. */
  ReplicaStorage openStorage(String groupId) throws IOException {
    return openStorage(groupId, damage -> !damage.isReadFailure());
  }

  /** Throws no {@link CorruptLogException}, which would tell the owner to discard the log. */
  ReplicaStorage openStorage(String groupId, Predicate<CorruptLogException> mayDiscard)
      throws IOException {
    try {
      return ReplicaStorage.open(store, groupId, snapshotsDirectory.resolve(groupId), mayDiscard);
    } catch (CorruptLogException e) {
      throw new IOException(
          "the data of group %s may be its only copy, and is left unchanged: %s; %s"
              .formatted(
                  groupId,
                  e.getMessage(),
                  e.isReadFailure()
                      ? "start the node again, and if the file stays unreadable, delete it"
                      : "restore the data, or force a recovery"));
    }
  }
}
