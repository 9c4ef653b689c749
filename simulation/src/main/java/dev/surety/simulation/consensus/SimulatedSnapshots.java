package dev.surety.simulation.consensus;

import dev.surety.raft.consensus.ConsensusPorts;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.RaftLog;
import dev.surety.raft.proto.LogPosition;
import dev.surety.simulation.cluster.Timeline;
import dev.surety.simulation.consensus.LogDisk.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Saves, transfers and loads one process's snapshots. They become durable apart from the log. */
final class SimulatedSnapshots implements ConsensusPorts.Snapshots {
  private static final int MAX_DURATION_MS = 400;

  private final ReplicaProcess process;
  private final Machine machine;
  private final Timeline timeline;
  private final CheckedListener listener;
  private final List<Snapshot> acquired = new ArrayList<>();
  private boolean isDownloading;
  private int preparationCount;

  SimulatedSnapshots(ReplicaProcess process, Machine machine, CheckedListener listener) {
    this.process = process;
    this.machine = machine;
    this.listener = listener;
    timeline = process.group.timeline;
  }

  boolean hasAcquiredSnapshots() {
    return !acquired.isEmpty();
  }

  void saveSnapshot() {
    RaftLog log = process.getCore().getLog();
    long index = process.getCore().getDeliveredIndex();
    if (index > machine.disk.getSnapshotIndex()) {
      var snapshot =
          new Snapshot(
              LogPositions.of(log.getTerm(index), index),
              log.getVotersAt(index),
              listener.getAppliedIndex());
      process.schedule(timeline.drawNs(20), () -> publishSnapshot(snapshot));
    }
  }

  /** Either answer has to be safe. */
  @Override
  public boolean isCheaperThanLog() {
    return machine.disk.getSnapshotIndex() % 2 == 1;
  }

  @Override
  public boolean prepareSnapshot() {
    return ++preparationCount % 3 != 0;
  }

  @Override
  public LogPosition acquireSnapshot() {
    acquired.add(Objects.requireNonNull(machine.disk.snapshot));
    return acquired.getLast().position();
  }

  @Override
  public void releaseSnapshot(long index) {
    acquired.remove(findAcquired(index).orElseThrow());
  }

  @Override
  public void downloadSnapshot(String leaderId, long index) {
    ReplicaProcess sender = process.group.findConnectedProcess(machine, leaderId);
    if (isDownloading || sender == null) {
      return;
    }
    isDownloading = true;
    Optional<Snapshot> sent = sender.snapshots.findAcquired(index);
    process.schedule(
        timeline.drawNs(MAX_DURATION_MS),
        () -> {
          isDownloading = false;
          if (sent.isPresent() && process.isReachable(leaderId)) {
            publishSnapshot(sent.get());
            process.schedule(
                timeline.drawNs(1),
                () -> process.getCore().addSnapshot(sent.get().position(), sent.get().voters()));
          }
        });
  }

  @Override
  public void loadSnapshot() {
    process.schedule(
        timeline.drawNs(MAX_DURATION_MS),
        () -> {
          Snapshot snapshot = Objects.requireNonNull(machine.disk.snapshot);
          listener.loadSnapshot(snapshot.appliedIndex());
          process.getCore().finishLoading(snapshot.position(), snapshot.voters());
        });
  }

  private void publishSnapshot(Snapshot snapshot) {
    if (snapshot.position().getIndex() > machine.disk.getSnapshotIndex()) {
      machine.disk.snapshot = snapshot;
    }
  }

  private Optional<Snapshot> findAcquired(long index) {
    return acquired.stream().filter(each -> each.position().getIndex() == index).findFirst();
  }
}
