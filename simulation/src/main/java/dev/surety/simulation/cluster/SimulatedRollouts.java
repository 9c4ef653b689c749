package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.WorkerHello;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operator who rolls out versions of the ledger processor, and the check of who gets events. */
record SimulatedRollouts(SimulatedCluster cluster) {
  /** Starts, changes or ends a rollout. Gives {@code startWorker} the release for a new one. */
  void changeRollout(int maxVersion, Consumer<ProcessorDefinition> startWorker) {
    Timeline timeline = cluster.timeline;
    ProcessorDefinition registered = DeployChecker.findDefinition(cluster.getConfiguration());
    Rollout current = findRollout();
    if (registered == null || !cluster.isUpgraded() || registered.getVersion() >= maxVersion) {
      return;
    }
    if (current != null && timeline.drawChance(0.3)) {
      finishRollout();
      return;
    }
    int version = current == null ? registered.getVersion() + 1 : current.getVersion();
    Rollout.Builder rollout =
        Rollout.newBuilder()
            .setProcessorId(LedgerBuild.ID)
            .setVersion(version)
            .setPercent(timeline.drawItem(List.of(0, 30, 60, 100)));
    require(
        cluster.tryRegister(MetadataCommand.newBuilder().setSetRollout(rollout).build()),
        "rollout is refused",
        rollout);
    startWorker.accept(registered.toBuilder().setVersion(version).build());
  }

  /** Does nothing without a rollout. */
  void finishRollout() {
    if (findRollout() != null) {
      MetadataCommand.Builder command =
          cluster.timeline.drawChance(0.5)
              ? MetadataCommand.newBuilder().setPromoteProcessorId(LedgerBuild.ID)
              : MetadataCommand.newBuilder().setAbortProcessorId(LedgerBuild.ID);
      require(cluster.tryRegister(command.build()), "the end of a rollout is refused", command);
    }
  }

  void checkRegistration(ClusterConfiguration before, ClusterConfiguration after) {
    ProcessorDefinition previous = DeployChecker.findDefinition(before);
    ProcessorDefinition next = DeployChecker.findDefinition(after);
    if (previous != null && next != null && previous.getVersion() != next.getVersion()) {
      boolean isRollbackOrUndo =
          next.getVersion() < previous.getVersion()
              || before.getRolledBackProcessorsList().stream()
                  .anyMatch(
                      each ->
                          each.getId().equals(next.getId())
                              && each.getVersion() == next.getVersion());
      require(
          before.getRolloutsCount() == 0
              || (isRollbackOrUndo && next.getVersion() < before.getRollouts(0).getVersion()),
          "a pinned registration has changed",
          next);
      require(!isAborted(before, next.getVersion()), "an aborted version is registered", next);
    }
  }

  /**
   * @param configuration that of the partition which sends {@code delivery}
   */
  void checkDelivery(ClusterConfiguration configuration, WorkerHello worker, Delivery delivery) {
    ProcessorDefinition registered = DeployChecker.findDefinition(configuration);
    if (registered == null || !delivery.getProcessorId().equals(LedgerBuild.ID)) {
      return;
    }
    ProcessorDefinition code = worker.getProcessors(0);
    require(!isAborted(configuration, code.getVersion()), "an aborted version gets events", code);
    if (configuration.getRolloutsCount() > 0 && code.getVersion() > registered.getVersion()) {
      Rollout rollout = configuration.getRollouts(0);
      require(
          code.getVersion() == rollout.getVersion()
              && Declarations.areCompatible(code, registered)
              && Rollouts.selectsStream(rollout, delivery.getStream()),
          "a new version gets a stream outside its share",
          delivery.getStream());
      cluster.checker.deploys.counts.merge("rollout/canary_delivery", 1L, Long::sum);
    }
  }

  private static boolean isAborted(ClusterConfiguration configuration, int version) {
    return configuration.getAbortedRolloutsList().stream()
        .anyMatch(each -> each.getVersion() == version);
  }

  private @Nullable Rollout findRollout() {
    return Rollouts.findRollout(cluster.getConfiguration(), LedgerBuild.ID);
  }
}
