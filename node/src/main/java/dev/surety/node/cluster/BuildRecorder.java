package dev.surety.node.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.core.processor.Builds;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerHello;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records the builds of this node's workers in the configuration, for the partitions that miss
 * them. No worker waits for that, so a new build runs without the metadata group.
 */
public final class BuildRecorder {
  private final MetadataClient metadata;

  /** For each unrecorded build, when its first worker started. */
  private final Map<ConnectedBuild, Long> startTimesMs = new ConcurrentHashMap<>();

  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  public BuildRecorder(MetadataClient metadata) {
    this.metadata = metadata;
  }

  /** Any thread may call it. */
  public void addBuilds(WorkerHello hello) {
    for (ProcessorDefinition processor : hello.getProcessorsList()) {
      ConnectedBuild build =
          ConnectedBuild.newBuilder()
              .setProcessorId(processor.getId())
              .setVersion(processor.getVersion())
              .setBuildId(hello.getBuildIdsOrDefault(processor.getId(), 0))
              .build();
      if (build.getBuildId() != 0) {
        startTimesMs.merge(build, hello.getStartedAtMs(), Math::min);
      }
    }
  }

  /** The supervisor thread calls it periodically. */
  public void recordBuilds(ClusterConfiguration configuration) {
    if (startTimesMs.isEmpty()
        || !submission.isDone()
        || FeatureVersions.getCommitted(configuration) < FeatureVersions.SECOND) {
      return;
    }
    Map<ConnectedBuild, Long> submitted = Map.copyOf(startTimesMs);
    submission =
        metadata
            .submitUnlessApplied(
                RegistrationPolicy.createBuildRecord(Builds.sortByStartTime(submitted)))
            .thenAccept(
                response -> {
                  if (response.hasMetadata()) {
                    submitted.keySet().forEach(startTimesMs::remove);
                  }
                });
  }
}
