package dev.surety.core.state;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.GenerationRange;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorDeployment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Records what a deploy changes for a whole partition, without touching a stream. Each change
 * starts a generation, and {@link HeadUpdater} applies it to a stream when that is next read.
 */
public final class DeploymentRules {
  private DeploymentRules() {}

  /** A header that only unversioned entries have written is in generation 1. */
  static Deployments loadDeployments(PartitionHeader header) {
    if (header.hasDeployments()) {
      return header.getDeployments();
    }
    Deployments.Builder result = Deployments.newBuilder().setGeneration(1);
    for (ProcessorDefinition processor : header.getConfiguration().getProcessorsList()) {
      result.addProcessorsBuilder().setUnversionedDefinition(processor);
    }
    return result.build();
  }

  /** Requires {@code processors} to start with the ids of {@code oldProcessors}, in their order. */
  public static Deployments applyDefinitions(
      Deployments old,
      List<ProcessorDefinition> oldProcessors,
      List<ProcessorDefinition> processors,
      List<ProcessorDefinition> rolledBackProcessors,
      boolean tracksRolledBackVersions,
      boolean hasDeclaredChanges) {
    long generation = old.getGeneration() + 1;
    Deployments.Builder result = old.toBuilder();
    for (int index = 0; index < processors.size(); index++) {
      ProcessorDefinition processor = processors.get(index);
      if (index >= oldProcessors.size()) {
        result.addProcessorsBuilder().setAbsenceGeneration(generation);
      } else if (!Declarations.areCompatible(oldProcessors.get(index), processor)) {
        recordHandover(
            result.getProcessorsBuilder(index), oldProcessors.get(index), processor, generation);
        recordStateVersion(
            result.getProcessorsBuilder(index),
            oldProcessors.get(index),
            processor,
            hasDeclaredChanges);
      }
      if (tracksRolledBackVersions) {
        recordRolledBackVersions(
            result.getProcessorsBuilder(index),
            index < oldProcessors.size() ? oldProcessors.get(index) : processor,
            processor,
            rolledBackProcessors);
      } else if (index < oldProcessors.size()) {
        recordVersion(result.getProcessorsBuilder(index), oldProcessors.get(index), processor);
      }
      if (hasDeclaredChanges
          && index < oldProcessors.size()
          && hasMissedTypes(
              old.getProcessors(index), result.getProcessors(index), processor, generation)) {
        recordHandover(result.getProcessorsBuilder(index), processor, processor, generation);
      } else if (hasDeclaredChanges
          && index < oldProcessors.size()
          && Declarations.allowsRebuild(processor)
          && !Declarations.allowsRebuild(oldProcessors.get(index))) {
        // A rebuild becomes due. The cursor has to move past the records that the previous code has
        // passed, or a deploy during that rebuild would take them for its backlog.
        result.getProcessorsBuilder(index).setHandoverGeneration(generation);
      }
    }
    return finishChange(old, result);
  }

  /**
   * Records in {@code next} the event types that the change from {@code old} has replaced. A
   * handover during an absence counts even with the same types: it restarts each stream's absence
   * offset, after which only the checkpoint's ranges show which records have waited for a worker.
   */
  public static Deployments recordReplacedTypes(
      Deployments old,
      Deployments next,
      List<ProcessorDefinition> oldProcessors,
      List<ProcessorDefinition> processors) {
    Deployments.Builder result = next.toBuilder();
    for (int index = 0; index < processors.size(); index++) {
      boolean isNew = index >= oldProcessors.size();
      if (!isNew
          && old.getProcessors(index).getInheritedAbsencesCount()
              == next.getProcessors(index).getInheritedAbsencesCount()
          && Declarations.haveSameTypes(oldProcessors.get(index), processors.get(index))
          && old.getProcessors(index)
              .getRolledBackEventTypesList()
              .equals(next.getProcessors(index).getRolledBackEventTypesList())) {
        continue;
      }
      if (!isNew) {
        AddedTypes.recordReplacedTypes(
            result.getProcessorsBuilder(index),
            old.getProcessors(index),
            oldProcessors.get(index),
            next.getGeneration());
      }
      result
          .getProcessorsBuilder(index)
          .setAwaitsFirstWorker(next.getProcessors(index).hasAbsenceGeneration());
    }
    return result.build();
  }

