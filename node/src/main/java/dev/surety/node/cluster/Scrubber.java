package dev.surety.node.cluster;

import com.google.protobuf.ByteString;
import dev.surety.node.ScrubbedReplica;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.FileVerifier;
import dev.surety.protocol.RangeDigest;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.PeerNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads all stored state, so that damage is found while the other replicas can repair it.
 * Each node verifies its own table files, and each leader compares its partition's replicas.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration MIN_PAUSE = Duration.ofSeconds(15);
  private static final Duration MAX_PAUSE = Duration.ofDays(1);

  /** The pause after a pass is this many times as long as the pass. */
  private static final int PAUSE_FACTOR = 10;

  private static final long VERIFIED_BYTES_PER_SECOND = 32 << 20;
  private static final long COMPARED_BYTES_PER_SECOND = 2 << 20;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private interface Check {
    /** Returns the nanoseconds that the rate limit allots to the bytes that were read. */
    long checkReplica(int partition, ScrubbedReplica replica, BackgroundPacer pacer);
  }

  private final ReplicaSet replicas;
  private final ReplicaComparison comparison;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile long finishedAtMs;

  public Scrubber(String nodeId, PeerNetwork network, ReplicaSet replicas) {
    this.replicas = replicas;
    comparison = new ReplicaComparison(nodeId, network, replicas);
  }

  public void start() {
    Thread.Builder threads = Thread.ofPlatform().name("scrub-", 1).daemon();
    threads.start(
        () ->
            runPasses(
                (_, replica, pacer) -> verifyFiles(replica, pacer),
                () -> finishedAtMs = System.currentTimeMillis()));
    threads.start(() -> runPasses(this::compareRanges, () -> {}));
  }

  /** Returns when the last pass over the files ended, or 0. */
  long getFinishedAtMs() {
    return finishedAtMs;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void runPasses(Check check, Runnable onPassEnd) {
    long passNs = 0;
    var pacer = new BackgroundPacer(this::sumBusyNs, this::pauseFor);
    while (pacer.awaitNextStep(
        Math.clamp(PAUSE_FACTOR * passNs, MIN_PAUSE.toNanos(), MAX_PAUSE.toNanos()))) {
      // In random order, so that frequent restarts exclude no partition.
      List<ReplicaStatus> statuses = new ArrayList<>(replicas.listStatuses());
      Collections.shuffle(statuses);
      passNs =
          statuses.stream()
              .mapToLong(status -> runCheck(check, status.getPartition(), pacer))
              .sum();
      onPassEnd.run();
    }
  }

  private long sumBusyNs() {
    return replicas.listStatuses().stream().mapToLong(ReplicaStatus::getBusyNs).sum();
  }

  private long runCheck(Check check, int partition, BackgroundPacer pacer) {
    if (!(replicas.getReplica(partition) instanceof ScrubbedReplica replica)) {
      return 0;
    }
    try {
      return check.checkReplica(partition, replica, pacer);
    } catch (RuntimeException e) {
      LOG.debug("The scrub of partition {} ended early", partition, e);
      replicas.reportDamage(partition, replica, e);
      return 0;
    }
  }

  private long verifyFiles(ScrubbedReplica replica, BackgroundPacer pacer) {
    long totalNs = 0;
    for (Path file : replica.listTableFiles().join()) {
      long delayNs = computeDelayNs(file.toFile().length(), VERIFIED_BYTES_PER_SECOND);
      totalNs += delayNs;
      if (!pacer.awaitNextStep(delayNs)) {
        break;
      }
      try {
        FileVerifier.verifyTable(file);
      } catch (CorruptStateException e) {
        if (replica.listTableFiles().join().contains(file)) {
          throw e;
        }
      }
    }
    return totalNs;
  }

  private long compareRanges(int partition, ScrubbedReplica replica, BackgroundPacer pacer) {
    long totalNs = 0;
    ByteString fromKey = ByteString.EMPTY;
    int attemptCount = 0;
    while (replica.getStatus().getLeading() && attemptCount++ < MAX_ATTEMPT_COUNT) {
      RangeDigest agreed = comparison.compareRange(partition, replica, fromKey);
      if (agreed != null) {
        attemptCount = 0;
        fromKey = agreed.getNextKey();
        long delayNs = computeDelayNs(agreed.getByteCount(), COMPARED_BYTES_PER_SECOND);
        totalNs += delayNs;
        if (!pacer.awaitNextStep(delayNs) || fromKey.isEmpty()) {
          break;
        }
      }
    }
    return totalNs;
  }

  private static long computeDelayNs(long byteCount, long bytesPerSecond) {
    return (long) (1e9 * byteCount / bytesPerSecond);
  }

  /** Returns false, at once, if the scrubber is closed. */
  private boolean pauseFor(long delayNs) {
    try {
      return !closed.await(delayNs, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
