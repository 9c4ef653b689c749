package dev.surety.simulation.cluster;

import dev.surety.core.port.ArchivedLog;

/** One process's uploads: one at a time, slow, failing, or stored without an answer. */
final class SimulatedUploader {
  private static final long MIN_INTERVAL_NS = 100 * Timeline.NS_PER_MS;
  private static final long IDLE_INTERVAL_NS = 1_000 * Timeline.NS_PER_MS;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final NodeProcess process;
  private final long[] archivedIndexes = new long[Scenario.PARTITION_COUNT];
  private long completedStartNs = Long.MIN_VALUE;
  private long nextStartNs;
  private boolean isRequested;
  private boolean isBusy;

  SimulatedUploader(SimulatedCluster cluster, NodeProcess process) {
    this.cluster = cluster;
    timeline = cluster.timeline;
    this.process = process;
    if (cluster.archive.isUsed) {
      process.post(IDLE_INTERVAL_NS, this::uploadPeriodically);
    }
  }

  ArchivedLog getLog(int partition) {
    return new ArchivedLog() {
      @Override
      public long getArchivedIndex() {
        return archivedIndexes[partition];
      }

      @Override
      public long getUploadStartNs() {
        return completedStartNs;
      }

      @Override
      public void requestUpload() {
        isRequested = true;
        scheduleUpload();
      }
    };
  }

  private void uploadPeriodically() {
    for (int partition = 0; partition < archivedIndexes.length; partition++) {
      isRequested |= getLedIndex(partition) > archivedIndexes[partition];
    }
    scheduleUpload();
    process.post(IDLE_INTERVAL_NS, this::uploadPeriodically);
  }

  private void scheduleUpload() {
    if (isRequested && !isBusy) {
      isBusy = true;
      process.post(Math.max(0, nextStartNs - timeline.getNowNs()), this::startUpload);
    }
  }

  private void startUpload() {
    isRequested = false;
    nextStartNs = timeline.getNowNs() + MIN_INTERVAL_NS;
    long startNs = process.getMonotonicNs();
    long[] indexes = new long[archivedIndexes.length];
    for (int partition = 0; partition < indexes.length; partition++) {
      indexes[partition] = getLedIndex(partition);
    }
    timeline.schedule(
        timeline.drawNs(cluster.drawFault(0.02) ? 4_000 : 100),
        () -> {
          boolean isKnown =
              cluster.archive.putEntries(process, indexes) && !cluster.drawFault(0.03);
          process.post(timeline.drawLatencyNs(), () -> finishUpload(startNs, indexes, isKnown));
        });
  }

  private void finishUpload(long startNs, long[] indexes, boolean isKnown) {
    if (isKnown) {
      completedStartNs = startNs;
      for (int partition = 0; partition < indexes.length; partition++) {
        archivedIndexes[partition] = Math.max(archivedIndexes[partition], indexes[partition]);
      }
    }
    isRequested |= !isKnown;
    isBusy = false;
    scheduleUpload();
  }

  /** A deposed leader uploads too, until it notices. */
  private long getLedIndex(int partition) {
    return process.leadingTerms[partition] == 0
        ? 0
        : process.getPartition(partition).getReceivedIndex();
  }
}
