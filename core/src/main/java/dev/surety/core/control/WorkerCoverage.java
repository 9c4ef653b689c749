package dev.surety.core.control;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Which nodes have a worker for which processors. A leader dispatches only to its own node's. */
final class WorkerCoverage {
  private final Map<String, Set<String>> processorIdsByNode = new HashMap<>();
  private final Set<String> connectedProcessorIds = new HashSet<>();

  WorkerCoverage(ClusterConfiguration configuration, ObservedStatus observed) {
    Map<String, Integer> versions = new HashMap<>();
    configuration
        .getProcessorsList()
        .forEach(each -> versions.put(each.getId(), each.getVersion()));
    configuration.getRemovedProcessorIdsList().forEach(versions::remove);
    observed.nodes().forEach((id, node) -> processorIdsByNode.put(id, listIds(node, versions)));
    processorIdsByNode.values().forEach(connectedProcessorIds::addAll);
  }

  /** Returns the processors whose registered version has a worker only at other nodes. */
  SortedSet<String> listMissingProcessorIds(String nodeId) {
    SortedSet<String> ids = new TreeSet<>(connectedProcessorIds);
    ids.removeAll(processorIdsByNode.getOrDefault(nodeId, connectedProcessorIds));
    return ids;
  }

  private static Set<String> listIds(NodeStatus node, Map<String, Integer> versions) {
    Set<String> ids = new HashSet<>();
    for (WorkerStatus worker : node.getWorkersList()) {
      for (ProcessorDefinition processor : worker.getProcessorsList()) {
        Integer version = versions.get(processor.getId());
        if (!worker.getDraining() && version != null && processor.getVersion() >= version) {
          ids.add(processor.getId());
        }
      }
    }
    return ids;
  }
}
