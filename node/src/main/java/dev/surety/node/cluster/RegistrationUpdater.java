package dev.surety.node.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link RegistrationPolicy} on the metadata leader's supervisor thread. */
final class RegistrationUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(RegistrationUpdater.class);

  private final String nodeId;
  private final ClusterView view;
  private final MetadataClient metadata;
  private final RegistrationPolicy policy = new RegistrationPolicy();
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  RegistrationUpdater(String nodeId, ClusterView view, MetadataClient metadata) {
    this.nodeId = nodeId;
    this.view = view;
    this.metadata = metadata;
  }

  void updateRegistrations(ClusterMetadata current, long nowNs) {
    // No status lists a worker that still waits for the barrier of its registration.
    boolean decides =
        nodeId.equals(metadata.getLeaderId()) && ProcessorRegistrar.hasBarrier(view, current);
    MetadataCommand command =
        policy.chooseRegistration(
            current.getConfiguration(), decides ? listConnectedProcessors() : List.of(), nowNs);
    if (command == null || !submission.isDone()) {
      return;
    }
    for (ProcessorDefinition processor : command.getRegisterProcessors().getProcessorsList()) {
      LOG.atInfo()
          .addKeyValue("processor", processor.getId())
          .addKeyValue("version", processor.getVersion())
          .log("Registering the highest version that has a worker");
    }
    submission = metadata.submitCommand(command);
  }

  private List<ProcessorDefinition> listConnectedProcessors() {
    return view.listReachable().stream()
        .flatMap(node -> node.getWorkersList().stream())
        .filter(worker -> !worker.getDraining())
        .flatMap(worker -> worker.getProcessorsList().stream())
        .toList();
  }
}
