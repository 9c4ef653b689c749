package dev.surety.core.processor;

import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.RecordUpgradeBuilds;
import dev.surety.protocol.Rule;

/**
 * Records which builds ran at the upgrade to {@link Rule#BUILD_IDS}. Earlier timers, failures and
 * states name no build, and belong to those.
 */
public final class UpgradeBuilds {
  private UpgradeBuilds() {}

  /** Marks the first {@code processorCount} processors, which predate the upgrade. */
  public static Deployments awaitBuilds(Deployments deployments, int processorCount) {
    Deployments.Builder result = deployments.toBuilder();
    result
        .getProcessorsBuilderList()
        .subList(0, processorCount)
        .forEach(each -> each.setAwaitsUpgradeBuilds(true));
    return result.build();
  }

  public static CommandResult applyBuilds(PartitionState state, RecordUpgradeBuilds command) {
    if (!state.getDeployment(command.getProcessorId()).getAwaitsUpgradeBuilds()) {
      return CommandResult.STALE;
    }
    Deployments.Builder deployments = state.getDeployments().toBuilder();
    deployments
        .getProcessorsBuilder(state.getProcessorIndex(command.getProcessorId()))
        .clearAwaitsUpgradeBuilds()
        .addAllUpgradeBuildIds(command.getBuildIdsList());
    state.setHeader(state.getHeader().toBuilder().setDeployments(deployments).build());
    return CommandResult.APPLIED;
  }

  /** Until the builds are recorded, that holds for each one that runs. */
  static boolean isUpgradeBuild(PartitionState state, String processorId, long buildId) {
    ProcessorDeployment deployment = state.getDeployment(processorId);
    return !state.hasCommitted(Rule.BUILD_IDS)
        || deployment.getAwaitsUpgradeBuilds()
        || deployment.getUpgradeBuildIdsList().contains(buildId);
  }
}
