package dev.surety.core.replay;

import dev.surety.core.state.CommandResult;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.Key;
import dev.surety.protocol.Commit;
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

  /** Leaves numbers free for all builds of a configuration. */
  private static final int NUMBER_STEP = 16;

  private Builds() {}

  /**
   * @param buildId 0 if the worker reports none
   */
  public static CodeRevision getRevision(
      PartitionState state, String processorId, int version, long buildId) {
    List<ProcessorBuild> builds = state.getDeployment(processorId).getBuildsList();
    return new CodeRevision(version, getNumber(state, builds, processorId, version, buildId));
  }

  public static CodeRevision getRevision(PartitionState state, Commit commit) {
    return getRevision(
        state,
        commit.getCondition().getProcessorId(),
        commit.getProcessorVersion(),
        commit.getBuildId());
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

  public static CommandResult applyBuilds(PartitionState state, RecordBuilds command) {
    for (ConnectedBuild build : command.getBuildsList()) {
      if (getNumber(state, build) == 0) {
        insertBuild(state, build, Integer.MAX_VALUE);
      }
    }
    return CommandResult.APPLIED;
  }

  /**
   * Numbers the new builds of a configuration. A worker can reach the leader before that, so a
   * missed build precedes the later ones of its version that only their workers have reported.
   * Those follow it in {@code recorded}, or are not in it yet and have started later. Other known
   * builds keep their rank, since a configuration lists an old one again if it returns.
   *
   * @param previous the builds of the previous configuration
   */
  public static void addRecordedBuilds(
      PartitionState state, List<ConnectedBuild> previous, List<ConnectedBuild> recorded) {
    for (int index = 0; index < recorded.size(); index++) {
      ConnectedBuild build = recorded.get(index);
      if (getNumber(state, build) == 0) {
        int lastPreviousNumber = getLastNumber(state, previous, build);
        List<ConnectedBuild> earlierBuilds =
            recorded.subList(0, index).stream()
                .filter(each -> each.getVersion() == build.getVersion())
                .toList();
        int lastEarlierNumber = getLastNumber(state, earlierBuilds, build);
        List<Integer> laterNumbers =
            listNumbers(state, recorded.subList(index + 1, recorded.size()), build);
        int successorNumber =
            state.getDeployment(build.getProcessorId()).getBuildsList().stream()
                .filter(each -> each.getVersion() == build.getVersion())
                .filter(
                    each ->
                        laterNumbers.contains(each.getNumber())
                            || (each.getNumber() > lastEarlierNumber
                                && each.getStartedAtMs() > build.getStartedAtMs()))
                .mapToInt(ProcessorBuild::getNumber)
                .filter(number -> number > lastPreviousNumber)
                .min()
                .orElse(Integer.MAX_VALUE);
        insertBuild(state, build, successorNumber);
      }
    }
  }

  private static int getLastNumber(
      PartitionState state, List<ConnectedBuild> builds, ConnectedBuild build) {
    return listNumbers(state, builds, build).stream().reduce(0, Math::max);
  }

  /** Returns the numbers of those {@code builds} that have the processor of {@code build}. */
  private static List<Integer> listNumbers(
      PartitionState state, List<ConnectedBuild> builds, ConnectedBuild build) {
    return builds.stream()
        .filter(each -> each.getProcessorId().equals(build.getProcessorId()))
        .map(each -> getNumber(state, each))
        .toList();
  }

  /** Appends {@code build} unless a number just below {@code successorNumber} is free. */
  private static void insertBuild(PartitionState state, ConnectedBuild build, int successorNumber) {
    String processorId = build.getProcessorId();
    Deployments.Builder deployments = state.getDeployments().toBuilder();
    ProcessorDeployment.Builder deployment =
        deployments.getProcessorsBuilder(state.getProcessorIndex(processorId));
    List<ProcessorBuild> builds = deployment.getBuildsList();
    int index = (int) builds.stream().filter(each -> each.getNumber() < successorNumber).count();
    int number = index == 0 ? 1 : builds.get(index - 1).getNumber() + 1;
    if (index == builds.size()
        || number == successorNumber
        || (index == 0 && builds.size() == MAX_BUILD_COUNT)) {
      index = builds.size();
      number = NUMBER_STEP + (builds.isEmpty() ? 0 : builds.getLast().getNumber());
    }
    deployment.addBuilds(
        index,
        ProcessorBuild.newBuilder()
            .setVersion(build.getVersion())
            .setId(build.getBuildId())
            .setNumber(number)
            .setStartedAtMs(build.getStartedAtMs()));
    if (deployment.getBuildsCount() > MAX_BUILD_COUNT) {
      ProcessorBuild oldest = deployment.getBuilds(0);
      state.store.put(createKey(processorId, oldest.getVersion(), oldest.getId()), oldest);
      deployment.removeBuilds(0);
    }
    state.setHeader(state.getHeader().toBuilder().setDeployments(deployments).build());
  }

  private static int getNumber(PartitionState state, ConnectedBuild build) {
    return getRevision(state, build.getProcessorId(), build.getVersion(), build.getBuildId())
        .buildNumber();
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
