package dev.surety.node.archive;

import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.ArchiveRules;
import dev.surety.core.metadata.Groups;
import dev.surety.core.port.Clock;
import dev.surety.node.FailureHandler;
import dev.surety.node.ProcessLimits;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.cluster.ControllerRunner;
import dev.surety.protocol.ArchiveRestore;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Recovery;
import dev.surety.protocol.RestoreSource;
import dev.surety.raft.node.RaftNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a cluster from an archive. The first metadata leader fences the old cluster and commits
 * the restored metadata, which has the cuts. Each node then rebuilds its own replicas from the
 * archive. Every step can be repeated after a crash. Methods do not block, and are thread-safe.
 */
public final class ArchiveRestorer implements ControllerRunner.Creator, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveRestorer.class);

  /** For an archive whose last metadata has no settings. */
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);

  /** The node serves nothing yet, so the reads can have half of its heap. */
  private static final int PARALLELISM =
      Math.clamp(ProcessLimits.HEAP_BYTES / 2 / Archive.MAX_BYTES_PER_REQUEST, 2, 64);

  private final ClusterOptions options;
  private final RaftNode raft;
  private final ClusterView view;
  private final SnapshotTransfers transfers;
  private final Clock clock;
  private final FailureHandler failures;
  private final ExecutorService executor = BackgroundTask.createExecutor();
  private final BackgroundTask<ClusterMetadata> planTask =
      new BackgroundTask<>(executor, "read the archive");
  private final BackgroundTask<Boolean> rebuildTask =
      new BackgroundTask<>(executor, "restore the partitions");
  private @Nullable ClusterMetadata planned;
  private boolean hasFailed;

  public ArchiveRestorer(
      ClusterOptions options,
      RaftNode raft,
      ClusterView view,
      SnapshotTransfers transfers,
      Clock clock,
      FailureHandler failures) {
    this.clock = clock;
    this.options = options;
    this.raft = raft;
    this.view = view;
    this.transfers = transfers;
    this.failures = failures;
  }

  @Override
  public synchronized @Nullable MetadataCommand prepareCreation(CreateCluster creation) {
    RestoreSource source = options.restoreSource();
    if (source == null) {
      return MetadataCommand.newBuilder().setCreateCluster(creation).build();
    }
    if (planned == null) {
      planned = pollTask(planTask, () -> planCluster(source, creation));
    }
    return planned == null
        ? null
        : MetadataCommand.newBuilder().setAdoptRestoredMetadata(planned).build();
  }

  /**
   * Returns what the node waits for, or null if it may open its replicas.
   *
   * @param controllerStep what the controller waits for, having read the metadata after {@code
   *     current}
   */
  public synchronized @Nullable String advanceRestore(
      ClusterMetadata current, @Nullable String controllerStep) throws IOException {
    RestoreSource source = options.restoreSource();
    if (current.getVersion() == 0) {
      return planTask.isRunning() || planTask.getFailure() != null
          ? describeStep("Verifying the archive", planTask)
          : Objects.requireNonNullElse(controllerStep, "Adopting the cluster's metadata");
    }
    if (source != null && !ArchiveRules.isSameRestore(source, current)) {
      throw new IOException(
          "--restore-from needs an empty data directory on every node, but this node or a peer has"
              + " the data of a cluster that these options did not create. To restore, stop every"
              + " node in --peers and move its directory away. To run that cluster, omit"
              + " --restore-from");
    }
    List<Integer> partitions = listMissingPartitions(current);
    if (controllerStep != null || (partitions.isEmpty() && !rebuildTask.isRunning())) {
      return controllerStep;
    }
    pollTask(rebuildTask, () -> rebuildPartitions(current, partitions));
    return describeStep("Restoring the partitions from the archive", rebuildTask);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  /** Repeats {@code work} after the store's failures, and ends the node after any other. */
  private <T> @Nullable T pollTask(BackgroundTask<T> task, Callable<T> work) {
    T result = hasFailed ? null : task.pollResult(work);
    Throwable failure = task.getFailure();
    if (!hasFailed
        && failure != null
        && (failure instanceof ArchiveException || !(failure instanceof IOException))) {
      hasFailed = true;
      failures.failNode("Cannot restore from the archive", failure);
    }
    return result;
  }

  private static String describeStep(String step, BackgroundTask<?> task) {
    return task.getFailure() == null ? step : task.getError();
  }

  private ClusterMetadata planCluster(RestoreSource source, CreateCluster creation)
      throws IOException {
    Recovery.Builder recovery = Recovery.newBuilder();
    for (Member member : creation.getMembersList()) {
      recovery.putSurvivorDiskIds(
          member.getId(), Objects.requireNonNull(view.getLastStatus(member.getId())).getDiskId());
    }
    // The same for every leader of these data directories, and for no other restore.
    UUID requestId =
        UUID.nameUUIDFromBytes(
            (new TreeMap<>(recovery.getSurvivorDiskIdsMap()) + describeSource(source))
                .getBytes(StandardCharsets.UTF_8));
    try (Archive archive =
        Archive.openArchive(
            source.getUrl(), PARALLELISM, () -> Instant.ofEpochMilli(clock.getWallMs()))) {
      Instant until = source.hasUntilMs() ? Instant.ofEpochMilli(source.getUntilMs()) : null;
      // A restore that cannot succeed fences nothing.
      ArchivedGroups groups = archive.verifyIntactBases(until, ArchivedGroups::readGroups);
      checkPartitionCount(groups.plan());
      long newestNumber = Objects.requireNonNull(archive.findNewestHistory()).getNumber();
      var _ = ArchivedErasures.readMissing(archive, groups.plan(), newestNumber);
      History history =
          source.getTestCopy()
              ? groups.plan()
              : archive.restoreHistory(
                  requestId.toString(), until, groups.datedPlan().toByteString());
      // A repeated restore plans from the history that its first try has created.
      if (history.getParentNumber() == groups.plan().getParentNumber()
          || history.getNumber() == groups.plan().getParentNumber()) {
        history =
            history.toBuilder().putAllMaxBaseIndexes(groups.plan().getMaxBaseIndexesMap()).build();
      }
      if (!groups.hasCutsOf(history)) {
        groups = ArchivedGroups.readGroups(history, archive.openReader(history));
      }
      ArchivedCluster archived = ArchivedCluster.readCluster(archive, history, groups);
      long retentionMs = archived.metadata().getArchive().getRetentionMs();
      return ArchiveRules.createRestored(
          archived.metadata(),
          creation,
          recovery
              .setRecoveryCount(archived.nextRecoveryCount())
              .setId(requestId.getLeastSignificantBits())
              .setTimeMs(history.getCreationTimeMs())
              .build(),
          ArchiveRestore.newBuilder()
              .setSource(source)
              .setHistory(archived.datedHistory().toByteString())
              .setLossReason(archived.lossReason())
              .build(),
          source.getTestCopy()
              ? null
              : ArchiveSettings.newBuilder()
                  .setUrl(source.getUrl())
                  .setRetentionMs(retentionMs > 0 ? retentionMs : DEFAULT_RETENTION.toMillis())
                  .setRequestId(history.getRequestId())
                  .setHistoryNumber(history.getNumber())
                  .build());
    }
  }

  private static String describeSource(RestoreSource source) {
    return source.getUrl() + " " + source.getUntilMs();
  }

  private void checkPartitionCount(History plan) {
    Integer partitionCount = options.partitionCount();
    if (partitionCount != null && partitionCount != plan.getGroupsCount() - 1) {
      throw new IllegalArgumentException(
          "--partitions is %d, but the archive has %d and the count cannot change"
              .formatted(partitionCount, plan.getGroupsCount() - 1));
    }
  }

  /** Once the partitions have started, an empty replica catches up from the others instead. */
  private List<Integer> listMissingPartitions(ClusterMetadata current) {
    if (!current.hasArchiveRestore() || current.getPartitionsStarted()) {
      return List.of();
    }
    Set<String> storedNames = raft.getStoredGroupIds();
    return IntStream.range(0, current.getPartitionsCount())
        .filter(
            index ->
                current.getPartitions(index).getVotersIndex() == 0
                    && current
                        .getPartitions(index)
                        .getReplicaIdsList()
                        .contains(options.getNodeId())
                    && !storedNames.contains(Groups.getName(index)))
        .boxed()
        .toList();
  }

  private boolean rebuildPartitions(ClusterMetadata current, List<Integer> partitions)
      throws IOException, InterruptedException, ExecutionException {
    ArchiveRestore restore = current.getArchiveRestore();
    History history = History.parseFrom(restore.getHistory());
    try (Archive archive = Archive.openArchive(restore.getSource().getUrl(), PARALLELISM)) {
      transfers.rebuildPartitions(
          archive.openReader(history),
          partitions,
          (group, snapshot) ->
              raft.getStoredLogs()
                  .seedSnapshot(
                      Groups.getName(group),
                      current.getPartitions(group).getReplicaIdsList(),
                      current.getConfiguration().getRecoveryCount(),
                      history.getCutsOrThrow(group).getIndex(),
                      snapshot));
    }
    for (int group : history.getGroupsList()) {
      LOG.atWarn()
          .addKeyValue("group", Groups.getName(group))
          .addKeyValue("end_time", Instant.ofEpochMilli(history.getCutsOrThrow(group).getTimeMs()))
          .log("Restored from the archive");
    }
    if (restore.getLossReason().isEmpty()) {
      LOG.warn(
          "Nothing is processed or sent until `surety recovery confirm --archive-complete`. If the"
              + " archive was disabled after these times, use --history-lost instead");
    } else {
      LOG.atWarn()
          .addKeyValue("reason", restore.getLossReason())
          .log("Nothing is processed or sent until `surety recovery confirm --history-lost`");
    }
    return true;
  }
}
