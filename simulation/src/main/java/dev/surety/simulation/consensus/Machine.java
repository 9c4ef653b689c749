package dev.surety.simulation.consensus;

import dev.surety.raft.trust.MarkerRules.WitnessReading;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What outlives a replica's process. */
final class Machine {
  final String nodeId;
  LogDisk disk = new LogDisk();

  /** Lasts until a reboot. */
  @Nullable WitnessReading witness;

  /** The disk's files are copies, which the next start can tell. */
  boolean hasCopiedFiles;

  long maxSyncMs = 2;
  @Nullable ReplicaProcess process;

  /** The replaced machine of the same node id, whose process may still run. */
  @Nullable Machine predecessor;

  /** The peers whose connections go to {@link #predecessor}. */
  final Set<String> predecessorPeerIds = new HashSet<>();

  /**
   * {@link #predecessor} was in its disk check, and no clock keeps it from becoming the newest run.
   */
  boolean hasUncheckedPredecessor;

  Machine(String nodeId) {
    this.nodeId = nodeId;
  }
}
