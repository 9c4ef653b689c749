package dev.surety.core.state;

import dev.surety.protocol.Deployments;
import dev.surety.protocol.ProcessorBuild;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.RecordBuild;
import java.util.List;

/**
 * Orders a processor's builds by when a partition first saw them. That shows a rollback between two
 * builds that declare the same version.
 */
public final class Builds {
  /** An older build is forgotten, and counts as new if it returns. */
  private static final int MAX_BUILD_COUNT = 32;

  private Builds() {}

  /** Returns the builds of the same version that followed {@code build}, if that is recorded. */
  public static List<ProcessorBuild> listNewerBuilds(
      PartitionState state, String processorId, ProcessorBuild build) {
    List<ProcessorBuild> builds = state.getDeployment(processorId).getBuildsList();
    int index = builds.lastIndexOf(build);
    return index < 0 || index == builds.size() - 1
        ? List.of()
        : builds.subList(index + 1, builds.size()).stream()
            .filter(later -> later.getVersion() == build.getVersion())
            .toList();
  }

  static CommandResult applyBuild(PartitionState state, RecordBuild command) {
    List<ProcessorBuild> builds = state.getDeployment(command.getProcessorId()).getBuildsList();
    if (builds.contains(command.getBuild())) {
      return CommandResult.STALE;
    }
    Deployments.Builder deployments = state.getDeployments().toBuilder();
    ProcessorDeployment.Builder deployment =
        deployments.getProcessorsBuilder(state.getProcessorIndex(command.getProcessorId()));
    if (builds.size() == MAX_BUILD_COUNT) {
      deployment.removeBuilds(0);
    }
    deployment.addBuilds(command.getBuild());
    state.setHeader(state.getHeader().toBuilder().setDeployments(deployments).build());
    return CommandResult.APPLIED;
  }
}
