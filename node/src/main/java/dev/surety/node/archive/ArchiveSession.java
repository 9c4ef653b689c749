package dev.surety.node.archive;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.ArchiveWriter;
import dev.surety.archive.Upload;
import dev.surety.archive.proto.Cut;
import dev.surety.archive.proto.History;
import dev.surety.archive.proto.Run;
import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.metadata.Groups;
import dev.surety.core.port.Clock;
import dev.surety.protocol.UploadSignals;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's run in one history of the archive. Thread-safe. */
final class ArchiveSession implements ArchiveWriter.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveSession.class);

  /** A longer upload leaves less of its lease than the 1.5 s with which a request starts. */
  private static final long MAX_UPLOAD_NS =
      ArchiveBarrier.LONG_UPLOAD_LEASE_NS - ArchiveBarrier.MIN_REMAINING_LEASE_NS;

  private static final long PROBE_INTERVAL_NS = 1_000_000_000L;

  /**
   * The completed uploads.
   *
   * @param lastStartNs by the node's monotonic clock
   * @param archivedIndexes by group, in the archive's numbering
   */
  record Uploads(
      long count, long byteCount, long lastStartNs, Map<Integer, Long> archivedIndexes) {}

  private final Archive archive;
  private final History history;
  private final Clock clock;
  private final ArchiveWriter writer;
  private volatile Uploads uploads = new Uploads(0, 0, Long.MIN_VALUE, Map.of());
  private volatile long lastEndNs;
  private volatile String error = "";
  private volatile @Nullable ArchiveException fence;

  /** Makes no request. */
  ArchiveSession(Archive archive, History history, Run run, Clock clock) {
    this.archive = archive;
    this.history = history;
    this.clock = clock;
    writer = archive.startWriter(history, run, this);
  }

  Archive getArchive() {
    return archive;
  }

  History getHistory() {
    return history;
  }

  ArchiveWriter getWriter() {
    return writer;
  }

  /**
   * Returns what the archive adds to the indexes of a Raft log. A restored partition continues from
   * its cut, but the metadata group is created before the cuts are known, and starts at 1.
   */
  long getIndexOffset(int group) {
    return group == Groups.METADATA
        ? history.getCutsOrDefault(group, Cut.getDefaultInstance()).getIndex()
        : 0;
  }

  Uploads getUploads() {
    return uploads;
  }

  /**
   * Returns why the upload in flight has failed so far or the last was useless, or an empty string.
   */
  String getError() {
    return error;
  }

  /**
   * Has an upload show whether this node reaches the store, unless one has ended within a second.
   * The writer repeats a failed upload until it succeeds, also on a node without leaders.
   */
  void probeStore() {
    if (writer.getUploadAgeNanos() == 0
        && (uploads.count() == 0 || clock.getMonotonicNs() - lastEndNs >= PROBE_INTERVAL_NS)) {
      writer.requestUpload();
    }
  }

  UploadSignals describeUploads() {
    UploadSignals.Builder signals =
        UploadSignals.newBuilder()
            .setFailing(!error.isEmpty() || writer.getUploadAgeNanos() >= MAX_UPLOAD_NS);
    if (uploads.count() > 0) {
      signals.setLastAgeMs(NANOSECONDS.toMillis(clock.getMonotonicNs() - lastEndNs));
    }
    return signals.build();
  }

  @Nullable ArchiveException getFence() {
    return fence;
  }

  @Override
  public void onUpload(Upload upload) {
    // In this order, a pause between the two readings makes the start earlier.
    long startNs = clock.getMonotonicNs() - (System.nanoTime() - upload.startNanos());
    lastEndNs = clock.getMonotonicNs();
    Uploads previous = uploads;
    uploads =
        new Uploads(
            previous.count() + 1,
            previous.byteCount() + upload.byteCount(),
            startNs,
            upload.archivedIndexes());
    long durationNs = clock.getMonotonicNs() - startNs;
    if (durationNs >= MAX_UPLOAD_NS) {
      error =
          "An upload took %d ms. Effects wait for one that takes less than %d ms"
              .formatted(NANOSECONDS.toMillis(durationNs), NANOSECONDS.toMillis(MAX_UPLOAD_NS));
      LOG.warn("{}", error);
      writer.requestUpload();
    } else if (!error.isEmpty()) {
      LOG.info("Uploads to the archive have resumed");
      error = "";
    }
  }

  @Override
  public void onRetry(Exception cause) {
    if (error.isEmpty()) {
      LOG.atWarn().addKeyValue("cause", cause).log("Cannot upload to the archive");
    }
    error = "Cannot upload: " + cause;
  }

  @Override
  public void onFenced(ArchiveException cause) {
    fence = cause;
  }

  @Override
  public void close() {
    writer.close();
  }
}
