package dev.surety.core.state;

import dev.surety.protocol.CodeRevision;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.ProcessorBuild;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.RecordBuilds;
import java.util.List;

/**
 * Numbers a processor's builds in the order of their first connection to a partition. That shows a
 * rollback between two builds that declare the same version.
 */
public final class Builds {
  /** An older build is forgotten, and gets a new number if it returns. */
  private static final int MAX_BUILD_COUNT = 32;

  private Builds() {}

  /**
   * @param buildId 0 if the worker reports none
   */
  public static CodeRevision getRevision(
      PartitionState state, String processorId, int version, long buildId) {
    return new CodeRevision(
        version, getNumber(state.getDeployment(processorId).getBuildsList(), version, buildId));
  }

  /** Whether another build of the same version has followed {@code revision}. */
  public static boolean hasNewerBuild(
      PartitionState state, String processorId, CodeRevision revision) {
    return revision.buildNumber() != 0
        && state.getDeployment(processorId).getBuildsList().stream()
            .anyMatch(
                build ->
                    build.getVersion() == revision.version()
                        && build.getNumber() > revision.buildNumber());
  }

  static CommandResult applyBuilds(PartitionState state, RecordBuilds command) {
    Deployments.Builder deployments = state.getDeployments().toBuilder();
    for (ConnectedBuild build : command.getBuildsList()) {
      ProcessorDeployment.Builder deployment =
          deployments.getProcessorsBuilder(state.getProcessorIndex(build.getProcessorId()));
      List<ProcessorBuild> builds = deployment.getBuildsList();
      if (getNumber(builds, build.getVersion(), build.getBuildId()) == 0) {
        deployment.addBuilds(
            ProcessorBuild.newBuilder()
                .setVersion(build.getVersion())
                .setId(build.getBuildId())
                .setNumber(builds.isEmpty() ? 1 : builds.getLast().getNumber() + 1));
      }
      if (deployment.getBuildsCount() > MAX_BUILD_COUNT) {
        deployment.removeBuilds(0);
      }
    }
    state.setHeader(state.getHeader().toBuilder().setDeployments(deployments).build());
    return CommandResult.APPLIED;
  }

  private static int getNumber(List<ProcessorBuild> builds, int version, long buildId) {
    for (int index = builds.size() - 1; index >= 0; index--) {
      if (builds.get(index).getId() == buildId && builds.get(index).getVersion() == version) {
        return builds.get(index).getNumber();
      }
    }
    return 0;
  }
}
