package dev.surety.simulation.consensus;

import dev.surety.raft.trust.MarkerRules.WitnessReading;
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

  Machine(String nodeId) {
    this.nodeId = nodeId;
  }
}
