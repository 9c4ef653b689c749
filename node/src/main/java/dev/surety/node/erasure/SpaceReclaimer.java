package dev.surety.node.erasure;

import dev.surety.core.metadata.Groups;
import dev.surety.node.partition.PurgedReplica;
import dev.surety.node.storage.StoreRewriter;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.replica.LogPurger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Returns the space of trimmed history to the file system. It compacts a database once a share of
 * it is trimmed, replaces the snapshot that links its old files, and expires the log by age.
 * Belongs to the thread of {@link FilePurger}, so a node rewrites one database at a time.
 */
final class SpaceReclaimer {
  /** A database is compacted when one part in this many is trimmed. See journal/retention.md. */
  private static final int GARBAGE_DIVISOR = 6;

  private static final long MIN_GARBAGE_BYTES = 1 << 20;
  private static final long CHECK_INTERVAL_NS = Duration.ofSeconds(2).toNanos();

  /** The pause after compactions is this many times as long as they took. */
  private static final int PAUSE_FACTOR = 3;

  /** A node that is down for less catches up from the log, whatever the retention is. */
  private static final Duration MIN_LOG_AGE = Duration.ofMinutes(1);

  /** With this age, the log's limit in bytes is the tighter one at any load that matters. */
  private static final Duration MAX_LOG_AGE = Duration.ofDays(1);

  /** The log's segments before {@code sequence} were full at {@code timeNs}. */
  private record SegmentStart(long sequence, long timeNs) {}

  private final FilePurger.Dependencies node;
  private final LogPurger log;
  private final Deque<SegmentStart> segmentStarts = new ArrayDeque<>();

  /** By partition, the index up to which a snapshot can link files from before a compaction. */
  private final Map<Integer, Long> outdatedSnapshots = new HashMap<>();

  private long nextCheckNs = System.nanoTime();

  SpaceReclaimer(FilePurger.Dependencies node, LogPurger log) {
    this.node = node;
    this.log = log;
  }

  void runPass() throws IOException, InterruptedException, ExecutionException, TimeoutException {
    outdatedSnapshots
        .entrySet()
        .removeIf(each -> tryReplaceSnapshot(each.getKey(), each.getValue()));
    List<ReplicaStatus> statuses = node.replicas().listStatuses();
    expireLog(statuses);
    long startNs = System.nanoTime();
    if (startNs - nextCheckNs < 0) {
      return;
    }
    // A long compaction ends the pass. Its database is then the last to be due again.
    for (ReplicaStatus status : statuses) {
      if (System.nanoTime() - startNs < CHECK_INTERVAL_NS
          && node.replicas().getReplica(status.getPartition()) instanceof PurgedReplica replica) {
        compactIfDue(status, replica);
      }
    }
    long endNs = System.nanoTime();
    nextCheckNs = endNs + Math.max(CHECK_INTERVAL_NS, PAUSE_FACTOR * (endNs - startNs));
  }

  private void compactIfDue(ReplicaStatus status, PurgedReplica replica)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    StoreRewriter rewriter = replica.findRewriter();
    long trimmedBytes = replica.getTrimProgress().trimmedBytes();
    if (rewriter == null || !FilePurger.canRewrite(node, status)) {
      return;
    }
    long garbageBytes = trimmedBytes - rewriter.getReclaimedBytes();
    if (garbageBytes < MIN_GARBAGE_BYTES
        || garbageBytes < rewriter.measureRawBytes() / GARBAGE_DIVISOR) {
      return;
    }
    FilePurger.awaitResult(replica.flushStore()).rewriter().reclaimSpace(trimmedBytes);
    int partition = status.getPartition();
    outdatedSnapshots.put(
        partition, FilePurger.awaitResult(log.readDeliveredIndex(Groups.getName(partition))));
  }

  /** Returns true also if the node has no such replica any more. */
  private boolean tryReplaceSnapshot(int partition, long index) {
    var replica = node.replicas().getReplica(partition);
    if (replica == null || log.tryReplaceSnapshot(Groups.getName(partition), index)) {
      return true;
    }
    if (replica.getStatus().getAppliedIndex() <= index) {
      // A new snapshot needs a later entry, which an idle partition would not get.
      var _ =
          node.router()
              .routeRequest(partition, PartitionRequest.newBuilder().setAdvanceLog(true).build());
    }
    return false;
  }

  /**
   * The log has the bytes of events too, so it keeps them no longer than the shortest retention.
   */
  private void expireLog(List<ReplicaStatus> statuses) {
    long retentionMs = Long.MAX_VALUE;
    for (ReplicaStatus status : statuses) {
      if (node.replicas().getReplica(status.getPartition()) instanceof PurgedReplica replica) {
        retentionMs = Math.min(retentionMs, replica.getTrimProgress().minRetentionMs());
      }
    }
    long nowNs = System.nanoTime();
    long sequence = log.getLastSequence();
    if (segmentStarts.isEmpty() || segmentStarts.getLast().sequence() < sequence) {
      segmentStarts.addLast(new SegmentStart(sequence, nowNs));
    }
    Duration maxAge =
        Duration.ofMillis(Math.clamp(retentionMs, MIN_LOG_AGE.toMillis(), MAX_LOG_AGE.toMillis()));
    while (!segmentStarts.isEmpty()
        && nowNs - segmentStarts.getFirst().timeNs() >= maxAge.toNanos()) {
      long expiredSequence = segmentStarts.removeFirst().sequence() - 1;
      if (retentionMs != Long.MAX_VALUE) {
        log.tryPurgeSegments(expiredSequence);
      }
    }
  }
}
