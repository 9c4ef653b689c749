package dev.surety.core.state;

import dev.surety.core.store.Key;
import dev.surety.protocol.CodeRevision;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.ProcessorBuild;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.RecordBuilds;
import java.util.List;

/**
 * Numbers a processor's builds in the order in which a partition learns of them, from its leader's
 * workers or from the configuration. That shows a rollback between two builds of one version.
 */
public final class Builds {
  /** Older builds move from the header to {@link Table#FORMER_BUILDS}. */
  private static final int MAX_BUILD_COUNT = 32;

  private Builds() {}

  /**
   * @param buildId 0 if the worker reports none
   */
  public static CodeRevision getRevision(
      PartitionState state, String processorId, int version, long buildId) {
    List<ProcessorBuild> builds = state.getDeployment(processorId).getBuildsList();
    return new CodeRevision(version, getNumber(state, builds, processorId, version, buildId));
  }

  /**
   * Whether another build of the same version has followed {@code revision}. That is assumed for
   * one that has left the header.
   */
  public static boolean hasNewerBuild(
      PartitionState state, String processorId, CodeRevision revision) {
    List<ProcessorBuild> builds = state.getDeployment(processorId).getBuildsList();
    return revision.buildNumber() != 0
        && (revision.buildNumber() < builds.getFirst().getNumber()
            || builds.stream()
                .anyMatch(
                    build ->
                        build.getVersion() == revision.version()
                            && build.getNumber() > revision.buildNumber()));
  }

  static CommandResult applyBuilds(PartitionState state, RecordBuilds command) {
    addBuilds(state, command.getBuildsList());
    return CommandResult.APPLIED;
  }

  /** Numbers those of {@code connectedBuilds} that are new. */
  static void addBuilds(PartitionState state, List<ConnectedBuild> connectedBuilds) {
    if (connectedBuilds.isEmpty()) {
      return;
    }
    Deployments.Builder deployments = state.getDeployments().toBuilder();
    for (ConnectedBuild build : connectedBuilds) {
      String processorId = build.getProcessorId();
      ProcessorDeployment.Builder deployment =
          deployments.getProcessorsBuilder(state.getProcessorIndex(processorId));
      List<ProcessorBuild> builds = deployment.getBuildsList();
      if (getNumber(state, builds, processorId, build.getVersion(), build.getBuildId()) == 0) {
        deployment.addBuilds(
            ProcessorBuild.newBuilder()
                .setVersion(build.getVersion())
                .setId(build.getBuildId())
                .setNumber(builds.isEmpty() ? 1 : builds.getLast().getNumber() + 1));
      }
      if (deployment.getBuildsCount() > MAX_BUILD_COUNT) {
        ProcessorBuild oldest = deployment.getBuilds(0);
        state.store.put(createKey(processorId, oldest.getVersion(), oldest.getId()), oldest);
        deployment.removeBuilds(0);
      }
    }
    state.setHeader(state.getHeader().toBuilder().setDeployments(deployments).build());
  }

  private static int getNumber(
      PartitionState state,
      List<ProcessorBuild> builds,
      String processorId,
      int version,
      long buildId) {
    for (int index = builds.size() - 1; index >= 0; index--) {
      if (builds.get(index).getId() == buildId && builds.get(index).getVersion() == version) {
        return builds.get(index).getNumber();
      }
    }
    if (buildId == 0 || builds.size() < MAX_BUILD_COUNT) {
      return 0;
    }
    ProcessorBuild former =
        state.store.get(createKey(processorId, version, buildId), ProcessorBuild.parser());
    return former == null ? 0 : former.getNumber();
  }

  private static Key createKey(String processorId, int version, long buildId) {
    return new StreamKeys(processorId)
        .createKey(Table.FORMER_BUILDS, Integer.toString(version), Long.toString(buildId));
  }
}
