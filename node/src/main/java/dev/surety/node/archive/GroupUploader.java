package dev.surety.node.archive;

import com.google.protobuf.UnsafeByteOperations;
import dev.surety.archive.proto.Base;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.core.metadata.Groups;
import dev.surety.node.MetadataService;
import dev.surety.node.Replica;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.GroupProgress;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.DeliveredEntries;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives one group during one term of this node's leadership. Indexes are those of the Raft log.
 * Belongs to the archive's thread.
 */
final class GroupUploader {
  private static final Logger LOG = LoggerFactory.getLogger(GroupUploader.class);
  private static final Duration BASE_INTERVAL = Duration.ofHours(6);
  private static final long MAX_READ_BYTES = 1 << 20;

  /**
   * Bounds what a restore replays: a base is due after this much log, or a quarter of the stored
   * bytes if more.
   */
  private static final long MIN_LOG_BYTES_PER_BASE = 64L << 20;

  /** What the uploaders of one node share. */
  record Dependencies(
      ExecutorService executor,
      SnapshotTransfers transfers,
      MetadataService metadata,
      VerdictFile verdicts,
      ArchiveClock dates) {}

  private final Dependencies dependencies;
  private final int group;
  private final long term;
  private final Replica replica;
  private final ReplicatedLog log;
  private final UploadBacklog backlog;
  private final ErasureUploader erasures;
  private final BackgroundTask<LogCheck.Result> checkTask;
  private final BackgroundTask<Base> baseTask;
  private ReplicaStatus status = ReplicaStatus.getDefaultInstance();
  private @Nullable CompletableFuture<DeliveredEntries> read;

  /** Zero until the check has passed. */
  private long nextIndex;

  /** The log cannot take the archive to this index, so a base has to. Negative if there is none. */
  private long gapEndIndex = -1;

  private long deliveredIndex;
  private long archivedIndex;
  private long reportedUploadCount = -1;
  private boolean isUploadRequested;
  private long baseTimeMs;
  private int baseFeatureVersion;
  private long logBytesSinceBase;

  GroupUploader(
      Dependencies dependencies,
      int group,
      long term,
      Replica replica,
      ReplicatedLog log,
      long inheritedLagMs) {
    backlog = new UploadBacklog(inheritedLagMs);
    erasures = new ErasureUploader(group, replica, dependencies.executor());
    this.dependencies = dependencies;
    this.group = group;
    this.term = term;
    this.replica = replica;
    this.log = log;
    String name = Groups.getName(group);
    checkTask = new BackgroundTask<>(dependencies.executor(), "read the archive's end of " + name);
    baseTask = new BackgroundTask<>(dependencies.executor(), "upload a base snapshot of " + name);
  }

  boolean isFor(Replica candidate, long candidateTerm) {
    return replica.equals(candidate) && term == candidateTerm;
  }

  /** Starts to read the entries that {@link #offerEntries} passes on. */
  void startRead(ReplicaStatus current, long nowNs) {
    status = current;
    backlog.recordApplied(current.getAppliedIndex(), current.getConfigurationVersion(), nowNs);
    if (nextIndex == 0 || read != null) {
      return;
    }
    isUploadRequested |=
        replica.takeUploadRequest()
            || (archivedIndex > 0
                && backlog.getArchivedVersion() < current.getConfigurationVersion());
    if (isUploadRequested || Math.max(deliveredIndex, current.getAppliedIndex()) >= nextIndex) {
      read = log.readDelivered(nextIndex, MAX_READ_BYTES);
    }
  }

