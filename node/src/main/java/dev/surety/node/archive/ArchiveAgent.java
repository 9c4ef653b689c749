package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import dev.surety.archive.proto.Terminal;
import dev.surety.core.metadata.Groups;
import dev.surety.core.port.Clock;
import dev.surety.node.FailureHandler;
import dev.surety.node.MetadataService;
import dev.surety.node.Replica;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.ReplicaSet;
import dev.surety.protocol.ArchiveProgress;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupProgress;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.UploadSignals;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Archives the groups that this node leads. Its thread starts when an archive is first enabled, and
 * never waits for the store.
 */
public final class ArchiveAgent implements AutoCloseable {
  private static final Duration PASS_INTERVAL = Duration.ofMillis(10);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(50);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  /** The archived entries that stay in the log, for the next leader's {@link LogCheck}. */
  private static final int COMPARED_ENTRY_COUNT = 16;

  private record Membership(History history, Run run) {}

  private record RetainedIndex(String requestId, long index) {}

  private final String nodeId;
  private final Clock clock;
  private final ArchiveClock dates;
  private final MetadataService metadata;
  private final ClusterView view;
  private final ReplicaSet replicas;
  private final FailureHandler failures;
  private final VerdictFile verdicts;
  private final AppendHold appendHold = new AppendHold();
  private final ExecutorService executor = BackgroundTask.createExecutor();
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("archive").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final GroupUploader.Dependencies dependencies;
  private final DisableRecorder disableRecorder;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private final Map<Integer, RetainedIndex> retainedIndexes = new ConcurrentHashMap<>();

  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private volatile boolean isClosing;

  // These belong to the archive's thread.
  private @Nullable EnabledArchive enabled;
  private boolean isRecoveryRuledOut;
  private long gossipedVersion;

  public ArchiveAgent(
      String nodeId,
      Clock clock,
      MetadataService metadata,
      ClusterView view,
      ReplicaSet replicas,
      SnapshotTransfers transfers,
      VerdictFile verdicts,
      FailureHandler failures) {
    this.verdicts = verdicts;
    this.nodeId = nodeId;
    this.clock = clock;
    dates = new ArchiveClock(clock);
    this.metadata = metadata;
    this.view = view;
    this.replicas = replicas;
    this.failures = failures;
    dependencies = new GroupUploader.Dependencies(executor, transfers, metadata, verdicts, dates);
    disableRecorder = new DisableRecorder(metadata, executor);
  }

  public void start(
      Consumer<@Nullable ArchiveProgress> onProgress,
      Consumer<@Nullable UploadSignals> onSignals,
      Runnable requestGossip) {
    metadata.addListener(
        next -> {
          if (next.getArchive().getHistoryNumber() == 0 && next.getVersion() > 0) {
            appendHold.recordJoin(); // A later history is created while this process runs.
          }
          if ((next.hasArchive() || next.getUnmarkedArchivesCount() > 0)
              && !isStarted.getAndSet(true)) {
            var _ =
                thread.scheduleWithFixedDelay(
                    () -> runPassOrFail(onProgress, onSignals, requestGossip),
                    0,
                    PASS_INTERVAL.toNanos(),
                    TimeUnit.NANOSECONDS);
          }
        });
  }

  /** Whether this node must not acknowledge appends yet. Thread-safe, and does not block. */
  public boolean holdsAppends() {
    return appendHold.holdsAppends(metadata.getMetadata(), clock.getMonotonicNs());
  }

  /** Returns the first index that a replica keeps, because it may be the next to lead. */
  public long getRetainedIndex(String groupName) {
    ClusterMetadata current = metadata.getMetadata();
    if (!current.hasArchive()) {
      return Long.MAX_VALUE;
    }
    int group = Groups.parseName(groupName);
    long archivedIndex =
        ArchiveStatus.mergeStatuses(current, view.listReachable())
            .getProgress(group)
            .getArchivedIndex();
    return retainedIndexes
        .merge(
            group,
            new RetainedIndex(
                current.getArchive().getRequestId(), archivedIndex - COMPARED_ENTRY_COUNT),
            (old, next) ->
                old.requestId().equals(next.requestId()) && old.index() > next.index() ? old : next)
        .index();
  }

