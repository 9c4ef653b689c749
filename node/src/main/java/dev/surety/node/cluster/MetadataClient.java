package dev.surety.node.cluster;

import dev.surety.core.metadata.DeclarationGate;
import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.MetadataTables;
import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.node.Messages;
import dev.surety.node.MetadataService;
import dev.surety.node.PeerServices;
import dev.surety.node.Replica;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends commands to the metadata group's leader, and serves them while this node is it. */
public final class MetadataClient implements MetadataService {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final int COMMAND_BYTES_PER_SECOND = 256 << 10;
  private static final long RETRY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final Executor AFTER_RETRY_DELAY =
      CompletableFuture.delayedExecutor(25, TimeUnit.MILLISECONDS);

  private final PeerNetwork network;
  private final ClusterView view;
  private final MetadataCopy copy;
  private final ReplicaSet replicas;
  private final int startRecoveryCount;

  /** Proposes the received commands in their order. */
  private final Executor commandThread = SerialExecutors.createExecutor("metadata-commands");

  private volatile boolean hasSeenPartitionLeader;

  public MetadataClient(
      PeerNetwork network, ClusterView view, MetadataCopy copy, ReplicaSet replicas) {
    this.network = network;
    this.view = view;
    this.copy = copy;
    this.replicas = replicas;
    startRecoveryCount =
        copy.get().getVersion() == 0
            ? Integer.MAX_VALUE
            : copy.get().getConfiguration().getRecoveryCount();
    network.registerHandler(PeerServices.SUBMIT_METADATA_COMMAND, this::serveCommand);
  }

  @Override
  public ClusterMetadata getMetadata() {
    return copy.get();
  }

  @Override
  public boolean isCopyRecent() {
    return isRecoveryRuledOut() && view.metadataLease.isValid(copy.get(), System.nanoTime());
  }

  /**
   * Whether the copy lacks no recovery that this start calls for. Restored nodes confirm each
   * other's leases, but no partition elects a leader until the recovery is recorded.
   */
  private boolean isRecoveryRuledOut() {
    if (!hasSeenPartitionLeader) {
      int recoveryCount = copy.get().getConfiguration().getRecoveryCount();
      if (view.listReachable().stream()
          .filter(
              node -> MetadataRules.getRecoveryCount(node.getMetadataVersion()) == recoveryCount)
          .flatMap(node -> node.getReplicasList().stream())
          .anyMatch(ReplicaStatus::getLeading)) {
        hasSeenPartitionLeader = true;
      }
    }
    return hasSeenPartitionLeader;
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    copy.addListener(listener);
  }

  @Override
  public CompletableFuture<MetadataResponse> submitCommand(MetadataCommand command) {
    Optional<MetadataResponse> refusal =
        DeclarationGate.findRefusal(copy.get(), command)
            .or(() -> ReplicaCounts.findRefusal(copy.get(), command));
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    MetadataCommand.Builder sent = command.toBuilder();
    if (!command.getApplyConfigurationFile().getNodeId().isEmpty()) {
      sent.getApplyConfigurationFileBuilder()
          .setFollowsRecovery(
              copy.get().getConfiguration().getRecoveryCount() > startRecoveryCount);
    }
    long deadlineNs = System.nanoTime() + RETRY_TIMEOUT_NS;
    ClusterMetadata base = copy.getNewest();
    if (MetadataRules.usesAccountTables(base)) {
      sent.setDeltaBaseVersion(base.getVersion());
    }
    return sendUntil(sent.build().toByteArray(), deadlineNs)
        .thenCompose(
            response -> {
              try {
                return adoptResult(decodeResponse(base, response));
              } catch (DeltaBaseException _) {
                // Another history has the same version. Repeating a command has no further effect.
                return sendUntil(sent.clearDeltaBaseVersion().build().toByteArray(), deadlineNs)
                    .thenCompose(whole -> adoptResult(decodeResponse(base, whole)));
              }
            });
  }

  private static MetadataResponse decodeResponse(ClusterMetadata base, MetadataResponse response) {
    return response.hasMetadata()
        ? response.toBuilder()
            .setMetadata(MetadataTables.decodeDeltas(base, response.getMetadata()))
            .build()
        : response;
  }

