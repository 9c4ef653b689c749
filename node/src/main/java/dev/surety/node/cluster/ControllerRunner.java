package dev.surety.node.cluster;

import dev.surety.core.control.ClusterController;
import dev.surety.core.control.ControlAction;
import dev.surety.core.control.ControllerOptions;
import dev.surety.core.metadata.Groups;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.FinishMove;
import dev.surety.protocol.MetadataCommand;
import dev.surety.raft.KnownVoters;
import dev.surety.raft.ReplicatedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds this node's {@link ClusterController}, and starts its actions. Thread-safe. */
public final class ControllerRunner {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRunner.class);
  private static final CompletableFuture<?> IDLE = CompletableFuture.completedFuture(null);

  /** Turns the controller's plan of a new cluster into the command that creates it. */
  public interface Creator {
    /** Returns null while the command is being prepared. Does not block. */
    @Nullable MetadataCommand prepareCreation(CreateCluster creation);
  }

  private record VoterChange(Set<String> voterIds, CompletableFuture<?> result) {}

  private final ClusterController controller;
  private final ClusterView view;
  private final MetadataClient metadata;
  private final ReplicaSet replicas;
  private final NodeHealth health;
  private final Creator creator;
  private final Map<Integer, VoterChange> voterChanges = new HashMap<>();
  private CompletableFuture<?> proposals = IDLE;
  private Map<String, String> unhealthyReasons = Map.of();

  public ControllerRunner(
      ControllerOptions options,
      ClusterView view,
      MetadataClient metadata,
      ReplicaSet replicas,
      NodeHealth health,
      Creator creator) {
    this.creator = creator;
    controller = new ClusterController(options);
    this.view = view;
    this.metadata = metadata;
    this.replicas = replicas;
    this.health = health;
  }

  /** Returns what a starting node waits for, or null. Throws if the node has to stop. */
  public synchronized @Nullable String runController(long nowNs) {
    boolean mayPropose = proposals.isDone();
    view.recordStatus(health.getLocalStatus());
    String delayReason = null;
    for (ControlAction action :
        controller.reconcile(metadata.getMetadata(), view.getObservedStatus(), nowNs)) {
      switch (action) {
        case ControlAction.TransferLeadership(int group, String successorId) -> {
          LOG.atDebug()
              .addKeyValue("group", Groups.getName(group))
              .addKeyValue("to", successorId)
              .log("Transferring leadership");
          findLog(group).ifPresent(log -> log.transferLeadership(successorId));
        }
        case ControlAction.TakeLeadership(int group) -> {
          LOG.atInfo().addKeyValue("group", Groups.getName(group)).log("Replacing a sick leader");
          findLog(group).ifPresent(ReplicatedLog::takeLeadership);
        }
        case ControlAction.ChangeVoters(int group, Set<String> voterIds) ->
            startVoterChange(group, voterIds, log -> log.changeVoters(voterIds));
        case ControlAction.ConfirmMove move ->
            startVoterChange(move.group(), move.voterIds(), log -> confirmMove(log, move));
        case ControlAction.ProposeCommand(MetadataCommand planned) -> {
          MetadataCommand command =
              planned.hasCreateCluster()
                  ? creator.prepareCreation(planned.getCreateCluster())
                  : planned;
          if (mayPropose && command != null) {
            logCommand(command);
            proposals = CompletableFuture.allOf(proposals, metadata.proposeLocally(command));
          }
        }
        case ControlAction.OpenMetadataReplica(List<String> voterIds) ->
            replicas.openReplica(Groups.METADATA, KnownVoters.of(voterIds), /* forced= */ false);
        case ControlAction.DelayJoin(String reason) -> delayReason = reason;
        case ControlAction.StopNode(String reason) -> throw new IllegalStateException(reason);
      }
    }
    logHealthChanges(controller.getUnhealthyReasons());
    health.setControlStatus(controller.getStatus(), unhealthyReasons);
    return delayReason;
  }

  public synchronized boolean isHandOverPending() {
    return controller.isHandOverPending();
  }

  private Optional<ReplicatedLog> findLog(int group) {
    return Optional.ofNullable(replicas.getLog(group));
  }

  private void startVoterChange(
      int group, Set<String> voterIds, Function<ReplicatedLog, CompletableFuture<?>> start) {
    VoterChange pending = voterChanges.get(group);
    if (pending == null || pending.result().isDone() || !pending.voterIds().equals(voterIds)) {
      findLog(group)
          .ifPresent(log -> voterChanges.put(group, new VoterChange(voterIds, start.apply(log))));
    }
  }

  /** The status may show voters that are not committed yet, which the log refuses or confirms. */
  private CompletableFuture<?> confirmMove(ReplicatedLog log, ControlAction.ConfirmMove move) {
    FinishMove.Builder finish =
        FinishMove.newBuilder().setGroup(move.group()).setMoveCount(move.moveCount());
    return log.changeVoters(move.voterIds())
        .thenApply(entry -> finish.setVotersTerm(entry.getTerm()).setVotersIndex(entry.getIndex()))
        .thenApply(confirmed -> MetadataCommand.newBuilder().setFinishMove(confirmed).build())
        .thenCompose(metadata::submitCommand);
  }

  private void logHealthChanges(Map<String, String> nextReasons) {
    nextReasons.forEach(
        (id, reason) -> {
          if (!unhealthyReasons.containsKey(id)) {
            LOG.atWarn()
                .addKeyValue("node", id)
                .addKeyValue("reason", reason)
                .log("A node is sick");
          }
        });
    unhealthyReasons.keySet().stream()
        .filter(id -> !nextReasons.containsKey(id) && view.getStatus(id) != null)
        .forEach(id -> LOG.atInfo().addKeyValue("node", id).log("A node is no longer sick"));
    unhealthyReasons = nextReasons;
  }

  private static void logCommand(MetadataCommand command) {
    switch (command.getCommandCase()) {
      case SET_MEMBER_STATE ->
          LOG.atWarn()
              .addKeyValue("node", command.getSetMemberState().getId())
              .addKeyValue("state", command.getSetMemberState().getState())
              .log("Changing the state of a member");
      case START_MOVE ->
          LOG.atInfo()
              .addKeyValue("group", Groups.getName(command.getStartMove().getGroup()))
              .addKeyValue("to", command.getStartMove().getTargetIdsList())
              .log("Moving a replica");
      case RAISE_FEATURE_VERSION ->
          LOG.atInfo()
              .addKeyValue("version", command.getRaiseFeatureVersion())
              .log("Raising the feature version");
      default -> {}
    }
  }
}
