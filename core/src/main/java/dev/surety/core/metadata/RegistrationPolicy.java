package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterConfigurationOrBuilder;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RegisterProcessors;
import dev.surety.protocol.Rollouts;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StateChange;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps each processor's registration at the highest version that has a worker in the cluster. */
public final class RegistrationPolicy {
  /**
   * How long a lower version must be the highest connected one before it is registered. Workers
   * reconnect in any order, and a premature rollback would pass over the newer code's events.
   */
  public static final Duration ROLLBACK_DELAY = Duration.ofSeconds(5);

  /** Breaks ties too, so that the choice does not depend on the order of the workers. */
  private static final Comparator<ProcessorDefinition> PRECEDENCE =
      Comparator.comparingInt(ProcessorDefinition::getVersion)
          .thenComparingInt(ProcessorDefinition::getStateVersion)
          .thenComparing(processor -> String.join(",", processor.getEventTypesList()))
          .thenComparingInt(ProcessorDefinition::getOnStateVersionChangeValue)
          .thenComparing(processor -> String.join(",", processor.getTimerNamesList()));

  private record Rollback(ProcessorDefinition registered, ProcessorDefinition successor) {}

  private Map<Rollback, Long> startTimesNs = Map.of();

  /** Returns the command for the processors of a worker that connects. */
  public static MetadataCommand createRegistration(List<ProcessorDefinition> processors) {
    return createCommand(RegisterProcessors.newBuilder().addAllProcessors(processors));
  }

  /**
   * Returns why the state version of {@code offered} bars it from replacing {@code registered}, or
   * null. A state version that was rolled back may return, because streams wait for it.
   */
  public static @Nullable String findStateVersionRefusal(
      ClusterConfigurationOrBuilder configuration,
      ProcessorDefinition registered,
      ProcessorDefinition offered) {
    if (!Rule.DECLARED_STATE_CHANGES.holdsAt(configuration.getFeatureVersion())
        || offered.getOnStateVersionChange() != StateChange.STATE_CHANGE_UNDECLARED
        || offered.getVersion() <= registered.getVersion()
        || offered.getStateVersion() <= registered.getStateVersion()
        || configuration.getRolledBackProcessorsList().stream()
            .anyMatch(
                each ->
                    each.getId().equals(offered.getId())
                        && each.getStateVersion() >= offered.getStateVersion())) {
      return null;
    }
    return ("Processor '%s' raises stateVersion from %d to %d without onStateVersionChange. Declare"
            + " MIGRATE to convert each state with migrateState, or REBUILD if the state depends"
            + " only on the stream's events")
        .formatted(offered.getId(), registered.getStateVersion(), offered.getStateVersion());
  }

  /**
   * Returns the registration that is due, or null. Call it periodically.
   *
   * @param connected the processors of all workers that are not draining, on any node
   */
  public @Nullable MetadataCommand chooseRegistration(
      ClusterConfiguration configuration, List<ProcessorDefinition> connected, long nowNs) {
    Map<String, ProcessorDefinition> registrations = new HashMap<>();
    configuration.getProcessorsList().forEach(each -> registrations.put(each.getId(), each));
    Map<String, ProcessorDefinition> successors = new TreeMap<>();
    for (ProcessorDefinition processor : connected.stream().distinct().toList()) {
      ProcessorDefinition registered = registrations.get(processor.getId());
      if (registered == null
          ? !DeployConfirmation.preventsRegistration(configuration, processor)
          : (!Declarations.areConflicting(registered, processor)
              && !Rollouts.preventsRegistration(configuration, registered, processor)
              && findStateVersionRefusal(configuration, registered, processor) == null)) {
        successors.merge(processor.getId(), processor, BinaryOperator.maxBy(PRECEDENCE));
      }
    }
    configuration.getRemovedProcessorIdsList().forEach(successors::remove);
    RegisterProcessors.Builder command = RegisterProcessors.newBuilder();
    Map<Rollback, Long> currentStartTimesNs = new HashMap<>();
    for (ProcessorDefinition successor : successors.values()) {
      ProcessorDefinition registered = registrations.get(successor.getId());
      if (registered == null
          || successor.getVersion() > registered.getVersion()
          || (successor.getVersion() == registered.getVersion()
              && !Declarations.addOptionalFields(registered, successor).equals(registered))) {
        command.addProcessors(successor);
      } else if (successor.getVersion() < registered.getVersion()) {
        var rollback = new Rollback(registered, successor);
        long startNs = startTimesNs.getOrDefault(rollback, nowNs);
        if (nowNs - startNs >= ROLLBACK_DELAY.toNanos()) {
          command.addProcessors(successor).addRolledBack(registered);
        } else {
          currentStartTimesNs.put(rollback, startNs);
        }
      }
    }
    startTimesNs = currentStartTimesNs;
    return command.getProcessorsCount() == 0 ? null : createCommand(command);
  }

  private static MetadataCommand createCommand(RegisterProcessors.Builder registration) {
    return MetadataCommand.newBuilder()
        .setRegisterProcessors(registration.setAllowLowerStateVersion(true))
        .build();
  }
}
