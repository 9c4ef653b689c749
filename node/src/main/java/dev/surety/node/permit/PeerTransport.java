package dev.surety.node.permit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.surety.core.schedule.PermitTransport;
import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.protocol.Member;
import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries permit messages over the peer network. Every call to the network or the election, and
 * every callback, moves to the permit thread first, so their locks and the permit lock never nest.
 */
final class PeerTransport implements PermitTransport {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final PeerNetwork network;
  private final IssuerElection election;
  private final Executor thread;
  private final Consumer<Runnable> runLocked;

  PeerTransport(
      PeerNetwork network, IssuerElection election, Executor thread, Consumer<Runnable> runLocked) {
    this.network = network;
    this.election = election;
    this.thread = thread;
    this.runLocked = runLocked;
  }

  void serveRequests(BiFunction<String, PermitSyncRequest, PermitSyncReply> handler) {
    network.registerControlHandler(
        PeerServices.PERMITS,
        (senderId, bytes) ->
            CompletableFuture.supplyAsync(
                    () ->
                        handler
                            .apply(
                                senderId, Messages.parseMessage(PermitSyncRequest.parser(), bytes))
                            .toByteArray(),
                    thread)
                .whenComplete((reply, failure) -> logFailure(failure)));
  }

  @Override
  public @Nullable String getLeaderId() {
    return election.getLeaderId();
  }

  @Override
  public long getLeaderTerm() {
    return election.getLeaderTerm();
  }

  @Override
  public List<Member> getMembers() {
    return election.getMembers();
  }

  @Override
  public void recordLease(long term, int leaseMs, Consumer<Boolean> onResult) {
    startCall(() -> election.recordLease(term, leaseMs), false, onResult);
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> onResult) {
    startCall(() -> election.confirmLeadership().thenApply(done -> true), false, onResult);
  }

  @Override
  public void sendRequest(
      String nodeId, PermitSyncRequest request, Consumer<PermitSyncReply> onReply) {
    startCall(
        () ->
            network
                .sendRequest(nodeId, PeerServices.PERMITS, request.toByteArray(), TIMEOUT)
                .thenApply(bytes -> Messages.parseMessage(PermitSyncReply.parser(), bytes)),
        PermitSyncReply.getDefaultInstance(),
        onReply);
  }

  private <T> void startCall(
      Supplier<CompletableFuture<T>> call, T failureResult, Consumer<T> onResult) {
    CompletableFuture.supplyAsync(call, thread)
        .thenCompose(result -> result)
        .orTimeout(TIMEOUT.toMillis(), MILLISECONDS)
        .exceptionally(failure -> failureResult)
        .thenAcceptAsync(result -> runLocked.accept(() -> onResult.accept(result)), thread)
        .whenComplete((done, failure) -> logFailure(failure));
  }

  private static void logFailure(@Nullable Throwable failure) {
    if (failure != null) {
      LOG.error("Handling a permit message failed", failure);
    }
  }
}
