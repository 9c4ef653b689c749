package dev.surety.core.replay;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ConnectedBuild;
import java.util.List;

/** The metadata group's list of builds, to which only release 0.3.0 adds. */
public final class BuildLists {
  /** For each processor. Partitions keep the older ones. */
  private static final int MAX_BUILD_COUNT = 8;

  private BuildLists() {}

  /** A partition without a quorum can also miss a build, and would count its return as new. */
  public static void recordBuild(ClusterConfiguration.Builder configuration, ConnectedBuild build) {
    String id = build.getProcessorId();
    List<ConnectedBuild> earlierBuilds =
        configuration.getBuildsList().stream()
            .filter(each -> each.getProcessorId().equals(id))
            .toList();
    if (earlierBuilds.stream()
            .anyMatch(
                each ->
                    each.getVersion() == build.getVersion()
                        && each.getBuildId() == build.getBuildId())
        || configuration.getProcessorsList().stream().noneMatch(each -> each.getId().equals(id))) {
      return;
    }
    if (earlierBuilds.size() >= MAX_BUILD_COUNT) {
      configuration.removeBuilds(configuration.getBuildsList().indexOf(earlierBuilds.getFirst()));
    }
    configuration.addBuilds(build);
  }
}