  /**
   * Before feature version 4, nothing has recorded when a type was dropped. So the backlogs at the
   * upgrade count as appended under every type that their processor has declared. Nor has anything
   * recorded which records waited before a handover, so all of them wait for its first worker.
   */
  public static Deployments recordTypesAtUpgrade(
      Deployments old, Deployments next, List<ProcessorDefinition> processors) {
    Deployments.Builder result = next.toBuilder();
    for (int index = 0; index < processors.size(); index++) {
      ProcessorDeployment.Builder deployment = result.getProcessorsBuilder(index);
      if (deployment.getFormerEventTypesCount() > 0
          || isAbsentSinceHandover(next.getProcessors(index))) {
        AddedTypes.recordFormerTypes(
            deployment,
            processors.get(index),
            old.getGeneration() + 1,
            isAbsentSinceHandover(old.getProcessors(index)));
        deployment.setAwaitsFirstWorker(deployment.hasAbsenceGeneration());
      }
    }
    return finishChange(old, result);
  }

  /**
   * Starts a generation when {@code configuration} begins to await a confirmation of deploys, and
   * lets each new processor that an operator has named start there. A further recovery before the
   * confirmation keeps that generation.
   */
  public static Deployments recordRecovery(
      Deployments old, Deployments next, ClusterConfiguration configuration) {
    Deployments.Builder result = next.toBuilder();
    for (int index = old.getProcessorsCount(); index < next.getProcessorsCount(); index++) {
      ProcessorDefinition processor = configuration.getProcessors(index);
      if (!HeadUpdater.startsAtEarliest(processor)
          && configuration.getRecoveredProcessorIdsList().contains(processor.getId())) {
        result.getProcessorsBuilder(index).setStartGeneration(old.getRecoveryGeneration());
      }
    }
    if (!configuration.getAwaitsDeployConfirmation()) {
      result.clearRecoveryGeneration();
    } else if (old.getRecoveryGeneration() == 0) {
      result.setRecoveryGeneration(old.getGeneration() + 1);
    }
    return finishChange(old, result);
  }

  /**
   * Records in {@code deployments} the pauses that begin or end with {@code next}.
   *
   * @param before the deployments of {@code old}
   */
  public static Deployments countPauses(
      Deployments before,
      Deployments deployments,
      ClusterConfiguration old,
      ClusterConfiguration next) {
    Deployments.Builder result = deployments.toBuilder();
    for (int index = 0; index < next.getProcessorsCount(); index++) {
      String id = next.getProcessors(index).getId();
      ProcessorDeployment.Builder deployment = result.getProcessorsBuilder(index);
      if (!next.getPausedProcessorIdsList().contains(id)) {
        deployment.clearPauseGeneration();
      } else if (!old.getPausedProcessorIdsList().contains(id)) {
        deployment
            .setPauseCount(deployment.getPauseCount() + 1)
            .setPauseGeneration(before.getGeneration() + 1);
      }
    }
    return finishChange(before, result);
  }

  /** Ends the absence of each processor that {@code running} can serve, and starts the others'. */
  public static Deployments applyRunningProcessors(
      Deployments old, List<ProcessorDefinition> processors, List<ProcessorDefinition> running) {
    Map<String, ProcessorDefinition> runningById = new HashMap<>();
    running.forEach(processor -> runningById.put(processor.getId(), processor));
    Deployments.Builder result = old.toBuilder();
    for (int index = 0; index < processors.size(); index++) {
      ProcessorDefinition code = runningById.get(processors.get(index).getId());
      ProcessorDeployment.Builder deployment = result.getProcessorsBuilder(index);
      if (code != null && Declarations.areCompatible(code, processors.get(index))) {
        deployment.clearAbsenceGeneration().clearAwaitsFirstWorker();
      } else if (!deployment.hasAbsenceGeneration()) {
        deployment.setAbsenceGeneration(old.getGeneration() + 1);
      }
    }
    return finishChange(old, result);
  }

  /** Whether the change from {@code old} can leave a processor behind on an idle stream. */
  public static boolean affectsIdleStreams(Deployments old, Deployments current) {
    for (int index = 0; index < old.getProcessorsCount(); index++) {
      ProcessorDeployment before = old.getProcessors(index);
      ProcessorDeployment after = current.getProcessors(index);
      if (after.getRebuildGeneration() > before.getRebuildGeneration()
          || after.getInheritedAbsencesCount() > before.getInheritedAbsencesCount()) {
        return true;
      }
    }
    return false;
  }

  /** After a backfill, no stored head is in a generation of an inherited absence. */
  public static Deployments clearInheritedAbsences(Deployments old) {
    Deployments.Builder result = old.toBuilder();
    result.getProcessorsBuilderList().forEach(ProcessorDeployment.Builder::clearInheritedAbsences);
    return result.build();
  }

  private static boolean isAbsentSinceHandover(ProcessorDeployment deployment) {
    return deployment.hasAbsenceGeneration()
        && deployment.getAbsenceGeneration() <= deployment.getHandoverGeneration();
  }

