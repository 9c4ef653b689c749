package dev.surety.node.cluster;

import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProcessorDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link RegistrationPolicy} on the metadata leader's supervisor thread. */
public final class RegistrationUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(RegistrationUpdater.class);

  private final String nodeId;
  private final ClusterView view;
  private final MetadataClient metadata;
  private final RegistrationPolicy policy = new RegistrationPolicy();
  private CompletableFuture<?> submission = CompletableFuture.completedFuture(null);

  public RegistrationUpdater(String nodeId, ClusterView view, MetadataClient metadata) {
    this.nodeId = nodeId;
    this.view = view;
    this.metadata = metadata;
  }

  public void updateRegistrations(ClusterMetadata current, long nowNs) {
    boolean decides = nodeId.equals(metadata.getLeaderId());
    MetadataCommand command =
        policy.chooseRegistration(
            current.getConfiguration(),
            decides ? listConnectedProcessors(view, current) : List.of(),
            nowNs);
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

  static List<ProcessorDefinition> listConnectedProcessors(
      ClusterView view, ClusterMetadata current) {

    Map<String, Integer> versions = new HashMap<>();
    current
        .getConfiguration()
        .getProcessorsList()
        .forEach(each -> versions.put(each.getId(), each.getVersion()));
    List<ProcessorDefinition> connected = new ArrayList<>();
    for (NodeStatus node : view.listReachable()) {
      node.getWorkersList().stream()
          .filter(worker -> !worker.getDraining())
          .forEach(worker -> connected.addAll(worker.getProcessorsList()));
      // A higher version registers itself, and its worker may still be refused.
      node.getRegisteringProcessorsList().stream()
          .filter(each -> each.getVersion() <= versions.getOrDefault(each.getId(), -1))
          .forEach(connected::add);
    }
    return connected;
  }
}
