package dev.surety.core.apply;

import static java.util.stream.Collectors.toSet;

import dev.surety.core.erasure.ErasureApplier;
import dev.surety.core.obligation.BarrierApplier;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.obligation.WithheldIndex;
import dev.surety.core.processor.TrimmedHistory;
import dev.surety.core.processor.UpgradeBuilds;
import dev.surety.core.replay.Builds;
import dev.surety.core.replay.RecoveredProviders;
import dev.surety.core.replay.RestoreVersions;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.core.retention.TrimApplier;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.DeploymentRules;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.ProviderVersions;
import dev.surety.core.state.StateObserver;
import dev.surety.core.state.StoredAccounts;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.AdvanceBackfill;
import dev.surety.protocol.Backfill;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.DeltaBaseException;
import dev.surety.protocol.Deployments;
import dev.surety.protocol.ErasurePage;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SetRunningProcessors;
import dev.surety.protocol.SortedTables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies a new configuration, which is also the registration barrier of its new processors. */
public final class ConfigurationApplier {
  private ConfigurationApplier() {}

  public static CommandResult applyConfiguration(
      PartitionState state, ClusterConfiguration offered, long nowMs) {
    ClusterConfiguration old = state.getConfiguration();
    ClusterConfiguration configuration = findNextConfiguration(old, offered);
    if (configuration == null) {
      return CommandResult.STALE;
    }
    BarrierApplier.applyConfiguration(state, configuration, nowMs);
    TrimApplier.applyConfiguration(state, configuration, nowMs);
    Deployments deployments =
        DeploymentRules.applyDefinitions(
            state.getDeployments(),
            old.getProcessorsList(),
            configuration.getProcessorsList(),
            configuration.getRolledBackProcessorsList(),
            state.isApplying(Rule.ROLLED_BACK_TYPES),
            state.isApplying(Rule.DECLARED_STATE_CHANGES));
    if (state.isApplying(Rule.ADDED_TYPES)) {
      deployments =
          DeploymentRules.recordReplacedTypes(
              state.getDeployments(),
              deployments,
              old.getProcessorsList(),
              configuration.getProcessorsList());
    }
    if (!state.hasCommitted(Rule.ADDED_TYPES)
        && Rule.ADDED_TYPES.holdsAt(configuration.getFeatureVersion())) {
      deployments =
          DeploymentRules.recordTypesAtUpgrade(
              state.getDeployments(), deployments, configuration.getProcessorsList());
    }
    if (old.getAwaitsDeployConfirmation() || configuration.getAwaitsDeployConfirmation()) {
      deployments =
          DeploymentRules.recordRecovery(state.getDeployments(), deployments, configuration);
    }
    if (state.isApplying(Rule.PAUSE_COUNTS)) {
      deployments =
          DeploymentRules.countPauses(state.getDeployments(), deployments, old, configuration);
    }
    if (!state.hasCommitted(Rule.BUILD_IDS)
        && Rule.BUILD_IDS.holdsAt(configuration.getFeatureVersion())) {
      deployments = UpgradeBuilds.awaitBuilds(deployments, old.getProcessorsCount());
    }
    PartitionHeader.Builder header = editHeader(state, deployments).setConfiguration(configuration);
    if (needsBackfill(state, configuration.getProcessorsList(), deployments)
        || configuration.getRemovedProcessorIdsCount() > old.getRemovedProcessorIdsCount()) {
      header.setBackfill(Backfill.newBuilder().setConfigurationVersion(offered.getVersion()));
    }
    if (offered.getRecoveryCount() > old.getRecoveryCount()) {
      header.setRecoveredAtMs(nowMs);
      if (!state.isApplying(Rule.WITHHELD_WORK)) {
        RecoveredProviders.storeRecoveredVersions(state, configuration);
        // The entry that raises the feature version has the old one, but no old release applies it.
        if (Rule.RECOVERED_VERSIONS.holdsAt(configuration.getFeatureVersion())) {
          header.setRecoveredProcessors(RestoreVersions.recordRecovery(state.getHeader()));
        }
      }
    }
    boolean losesHistory =
        RestorePolicy.getLossyCount(configuration) > RestorePolicy.getLossyCount(old);
    if (losesHistory) {
      WithheldIndex.voidDenials(state);
    }
    if (Rule.OBLIGATION_INDEXES.holdsAt(configuration.getFeatureVersion())
        && (losesHistory || !state.hasCommitted(Rule.OBLIGATION_INDEXES))) {
      ObligationIndexes.requestReindex(state, header);
    }
    if (!Rule.RECOVERED_VERSIONS.holdsAt(old.getFeatureVersion())
        && Rule.RECOVERED_VERSIONS.holdsAt(configuration.getFeatureVersion())) {
      header.setSecondVersionAtMs(nowMs);
      if (old.getRecoveryCount() > 0 && !header.hasRecoveredProcessors()) {
        header.setRecoveredProcessors(RestoreVersions.recordEarlierRecoveries(state.getHeader()));
      }
    }
    Set<String> offeredNames =
        offered.getProvidersList().stream().map(ProviderDefinition::getName).collect(toSet());
    for (ProviderDefinition provider : configuration.getProvidersList()) {
      if (offeredNames.contains(provider.getName())) {
        ProviderVersions.storeVersion(state, provider, offered.getVersion());
      }
    }
    StoredAccounts.storeChanges(state, header);
    state.setHeader(header.build());
    if (!state.isApplying(Rule.BUILD_IDS)) {
      Builds.addRecordedBuilds(state, old.getBuildsList(), offered.getBuildsList());
    }
    for (ErasurePage page : offered.getRestoredErasuresMap().values()) {
      page.getErasuresList().forEach(erasure -> ErasureApplier.repeatErasure(state, erasure));
    }
    return CommandResult.APPLIED;
  }

