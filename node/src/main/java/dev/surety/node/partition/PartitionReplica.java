package dev.surety.node.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.LanePriority;
import dev.surety.core.state.RetentionPolicy;
import dev.surety.node.ScrubbedReplica;
import dev.surety.node.partition.TermLog.Proposal;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.node.storage.SnapshotFiles;
import dev.surety.node.storage.StorageFiles;
import dev.surety.node.storage.StoreRewriter;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureProgress;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.ReplicatedLog;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Connects a partition to its replicated log and its database. */
final class PartitionReplica implements ScrubbedReplica, PurgedReplica {

  /** The log delivers nothing while this much waits to be applied. */
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int WRITE_POLL_INTERVAL_MS = 2;

  /** Applying fewer entries takes the next leader no longer than receiving their changes. */
  private static final int MIN_HANDOVER_FLUSH_BYTES = 512 << 10;

  private static final int MAX_HANDOVER_DELAY_MS = 500;

  private final PartitionRuntime runtime;
  private final Path directory;
  private final RocksResources resources;
  private final TermLog.Dependencies termDependencies;
  private final LanePriority lanePriority;
  private final Observer observer;
  private final PartitionMemory memory;
  private final int maxQueuedBytes;

  private final BudgetReservation reservation = new BudgetReservation("replica");
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong commitNs = new AtomicLong();
  private final AtomicLong commandCount = new AtomicLong();
  private final AtomicBoolean isUploadRequested = new AtomicBoolean();
  private volatile @Nullable RocksStore store;
  private volatile long receivedIndex;
  private volatile long replayBytes;
  private volatile long configurationVersion;
  private volatile ErasureProgress erasures = ErasureProgress.getDefaultInstance();
  private volatile long trimmedBytes;
  private volatile ClusterConfiguration appliedConfiguration =
      ClusterConfiguration.getDefaultInstance();
  private volatile long leadingTerm;

  // These belong to the partition's thread. A replica may be elected before it has its log.
  private @Nullable ReplicatedLog log;
  private @Nullable TermLog termLog;
  private CompletableFuture<@Nullable Void> handover = CompletableFuture.completedFuture(null);
  private long electedTerm;
  private int queuedBytes;
  private boolean hasLargeEntry;

  PartitionReplica(
      PartitionRuntime runtime,
      Path directory,
      RocksResources resources,
      PartitionMemory memory,
      ChangeSender changeSender,
      LanePriority lanePriority,
      Observer observer) {

    this.lanePriority = lanePriority;
    this.runtime = runtime;
    this.directory = directory;
    this.resources = resources;
    this.observer = observer;
    this.memory = memory;
    runtime.enableSpooling(() -> resources.createSpoolFile(directory));
    maxQueuedBytes = memory.scaleLimit(MAX_QUEUED_BYTES);
    termDependencies =
        new TermLog.Dependencies(
            runtime,
            directory,
            changeSender,
            lanePriority,
            () -> leadingTerm,
            () -> isUploadRequested.set(true));
  }

  @Override
  public boolean openState() {
    attachStore(openStore());
    return receivedIndex > 0;
  }

  @Override
  public void verifyState() {
    Objects.requireNonNull(store).verifyChecksums();
  }

  @Override
  public CompletableFuture<Capture> captureRange(LongPredicate isRequested, ByteString fromKey) {
    return runtime.callTask(
        partition -> {
          RocksStore attached = getAttachedStore();
          long appliedIndex = partition.getAppliedIndex();
          if (!isRequested.test(appliedIndex)) {
            return new Capture(appliedIndex, null);
          }
          partition.flushChanges();
          return new Capture(appliedIndex, attached.digestRange(fromKey));
        });
  }

  @Override
  public CompletableFuture<List<Path>> listTableFiles() {
    return runtime
        .callTask(_ -> getAttachedStore().listTableFiles())
        .thenCompose(Function.identity());
  }

  @Override
  public CompletableFuture<FlushedStore> flushStore() {
    return runtime.callTask(
        partition -> {
          StoreRewriter rewriter = getAttachedStore().getRewriter();
          partition.flushChanges();
          return new FlushedStore(
              rewriter,
              partition.getState().getErasures().getProgress().getGeneration(),
              partition.getAppliedIndex());
        });
  }

  @Override
  public TrimProgress getTrimProgress() {
    return new TrimProgress(trimmedBytes, RetentionPolicy.getMinRetentionMs(appliedConfiguration));
  }

  @Override
  public @Nullable StoreRewriter findRewriter() {
    RocksStore current = store;
    return current == null ? null : current.getRewriter();
  }

  @Override
  public CompletableFuture<List<Erasure>> listErasures(long firstNumber, int limit) {
    return runtime.callTask(
        partition -> {
          var _ = getAttachedStore();
          return partition.getState().getErasures().listErasures(firstNumber, limit);
        });
  }

