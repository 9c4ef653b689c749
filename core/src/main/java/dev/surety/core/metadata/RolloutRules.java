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
 * <p>Until the rollout ends, only a rollback or its undo changes the registered version, and no
 * other new version gets events. Only a new rollout lifts the bar on an aborted version.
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
    ProcessorDefinition registered = requireProcessor(configuration, id);
    Rollout rollout = Rollouts.findRollout(configuration, id);
    if (rollout != null) {
      removeRollout(configuration, id);
      configuration.addPromotedRollouts(rollout);
    } else if (findCurrentPromotion(configuration, registered) == null) {
      throw MetadataRules.createConflict("Processor '" + id + "' has no rollout");
    }
  }

  /** A repeat succeeds, because only a reply says that every partition has barred the version. */
  static void abortRollout(ClusterConfiguration.Builder configuration, String id) {
    ProcessorDefinition registered = requireProcessor(configuration, id);
    Rollout rollout = Rollouts.findRollout(configuration, id);
    Rollout promoted = findCurrentPromotion(configuration, registered);
    if (rollout != null) {
      removeRollout(configuration, id);
      configuration.addAbortedRollouts(
          checksRepeats(configuration)
              ? rollout.toBuilder().setRegisteredVersion(registered.getVersion()).build()
              : rollout);
      if (configuration.getAbortedRolloutsCount() > MAX_ABORTED_COUNT) {
        configuration.removeAbortedRollouts(0);
      }
    } else if (promoted != null) {
      throw MetadataRules.createConflict(
          "Version %d of processor '%s' is already promoted. To roll it back, stop its workers"
              .formatted(promoted.getVersion(), id));
    } else if (Rollouts.listBarredVersions(configuration, id).isEmpty()) {
      throw MetadataRules.createConflict("Processor '" + id + "' has no rollout");
    } else if (checksRepeats(configuration) && !isRepeatedAbort(configuration, registered)) {
      throw MetadataRules.createConflict(
          "Processor '%s' has no rollout, and version %d takes every stream. To stop it, pause the processor"
              .formatted(id, registered.getVersion()));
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

  /** Whether no higher version was registered since the processor's last abort. */
  private static boolean isRepeatedAbort(
      ClusterConfiguration.Builder configuration, ProcessorDefinition registered) {
    Rollout aborted = Rollouts.findLastAbort(configuration, registered.getId());
    return aborted != null
        && registered.getVersion()
            <= (aborted.hasRegisteredVersion()
                ? aborted.getRegisteredVersion()
                : aborted.getVersion());
  }

  /** Returns null also if a higher version has replaced the promoted one. */
  private static @Nullable Rollout findCurrentPromotion(
      ClusterConfiguration.Builder configuration, ProcessorDefinition registered) {
    Rollout promoted = findPromoted(configuration, registered.getId());
    return promoted != null
            && checksRepeats(configuration)
            && promoted.getVersion() < registered.getVersion()
        ? null
        : promoted;
  }

  private static boolean checksRepeats(ClusterConfiguration.Builder configuration) {
    return Rule.ROLLOUT_CHECKS.holdsAt(configuration.getFeatureVersion());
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