  /** Fails unless this node leads, so that the decision of a deposed leader has no effect. */
  CompletableFuture<MetadataResponse> proposeLocally(MetadataCommand command) {
    return proposeCommand(command).thenCompose(this::adoptResult);
  }

  @Override
  public CompletableFuture<MetadataResponse> readCurrentMetadata() {
    // No token has an empty id, so this command changes nothing .
    return submitCommand(MetadataCommand.newBuilder().setRevokeTokenId("").build());
  }

  /** Needs no leader if the local copy shows that {@code command} would change nothing. */
  public CompletableFuture<MetadataResponse> submitUnlessApplied(MetadataCommand command) {
    ClusterMetadata local = copy.get();
    MetadataResponse preview = MetadataRules.applyCommand(local, command);
    return preview.hasMetadata() && preview.getMetadata().getVersion() == local.getVersion()
        ? CompletableFuture.completedFuture(preview)
        : submitCommand(command);
  }

  @Override
  public @Nullable String getLeaderId() {
    return view.getLeaderId(Groups.METADATA);
  }

  @Override
  public long getLeaderTerm() {
    Replica replica = replicas.getReplica(Groups.METADATA);
    return replica == null ? 0 : replica.getStatus().getTerm();
  }

  private CompletableFuture<MetadataResponse> sendUntil(byte[] command, long deadlineNs) {
    return sendOnce(command)
        .thenCompose(
            response -> {
              if (response.getError().getCode() != ErrorCode.ERROR_CODE_NOT_LEADER) {
                return CompletableFuture.completedFuture(response);
              }
              if (System.nanoTime() - deadlineNs >= 0) {
                return CompletableFuture.completedFuture(
                    MetadataRules.createError(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        "The metadata group has no leader that this node can reach"));
              }
              return CompletableFuture.completedFuture(command)
                  .thenComposeAsync(_ -> sendUntil(command, deadlineNs), AFTER_RETRY_DELAY);
            });
  }

  private CompletableFuture<MetadataResponse> sendOnce(byte[] command) {
    String leaderId = getLeaderId();
    if (leaderId == null) {
      return CompletableFuture.completedFuture(MetadataReplica.NOT_LEADER);
    }
    // A repetition would only queue behind the large command that the leader is still applying.
    Duration timeout = REPLY_TIMEOUT.plusSeconds(command.length / COMMAND_BYTES_PER_SECOND);
    return network
        .sendRequest(leaderId, PeerServices.SUBMIT_METADATA_COMMAND, command, timeout)
        .thenApplyAsync(reply -> Messages.parseMessage(MetadataResponse.parser(), reply))
        .exceptionally(_ -> MetadataReplica.NOT_LEADER);
  }

  /** Is called on the thread that carries every heartbeat, and a command can take seconds. */
  private CompletableFuture<byte[]> serveCommand(String senderId, byte[] bytes) {
    return CompletableFuture.completedFuture(bytes)
        .thenComposeAsync(this::runCommand, commandThread);
  }

  private CompletableFuture<byte[]> runCommand(byte[] bytes) {
    MetadataCommand command = Messages.parseMessage(MetadataCommand.parser(), bytes);
    long baseVersion = command.getDeltaBaseVersion();
    return proposeCommand(command.toBuilder().clearDeltaBaseVersion().build())
        .thenApplyAsync(response -> encodeResponse(response, baseVersion).toByteArray());
  }

  private MetadataResponse encodeResponse(MetadataResponse response, long baseVersion) {
    return response.hasMetadata()
        ? response.toBuilder()
            .setMetadata(copy.recentVersions.encodeMetadata(response.getMetadata(), baseVersion))
            .build()
        : response;
  }

  private CompletableFuture<MetadataResponse> proposeCommand(MetadataCommand command) {
    return replicas.getReplica(Groups.METADATA) instanceof MetadataReplica replica
        ? replica.proposeCommand(command)
        : CompletableFuture.completedFuture(MetadataReplica.NOT_LEADER);
  }

  private CompletableFuture<MetadataResponse> adoptResult(MetadataResponse response) {
    return copy.offerMetadata(response.getMetadata()).handle((_, _) -> response);
  }
}
