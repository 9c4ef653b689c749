package dev.surety.raft.replica;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's write-ahead log at its retained size. Entries in older segments are released if a
 * snapshot covers them, and are otherwise copied forward, so an idle group pins nothing. A damaged
 * segment expires at once.
 */
public final class LogCompactor {
  /**
   * While a snapshot is being sent the log may grow by this factor: the follower needs the rest.
   */
  private static final int TRANSFER_GROWTH_FACTOR = 32;

  /** The log may grow by this factor for the entries that the node's owner retains. */
  private static final int RETENTION_GROWTH_FACTOR = 4;

  /** Passes for which the log is still kept after a transfer, while the follower reads it. */
  private static final int CATCH_UP_PASS_COUNT = 30;

  /** Passes for which a replica with an unreadable entry may try to cover it with a snapshot. */
  private static final int REPAIR_PASS_COUNT = 30;

  /**
   * A purge copies a log of this size forward, so that a follower that is down needs no snapshot.
   */
  private static final long MAX_PRESERVED_BYTES = 256 << 10;

  /** A purge waits while more than this would have to be copied for an archive or a follower. */
  private static final long MAX_PURGE_COPY_BYTES = 16 << 20;

  private record Hold(long index, int remainingPassCount) {}

  private final LogStore store;
  private final Map<String, Replica> replicas;
  private final Path snapshotsDirectory;
  private final long retainedSegmentCount;
  private final long retainedBytes;
  private final Map<String, Hold> holds = new HashMap<>();

  /** By group id, the consecutive passes in which its entries could not be read. */
  private final Map<String, Integer> failedPassCounts = new HashMap<>();

  private long releasedSequence;
  private volatile long purgedSequence;
  private volatile ToLongFunction<String> getRetainedIndex = _ -> Long.MAX_VALUE;

  public LogCompactor(
      LogStore store,
      Map<String, Replica> replicas,
      Path snapshotsDirectory,
      long retainedSegmentCount,
      long segmentBytes) {
    retainedBytes = retainedSegmentCount * segmentBytes;
    this.store = store;
    this.replicas = replicas;
    this.snapshotsDirectory = snapshotsDirectory;
    this.retainedSegmentCount = retainedSegmentCount;
  }

  public void setRetention(ToLongFunction<String> function) {
    getRetainedIndex = function;
  }

  /** Expires the segments up to {@code sequence}, however small the log is. For one thread. */
  void purgeSegments(long sequence) {
    purgedSequence = Math.max(purgedSequence, sequence);
  }

  /** Returns the last index that neither the owner nor a follower needs. Never during a pass. */
  long findReleasableIndex(String groupId) {
    Hold hold = holds.get(groupId);
    return Math.min(
            getRetainedIndex.applyAsLong(groupId), hold == null ? Long.MAX_VALUE : hold.index())
        - 1;
  }

  /** Runs about once a second; never while a replica is being added or its data deleted. */
  public void runPass() throws IOException {
    // Released by the previous pass, so that no read of these segments is still in progress.
    boolean isDeleted = true;
    while (isDeleted && store.getFirstSequence() <= releasedSequence) {
      isDeleted = store.tryDeleteFirstSegment();
    }
    updateHolds();
    store.leaveDamagedSegment();
    long sequence =
        Math.max(
            findLastExpiredSequence(),
            Math.min(store.getDamagedSequence(), store.getLastSequence() - 1));
    long purged = purgedSequence;
    for (GroupLog log : store.listGroups()) {
      if (purged > sequence && log.findPinningIndex(sequence) == 0) {
        unpinPurgedSegments(log, purged);
      } else {
        releaseSegments(log, sequence);
      }
    }
    releasedSequence = Math.max(sequence, purged);
  }

