package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RegisterProcessors;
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
          .thenComparing(processor -> String.join(",", processor.getEventTypesList()));

  private record Rollback(ProcessorDefinition registered, ProcessorDefinition successor) {}

  private Map<Rollback, Long> startTimesNs = Map.of();

  /** Returns the command for the processors of a worker that connects. */
  public static MetadataCommand createRegistration(List<ProcessorDefinition> processors) {
    return createCommand(RegisterProcessors.newBuilder().addAllProcessors(processors));
  }

  /** Returns the command for builds whose workers have connected. It needs feature version 2. */
  public static MetadataCommand createBuildRecord(List<ConnectedBuild> builds) {
    return createCommand(RegisterProcessors.newBuilder().addAllBuilds(builds)).toBuilder()
        .setFeatureVersion(FeatureVersions.SECOND)
        .build();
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
      if (registered == null || !Declarations.areConflicting(registered, processor)) {
        successors.merge(processor.getId(), processor, BinaryOperator.maxBy(PRECEDENCE));
      }
    }
    configuration.getRemovedProcessorIdsList().forEach(successors::remove);
    RegisterProcessors.Builder command = RegisterProcessors.newBuilder();
    Map<Rollback, Long> currentStartTimesNs = new HashMap<>();
    for (ProcessorDefinition successor : successors.values()) {
      ProcessorDefinition registered = registrations.get(successor.getId());
      if (registered == null || successor.getVersion() > registered.getVersion()) {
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
