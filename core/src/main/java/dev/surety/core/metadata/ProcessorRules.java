package dev.surety.core.metadata;

import dev.surety.core.replay.BuildLists;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterConfigurationOrBuilder;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RegisterProcessors;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StartPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Registrations of processors. */
final class ProcessorRules {
  static final int MAX_PROCESSOR_COUNT = 1000;
  private static final int MAX_DEFINITION_BYTES = 16 << 10;

  private ProcessorRules() {}

  static void registerProcessors(
      ClusterMetadata.Builder state, RegisterProcessors command, int featureVersion) {
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    for (ProcessorDefinition processor : command.getProcessorsList()) {
      validateDefinition(processor);
      if (configuration.getRemovedProcessorIdsList().contains(processor.getId())
          || DeployConfirmation.preventsRegistration(configuration, processor)) {
        continue; // The worker's other processors still run.
      }
      int index =
          MetadataRules.findIndex(
              configuration.getProcessorsList(), ProcessorDefinition::getId, processor.getId());
      if (index >= 0) {
        ProcessorDefinition previous = configuration.getProcessors(index);
        ProcessorDefinition next = chooseDefinition(configuration, previous, processor, command);
        configuration.setProcessors(index, next);
        if (Rule.ROLLED_BACK_TYPES.holdsAt(featureVersion) || hasDeclarations(configuration)) {
          updateRolledBackProcessors(configuration, previous, next);
        }
      } else if (configuration.getProcessorsCount() < MAX_PROCESSOR_COUNT) {
        configuration.addProcessors(processor);
        DeployConfirmation.recordRegistration(configuration, processor.getId());
      } else {
        throw new InvalidInputException(
            ErrorCode.ERROR_CODE_TOO_LARGE,
            "A cluster has at most " + MAX_PROCESSOR_COUNT + " processors");
      }
    }
    if (Rule.BUILD_ORDER.holdsAt(featureVersion)) {
      command.getBuildsList().forEach(build -> BuildLists.recordBuild(configuration, build));
    }
  }

  static void setPaused(ClusterMetadata.Builder state, String id, boolean paused) {
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    MetadataRules.requireIndex(
        configuration.getProcessorsList(), ProcessorDefinition::getId, id, "processor");
    if (configuration.getRemovedProcessorIdsList().contains(id)) {
      throw MetadataRules.createConflict("Processor '" + id + "' was removed");
    }
    Set<String> ids = new HashSet<>(configuration.getPausedProcessorIdsList());
    if (paused) {
      ids.add(id);
    } else {
      ids.remove(id);
    }
    configuration
        .clearPausedProcessorIds()
        .addAllPausedProcessorIds(ids.stream().sorted().toList());
  }

  static void removeProcessor(ClusterMetadata.Builder state, String id) {
    if (!state.getConfiguration().getRemovedProcessorIdsList().contains(id)) {
      setPaused(state, id, false);
      RolloutRules.removeRollout(state.getConfigurationBuilder(), id);
      state.getConfigurationBuilder().addRemovedProcessorIds(id);
    }
  }

  /** A partition without a quorum can miss both a registration and its rollback. */
  private static void updateRolledBackProcessors(
      ClusterConfiguration.Builder configuration,
      ProcessorDefinition previous,
      ProcessorDefinition next) {
    List<ProcessorDefinition> rolledBack =
        Stream.concat(configuration.getRolledBackProcessorsList().stream(), Stream.of(previous))
            .filter(
                each -> !each.getId().equals(next.getId()) || each.getVersion() > next.getVersion())
            .toList();
    configuration.clearRolledBackProcessors().addAllRolledBackProcessors(rolledBack);
  }

  private static void validateDefinition(ProcessorDefinition processor) {
    InputValidator.validateName("processor id", processor.getId());
    StartPosition position = processor.getStartPosition();
    if (position != StartPosition.START_POSITION_EARLIEST
        && position != StartPosition.START_POSITION_LATEST) {
      throw createRefusal(processor, "must declare whether it starts at earliest or latest");
    }
    if (processor.getSerializedSize() > MAX_DEFINITION_BYTES) {
      throw createRefusal(
          processor, "has more than " + MAX_DEFINITION_BYTES + " bytes of types and timer names");
    }
  }

  private static ProcessorDefinition chooseDefinition(
      ClusterConfigurationOrBuilder configuration,
      ProcessorDefinition registered,
      ProcessorDefinition offered,
      RegisterProcessors command) {
    if (offered.getStartPosition() != registered.getStartPosition()) {
      throw createRefusal(
          offered,
          "is registered with %s, which cannot change; use a new id"
              .formatted(registered.getStartPosition()));
    }
    if (Rollouts.preventsRegistration(configuration, registered, offered)) {
      return registered;
    }
    if (offered.getVersion() < registered.getVersion()) {
      return command.getRolledBackList().contains(registered) ? offered : registered;
    }
    if (offered.getVersion() == registered.getVersion() && hasDeclarations(configuration)) {
      if (Declarations.areConflicting(registered, offered)) {
        throw createRefusal(
            offered,
            "is registered in version %d with other event types, another state version, other timerNames or another onStateVersionChange; raise its version"
                .formatted(registered.getVersion()));
      }
      return Declarations.addOptionalFields(registered, offered);
    }
    String refusal = RegistrationPolicy.findStateVersionRefusal(configuration, registered, offered);
    if (refusal != null) {
      throw new InvalidInputException(refusal);
    }
    if (offered.getVersion() == registered.getVersion() && !offered.equals(registered)) {
      throw createRefusal(
          offered,
          "is registered in version %d with other event types or another state version; raise its version"
              .formatted(registered.getVersion()));
    }
    if (offered.getStateVersion() < registered.getStateVersion()
        && !command.getAllowLowerStateVersion()) {
      throw createRefusal(
          offered,
          "has state version %d, but %d is registered and it cannot decrease"
              .formatted(offered.getStateVersion(), registered.getStateVersion()));
    }
    return offered;
  }

  private static boolean hasDeclarations(ClusterConfigurationOrBuilder configuration) {
    return Rule.DECLARED_STATE_CHANGES.holdsAt(configuration.getFeatureVersion());
  }

  private static InvalidInputException createRefusal(ProcessorDefinition processor, String cause) {
    return new InvalidInputException("Processor '" + processor.getId() + "' " + cause);
  }
}