  /** Returns {@code offered} with only the restored erasures that {@code partition} may lack. */
  public static ClusterConfiguration selectErasures(
      ClusterConfiguration applied, ClusterConfiguration offered, int partition) {
    ClusterConfiguration.Builder selected = offered.toBuilder().clearRestoredErasures();
    if (offered.getRecoveryCount() > applied.getRecoveryCount()
        && offered.containsRestoredErasures(partition)) {
      selected.putRestoredErasures(partition, offered.getRestoredErasuresOrThrow(partition));
    }
    return selected.build();
  }

  /** Returns {@code offered} for a Configure command, with only the accounts that have changed. */
  public static ClusterConfiguration encodeConfiguration(
      ClusterConfiguration applied, ClusterConfiguration offered) {
    if (!Rule.ACCOUNT_TABLES.holdsAt(applied.getFeatureVersion())) {
      return offered;
    }
    return replaceProviders(
        offered,
        Accounts.combineTables(
            applied.getProvidersList(), convertToTables(offered), SortedTables::encodeDelta));
  }

  /**
   * Returns the configuration of a partition that has {@code old} and applies a Configure command
   * with {@code offered}, or null if that is stale.
   */
  public static @Nullable ClusterConfiguration findNextConfiguration(
      ClusterConfiguration old, ClusterConfiguration offered) {
    if (!isNewer(offered, old)) {
      return null;
    }
    ClusterConfiguration merged = mergeConfigurations(old, offered);
    if (!Rule.ACCOUNT_TABLES.holdsAt(merged.getFeatureVersion())) {
      return merged;
    }
    try {
      return replaceProviders(
          merged,
          Accounts.combineTables(
              old.getProvidersList(), convertToTables(merged), SortedTables::decodeDelta));
    } catch (DeltaBaseException e) {
      return null; // The leader proposes it again, as a delta against its state after this entry.
    }
  }

  private static List<ProviderDefinition> convertToTables(ClusterConfiguration configuration) {
    return configuration.getProvidersList().stream().map(Accounts::convertToTable).toList();
  }

  private static ClusterConfiguration replaceProviders(
      ClusterConfiguration configuration, List<ProviderDefinition> providers) {
    return configuration.toBuilder().clearProviders().addAllProviders(providers).build();
  }

