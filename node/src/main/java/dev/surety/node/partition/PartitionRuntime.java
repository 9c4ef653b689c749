package dev.surety.node.partition;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.Clock;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.query.Responses;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.MemoryStore;
import dev.surety.node.FailureHandler;
import dev.surety.node.PartitionThread;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.SpoolFile;
import dev.surety.node.storage.StoreStoppedException;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import io.netty.channel.EventLoop;
import io.vertx.core.Context;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition on its thread, for the life of the process. Replicas come and go under it, but it
 * remembers the calls in flight of every term that it led, as sender probes require.
 */
final class PartitionRuntime {
  private final int index;
  private final Clock clock;
  private final PartitionLoop loop;
  private final Partition partition;
  private final FailureHandler failures;
  private @Nullable PartitionReplica replica;
  private @Nullable ChangeQueue changeQueue;
  private ClusterConfiguration reportedConfiguration = ClusterConfiguration.getDefaultInstance();
  private final Consumer<ClusterConfiguration> onConfiguration;
  private volatile boolean leading;

  /**
   * @param onConfiguration is told each applied configuration before the partition acts on it
   */
  PartitionRuntime(
      int index,
      Context context,
      Clock clock,
      PartitionSettings settings,
      Function<PartitionThread, PartitionPorts> createPorts,
      Consumer<ClusterConfiguration> onConfiguration,
      FailureHandler failures) {
    this.index = index;
    this.clock = clock;
    this.failures = failures;
    this.onConfiguration = onConfiguration;
    this.loop = new PartitionLoop(context, clock, this::runPending, this::handleFailure);
    PartitionPorts ports = createPorts.apply(loop);
    loop.shareLoopWith(ports.providers());
    this.partition = new Partition(index, new MemoryStore(), ports, settings);
  }

  /** Lets the partition take a leader's changes. Only the first call has an effect. */
  void enableSpooling(Supplier<SpoolFile> createFile) {
    postTask(
        _ -> {
          if (changeQueue == null) {
            changeQueue = new ChangeQueue(loop, createFile, partition::offerChanges);
          }
        });
  }

  /** The result completes once the partition can take the next changes. */
  CompletableFuture<?> addChanges(FlushedChanges changes) {
    return callTask(
            _ ->
                changeQueue == null
                    ? CompletableFuture.completedFuture(null)
                    : changeQueue.addChanges(changes, clock.getMonotonicNs()))
        .thenCompose(added -> added);
  }

  /** Whether a follower can advance without its leader. Called on the partition's thread. */
  boolean isCatchingUp() {
    return partition.getReplayBytes() > 0 || (changeQueue != null && !changeQueue.isEmpty());
  }

  /** Called on the partition's thread. */
  long getRemainingDeferredBytes() {
    return partition.getRemainingDeferredBytes();
  }

  /** Thread-safe, and possibly stale. */
  boolean isLeading() {
    return leading;
  }

  EventLoop getEventLoop() {
    return loop.getEventLoop();
  }

  long getMonotonicNs() {
    return clock.getMonotonicNs();
  }

  long getBusyNs() {
    return loop.getBusyNs();
  }

  void postTask(Consumer<Partition> task) {
    loop.execute(() -> task.accept(partition));
  }

  /** Runs {@code task} on the partition's thread. If it throws, only the result fails. */
  <T> CompletableFuture<T> callTask(Function<Partition, T> task) {
    return CompletableFuture.supplyAsync(() -> task.apply(partition), loop);
  }

  void submitRequest(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    loop.execute(
        () -> {
          try {
            partition.handleRequest(request, onResponse);
          } catch (CorruptStateException | StoreStoppedException e) {
            onResponse.accept(Responses.NOT_LEADER);
            throw e;
          }
        });
  }

  /** Called on the partition's thread. */
  boolean isAttached(PartitionReplica candidate) {
    return replica == candidate;
  }

  /** Called on the partition's thread. */
  void attachReplica(PartitionReplica owner, BaseStore store) {
    partition.replaceStore(store);
    replica = owner;
    if (changeQueue != null) {
      changeQueue.repeatOffers();
    }
  }

  /** Called on the partition's thread. Afterwards nothing reads or writes the replica's store. */
  void detachReplica() {
    replica = null;
    partition.replaceStore(new MemoryStore());
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged configuration is the same object.
  private long runPending() {
    ClusterConfiguration configuration = partition.getConfiguration();
    if (configuration != reportedConfiguration) {
      reportedConfiguration = configuration;
      onConfiguration.accept(configuration);
    }
    leading = partition.isLeader();
    if (replica != null) {
      replica.recordProgress(partition);
    }
    if (changeQueue == null) {
      return partition.runPending();
    }
    long appliedIndex = partition.getAppliedIndex();
    changeQueue.offerNextChanges(appliedIndex, clock.getMonotonicNs());
    long wakeNs = partition.runPending();
    // Installed changes make room for the next ones.
    return partition.getAppliedIndex() == appliedIndex ? wakeNs : clock.getMonotonicNs();
  }

  /** Any other exception is a bug that may have left the state half changed. */
  private void handleFailure(Throwable cause) {
    PartitionReplica failed = replica;
    detachReplica();
    if (failed != null
        && (cause instanceof CorruptStateException || cause instanceof StoreStoppedException)) {
      failed.onFailure(cause);
    } else {
      failures.failNode("Partition " + index + " cannot continue", cause);
    }
  }
}
