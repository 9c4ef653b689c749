package dev.surety.raft.trust;

import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Sends one replica's tokens and stores those of its peers, for {@link DiskProofs}. */
final class TokenExchange {
  private final String nodeId;
  private final DiskCheckPorts ports;
  private final long token;
  private final Set<String> pendingIds = new HashSet<>();

  /** The peers that hold {@link #token}. */
  private final Set<String> holderIds = new HashSet<>();

  TokenExchange(String nodeId, DiskCheckPorts ports) {
    this.nodeId = nodeId;
    this.ports = ports;
    DiskMarker marker = ports.getDisk().marker();
    token = DiskProofs.deriveNextToken(getStateOrDefault(), marker);
    updateExistingState(state -> DiskProofs.recordStart(state, marker));
  }

  long getToken() {
    return token;
  }

  ReplicaState getStateOrDefault() {
    return Objects.requireNonNullElse(ports.getState(), ReplicaState.getDefaultInstance());
  }

  /** Leaves the token with {@code peerId} and asks for its report, unless a request is pending. */
  void requestReport(String peerId, boolean hasPassed, Consumer<DiskReport> onReport) {
    if (peerId.equals(nodeId) || !pendingIds.add(peerId)) {
      return;
    }
    ports.requestReport(
        peerId,
        DiskReportRequest.newBuilder().setToken(token).setHasPassed(hasPassed),
        report -> {
          pendingIds.remove(peerId);
          if (report != null) {
            if (report.getHeldToken().getToken() == token) {
              holderIds.add(peerId);
            }
            onReport.accept(report);
          }
        });
  }

  /** Leaves the token with the voters that are new, were down or have restarted. */
  void distributeToken(Voters voters) {
    for (String peerId : Quorums.listMembers(voters)) {
      if (!holderIds.contains(peerId) && ports.isReachable(peerId)) {
        requestReport(peerId, /* hasPassed= */ true, _ -> {});
      }
    }
  }

  /** Returns what this replica holds for {@code senderId} once its writes are durable. */
  HeldToken storeToken(String senderId, DiskReportRequest request) {
    if (!request.getHasPassed()) {
      holderIds.remove(senderId);
    }
    updateExistingState(state -> DiskProofs.replaceHeldToken(state, senderId, request.getToken()));
    return getStateOrDefault().getHeldTokensOrDefault(senderId, HeldToken.getDefaultInstance());
  }

  /** A peer that reconnects may have restarted without its tokens. */
  void forgetHolder(String peerId) {
    holderIds.remove(peerId);
  }

  /** Requires that the replica has passed its check, and will never vote or acknowledge again. */
  void leaveSeal(Voters voters, Runnable onDone) {
    String holderId =
        DiskProofs.chooseSealHolder(
            nodeId, voters, ports.getDisk().hasWitness(), ports::isReachable);
    if (holderId == null) {
      onDone.run();
      return;
    }
    long seal = ports.drawId();
    ports.requestReport(
        holderId,
        DiskReportRequest.newBuilder().setToken(seal).setHasPassed(true),
        report -> {
          if (report != null && report.getHeldToken().getToken() == seal) {
            updateExistingState(state -> DiskProofs.recordSeal(state, seal));
          }
          ports.runAfterWrites(onDone);
        });
  }

  /** A replica without a state holds no token to replace, and has to keep counting as empty. */
  private void updateExistingState(UnaryOperator<ReplicaState.Builder> update) {
    if (ports.getState() != null) {
      ports.updateState(update);
    }
  }
}