  static CommandResult applyBackfill(
      PartitionState state, AdvanceBackfill command, StateObserver observer, long nowMs) {
    Backfill backfill = state.getBackfill();
    if (backfill == null
        || backfill.getConfigurationVersion() != command.getConfigurationVersion()) {
      return CommandResult.STALE;
    }
    for (String name : command.getStreamsList()) {
      var stream = new StreamWriter(state, name, observer, nowMs);
      stream.refreshCheckpoints();
      TrimmedHistory.clearObsoleteParks(stream);
      stream.finish();
    }
    PartitionHeader.Builder header =
        command.getNextKey().isEmpty()
            ? editHeader(state, DeploymentRules.clearInheritedAbsences(state.getDeployments()))
                .clearBackfill()
            : state.getHeader().toBuilder()
                .setBackfill(backfill.toBuilder().setNextKey(command.getNextKey()));
    state.setHeader(header.build());
    return CommandResult.APPLIED;
  }

  static CommandResult applyRunningProcessors(PartitionState state, SetRunningProcessors command) {
    Deployments deployments =
        DeploymentRules.applyRunningProcessors(
            state.getDeployments(),
            state.getConfiguration().getProcessorsList(),
            command.getProcessorsList());
    state.setHeader(editHeader(state, deployments).build());
    return CommandResult.APPLIED;
  }

  /** A forced recovery can set the metadata group's version back. */
  static boolean isNewer(ClusterConfiguration offered, ClusterConfiguration old) {
    return offered.getRecoveryCount() == old.getRecoveryCount()
        ? offered.getVersion() > old.getVersion()
        : offered.getRecoveryCount() > old.getRecoveryCount();
  }

  /**
   * Stored checkpoints and obligations refer to every processor and provider that the partition has
   * known, so it keeps them, in their order, even if a forced recovery made the cluster forget one.
   */
  private static ClusterConfiguration mergeConfigurations(
      ClusterConfiguration old, ClusterConfiguration offered) {
    Map<String, ProcessorDefinition> processors = new LinkedHashMap<>();
    old.getProcessorsList().forEach(processor -> processors.put(processor.getId(), processor));
    offered.getProcessorsList().forEach(processor -> processors.put(processor.getId(), processor));
    Map<String, ProviderDefinition> providers = new LinkedHashMap<>();
    for (ProviderDefinition provider : old.getProvidersList()) {
      providers.put(provider.getName(), provider.toBuilder().setRemoved(true).build());
    }
    offered.getProvidersList().forEach(provider -> providers.put(provider.getName(), provider));
    return offered.toBuilder()
        .setFeatureVersion(Math.max(old.getFeatureVersion(), offered.getFeatureVersion()))
        .clearRestoredErasures()
        .clearProcessors()
        .addAllProcessors(processors.values())
        .clearProviders()
        .addAllProviders(providers.values())
        .addAllRemovedProcessorIds(
            old.getRemovedProcessorIdsList().stream()
                .filter(id -> !offered.getRemovedProcessorIdsList().contains(id))
                .toList())
        .build();
  }

  private static boolean needsBackfill(
      PartitionState state, List<ProcessorDefinition> processors, Deployments deployments) {
    List<ProcessorDefinition> oldProcessors = state.getConfiguration().getProcessorsList();
    for (int index = 0; index < processors.size(); index++) {
      ProcessorDefinition processor = processors.get(index);
      if (index < oldProcessors.size()
          ? changesDueRebuilds(state, oldProcessors.get(index), processor)
          : HeadUpdater.startsBeforeRegistration(processor, deployments.getProcessors(index))) {
        return true;
      }
    }
    return !state.isApplyingUnversionedEntry()
        && DeploymentRules.affectsIdleStreams(state.getDeployments(), deployments);
  }

  /** The pass also removes the streams from the index whose rebuild is no longer due. */
  private static boolean changesDueRebuilds(
      PartitionState state, ProcessorDefinition old, ProcessorDefinition next) {
    if (!state.isApplying(Rule.DECLARED_STATE_CHANGES)) {
      return next.getStateVersion() > old.getStateVersion();
    }
    return Declarations.allowsRebuild(old) != Declarations.allowsRebuild(next)
        || (Declarations.allowsRebuild(next) && next.getStateVersion() != old.getStateVersion());
  }

  private static PartitionHeader.Builder editHeader(PartitionState state, Deployments deployments) {
    PartitionHeader.Builder header = state.getHeader().toBuilder();
    return state.isApplyingUnversionedEntry() ? header : header.setDeployments(deployments);
  }
}