  private static void recordHandover(
      ProcessorDeployment.Builder deployment,
      ProcessorDefinition previous,
      ProcessorDefinition next,
      long generation) {
    if (deployment.hasAbsenceGeneration()) {
      deployment.addInheritedAbsences(
          GenerationRange.newBuilder()
              .setStart(deployment.getAbsenceGeneration())
              .setEnd(generation));
    }
    deployment.setHandoverGeneration(generation).setAbsenceGeneration(generation);

    if (!Declarations.haveSameTypes(previous, next)) {
      Set<String> patterns = new LinkedHashSet<>(deployment.getFormerEventTypesList());
      patterns.addAll(Declarations.getPatterns(previous));
      deployment.clearFormerEventTypes().addAllFormerEventTypes(patterns);
    }
  }

  /**
   * Whether the partition has missed both a version with further types and its rollback, while no
   * code ran. That version would have got the records of the absence, so they become pending.
   */
  private static boolean hasMissedTypes(
      ProcessorDeployment before,
      ProcessorDeployment after,
      ProcessorDefinition processor,
      long generation) {
    return before.hasAbsenceGeneration()
        && after.getHandoverGeneration() < generation
        && !after.getRolledBackEventTypesList().stream()
            .allMatch(
                pattern ->
                    before.getRolledBackEventTypesList().contains(pattern)
                        || Declarations.getPatterns(processor).contains(pattern));
  }

  /** Without declarations, any change of the state version rebuilds every stream. */
  private static void recordStateVersion(
      ProcessorDeployment.Builder deployment,
      ProcessorDefinition previous,
      ProcessorDefinition next,
      boolean hasDeclaredChanges) {
    if (!hasDeclaredChanges && next.getStateVersion() != previous.getStateVersion()) {
      deployment.setRebuildGeneration(deployment.getHandoverGeneration());
    } else if (next.getStateVersion() > previous.getStateVersion()
        && Declarations.allowsRebuild(next)) {
      deployment
          .setRaiseGeneration(deployment.getHandoverGeneration())
          .setRaisedFromStateVersion(previous.getStateVersion());
    }
  }

  private static void recordVersion(
      ProcessorDeployment.Builder deployment,
      ProcessorDefinition previous,
      ProcessorDefinition next) {
    if (next.getVersion() > previous.getVersion()) {
      deployment.clearRolledBackEventTypes();
    } else if (next.getVersion() < previous.getVersion()
        && !Declarations.haveSameTypes(previous, next)) {
      deployment.addAllRolledBackEventTypes(Declarations.getPatterns(previous));
    }
  }

  /**
   * A version stays rolled back until the registration reaches it, not only until that rises.
   *
   * @param rolledBackProcessors the cluster's, including those that this partition never registered
   */
  private static void recordRolledBackVersions(
      ProcessorDeployment.Builder deployment,
      ProcessorDefinition previous,
      ProcessorDefinition next,
      List<ProcessorDefinition> rolledBackProcessors) {
    if (next.getVersion() != previous.getVersion() && !deployment.hasVersionAtUpgrade()) {
      deployment.setVersionAtUpgrade(previous.getVersion());
    }
    if (!next.equals(previous)) {
      recordReplacedDefinition(deployment, previous);
    }
    Set<String> patterns = new LinkedHashSet<>();
    if (next.getVersion() <= previous.getVersion()) {
      patterns.addAll(deployment.getRolledBackEventTypesList());
    }
    List<ProcessorDefinition> rolledBack =
        Stream.of(
                deployment.getRolledBackDefinitionsList(), List.of(previous), rolledBackProcessors)
            .flatMap(List::stream)
            .filter(definition -> definition.getId().equals(next.getId()))
            .filter(definition -> definition.getVersion() > next.getVersion())
            .distinct()
            .toList();
    rolledBack.forEach(definition -> patterns.addAll(Declarations.getPatterns(definition)));
    deployment
        .clearRolledBackDefinitions()
        .addAllRolledBackDefinitions(rolledBack)
        .clearRolledBackEventTypes()
        .addAllRolledBackEventTypes(patterns);
  }

  /** A version that a higher one has replaced can still return after a rollback past it. */
  private static void recordReplacedDefinition(
      ProcessorDeployment.Builder deployment, ProcessorDefinition replaced) {
    for (ProcessorDefinition.Builder known : deployment.getReplacedDefinitionsBuilderList()) {
      if (known.getStateVersion() == replaced.getStateVersion()) {
        known.setVersion(Math.max(known.getVersion(), replaced.getVersion()));
        return;
      }
    }
    deployment
        .addReplacedDefinitionsBuilder()
        .setVersion(replaced.getVersion())
        .setStateVersion(replaced.getStateVersion());
  }

  private static Deployments finishChange(Deployments old, Deployments.Builder result) {
    return result.build().equals(old) ? old : result.setGeneration(old.getGeneration() + 1).build();
  }
}
