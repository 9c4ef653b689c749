package dev.surety.raft.replica;

import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;

/**
 * Removes a group's old entries and snapshots from a node's files: first from the group's own, and
 * then from the shared log. Methods may block, and are thread-safe.
 */
public final class LogPurger {
  private final LogStore store;
  private final Map<String, Replica> replicas;
  private final LogCompactor compactor;
  private final Lock compactionLock;

  /**
   * @param compactionLock is held during each pass of {@code compactor}
   */
  public LogPurger(
      LogStore store, Map<String, Replica> replicas, LogCompactor compactor, Lock compactionLock) {
    this.store = store;
    this.replicas = replicas;
    this.compactor = compactor;
    this.compactionLock = compactionLock;
  }

  /** Returns an index that no snapshot which was begun before this call exceeds. */
  public CompletableFuture<Long> readDeliveredIndex(String groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null
        ? CompletableFuture.failedFuture(new IOException("group " + groupId + " is not open"))
        : replica.callCore(RaftCore::getDeliveredIndex);
  }

  /**
   * Starts to release the group's entries and snapshots up to {@code index}, and returns whether
   * that is done. It needs a later entry, and waits for the entries that are retained.
   */
  public boolean tryReleaseGroup(String groupId, long index) {
    Replica replica = replicas.get(groupId);
    if (replica == null || !tryReplaceSnapshot(groupId, index)) {
      return false;
    }
    SnapshotStore snapshots = replica.getStorage().snapshots();
    if (store.getGroup(groupId).getFirstIndex() <= index) {
      if (findReleasableIndex(groupId) >= index) {
        replica.releaseEntries(index);
      }
      return false;
    }
    if (snapshots.hasDownload()) {
      replica.discardDownload();
      return false;
    }
    return snapshots.getOldestIndex() > index;
  }

  /**
   * Starts a snapshot after {@code index}, which needs a later entry. Returns whether there is one.
   */
  public boolean tryReplaceSnapshot(String groupId, long index) {
    Replica replica = replicas.get(groupId);
    if (replica == null || !replica.isRunning()) {
      return false;
    }
    if (replica.getStorage().snapshots().getNewestPosition().getIndex() <= index) {
      replica.requestSnapshot();
      return false;
    }
    return true;
  }

  public long getLastSequence() {
    return store.getLastSequence();
  }

  /** Ends the log's newest segment, and returns its sequence for {@link #tryPurgeSegments}. */
  public long sealSegment() throws IOException {
    compactionLock.lock(); // A running pass could copy released entries past the seal.
    try {
      return store.sealSegment();
    } finally {
      compactionLock.unlock();
    }
  }

  /**
   * Starts to delete the segments up to {@code sequence}, and returns whether they are deleted.
   * Entries that are not released may be copied forward.
   */
  public boolean tryPurgeSegments(long sequence) {
    compactor.purgeSegments(sequence);
    return store.getFirstSequence() > sequence;
  }

  /** Deletes the log segments and snapshots that were set aside. */
  public void deleteDamagedFiles() throws IOException {
    compactionLock.lock();
    try {
      store.deleteDamagedFiles();
    } finally {
      compactionLock.unlock();
    }
  }

  private long findReleasableIndex(String groupId) {
    compactionLock.lock();
    try {
      return compactor.findReleasableIndex(groupId);
    } finally {
      compactionLock.unlock();
    }
  }
}