  /** First uploads what is committed, so that a restore after a clean stop loses no append. */
  @Override
  public void close() {
    isClosing = true;
    if (isStarted.get() && !thread.isShutdown()) {
      drained.completeOnTimeout(false, DRAIN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
    }
    thread.close();
    closeArchive();
    executor.shutdownNow();
    executor.close();
  }

  private void runPassOrFail(
      Consumer<@Nullable ArchiveProgress> onProgress,
      Consumer<@Nullable UploadSignals> onSignals,
      Runnable requestGossip) {
    try {
      boolean isDraining = isClosing;
      ArchiveProgress progress = runPass();
      if (isDraining && (enabled == null || !enabled.hasBacklog())) {
        drained.complete(true);
      }
      onProgress.accept(progress);
      onSignals.accept(enabled == null ? null : enabled.describeUploads());
      GroupProgress own = progress == null ? null : progress.getGroupsMap().get(Groups.METADATA);
      if (own != null && own.getArchivedVersion() != gossipedVersion) {
        gossipedVersion = own.getArchivedVersion();
        requestGossip.run(); // The reply to a change of the metadata waits for it.
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      appendHold.setObsolete(true);
      thread.shutdown();
      closeArchive();
      failures.failNode("The node cannot continue its archive", e);
    }
  }

  private @Nullable ArchiveProgress runPass() throws IOException, InterruptedException {
    // Disks that await the record of a recovery must not touch the history that they come from.
    isRecoveryRuledOut = isRecoveryRuledOut || metadata.isCopyRecent();
    ClusterMetadata current = metadata.getMetadata();
    if (enabled != null && !enabled.isCurrent(current)) {
      closeArchive();
    }
    disableRecorder.runPending();
    if (!current.hasArchive() || !isRecoveryRuledOut || !clock.isConfirmed()) {
      return null;
    }
    holdsAppends(); // The timeout runs while the store is asked, also without appends.
    if (enabled == null) {
      enabled = new EnabledArchive(current.getArchive());
    }
    return enabled.runPass(current);
  }

  private void closeArchive() {
    if (enabled != null) {
      enabled.closeArchive();
      enabled = null;
    }
  }

  /** The work for one request id. */
  private final class EnabledArchive {
    private final String requestId;
    private final Archive archive;
    private final ArchiveController controller;
    private final BackgroundTask<Membership> joinTask =
        new BackgroundTask<>(executor, "join the archive");
    private final Map<Integer, GroupUploader> uploaders = new TreeMap<>();
    private final Map<Integer, Long> reportedLagsMs = new HashMap<>();
    private @Nullable ArchiveSession session;

    /** Kept when a later step of the join fails, because no run is ever removed. */
    private volatile @Nullable Run joinedRun;

    EnabledArchive(ArchiveSettings settings) {
      requestId = settings.getRequestId();
      archive = Archive.openArchive(settings.getUrl(), Archive.PARALLELISM, dates);
      controller = new ArchiveController(archive, metadata, executor, dates);
    }

    boolean isCurrent(ClusterMetadata current) {
      return current.getArchive().getRequestId().equals(requestId);
    }

    boolean hasBacklog() {
      return uploaders.values().stream().anyMatch(GroupUploader::hasBacklog);
    }

    ArchiveProgress runPass(ClusterMetadata current) throws IOException, InterruptedException {
      long historyNumber = current.getArchive().getHistoryNumber();
      if (session == null && historyNumber > 0) {
        Membership joined = joinTask.pollResult(() -> joinHistory(historyNumber));
        if (joined != null) {
          session = new ArchiveSession(archive, joined.history(), joined.run(), clock);
          appendHold.recordJoin();
        } else if (joinTask.getFailure() != null) {
          appendHold.recordFailure();
        }
      }
      checkFence(historyNumber);
      List<NodeStatus> nodes = view.listReachable();
      ArchiveStatus status = ArchiveStatus.mergeStatuses(current, nodes);
      status.groups().forEach((group, progress) -> reportedLagsMs.put(group, progress.getLagMs()));
      startReads(current);
      if (session != null) {
        uploadEntries(session, current.getConfiguration());
        if (uploaders.values().stream().anyMatch(GroupUploader::hasFailedCheck)
            || nodes.stream().anyMatch(node -> node.getSignals().getUploads().getFailing())) {
          session.probeStore();
        }
      }
      if (uploaders.containsKey(Groups.METADATA)) {
        controller.runPending(
            status, session == null ? null : session.getHistory(), dates.millis());
      }
      return describeProgress();
    }

    private Membership joinHistory(long number) throws IOException {
      History history = archive.readHistory(number);
      if (!history.getRequestId().equals(requestId)) {
        throw new IOException(
            "history %d is of another cluster. Every node needs the same directory or bucket"
                .formatted(number));
      }
      Run run = joinedRun;
      if (run == null) {
        run = archive.joinHistory(history, nodeId);
        joinedRun = run;
      }
      archive.fenceEarlierRuns(history, run);
      archive.readCuts(history); // Caches the runs that have ended, which a failover then skips.
      return new Membership(history, run);
    }

    /** The cluster's own next history fences this one too, and is no reason to exit. */
    private void checkFence(long historyNumber) throws IOException {
      Throwable failure = session == null ? joinTask.getFailure() : session.getFence();
      if (failure instanceof ArchiveException fence
          && fence.getReason() == ArchiveException.Reason.FENCED) {
        appendHold.setObsolete(true);
        boolean isConfirmed = metadata.readCurrentMetadata().join().hasMetadata();
        if (isCurrent(metadata.getMetadata())) {
          throw isClusterReplaced(historyNumber, isConfirmed)
              ? verdicts.recordVerdict(fence)
              : fence;
        }
        appendHold.setObsolete(false);
      }
    }

    /**
     * A later process of this node fences only its run. Without a quorum, a fence that no restore
     * has written can be that of the cluster's next history.
     */
    private boolean isClusterReplaced(long historyNumber, boolean isMetadataConfirmed) {
      try {
        Terminal fence = archive.findFence(historyNumber);
        return fence != null && (fence.getByRestore() || isMetadataConfirmed);
      } catch (IOException _) {
        return false; // The node exits, and its next start asks again before it takes appends.
      }
    }

    private void startReads(ClusterMetadata current) {
      for (int group : Groups.listGroups(current)) {
        Replica replica = replicas.getReplica(group);
        ReplicatedLog log = replicas.getLog(group);
        ReplicaStatus status =
            replica == null ? ReplicaStatus.getDefaultInstance() : replica.getStatus().build();
        GroupUploader previous = uploaders.get(group);
        if (previous != null && (replica == null || !previous.isFor(replica, status.getTerm()))) {
          previous.stopUploads();
          uploaders.remove(group);
        }
        if (replica != null && log != null && status.getLeading()) {
          uploaders
              .computeIfAbsent(
                  group,
                  _ ->
                      new GroupUploader(
                          dependencies,
                          group,
                          status.getTerm(),
                          replica,
                          log,
                          reportedLagsMs.getOrDefault(group, 0L)))
              .startRead(status, clock.getMonotonicNs());
        }
      }
    }

    private void uploadEntries(ArchiveSession joined, ClusterConfiguration configuration)
        throws IOException, InterruptedException {
      long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      boolean isRequested = isClosing;
      for (GroupUploader uploader : uploaders.values()) {
        uploader.awaitRead(deadlineNanos);
        if (!isCurrent(metadata.getMetadata())) {
          return; // The entries may follow a recovery, and belong to the next history.
        }
        isRequested |= uploader.offerEntries(joined);
        uploader.runPending(joined, configuration, dates.millis());
      }
      if (isRequested) {
        joined.getWriter().requestUpload();
      }
    }

    UploadSignals describeUploads() {
      return session != null
          ? session.describeUploads()
          : UploadSignals.newBuilder().setFailing(joinTask.getFailure() != null).build();
    }

    private ArchiveProgress describeProgress() {
      ArchiveProgress.Builder progress = ArchiveProgress.newBuilder().setRequestId(requestId);
      List<String> errors = new ArrayList<>(List.of(joinTask.getError()));
      if (session != null) {
        errors.add(session.getError());
        progress
            .setUploadCount(session.getUploads().count())
            .setUploadedBytes(session.getUploads().byteCount());
      }
      uploaders.forEach(
          (group, uploader) -> {
            progress.putGroups(group, uploader.getProgress(clock.getMonotonicNs()));
            errors.add(uploader.getError());
            errors.add(group == Groups.METADATA ? controller.getError() : "");
          });
      errors.stream().filter(error -> !error.isEmpty()).findFirst().ifPresent(progress::setError);
      return progress.build();
    }

    void closeArchive() {
      uploaders.values().forEach(GroupUploader::stopUploads);
      joinTask.cancelWork();
      controller.stopTasks();
      if (session != null) {
        session.close();
      }
      archive.close();
    }
  }
}
