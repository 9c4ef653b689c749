package dev.surety.node.erasure;

import dev.surety.core.metadata.Groups;
import dev.surety.node.Replica;
import dev.surety.node.RequestRouter;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.ReplicaSet;
import dev.surety.node.partition.PurgedReplica;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.DataDirectory;
import dev.surety.node.storage.DiskMonitor;
import dev.surety.node.storage.StorageFiles;
import dev.surety.node.storage.StoreRewriter;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PurgedGenerations;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.StreamHash;
import dev.surety.raft.node.RaftNode;
import dev.surety.raft.replica.LogPurger;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased data from this node's files whenever a partition's purge generation grows: it
 * rewrites the database, replaces the snapshot, and deletes the older log segments and what was set
 * aside. A node without a replica of the partition may have had one, so it does the last two too.
 */
public final class FilePurger implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FilePurger.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  /** Lets a follower that is slightly behind read the entries, instead of copying a snapshot. */
  private static final Duration LOG_GRACE_PERIOD = Duration.ofSeconds(2);

  /** The pause after a rewrite is this many times as long as it took. */
  private static final int PAUSE_FACTOR = 3;

  /** A new snapshot needs one later entry, and the log retains its last 16 for the archive. */
  private static final int LATER_ENTRY_COUNT = 18;

  /** The parts of a node that have files, or that know of purges. */
  public record Dependencies(
      DataDirectory directory,
      DiskMonitor disk,
      RaftNode raft,
      ReplicaSet replicas,
      ClusterView view,
      RequestRouter router,
      Supplier<List<PartitionRequest>> listSavedEvidence) {}

  /**
   * A database that was rewritten at {@code generation}, before the entry after {@code index}.
   *
   * @param transfers the uploads and downloads that may have links to its earlier files
   * @param evidence the saved evidence that may be for an erased stream
   */
  private record Rewrite(
      StoreRewriter rewriter,
      long generation,
      long index,
      long finishedNs,
      List<Path> transfers,
      List<PartitionRequest> evidence) {}

  private final Dependencies node;
  private final LogPurger log;
  private final SpaceReclaimer reclaimer;
  private final CountDownLatch closed = new CountDownLatch(1);

  // These belong to the purge thread.
  private final Map<Integer, Rewrite> rewrites = new HashMap<>();

  /** The generations at which the log and what was set aside were last purged. */
  private PurgedGenerations logGenerations;

  private Consumer<PurgedGenerations> onProgress = _ -> {};
  private long nextRewriteNs = System.nanoTime();
  private int lastPartition;

  public FilePurger(Dependencies node) throws IOException {
    this.node = node;
    log = node.raft().createPurger();
    reclaimer = new SpaceReclaimer(node, log);
    try {
      logGenerations =
          StorageFiles.readMessage(node.directory().getPurgeFile(), PurgedGenerations.parser());
    } catch (NoSuchFileException | CorruptStateException e) {
      logGenerations = PurgedGenerations.getDefaultInstance(); // Costs at most one more purge.
    }
  }

  /**
   * @param listener receives, by partition, the generation up to which no file has erased data
   */
  public void start(Consumer<PurgedGenerations> listener) {
    onProgress = listener;
    Thread.ofPlatform().name("purge").daemon().start(this::runPasses);
  }

  /** Returns once the purge thread changes no further file, except through an open replica. */
  @Override
  public synchronized void close() {
    closed.countDown();
  }

  private void runPasses() {
    try {
      while (pauseFor(POLL_INTERVAL)) {
        try {
          runPass();
        } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
          if (pauseFor(RETRY_DELAY)) {
            LOG.atWarn()
                .addKeyValue("cause", e.toString())
                .log("Cannot purge erased or trimmed data yet");
          }
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runPass()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    publishGenerations();
    rewrites
        .entrySet()
        .removeIf(each -> !each.getValue().rewriter().equals(findRewriter(each.getKey())));
    Map<Integer, Long> generations = listUnheldGenerations();
    rewrites.forEach(
        (partition, rewrite) -> {
          if (tryReleaseCopies(partition, rewrite)) {
            generations.put(partition, rewrite.generation());
          }
        });
    if (!generations.isEmpty() && purgeLog()) {
      finishPurges(generations);
      publishGenerations();
    }
    rewriteDatabases();
    reclaimer.runPass();
  }

  /** Small databases share a pass, and so one purge of the log. The partitions take turns. */
  private void rewriteDatabases()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    long startNs = System.nanoTime();
    if (startNs - nextRewriteNs < 0) {
      return;
    }
    int previous = lastPartition;
    for (ReplicaStatus status :
        node.replicas().listStatuses().stream()
            .filter(this::isRewriteDue)
            .sorted(Comparator.comparing(each -> each.getPartition() <= previous))
            .toList()) {
      lastPartition = status.getPartition();
      rewriteDatabase(status.getPartition());
      long durationNs = System.nanoTime() - startNs;
      nextRewriteNs = System.nanoTime() + PAUSE_FACTOR * durationNs;
      if (durationNs >= LOG_GRACE_PERIOD.toNanos()) {
        return;
      }
    }
  }

  private boolean isRewriteDue(ReplicaStatus status) {
    return !rewrites.containsKey(status.getPartition())
        && status.getPurgeGeneration() > getPurgedGeneration(status.getPartition())
        && canRewrite(node, status);
  }

  static boolean canRewrite(Dependencies node, ReplicaStatus status) {
    return status.getQuarantineReason().isEmpty()
        && node.disk().getFreeBytes()
            >= status.getStoredBytes() + node.disk().getLimits().getMinFreeBytes() / 2;
  }

  private void rewriteDatabase(int partition)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    if (node.replicas().getReplica(partition) instanceof PurgedReplica replica) {
      PurgedReplica.FlushedStore store = awaitResult(replica.flushStore());
      store.rewriter().rewriteFiles(store.generation());
      rewrites.put(
          partition,
          new Rewrite(
              store.rewriter(),
              store.generation(),
              Math.max(
                  store.appliedIndex(),
                  awaitResult(log.readDeliveredIndex(Groups.getName(partition)))),
              System.nanoTime(),
              DurableFiles.listDirectory(node.directory().getTransferDirectory()),
              node.listSavedEvidence().get().stream()
                  .filter(request -> getPartition(request) == partition)
                  .toList()));
    }
  }

  /** Returns whether only the segments of the shared log can still have the erased data. */
  private boolean tryReleaseCopies(int partition, Rewrite rewrite) {
    Replica replica = node.replicas().getReplica(partition);
    if (replica == null) {
      return false;
    }
    advanceLog(
        partition, rewrite.index() + LATER_ENTRY_COUNT - replica.getStatus().getAppliedIndex());
    return System.nanoTime() - rewrite.finishedNs() >= LOG_GRACE_PERIOD.toNanos()
        && log.tryReleaseGroup(Groups.getName(partition), rewrite.index())
        && rewrite.transfers().stream().allMatch(StorageFiles::isDeleted)
        && Collections.disjoint(rewrite.evidence(), node.listSavedEvidence().get());
  }

  /** Commits up to {@code entryCount} entries, which an idle partition would not get. */
  private void advanceLog(int partition, long entryCount) {
    PartitionRequest request = PartitionRequest.newBuilder().setAdvanceLog(true).build();
    for (long count = 0; count < Math.min(entryCount, LATER_ENTRY_COUNT); count++) {
      if (node.router().routeRequest(partition, request).join().hasError()) {
        return;
      }
    }
  }

  /** Returns the newer generations of the partitions of which this node has no replica. */
  private Map<Integer, Long> listUnheldGenerations() {
    Map<Integer, Long> generations = new HashMap<>();
    for (NodeStatus peer : node.view().listReachable()) {
      for (ReplicaStatus replica : peer.getReplicasList()) {
        int partition = replica.getPartition();
        if (replica.getPurgeGeneration() > logGenerations.getGenerationsOrDefault(partition, 0)
            && !node.replicas().isStored(partition)) {
          generations.merge(partition, replica.getPurgeGeneration(), Math::max);
        }
      }
    }
    return generations;
  }

  /** Returns false if the purger was closed first. */
  private boolean purgeLog() throws IOException, InterruptedException {
    long sequence = log.sealSegment();
    while (!log.tryPurgeSegments(sequence)) {
      if (!pauseFor(POLL_INTERVAL)) {
        return false;
      }
      publishGenerations();
    }
    return true;
  }

  private synchronized void finishPurges(Map<Integer, Long> generations) throws IOException {
    if (closed.getCount() == 0) {
      return;
    }
    // A database that was merely installed again leaves what was set aside for its operator.
    for (Map.Entry<Integer, Long> each : generations.entrySet()) {
      if (each.getValue() != logGenerations.getGenerationsOrDefault(each.getKey(), 0)) {
        StorageFiles.deleteSetAside(
            node.directory().getStateDirectory(Groups.getName(each.getKey())));
        log.deleteDamagedFiles();
      }
    }
    PurgedGenerations next = logGenerations.toBuilder().putAllGenerations(generations).build();
    StorageFiles.writeMessage(node.directory().getPurgeFile(), next);
    logGenerations = next;
    for (int partition : generations.keySet()) {
      Rewrite rewrite = rewrites.remove(partition);
      if (rewrite != null) {
        rewrite.rewriter().recordPurge(rewrite.generation());
      }
    }
  }

  private void publishGenerations() {
    PurgedGenerations.Builder next = logGenerations.toBuilder();
    for (int partition : logGenerations.getGenerationsMap().keySet()) {
      if (node.replicas().isStored(partition)) {
        next.putGenerations(partition, getPurgedGeneration(partition));
      }
    }
    onProgress.accept(next.build());
  }

  /** For a partition of which this node has a replica. */
  private long getPurgedGeneration(int partition) {
    StoreRewriter rewriter = findRewriter(partition);
    return rewriter == null
        ? 0
        : Math.min(
            rewriter.getPurgedGeneration(), logGenerations.getGenerationsOrDefault(partition, 0));
  }

  private @Nullable StoreRewriter findRewriter(int partition) {
    return node.replicas().getReplica(partition) instanceof PurgedReplica replica
        ? replica.findRewriter()
        : null;
  }

  private int getPartition(PartitionRequest request) {
    return StreamHash.getPartition(request.getStream(), node.router().getPartitionCount());
  }

  /** Returns false once the purger is closed. */
  private boolean pauseFor(Duration delay) throws InterruptedException {
    return !closed.await(delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  static <T> T awaitResult(CompletableFuture<T> result)
      throws InterruptedException, ExecutionException, TimeoutException {
    return result.get(CALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }
}