  @Override
  public void attachLog(ReplicatedLog opened) {
    runtime.postTask(
        partition -> {
          log = opened;
          startLeadingIfElected(partition);
        });
  }

  @Override
  public ReplicaStatus.Builder getStatus() {
    RocksStore current = store;
    long term = leadingTerm;
    return ReplicaStatus.newBuilder()
        .setLeading(term > 0)
        .setTerm(term)
        .setBusyNs(runtime.getBusyNs())
        .setCommitCount(commitCount.get())
        .setCommitNs(commitNs.get())
        .setCommandCount(commandCount.get())
        .setConfigurationVersion(configurationVersion) // First, so that the index includes it.
        .setAppliedIndex(receivedIndex)
        .setErasedCount(erasures.getErasedCount())
        .setPurgeGeneration(erasures.getGeneration())
        .setRewrittenGeneration(
            current == null ? 0 : current.getRewriter().getRewrittenGeneration())
        .setReplayBytes(replayBytes)
        .setStoredBytes(current == null ? 0 : current.getStoredBytes());
  }

  @Override
  public void reportArchived(long term, long archivedIndex, long uploadStartNs) {
    runtime.postTask(
        _ -> {
          if (termLog != null) {
            termLog.recordArchived(term, archivedIndex, uploadStartNs);
          }
        });
  }

  @Override
  public boolean takeUploadRequest() {
    return isUploadRequested.getAndSet(false);
  }

  @Override
  public void closeState() {
    awaitTask(
        partition -> {
          if (runtime.isAttached(this)) {
            partition.flushChanges();
            runtime.detachReplica();
          }
          leadingTerm = 0;
        });
    reservation.releaseAll(memory.replayedEntries);
    RocksStore closed = store;
    store = null;
    if (closed != null) {
      closed.close();
    }
  }

  @Override
  public void removeState(boolean corrupt) throws IOException {
    if (corrupt) {
      RocksStore.setAside(directory);
    } else {
      StorageFiles.deleteDirectory(directory);
    }
  }

  @Override
  public EventExecutor getThread() {
    return runtime.getEventLoop();
  }

  /** A follower defers its entries for seconds anyway. */
  @Override
  public boolean allowsDelayedDelivery() {
    return true;
  }

  @Override
  public boolean canAcceptEntries() {
    RocksStore current = store;
    return queuedBytes < maxQueuedBytes
        && !(isDeferralFull() && runtime.isCatchingUp())
        && (current == null || current.hasCapacity(memory.getBufferBytes()));
  }

  @Override
  public boolean awaitsLeader() {
    return isDeferralFull();
  }

  private boolean isDeferralFull() {
    return queuedBytes >= runtime.getRemainingDeferredBytes();
  }

  /** A replica's own bounds admit one entry of any size, so a larger one needs the node's. */
  @Override
  public boolean tryAdmitEntry(long byteCount) {
    if (hasLargeEntry) {
      return false;
    }
    if (leadingTerm > 0 || byteCount <= getMaxDeferredBytes()) {
      return true;
    }
    if (!reservation.tryReserve(memory.replayedEntries, byteCount)) {
      return false;
    }
    hasLargeEntry = true;
    releaseWhenWritten();
    return true;
  }

  private long getMaxDeferredBytes() {
    return memory.scaleLimit(DeferredEntries.MAX_DEFERRED_BYTES);
  }

