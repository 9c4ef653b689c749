package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One partition has no quorum, and has not committed the registration of version 2. */
class RegistrationUpdaterTest {
  private final NodeStatus.Builder status =
      NodeStatus.newBuilder().setNodeId("node").setReachable(true);

  @Test
  void rollbackDoesNotWaitForThePartition() {
    status.addWorkers(WorkerStatus.newBuilder().addProcessors(createVersion(0)));
    status.addRegisteringProcessors(createVersion(1));

    assertThat(listVersions(FeatureVersions.SECOND)).containsExactly(0, 1);
  }

  @Test
  void waitingWorkerKeepsItsVersionRegisteredAndRegistersNoOther() {
    status.addRegisteringProcessors(createVersion(2));
    status.addRegisteringProcessors(createVersion(3));
    status.addRegisteringProcessors(createVersion(1).toBuilder().setId("unregistered"));

    assertThat(listVersions(FeatureVersions.SECOND)).containsExactly(2);
  }

  private List<Integer> listVersions(int featureVersion) {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder().setProcessorsVersion(7);
    metadata.addPartitionsBuilder();
    metadata
        .getConfigurationBuilder()
        .setFeatureVersion(featureVersion)
        .addProcessors(createVersion(2));
    var view = new ClusterView("node", id -> true);
    view.recordStatus(status.build());
    return RegistrationUpdater.listConnectedProcessors(view, metadata.build()).stream()
        .map(ProcessorDefinition::getVersion)
        .toList();
  }

  private static ProcessorDefinition createVersion(int version) {
    return ProcessorDefinition.newBuilder().setId("billing").setVersion(version).build();
  }
}
