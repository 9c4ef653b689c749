package dev.surety.node.cluster;

import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.core.metadata.RestoreRules;
import dev.surety.node.FailureHandler;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.NewerFeatureException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest committed metadata that this node has seen, from its own replica or from a peer. It is
 * stored before it is used, so a restarted node opens its partitions without the metadata group.
 */
public final class MetadataCopy implements AutoCloseable {
  /** Only an operator knows which of two histories is the stray one. */
  public static final String HISTORY_CHOICE =
      "Each history can have acknowledged events that the other lacks, so delete no data. To continue with this history, stop every node, move the other history's directories away, and start this history's nodes with --restore. To join the other history, move this directory away and start with an empty directory";

  private static final Logger LOG = LoggerFactory.getLogger(MetadataCopy.class);
  private static final long SPARE_RENEWAL_INTERVAL_SECONDS = 5;

  /** Decides whether the data directory may go on with newer metadata. */
  public interface Check {
    /** Throws if it may not. */
    void checkAdoption(ClusterMetadata own, ClusterMetadata next) throws IOException;
  }

  final RecentMetadata recentVersions = new RecentMetadata();

  private final String nodeId;
  private final Path file;
  private final MetadataFile storedCopy;
  private final Check check;
  private final FailureHandler failures;
  private final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
  private final ScheduledExecutorService publisher =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("metadata").daemon().factory());
  private final AtomicReference<ClusterMetadata> newest;
  private volatile ClusterMetadata published;

  public MetadataCopy(String nodeId, Path file, Check check, FailureHandler failures)
      throws IOException {
    this.nodeId = nodeId;
    this.file = file;
    storedCopy = new MetadataFile(file);
    this.check = check;
    this.failures = failures;
    published = storedCopy.readMetadata();
    recentVersions.addVersion(published);
    MetadataRules.requireSupported(published);
    newest = new AtomicReference<>(published);
    var _ =
        publisher.scheduleWithFixedDelay(
            this::renewSpareFiles,
            SPARE_RENEWAL_INTERVAL_SECONDS,
            SPARE_RENEWAL_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  public ClusterMetadata get() {
    return published;
  }

  /** Returns the newest metadata that was offered, which may not be stored yet. */
  ClusterMetadata getNewest() {
    return Objects.requireNonNull(newest.get());
  }

  public synchronized void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
    if (published.getVersion() > 0) {
      listener.accept(published);
    }
  }

  /** Completes once the copy is at least as new as {@code metadata}. Never blocks. */
  public CompletableFuture<Void> offerMetadata(ClusterMetadata metadata) {
    if (metadata.getVersion() <= published.getVersion()
        || RecoveryHistory.haveDiverged(getNewest(), metadata)) {
      return CompletableFuture.completedFuture(null);
    }
    try {
      MetadataRules.requireSupported(metadata);
    } catch (NewerFeatureException e) {
      failures.failNode("Cannot adopt the cluster's metadata", e);
      return CompletableFuture.failedFuture(e);
    }
    recentVersions.addVersion(metadata);
    newest.accumulateAndGet(
        metadata, (one, other) -> one.getVersion() >= other.getVersion() ? one : other);
    try {
      return CompletableFuture.runAsync(this::publishNewest, publisher);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Like {@link #offerMetadata}, but never replaces one history with another. */
  CompletableFuture<Void> offerPeerMetadata(ClusterMetadata metadata) {
    ClusterMetadata own = getNewest();
    if (!RestoreRules.haveDiverged(own, metadata)) {
      return offerMetadata(metadata);
    }
    if (own.getMetadataGroup().getReplicaIdsList().equals(List.of(nodeId))) {
      failures.failNode(
          "Cannot adopt the cluster's metadata",
          new IllegalStateException(
              "This node ran alone from an old copy, so the data in "
                  + file.getParent()
                  + " has another history than the cluster; move it away and start with an empty"
                  + " directory. A node without --peers can read the events in it"));
    }
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Ends the node if most of its metadata voters are among {@code divergedIds}, or if {@code
   * other}, the metadata of one of them, supersedes its own.
   *
   * @param awaitsRestore the directory is a copy, whose restore would be the latest recovery. Then
   *     {@code other} takes precedence only if most of its metadata voters are among {@code
   *     divergedIds}
   */
  void checkDivergedPeers(
      Set<String> divergedIds,
      ClusterMetadata other,
      Predicate<String> hasOwnHistory,
      boolean awaitsRestore) {
    boolean maySupersede = !awaitsRestore || containsMostVoters(divergedIds, other);
    if (containsMostVoters(divergedIds, published)
        || (maySupersede && RecoveryHistory.isSuperseded(published, other, hasOwnHistory))) {
      failures.failNode(
          "Cannot adopt the cluster's metadata",
          new IllegalStateException(
              "The nodes %s went through another recovery or restore without the data in %s, which has another history. %s"
                  .formatted(divergedIds, file.getParent(), HISTORY_CHOICE)));
    }
  }

  /** Returns once the listeners have seen every copy that {@link #get} has returned. */
  public synchronized ClusterMetadata getAfterListeners() {
    return published;
  }

  /** See {@link MetadataFile#finishStart}. */
  public void finishStart() {
    storedCopy.finishStart();
  }

  @Override
  public void close() {
    publisher.close();
  }

  private static boolean containsMostVoters(Set<String> nodeIds, ClusterMetadata metadata) {
    List<String> voterIds = metadata.getMetadataGroup().getReplicaIdsList();
    return voterIds.stream().filter(nodeIds::contains).count() > voterIds.size() / 2;
  }

  private void renewSpareFiles() {
    try {
      storedCopy.renewSpareFiles();
    } catch (IOException e) {
      LOG.debug("Cannot renew the spare files of {}", file, e);
    }
  }

  private synchronized void publishNewest() {
    ClusterMetadata next = getNewest();
    if (next.getVersion() <= published.getVersion()) {
      return;
    }
    try {
      check.checkAdoption(published, next);
      storedCopy.writeMetadata(next);
      published = next;
      listeners.forEach(listener -> listener.accept(next));
    } catch (IOException | RuntimeException e) {
      failures.failNode("Cannot adopt the cluster's metadata", e);
    }
  }
}
