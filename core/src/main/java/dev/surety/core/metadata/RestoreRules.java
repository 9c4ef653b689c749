package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ClusterMetadataOrBuilder;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordRestore;
import dev.surety.protocol.RecordUnprovedStart;
import dev.surety.protocol.Rule;
import dev.surety.protocol.SetProviderPaused;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** Records restores, and recognizes metadata of another history. Pure functions. */
public final class RestoreRules {
  private static final int MAX_SOLE_START_COUNT = 1024;

  private RestoreRules() {}

  static void recordRestore(ClusterMetadata.Builder state, RecordRestore command) {
    if (command.getNewestMetadata().getVersion() > state.getVersion()) {
      state.clear().mergeFrom(command.getNewestMetadata());
    }
    if (isRecorded(state, command.getDiskIdsMap())) {
      return;
    }
    MetadataRules.startRecovery(state, state.getConfiguration().getRecoveryCount() + 1);
    state
        .setRestoreCount(state.getRestoreCount() + 1)
        .putAllRestoredDiskIds(command.getDiskIdsMap());
    command.getDiskIdsMap().values().stream().sorted().forEach(id -> recordSoleStart(state, id));
  }

  /** With the barrier, each partition doubts its reservations instead, and checks the archive. */
  static void recordUnprovedStart(ClusterMetadata.Builder state, RecordUnprovedStart command) {
    if (state
        .getUnprovedStartIdsMap()
        .entrySet()
        .containsAll(command.getStartIdsMap().entrySet())) {
      return;
    }
    state.putAllUnprovedStartIds(command.getStartIdsMap());
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    configuration.setUnprovedStartCount(configuration.getUnprovedStartCount() + 1);
    if (!configuration.getArchive().getBarrier()) {
      requireDiskConfirmation(state);
    } else if (state.hasArchive()) {
      if (state.getArchive().getStalled() || state.getArchive().getDisabling()) {
        requireDiskConfirmation(state); // The archive cannot show what followed a disable.
      }
      // It is set again once every group has passed its check and archived this configuration.
      state.getArchiveBuilder().clearExactFromMs();
    }
  }

  /** The history that the disks may lack can have added the same providers. */
  static void pauseFirstProviders(ClusterMetadata.Builder state) {
    if (state.getHasUnconfirmedStart() && state.getConfiguration().getProvidersCount() > 0) {
      requireDiskConfirmation(state.clearHasUnconfirmedStart());
    }
  }

  static void requireDiskConfirmation(ClusterMetadata.Builder state) {
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    if (configuration.getProvidersCount() > 0) {
      configuration.setAwaitsDiskConfirmation(true);
      configuration.getProvidersBuilderList().forEach(provider -> provider.setPaused(true));
    } else if (Rule.RECORDED_STALLS.holdsAt(configuration.getFeatureVersion())) {
      state.setHasUnconfirmedStart(true);
    }
  }

  static boolean isRecorded(ClusterMetadataOrBuilder state, Map<String, Long> diskIds) {
    return state.getRestoredDiskIdsMap().entrySet().containsAll(diskIds.entrySet());
  }

  /** A recovery pauses every provider, so one that runs before {@code command} was resumed too. */
  static void recordResume(ClusterMetadata.Builder state, MetadataCommand command) {
    SetProviderPaused change = command.getSetProviderPaused();
    if (!change.getPaused() && change.getAccount().isEmpty()) {
      state.getConfigurationBuilder().clearAwaitsDiskConfirmation();
    }
    if (Rule.RECORDED_RESUME.holdsAt(command.getFeatureVersion())
        && change.getAccount().isEmpty()
        && !(change.getPaused() && areAllProvidersPaused(state))) {
      state.setResumedRecoveryCount(state.getConfiguration().getRecoveryCount());
    }
  }

  /** Whether no operator has resumed a provider since the last recovery. */
  static boolean awaitsResume(ClusterMetadata state) {
    return state.getConfiguration().getRecoveryCount() > state.getResumedRecoveryCount()
        && areAllProvidersPaused(state);
  }

  private static boolean areAllProvidersPaused(ClusterMetadataOrBuilder state) {
    return state.getConfiguration().getProvidersList().stream()
        .allMatch(ProviderDefinition::getPaused);
  }

  static void recordSoleStart(ClusterMetadata.Builder state, long startId) {
    List<Long> ids = List.copyOf(state.getSoleStartIdsList());
    if (hasSoleVoter(state) && !ids.contains(startId)) {
      int firstIndex = Math.max(0, ids.size() + 1 - MAX_SOLE_START_COUNT);
      state
          .clearSoleStartIds()
          .addAllSoleStartIds(ids.subList(firstIndex, ids.size()))
          .addSoleStartIds(startId);
    }
  }

  public static int countForcedRecoveries(ClusterMetadata metadata) {
    return metadata.getConfiguration().getRecoveryCount() - metadata.getRestoreCount();
  }

  /** Whether the node took part with another disk in a restore that {@code own} lacks. */
  public static boolean isDiskSuperseded(
      String nodeId, ClusterMetadata own, ClusterMetadata next, LongPredicate descendsFromDisk) {
    long diskId = next.getRestoredDiskIdsOrDefault(nodeId, 0);
    return diskId != own.getRestoredDiskIdsOrDefault(nodeId, 0) && !descendsFromDisk.test(diskId);
  }

  public static long getLastSoleStartId(ClusterMetadata metadata) {
    return metadata.getSoleStartIdsCount() == 0 ? 0 : metadata.getSoleStartIdsList().getLast();
  }

  /** Whether one of the two is of a node that ran alone, from a copy of their common history. */
  public static boolean haveDiverged(ClusterMetadata first, ClusterMetadata second) {
    return countForcedRecoveries(first) == countForcedRecoveries(second)
        && !mayPrecede(first, second)
        && !mayPrecede(second, first);
  }

  /** Only a forced recovery takes the metadata group back to one voter. */
  private static boolean mayPrecede(ClusterMetadata earlier, ClusterMetadata later) {
    return (hasSoleVoter(earlier) || !hasSoleVoter(later))
        && (earlier.getSoleStartIdsCount() == 0
            || later.getSoleStartIdsList().contains(getLastSoleStartId(earlier)));
  }

  private static boolean hasSoleVoter(ClusterMetadataOrBuilder metadata) {
    return metadata.getMetadataGroup().getReplicaIdsCount() <= 1;
  }
}
