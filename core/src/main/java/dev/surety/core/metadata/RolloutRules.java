package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;

/** Starts, changes and ends the rollout of one version to a share of a processor's streams. */
final class RolloutRules {
  /** Of all processors together. The oldest is dropped. */
  private static final int MAX_ABORTED_COUNT = 1000;

  private RolloutRules() {}

  static void setRollout(ClusterConfiguration.Builder configuration, Rollout command) {
    String id = command.getProcessorId();
    ProcessorDefinition registered = requireProcessor(configuration, id);
    if (command.getPercent() < 0 || command.getPercent() > 100) {
      throw new InvalidInputException("percent: expected 0 to 100, actual " + command.getPercent());
    }
    if (command.getVersion() <= registered.getVersion()) {
      throw MetadataRules.createConflict(
          "version: expected more than the registered %d, actual %d. Start the rollout before the new workers"
              .formatted(registered.getVersion(), command.getVersion()));
    }
    Rollout current = Rollouts.findRollout(configuration, id);
    if (current != null && current.getVersion() != command.getVersion()) {
      throw MetadataRules.createConflict(
          "Processor '%s' has a rollout of version %d; promote or abort it first"
              .formatted(id, current.getVersion()));
    }
    Rollout next =
        command.toBuilder()
            .setId(current == null ? configuration.getVersion() : current.getId())
            .build();
    if (current == null) {
      configuration.addRollouts(next);
    } else {
      configuration.setRollouts(configuration.getRolloutsList().indexOf(current), next);
    }
    var aborted =
        configuration.getAbortedRolloutsList().stream()
            .filter(
                each -> !each.getProcessorId().equals(id) || each.getVersion() != next.getVersion())
            .toList();
    configuration.clearAbortedRollouts().addAllAbortedRollouts(aborted);
  }

  /** The ordinary rules then register the highest version that has a worker. */
  static void promoteRollout(ClusterConfiguration.Builder configuration, String id) {
    requireRollout(configuration, id);
    removeRollout(configuration, id);
  }

  static void abortRollout(ClusterConfiguration.Builder configuration, String id) {
    configuration.addAbortedRollouts(requireRollout(configuration, id));
    removeRollout(configuration, id);
    if (configuration.getAbortedRolloutsCount() > MAX_ABORTED_COUNT) {
      configuration.removeAbortedRollouts(0);
    }
  }

  static void removeRollout(ClusterConfiguration.Builder configuration, String id) {
    Rollout rollout = Rollouts.findRollout(configuration, id);
    if (rollout != null) {
      configuration.removeRollouts(configuration.getRolloutsList().indexOf(rollout));
    }
  }

  private static Rollout requireRollout(ClusterConfiguration.Builder configuration, String id) {
    requireProcessor(configuration, id);
    Rollout rollout = Rollouts.findRollout(configuration, id);
    if (rollout == null) {
      throw MetadataRules.createConflict("Processor '" + id + "' has no rollout");
    }
    return rollout;
  }

  private static ProcessorDefinition requireProcessor(
      ClusterConfiguration.Builder configuration, String id) {
    if (!Rule.ROLLOUTS.holdsAt(configuration.getFeatureVersion())) {
      throw MetadataRules.createConflict("A rollout needs feature version 3. Upgrade every node");
    }
    int index =
        MetadataRules.requireIndex(
            configuration.getProcessorsList(), ProcessorDefinition::getId, id, "processor");
    if (configuration.getRemovedProcessorIdsList().contains(id)) {
      throw MetadataRules.createConflict("Processor '" + id + "' was removed");
    }
    return configuration.getProcessors(index);
  }
}
