package dev.surety.simulation.cluster;

import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.Sender;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A machine: its disks, its wall clock, its network link and its current process. */
final class SimulatedNode {
  final String id;
  final List<SimulatedDisk> disks = new ArrayList<>();
  long wallOffsetMs;
  boolean isolated;

  private final SimulatedCluster cluster;
  private final Set<Long> exitedBootIds = new HashSet<>();
  private NodeProcess process;

  SimulatedNode(SimulatedCluster cluster, String id) {
    this.cluster = cluster;
    this.id = id;
    for (int index = 0; index < Scenario.PARTITION_COUNT; index++) {
      disks.add(new SimulatedDisk(cluster.timeline, new MemoryStore()));
    }
    process = new NodeProcess(cluster, this);
  }

  /** Returns the latest process, which may be dead. */
  NodeProcess getProcess() {
    return process;
  }

  void restartIfDead() {
    if (!process.isAlive() && !cluster.restore.isInProgress() && !cluster.archive.isRestoring()) {
      exitedBootIds.add(process.bootId);
      startProcess();
    }
  }

  /** Starts another machine with this id, which knows of no earlier process's exit. */
  void replaceMachine() {
    process.kill();
    exitedBootIds.clear();
    startProcess();
  }

  /** The next process rebuilds its state from the log, as it does on a copy. */
  void clearDisks() {
    disks.replaceAll(disk -> new SimulatedDisk(cluster.timeline, new MemoryStore()));
  }

  boolean hasExited(Sender sender) {
    return exitedBootIds.contains(sender.getBootId());
  }

  private void startProcess() {
    disks.replaceAll(SimulatedDisk::reopen);
    process = new NodeProcess(cluster, this);
  }
}