  /** Waits until the read is complete, but not beyond {@code deadlineNanos}. */
  void awaitRead(long deadlineNanos) throws InterruptedException {
    try {
      if (read != null) {
        read.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
    } catch (ExecutionException | TimeoutException _) {
      // A slow replica must not delay the others, and a stopped one ends its term.
    }
  }

  /** Returns whether the leader waits for an upload. */
  boolean offerEntries(ArchiveSession session) {
    CompletableFuture<DeliveredEntries> finished = read;
    if (finished == null || !finished.isDone()) {
      return false;
    }
    if (finished.isCompletedExceptionally()) {
      read = null;
      return false;
    }
    DeliveredEntries entries = finished.join();
    deliveredIndex = entries.deliveredIndex();
    if (entries.firstIndex() > nextIndex) {
      LOG.atWarn()
          .addKeyValue("group", Groups.getName(group))
          .log("The log no longer has the entries that the archive lacks, so a base replaces them");
      nextIndex = entries.firstIndex();
      gapEndIndex = nextIndex - 1;
    }
    if (!entries.isEmpty()) {
      Batch batch = createBatch(entries, session.getIndexOffset(group));
      if (!session.getWriter().offerBatch(group, batch)) {
        return false; // The writer's queue is full, so the next pass offers the same entries.
      }
      nextIndex = entries.lastIndex() + 1;
      logBytesSinceBase += batch.getSerializedSize();
    }
    read = null;
    boolean wasRequested = isUploadRequested;
    isUploadRequested = false;
    return wasRequested;
  }

  /** Checks the log, reports the uploads to the leader, and uploads a base if one is due. */
  void runPending(ArchiveSession session, ClusterConfiguration configuration, long nowMs)
      throws IOException {
    if (nextIndex == 0) {
      checkLog(session);
      return;
    }
    ArchiveSession.Uploads uploads = session.getUploads();
    if (uploads.count() != reportedUploadCount) {
      reportedUploadCount = uploads.count();
      archivedIndex =
          Math.max(
              0, uploads.archivedIndexes().getOrDefault(group, 0L) - session.getIndexOffset(group));
      replica.reportArchived(term, archivedIndex, uploads.lastStartNs());
    }
    backlog.recordArchived(archivedIndex);
    erasures.runPending(session, status, archivedIndex);
    ArchiveSettings settings = dependencies.metadata().getMetadata().getArchive();
    if (baseTask.isRunning() || isBaseDue(configuration, settings, nowMs)) {
      long purgeNumber = erasures.getPurgeNumber(settings);
      Base base = baseTask.pollResult(() -> uploadBase(session, purgeNumber));
      if (base != null) {
        session.getWriter().markArchived(group, base.getIndex());
        session.getWriter().requestUpload();
        if (base.getIndex() - session.getIndexOffset(group) >= gapEndIndex) {
          gapEndIndex = -1;
        }
        recordBase(base);
      }
    }
  }

  GroupProgress getProgress(long nowNs) {
    return erasures
        .describeProgress()
        .setArchivedIndex(archivedIndex)
        .setArchivedVersion(backlog.getArchivedVersion())
        .setLagMs(backlog.getLagMs(nowNs))
        .setBaseTimeMs(baseTimeMs)
        .build();
  }

  boolean hasBacklog() {
    return archivedIndex < status.getAppliedIndex();
  }

  boolean hasFailedCheck() {
    return nextIndex == 0 && checkTask.getFailure() != null;
  }

  String getError() {
    return nextIndex == 0 ? checkTask.getError() : baseTask.getError() + erasures.getError();
  }

  void stopUploads() {
    checkTask.cancelWork();
    baseTask.cancelWork();
    erasures.stopUploads();
    replica.reportArchived(term, 0, Long.MIN_VALUE);
  }

  private void checkLog(ArchiveSession session) throws IOException {
    LogCheck.Result result =
        checkTask.pollResult(new LogCheck(session, group, log, dependencies.metadata())::runCheck);
    if (result == null) {
      return;
    }
    if (result.verdict() == LogCheck.Verdict.LACKS_DISABLE) {
      throw dependencies
          .verdicts()
          .recordVerdict(
              new IOException(
                  "the disks are copies from before `surety archive disable`. Start every node with"
                      + " --restore"));
    }
    if (result.verdict() == LogCheck.Verdict.LACKS_ENTRIES) {
      throw dependencies
          .verdicts()
          .recordVerdict(
              new IOException(
                  ("the log of %s lacks entries that the archive has, so the disks are old copies. Start"
                          + " every node on an empty data directory with --restore-from %s")
                      .formatted(
                          Groups.getName(group),
                          dependencies.metadata().getMetadata().getArchive().getUrl())));
    }
    dependencies.dates().recordPassedTime(result.cutTimeMs());
    deliveredIndex = result.deliveredIndex();
    if (result.cutIndex() < 0) {
      gapEndIndex = deliveredIndex;
      nextIndex = deliveredIndex + 1;
    } else {
      session.getWriter().markArchived(group, result.cutIndex() + session.getIndexOffset(group));
      nextIndex = result.cutIndex() + 1;
    }
    isUploadRequested = true;
    if (result.base() != null) {
      recordBase(result.base());
    }
  }

  /** A base waits for the newest configuration, so that it has the newest feature version. */
  private boolean isBaseDue(
      ClusterConfiguration configuration, ArchiveSettings settings, long nowMs) {
    return gapEndIndex >= 0
        || (status.getConfigurationVersion() >= configuration.getVersion()
            && erasures.isRewritten(settings)
            && (Math.abs(nowMs - baseTimeMs) >= BASE_INTERVAL.toMillis()
                || erasures.isBaseDue(settings)
                || baseFeatureVersion < configuration.getFeatureVersion()
                || logBytesSinceBase
                    >= Math.max(MIN_LOG_BYTES_PER_BASE, status.getStoredBytes() / 4)));
  }

  private Base uploadBase(ArchiveSession session, long purgeNumber)
      throws IOException, InterruptedException, ExecutionException {
    if (group == Groups.METADATA) {
      // This commits an entry. An idle group's base would otherwise have the index of the last.
      dependencies.metadata().readCurrentMetadata().get();
    }
    return dependencies.transfers().uploadBase(session, group, log, purgeNumber);
  }

  private void recordBase(Base base) throws IOException {
    baseTimeMs = base.getTimeMs();
    erasures.recordBase(base);
    baseFeatureVersion = ClusterConfiguration.parseFrom(base.getAttributes()).getFeatureVersion();
    logBytesSinceBase = 0;
  }

  private static Batch createBatch(DeliveredEntries entries, long offset) {
    Batch.Builder batch =
        Batch.newBuilder()
            .setFirstIndex(entries.firstIndex() + offset)
            .setLastIndex(entries.lastIndex() + offset);
    entries
        .proposals()
        .forEach(
            (index, data) ->
                batch.addEntries(
                    Entry.newBuilder()
                        .setIndex(index + offset)
                        .setData(UnsafeByteOperations.unsafeWrap(data))));
    return batch.build();
  }
}
