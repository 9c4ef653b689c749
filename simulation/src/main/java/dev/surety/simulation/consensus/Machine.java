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

  /** The next process runs release 0.2.0. */
  boolean hasLegacyRelease;

  long maxSyncMs = 2;
  @Nullable ReplicaProcess process;

  /** The replaced machine of the same node id, whose process may still run. */
  @Nullable Machine predecessor;

  /** The peers whose connections go to {@link #predecessor}. */
  final Set<String> predecessorPeerIds = new HashSet<>();

  /** During an upgrade, the peers that {@link #predecessor} may reach. */
  final Set<String> fencingPeerIds = new HashSet<>();

  /** Those of {@link #fencingPeerIds} that need a run id from this machine's process. */
  final Set<String> runIdFencingPeerIds = new HashSet<>();

  /** {@link #predecessor} was in its disk check, so it may still become the newest run. */
  boolean hasUncheckedPredecessor;

  Machine(String nodeId) {
    this.nodeId = nodeId;
  }
}
