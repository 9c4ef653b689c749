package dev.surety.simulation.consensus;

import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.KnownRuns;
import dev.surety.raft.proto.ReplicaRun;
import dev.surety.raft.proto.ReplicaState;

/**
 * Makes the production disk check behave like that of release 0.2.0: it sends no runs, takes every
 * process of a peer for the same run, and leaves the stored runs as they are.
 */
final class LegacyRelease {
  /** The run id that such a process sees for every peer. */
  static final long PEER_RUN_ID = 1;

  private LegacyRelease() {}

  static DiskReportRequest.Builder removeNewFields(DiskReportRequest.Builder request) {
    return request.clearKnownRuns().clearIsSeal().clearAcceptsAbsence();
  }

  /** Returns the runs with which {@code peerId} agrees to all of {@code ownRuns}. */
  static KnownRuns createPeerRuns(String peerId, KnownRuns ownRuns) {
    return ownRuns.toBuilder()
        .putRuns(peerId, ReplicaRun.newBuilder().setRunId(PEER_RUN_ID).build())
        .build();
  }

  static ReplicaState hideUnknownFields(ReplicaState stored) {
    return stored.toBuilder().clearRuns().clearTokenHistories().build();
  }

  static ReplicaState.Builder keepUnknownFields(ReplicaState stored, ReplicaState.Builder updated) {
    return updated
        .clearRuns()
        .putAllRuns(stored.getRunsMap())
        .clearTokenHistories()
        .putAllTokenHistories(stored.getTokenHistoriesMap())
        .setFencedToken(stored.getFencedToken());
  }
}
