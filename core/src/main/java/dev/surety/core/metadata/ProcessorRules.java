package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RegisterProcessors;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StartPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Registrations of processors. */
final class ProcessorRules {
  private static final int MAX_PROCESSOR_COUNT = 1000;
  private static final int MAX_DEFINITION_BYTES = 16 << 10;

  /** For each processor. Partitions keep the older ones. */
  private static final int MAX_BUILD_COUNT = 8;

  private ProcessorRules() {}

  static void registerProcessors(
      ClusterMetadata.Builder state, RegisterProcessors command, int featureVersion) {
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    for (ProcessorDefinition processor : command.getProcessorsList()) {
      validateDefinition(processor);
      if (configuration.getRemovedProcessorIdsList().contains(processor.getId())) {
        continue; // The worker's other processors still run.
      }
      int index =
          MetadataRules.findIndex(
              configuration.getProcessorsList(), ProcessorDefinition::getId, processor.getId());
      if (index >= 0) {
        ProcessorDefinition previous = configuration.getProcessors(index);
        ProcessorDefinition next = chooseDefinition(previous, processor, command);
        configuration.setProcessors(index, next);
        if (Rule.ROLLED_BACK_TYPES.holdsAt(featureVersion)) {
          updateRolledBackProcessors(configuration, previous, next);
        }
      } else if (configuration.getProcessorsCount() < MAX_PROCESSOR_COUNT) {
        configuration.addProcessors(processor);
      } else {
        throw new InvalidInputException(
            ErrorCode.ERROR_CODE_TOO_LARGE,
            "A cluster has at most " + MAX_PROCESSOR_COUNT + " processors");
      }
    }
    if (Rule.BUILD_ORDER.holdsAt(featureVersion)) {
      command.getBuildsList().forEach(build -> recordBuild(configuration, build));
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

  /** A partition without a quorum can also miss a build, and would count its return as new. */
  private static void recordBuild(
      ClusterConfiguration.Builder configuration, ConnectedBuild build) {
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

  private static void validateDefinition(ProcessorDefinition processor) {
    InputValidator.validateName("processor id", processor.getId());
    StartPosition position = processor.getStartPosition();
    if (position != StartPosition.START_POSITION_EARLIEST
        && position != StartPosition.START_POSITION_LATEST) {
      throw createRefusal(processor, "must declare whether it starts at earliest or latest");
    }
    if (processor.getSerializedSize() > MAX_DEFINITION_BYTES) {
      throw createRefusal(processor, "has more than " + MAX_DEFINITION_BYTES + " bytes of types");
    }
  }

  private static ProcessorDefinition chooseDefinition(
      ProcessorDefinition registered, ProcessorDefinition offered, RegisterProcessors command) {
    if (offered.getStartPosition() != registered.getStartPosition()) {
      throw createRefusal(
          offered,
          "is registered with %s, which cannot change; use a new id"
              .formatted(registered.getStartPosition()));
    }
    if (offered.getVersion() < registered.getVersion()) {
      return command.getRolledBackList().contains(registered) ? offered : registered;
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

  private static InvalidInputException createRefusal(ProcessorDefinition processor, String cause) {
    return new InvalidInputException("Processor '" + processor.getId() + "' " + cause);
  }
}
