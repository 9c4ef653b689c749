package dev.surety.raft.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.wal.DiskIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one replica's tokens and stores those of its peers, for {@link DiskProofs}. Thread-safe.
 */
final class TokenExchange {
  private static final Logger LOG = LoggerFactory.getLogger(TokenExchange.class);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(3);

  private final ReplicaContext context;
  private final ReplicaStorage storage;
  private final long token;
  private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();

  /** The peers that hold {@link #token}. */
  private final Set<String> holderIds = ConcurrentHashMap.newKeySet();

  TokenExchange(ReplicaContext context, ReplicaStorage storage) throws IOException {
    this.context = context;
    this.storage = storage;
    token = DiskProofs.deriveNextToken(storage.getStateOrDefault(), storage.getMarker());
    updateExistingState(state -> DiskProofs.recordStart(state, storage.getMarker()));
  }

  long getToken() {
    return token;
  }

  /** Leaves the token with {@code nodeId} and asks for its report, unless a request is pending. */
  void requestReport(String nodeId, boolean hasPassed, Consumer<DiskReport> onReport) {
    if (nodeId.equals(context.getNodeId()) || !pendingIds.add(nodeId)) {
      return;
    }
    sendToken(nodeId, token, hasPassed, REPORT_TIMEOUT)
        .whenComplete(
            (report, error) -> {
              pendingIds.remove(nodeId);
              if (error == null) {
                if (report.getHeldToken().getToken() == token) {
                  holderIds.add(nodeId);
                }
                onReport.accept(report);
              }
            });
  }

  /** Leaves the token with the voters that are new, were down or have restarted. */
  void distributeToken(Voters voters) {
    for (String nodeId : DiskVerdict.listMembers(voters)) {
      if (!holderIds.contains(nodeId) && context.network().isReachable(nodeId)) {
        requestReport(nodeId, /* hasPassed= */ true, _ -> {});
      }
    }
  }

  /** Returns once the token of {@code senderId} is durable. */
  void storeToken(String senderId, DiskReportRequest request) throws IOException {
    if (!request.getHasPassed()) {
      holderIds.remove(senderId);
    }
    updateExistingState(state -> DiskProofs.replaceHeldToken(state, senderId, request.getToken()));
  }

  /** A peer that reconnects may have restarted without its tokens. */
  void forgetHolder(String nodeId) {
    holderIds.remove(nodeId);
  }

  /** Requires that the replica has passed its check, and will never vote or acknowledge again. */
  void leaveSeal(Voters voters) {
    String holderId =
        DiskProofs.chooseSealHolder(
            context.getNodeId(),
            voters,
            storage.store().getIdentity().hasWitness(),
            context.network()::isReachable);
    if (holderId == null) {
      return;
    }
    long seal = DiskIdentity.drawId();
    try {
      DiskReport report = sendToken(holderId, seal, /* hasPassed= */ true, SEAL_TIMEOUT).join();
      if (report.getHeldToken().getToken() == seal) {
        updateExistingState(state -> DiskProofs.recordSeal(state, seal));
      }
    } catch (IOException | CompletionException e) {
      LOG.debug("Group {} left no seal with {}", storage.log().getGroupId(), holderId, e);
    }
  }

  private CompletableFuture<DiskReport> sendToken(
      String nodeId, long sentToken, boolean hasPassed, Duration timeout) {
    DiskReportRequest request =
        DiskReportRequest.newBuilder()
            .setGroupId(storage.log().getGroupId())
            .setToken(sentToken)
            .setHasPassed(hasPassed)
            .build();
    return context
        .network()
        .sendRequest(nodeId, ReplicaService.DISK_REPORT, request.toByteArray(), timeout)
        .thenApply(TokenExchange::parseReport);
  }

  private static DiskReport parseReport(byte[] reply) {
    try {
      return DiskReport.parseFrom(reply);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A replica without a state holds no token to replace, and has to keep counting as empty. */
  private void updateExistingState(UnaryOperator<ReplicaState.Builder> update) throws IOException {
    if (storage.log().getState() != null) {
      storage.log().updateState(update);
    }
  }
}