  /** Unlike an expiry, a purge releases no entry that the owner or a follower retains. */
  private void unpinPurgedSegments(GroupLog log, long sequence) throws IOException {
    long pinningIndex = log.findPinningIndex(sequence);
    Replica replica = replicas.get(log.getGroupId());
    if (pinningIndex == 0 || replica == null || !replica.isRunning()) {
      releaseSegments(log, sequence);
      return;
    }
    long snapshotIndex = replica.getStorage().snapshots().getNewestPosition().getIndex();
    long coveredIndex =
        Math.min(Math.min(pinningIndex, snapshotIndex), findReleasableIndex(log.getGroupId()));
    long byteCount = log.sumBytesAfter(log.getFirstIndex() - 1);
    if (byteCount <= MAX_PRESERVED_BYTES) {
      relocateEntries(log, replica);
    } else if (coveredIndex >= log.getFirstIndex()) {
      replica.releaseEntries(coveredIndex);
    } else if (snapshotIndex < pinningIndex) {
      replica.requestSnapshot();
    } else if (byteCount <= MAX_PURGE_COPY_BYTES) {
      relocateEntries(log, replica);
    }
  }

  private void updateHolds() throws IOException {
    holds.replaceAll((_, hold) -> new Hold(hold.index(), hold.remainingPassCount() - 1));
    holds.values().removeIf(hold -> hold.remainingPassCount() <= 0);
    for (Map.Entry<String, Replica> entry : replicas.entrySet()) {
      SnapshotStore snapshots = entry.getValue().getStorage().snapshots();
      long index = snapshots.takeOldestServedIndex();
      if (index != Long.MAX_VALUE) {
        holds.put(entry.getKey(), new Hold(index, CATCH_UP_PASS_COUNT));
      }
      snapshots.deleteUnusedSnapshots();
    }
  }

  private long findLastExpiredSequence() {
    long sequence = store.getLastSequence() - retainedSegmentCount;
    for (Map.Entry<String, Hold> hold : holds.entrySet()) {
      sequence =
          retainEntries(sequence, hold.getKey(), hold.getValue().index(), TRANSFER_GROWTH_FACTOR);
    }
    for (String groupId : replicas.keySet()) {
      long index = getRetainedIndex.applyAsLong(groupId);
      if (index != Long.MAX_VALUE) {
        sequence = retainEntries(sequence, groupId, Math.max(1, index), RETENTION_GROWTH_FACTOR);
      }
    }
    return Math.max(0, sequence);
  }

  /** Lowers {@code expiredSequence} until the group's entries from {@code index} are after it. */
  private long retainEntries(long expiredSequence, String groupId, long index, int growthFactor) {
    long minSequence = Math.max(0, store.getLastSequence() - growthFactor * retainedSegmentCount);
    GroupLog log = store.getGroup(groupId);
    long sequence = expiredSequence;
    while (sequence > minSequence && log.findPinningIndex(sequence) >= index) {
      sequence--;
    }
    return sequence;
  }

  private void releaseSegments(GroupLog log, long sequence) throws IOException {
    long pinningIndex = log.findPinningIndex(sequence);
    if (pinningIndex == 0) {
      failedPassCounts.remove(log.getGroupId());
      return;
    }
    Replica replica = replicas.get(log.getGroupId());
    long snapshotIndex =
        replica != null
            ? replica.getStorage().snapshots().getNewestPosition().getIndex()
            : SnapshotStore.findNewestIndex(snapshotsDirectory.resolve(log.getGroupId()));
    long coveredIndex = Math.min(pinningIndex, snapshotIndex);
    if (coveredIndex < log.getFirstIndex()) {
      relocateEntries(log, replica);
    } else if (replica != null && replica.isRunning()) {
      replica.releaseEntries(coveredIndex);
    } else if (replica == null || replica.hasFailed()) {
      log.releaseEntries(coveredIndex);
    }
  }

  private void relocateEntries(GroupLog log, @Nullable Replica replica) throws IOException {
    // Copies that fill the retained log would expire each other without end.
    long maxBytes = retainedBytes / (4L * store.listGroups().size());
    if (replica != null && log.sumBytesAfter(log.getFirstIndex() - 1) > maxBytes) {
      replica.requestSnapshot();
    }
    try {
      log.relocateEntries();
    } catch (CorruptLogException e) {
      // A closed replica's entries stay until its owner opens or deletes it.
      if (replica != null) {
        replica.requestSnapshot();
        if (failedPassCounts.merge(log.getGroupId(), 1, Integer::sum) > REPAIR_PASS_COUNT) {
          replica.failReplica(e);
        }
      }
    }
  }
}
