package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rollout;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import org.jspecify.annotations.Nullable;

/**
 * Starts, changes and ends the rollout of one version to a share of a processor's streams.
 *
 * <p>Until the rollout ends, the registered version does not change, and no other new version gets
 * events. Only a new rollout lifts the bar on an aborted version.
 */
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
    requireProcessor(configuration, id);
    Rollout rollout = Rollouts.findRollout(configuration, id);
    if (rollout != null) {
      removeRollout(configuration, id);
      configuration.addPromotedRollouts(rollout);
    } else if (findPromoted(configuration, id) == null) {
      throw MetadataRules.createConflict("Processor '" + id + "' has no rollout");
    }
  }

  /** A repeat succeeds, because only a reply says that every partition has barred the version. */
  static void abortRollout(ClusterConfiguration.Builder configuration, String id) {
    requireProcessor(configuration, id);
    Rollout rollout = Rollouts.findRollout(configuration, id);
    Rollout promoted = findPromoted(configuration, id);
    if (rollout != null) {
      removeRollout(configuration, id);
      configuration.addAbortedRollouts(rollout);
      if (configuration.getAbortedRolloutsCount() > MAX_ABORTED_COUNT) {
        configuration.removeAbortedRollouts(0);
      }
    } else if (promoted != null) {
      throw MetadataRules.createConflict(
          "Version %d of processor '%s' is already promoted. To roll it back, stop its workers"
              .formatted(promoted.getVersion(), id));
    } else if (Rollouts.listBarredVersions(configuration, id).isEmpty()) {
      throw MetadataRules.createConflict("Processor '" + id + "' has no rollout");
    }
  }

  /** Also clears an earlier promotion. */
  static void removeRollout(ClusterConfiguration.Builder configuration, String id) {
    Rollout rollout = Rollouts.findRollout(configuration, id);
    if (rollout != null) {
      configuration.removeRollouts(configuration.getRolloutsList().indexOf(rollout));
    }
    Rollout promoted = findPromoted(configuration, id);
    if (promoted != null) {
      configuration.removePromotedRollouts(
          configuration.getPromotedRolloutsList().indexOf(promoted));
    }
  }

  private static @Nullable Rollout findPromoted(
      ClusterConfiguration.Builder configuration, String id) {
    return configuration.getPromotedRolloutsList().stream()
        .filter(each -> each.getProcessorId().equals(id))
        .findFirst()
        .orElse(null);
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
