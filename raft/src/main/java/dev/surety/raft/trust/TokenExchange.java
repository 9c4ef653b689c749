package dev.surety.raft.trust;

import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.KnownRuns;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Sends one replica's tokens and stores those of its peers, for {@link DiskProofs}. */
final class TokenExchange {
  private final String nodeId;
  private final DiskCheckPorts ports;
  private final long token;
  private final RunFence fence;

  /** Gets the runs of every report, before the caller that asked for it gets the report. */
  private final BiConsumer<String, KnownRuns> onKnownRuns;

  private final Set<String> pendingIds = new HashSet<>();

  /** The peers that hold {@link #token}. */
  private final Set<String> holderIds = new HashSet<>();

  TokenExchange(
      String nodeId,
      DiskCheckPorts ports,
      boolean isResumed,
      RunFence fence,
      BiConsumer<String, KnownRuns> onKnownRuns) {
    this.fence = fence;
    this.onKnownRuns = onKnownRuns;
    this.nodeId = nodeId;
    this.ports = ports;
    DiskMarker marker = ports.getDisk().marker();
    token =
        isResumed
            ? getStateOrDefault().getToken()
            : DiskProofs.deriveNextToken(getStateOrDefault(), marker);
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
    DiskReportRequest.Builder request =
        createRequest(token).setHasPassed(hasPassed).setAcceptsAbsence(!hasPassed);
    Consumer<@Nullable DiskReport> onReply =
        report -> {
          pendingIds.remove(peerId);
          if (report != null && report.getIsAbsent()) {
            onReport.accept(report);
          } else if (report != null) {
            onKnownRuns.accept(peerId, report.getKnownRuns());
            fence.recordInformedPeer(peerId, report.getKnownRuns());
            if (report.getHeldToken().getToken() == token
                && fence.isFromNewestRun(peerId, report.getKnownRuns())) {
              holderIds.add(peerId);
            }
            onReport.accept(report);
          }
        };
    if (hasPassed) {
      ports.requestReport(peerId, request, onReply);
    } else {
      // The generation is durable first, so that the next run on this disk has a higher one.
      ports.runAfterWrites(() -> ports.requestReport(peerId, request, onReply));
    }
  }

  private DiskReportRequest.Builder createRequest(long sentToken) {
    return DiskReportRequest.newBuilder().setToken(sentToken).setKnownRuns(fence.describeRuns());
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
    if (fence.isFromNewestRun(senderId, request.getKnownRuns())) {
      updateExistingState(state -> DiskProofs.replaceHeldToken(state, senderId, request));
    }
    return getStateOrDefault().getHeldTokensOrDefault(senderId, HeldToken.getDefaultInstance());
  }

  /** A peer that reconnects may have restarted without its tokens. */
  void removeHolder(String peerId) {
    holderIds.remove(peerId);
  }

  /** Requires that the replica has passed its check, and will never vote or acknowledge again. */
  void leaveSeal(Voters voters, Runnable onDone) {
    boolean hasWitness = ports.getDisk().hasWitness();
    Set<String> responsiveIds =
        DiskProofs.chooseSealHolders(
            nodeId, voters, hasWitness, id -> ports.isReachable(id) && !ports.hasHungDisk(id));
    // A disk that is only slow may still store the seal.
    Set<String> sealHolderIds =
        responsiveIds.isEmpty()
            ? DiskProofs.chooseSealHolders(nodeId, voters, hasWitness, ports::isReachable)
            : responsiveIds;
    if (sealHolderIds.isEmpty()) {
      onDone.run();
      return;
    }
    long seal = ports.drawId();
    Map<String, Boolean> isStoredById = new HashMap<>();
    for (String holderId : sealHolderIds) {
      ports.requestReport(
          holderId,
          createRequest(seal).setHasPassed(true).setIsSeal(true),
          report -> {
            isStoredById.put(holderId, report != null && report.getHeldToken().getToken() == seal);
            if (isStoredById.size() < sealHolderIds.size()) {
              return;
            }
            if (!isStoredById.containsValue(false)) {
              updateExistingState(state -> DiskProofs.recordSeal(state, seal, sealHolderIds));
            }
            ports.runAfterWrites(onDone);
          });
    }
  }

  /** A replica without a state holds no token to replace, and has to keep counting as empty. */
  private void updateExistingState(UnaryOperator<ReplicaState.Builder> update) {
    if (ports.getState() != null) {
      ports.updateState(update);
    }
  }
}