  private void releaseWhenWritten() {
    Consumer<Partition> check =
        partition -> {
          RocksStore current = store;
          if (current != null
              && runtime.isAttached(this)
              && (queuedBytes > 0
                  || partition.getDeferredBytes() > getMaxDeferredBytes()
                  || !current.hasCapacity(memory.getBufferBytes()))) {
            releaseWhenWritten();
          } else {
            hasLargeEntry = false;
            reservation.releaseAll(memory.replayedEntries);
          }
        };
    runtime
        .getEventLoop()
        .schedule(() -> runtime.postTask(check), WRITE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void onCommitted(long index, ByteBuffer data, @Nullable Object attachment) {
    if (index <= receivedIndex) {
      if (attachment != null) {
        onFailure(
            new IllegalStateException(
                "A new entry has index %d, but %s has applied %d"
                    .formatted(index, directory, receivedIndex)));
      }
      return;
    }
    int size = data.remaining() + ENTRY_OVERHEAD_BYTES;
    Proposal proposal = (Proposal) attachment;

    queuedBytes += size;
    runtime.postTask(
        partition -> {
          queuedBytes -= size;
          if (!runtime.isAttached(this)) {
            return;
          }
          if (proposal == null) {
            ByteString batch = UnsafeByteOperations.unsafeWrap(data);
            partition.deferBatch(index, batch);
            lanePriority.recordEntry(batch, runtime.getMonotonicNs());
          } else {
            partition.applyBatch(index, proposal.batch(), proposal.attachment());
            commitCount.incrementAndGet();
            commandCount.addAndGet(proposal.batch().getCommandsCount());
            commitNs.addAndGet(System.nanoTime() - proposal.proposedNs());
          }
        });
  }

  @Override
  public void onLeaderStart(long term) {
    runtime.postTask(
        partition -> {
          electedTerm = term;
          startLeadingIfElected(partition);
        });
  }

  @Override
  public void onLeaderStop() {
    runtime.postTask(
        partition -> {
          electedTerm = 0;
          if (runtime.isAttached(this)) {
            partition.stopLeading();
          }
          leadingTerm = 0;
          observer.onStatusChange();
        });
  }

  /** The partition serves nothing while its next leader applies the entries without changes. */
  @Override
  public CompletableFuture<?> prepareTransfer(String successorId) {
    return runtime
        .callTask(
            partition -> {
              if (runtime.isAttached(this)
                  && handover.isDone()
                  && partition.getUnflushedEntryBytes() >= MIN_HANDOVER_FLUSH_BYTES) {
                partition.flushChanges();
                handover =
                    termDependencies
                        .changeSender()
                        .awaitTransfers(successorId)
                        .<@Nullable Void>thenApply(_ -> null)
                        .completeOnTimeout(null, MAX_HANDOVER_DELAY_MS, TimeUnit.MILLISECONDS);
              }
              return handover;
            })
        .thenCompose(Function.identity());
  }

  @Override
  public CompletableFuture<Long> saveSnapshot(Path snapshotDirectory, long deliveredIndex) {
    return runtime
        .callTask(
            partition -> {
              RocksStore attached = getAttachedStore();
              partition.flushChanges();
              long appliedIndex = partition.getAppliedIndex();
              boolean hasDeferredEntries = partition.getReceivedIndex() > appliedIndex;
              return attached
                  .saveSnapshot(
                      snapshotDirectory, appliedIndex, partition.getState().getFeatureVersion())
                  .thenApply(_ -> hasDeferredEntries ? appliedIndex : deliveredIndex);
            })
        .thenCompose(Function.identity());
  }

  @Override
  public void loadSnapshot(Path snapshotDirectory, long index) throws IOException {
    try {
      awaitTask(partition -> {}); // Hands over the queued entries.
      FeatureVersions.requireSupported(
          "A snapshot", SnapshotFiles.readFeatureVersion(snapshotDirectory));
      long appliedIndex = SnapshotFiles.readAppliedIndex(snapshotDirectory);
      if (appliedIndex > receivedIndex) {
        closeState();
        SnapshotFiles.installSnapshot(snapshotDirectory, directory);
        RocksStore installed = openStore();
        installed.verifyChecksums();
        attachStore(installed);
        if (receivedIndex != appliedIndex) {
          // The log continues after the snapshot, so the entries in between would be skipped.
          throw new CorruptStateException(
              "%s: expected applied index %d, actual %d"
                  .formatted(snapshotDirectory, appliedIndex, receivedIndex),
              null);
        }
      }
    } catch (IOException | RuntimeException e) {
      onFailure(e);
      throw e;
    }
  }

  @Override
  public void onFailure(Throwable cause) {
    observer.onReplicaFailure(cause);
  }

  /** Called on the partition's thread after each burst of tasks. */
  void recordProgress(Partition partition) {
    replayBytes = partition.getReplayBytes();
    receivedIndex = partition.getReceivedIndex();
    erasures = partition.getState().getErasures().getProgress();
    trimmedBytes = partition.getState().getRetention().getTrimmedBytes();
    appliedConfiguration = partition.getState().getConfiguration();
    long version = partition.getConfiguration().getVersion();
    if (version != configurationVersion) {
      configurationVersion = version;
      observer.onStatusChange();
    }
  }

  /** Called on the partition's thread. */
  private RocksStore getAttachedStore() {
    if (!runtime.isAttached(this)) {
      throw new IllegalStateException("The replica in " + directory + " has stopped");
    }
    return Objects.requireNonNull(store);
  }

  private RocksStore openStore() {
    var opened = new RocksStore(directory, resources, this::onFailure);
    store = opened;
    return opened;
  }

  private void attachStore(RocksStore opened) {
    awaitTask(
        partition -> {
          runtime.attachReplica(this, opened);
          recordProgress(partition);
        });
  }

  private void startLeadingIfElected(Partition partition) {
    if (log == null
        || electedTerm == 0
        || electedTerm == leadingTerm
        || !runtime.isAttached(this)) {
      return;
    }
    if (!partition.applyDeferredStep()) {
      runtime.postTask(this::startLeadingIfElected);
    } else {
      termLog = new TermLog(termDependencies, log, electedTerm);
      partition.startLeading(electedTerm, termLog);
      leadingTerm = electedTerm;
      observer.onStatusChange();
    }
  }

  private void awaitTask(Consumer<Partition> task) {
    try {
      runtime
          .callTask(
              partition -> {
                task.accept(partition);
                return true;
              })
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
