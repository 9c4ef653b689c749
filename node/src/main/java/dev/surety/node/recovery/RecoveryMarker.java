package dev.surety.node.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Recovery;
import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** The files that record how far this node's forced recovery has come. Thread-safe. */
public final class RecoveryMarker {
  private static final String STARTED = "started\n";
  private static final String FINISHED = "finished\n";

  private final Path file;

  /** Has the recovery count from which the recovery started. Valid only while the marker exists. */
  private final Path countFile;

  private int startCount;
  private boolean isStarted;
  private boolean isFinished;

  /** Refuses to repeat a finished recovery, and to start normally from half of one. */
  public RecoveryMarker(Path file, boolean forced) throws IOException {
    this.file = file;
    countFile = file.resolveSibling(file.getFileName() + "-count");
    boolean exists = Files.exists(file);
    boolean finished = exists && Files.readString(file).equals(FINISHED);
    boolean wasInterrupted = exists && !finished;
    if (forced && finished) {
      throw new IOException(
          "The forced recovery is finished; start without --force-recovery. To force another, first start once without it");
    }
    if (!forced && wasInterrupted) {
      throw new IOException(
          "A forced recovery was interrupted; start this node with the same --force-recovery again");
    }
    if (!wasInterrupted) {
      Files.deleteIfExists(countFile);
      Files.deleteIfExists(file);
    }
  }

  /**
   * Sets the count from which this run recovers. An interrupted recovery is resumed, unless {@code
   * stored} shows that it had other survivors than {@code survivorIds}.
   *
   * @param usedCount see {@link UsedRecoveryCounts}
   */
  public synchronized void loadStartCount(
      ClusterMetadata stored, List<String> survivorIds, int usedCount) throws IOException {
    startCount = Math.max(stored.getConfiguration().getRecoveryCount(), usedCount);
    if (!Files.exists(countFile) || stored.getRecoveriesCount() == 0) {
      return;
    }
    Recovery last = stored.getRecoveriesList().getLast();
    if (RecoveryHistory.isForced(last)
        && last.getRecoveryCount() == startCount
        && last.getSurvivorDiskIdsMap().keySet().equals(Set.copyOf(survivorIds))) {
      startCount = Integer.parseInt(Files.readString(countFile).strip());
    }
  }

  public synchronized int getStartCount() {
    return startCount;
  }

  /** Does nothing if this run has recorded it already. */
  synchronized void recordStart(int fromCount) throws IOException {
    if (!isStarted) {
      DurableFiles.writeFile(countFile, (fromCount + "\n").getBytes(UTF_8));
      DurableFiles.writeFile(file, STARTED.getBytes(UTF_8));
      isStarted = true;
    }
  }

  synchronized void recordFinish() throws IOException {
    DurableFiles.writeFile(file, FINISHED.getBytes(UTF_8));
    isFinished = true;
  }

  synchronized boolean isFinished() {
    return isFinished;
  }
}
