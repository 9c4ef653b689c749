package dev.surety.core.metadata;

import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.GroupList;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RecordRecovery;
import dev.surety.protocol.RecordRestore;
import dev.surety.protocol.Recovery;
import dev.surety.protocol.SurvivorDisk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes the commands that concern a recovery, on the metadata leader. A backup can have any
 * feature version, so this uses only fields that every version applies.
 */
public final class RecoveryProposals {
  /** A node that missed a still older restore is refused if it is ahead of that one's backup. */
  private static final int MAX_PLACEMENT_COUNT = 16;

  private RecoveryProposals() {}

  /**
   * @param state the state to which {@code command} will be applied
   * @param leaderCopy the newest metadata that the leader's node has seen
   * @param drawId returns a random id that is not zero
   */
  public static void completeCommand(
      MetadataCommand.Builder command,
      ClusterMetadata state,
      ClusterMetadata leaderCopy,
      LongSupplier drawId,
      long nowMs) {
    Supplier<Recovery.Builder> createRecovery =
        () -> Recovery.newBuilder().setId(drawId.getAsLong()).setTimeMs(nowMs);
    if (command.hasRecordRestore()) {
      completeRestore(
          command.getRecordRestoreBuilder(), selectNewer(state, leaderCopy), createRecovery);
    } else if (command.hasRecordRecovery()) {
      completeRecovery(
          command.getRecordRecoveryBuilder(), selectNewer(state, leaderCopy), createRecovery);
    } else if (command.hasApplyConfigurationFile()) {
      pauseNewProviders(command.getApplyConfigurationFileBuilder(), state);
    }
  }

  private static void completeRestore(
      RecordRestore.Builder command,
      ClusterMetadata known,
      Supplier<Recovery.Builder> createRecovery) {
    ClusterMetadata base = selectNewer(known, command.getNewestMetadata());
    command.setNewestMetadata(base);
    if (RestoreRules.isRecorded(base, command.getDiskIdsMap())) {
      return;
    }
    int baseCount = base.getConfiguration().getRecoveryCount();
    int usedCount = Math.max(baseCount, command.getUsedRecoveryCount());
    Recovery.Builder recovery = createRecovery.get().setRecoveryCount(usedCount + 1);
    for (int group : Groups.listGroups(base)) {
      for (String id : Groups.listHolderIds(Groups.getPlacement(base, group))) {
        addGroup(recovery, id, group);
      }
    }
    ClusterMetadata.Builder next = addRecovery(base, recovery);
    next.setRestoreCount(base.getRestoreCount() + usedCount - baseCount)
        .getConfigurationBuilder()
        .setRecoveryCount(usedCount);
    raiseFeatureVersion(
        next, command.getFeatureVersionsMap(), recovery.getPlacedGroupsMap().keySet());
    TokenRules.markUnconfirmed(next);
    command.setNewestMetadata(next);
  }

  /**
   * The work of an old backup is resumed by the newest rules that all of its members have. A
   * restore does not wait for a stopped member without replicas, so that one's release does not
   * count.
   */
  private static void raiseFeatureVersion(
      ClusterMetadata.Builder state, Map<String, Integer> runningVersions, Set<String> holderIds) {
    for (Member.Builder member : state.getMembersBuilderList()) {
      member.setFeatureVersion(
          runningVersions.getOrDefault(member.getId(), member.getFeatureVersion()));
    }
    int commonVersion =
        state.getMembersList().stream()
            .filter(
                member ->
                    runningVersions.containsKey(member.getId())
                        || holderIds.contains(member.getId()))
            .mapToInt(Member::getFeatureVersion)
            .min()
            .orElse(0);
    int version = Math.min(FeatureVersions.LATEST, commonVersion);
    if (version > FeatureVersions.getCommitted(state.getConfiguration())) {
      state.getConfigurationBuilder().setFeatureVersion(version);
    }
  }

  private static void addGroup(Recovery.Builder recovery, String nodeId, int group) {
    GroupList groups = recovery.getPlacedGroupsOrDefault(nodeId, GroupList.getDefaultInstance());
    recovery.putPlacedGroups(nodeId, groups.toBuilder().addGroups(group).build());
  }

  private static void completeRecovery(
      RecordRecovery.Builder command,
      ClusterMetadata known,
      Supplier<Recovery.Builder> createRecovery) {
    ClusterMetadata base = selectNewer(known, command.getNewestMetadata());
    if (base.getConfiguration().getRecoveryCount() >= command.getRecoveryCount()) {
      return;
    }
    Recovery.Builder recovery = createRecovery.get().setRecoveryCount(command.getRecoveryCount());
    for (String id : command.getSurvivorIdsList()) {
      recovery.putSurvivorDiskIds(id, getDisk(command, id).getDiskId());
    }
    ClusterMetadata.Builder next = addRecovery(base, recovery);
    // A skipped count is no forced recovery that a survivor has missed.
    next.setRestoreCount(command.getRecoveryCount() - 1 - RestoreRules.countForcedRecoveries(base));
    for (int partition = 0; partition < next.getPartitionsCount(); partition++) {
      selectVoters(
          next.getPartitionsBuilder(partition), partition, ReplicaCounts.getCount(base), command);
    }
    // The other members return without data, so only the survivors' releases count.
    if (command.getSurvivorIdsList().stream()
        .allMatch(id -> getDisk(command, id).getDiskId() != 0)) {
      int commonVersion =
          command.getSurvivorIdsList().stream()
              .mapToInt(id -> command.getFeatureVersionsOrDefault(id, 0))
              .min()
              .orElse(0);
      next.getConfigurationBuilder()
          .setFeatureVersion(
              Math.max(
                  Math.clamp(commonVersion, FeatureVersions.SECOND, FeatureVersions.LATEST),
                  base.getConfiguration().getFeatureVersion()));
    }
    TokenRules.markUnconfirmed(next);
    command.setNewestMetadata(next);
  }

  /**
   * Leaves those survivors in {@code placement} that may have its newest log. Unless most of its
   * replicas survive, that includes one that was replaced but not deleted.
   */
  private static void selectVoters(
      Placement.Builder placement,
      int partition,
      int replicaCount,
      RecordRecovery.Builder command) {
    String stateHolderId = findNewestState(partition, command);
    if (stateHolderId != null) {
      // Only a sole voter can turn its database into a snapshot.
      placement.clearTargetIds().clearReplicaIds().addReplicaIds(stateHolderId);
      return;
    }
    List<String> holderIds =
        Groups.listHolderIds(placement.build()).stream()
            .filter(command.getSurvivorIdsList()::contains)
            .toList();
    Predicate<String> hasLog =
        id -> getDisk(command, id).getStoredPartitionsList().contains(partition);
    // A release without recovery ids reports no disk.
    Set<String> voterIds =
        new LinkedHashSet<>(
            holderIds.stream()
                .filter(hasLog.or(id -> getDisk(command, id).getDiskId() == 0))
                .toList());
    if (voterIds.stream().filter(placement.getReplicaIdsList()::contains).count()
        <= placement.getReplicaIdsCount() / 2) {
      command.getSurvivorIdsList().stream().filter(hasLog).forEach(voterIds::add);
    }
    voterIds.addAll(holderIds);
    int maxVoterCount = Math.max(replicaCount, placement.getReplicaIdsCount());
    placement
        .clearTargetIds()
        .clearReplicaIds()
        .addAllReplicaIds(voterIds.stream().limit(maxVoterCount).toList());
  }

  /** Returns the survivor whose database is ahead of every log and other database, or null. */
  private static @Nullable String findNewestState(int partition, RecordRecovery.Builder command) {
    long newestIndex = 0;
    for (String id : command.getSurvivorIdsList()) {
      // A release without recovery ids reports no log, which may be the newest.
      newestIndex =
          Math.max(
              newestIndex, getDisk(command, id).getLogIndexesOrDefault(partition, Long.MAX_VALUE));
    }
    String holderId = null;
    for (String id : command.getSurvivorIdsList()) {
      long stateIndex = getDisk(command, id).getStateIndexesOrDefault(partition, 0);
      if (stateIndex > newestIndex) {
        newestIndex = stateIndex;
        holderId = id;
      }
    }
    return holderId;
  }

  private static SurvivorDisk getDisk(RecordRecovery.Builder command, String nodeId) {
    return command.getSurvivorDisksOrDefault(nodeId, SurvivorDisk.getDefaultInstance());
  }

  /** The higher version makes the command replace the state with the result. */
  private static ClusterMetadata.Builder addRecovery(
      ClusterMetadata base, Recovery.Builder recovery) {
    recovery.setBaseVersion(base.getVersion());
    ClusterMetadata.Builder next =
        base.toBuilder().setVersion(base.getVersion() + 1).addRecoveries(recovery);
    next.getConfigurationBuilder().setRecoveryId(recovery.getId());
    if (next.getRecoveriesCount() > MAX_PLACEMENT_COUNT) {
      next.getRecoveriesBuilder(next.getRecoveriesCount() - MAX_PLACEMENT_COUNT - 1)
          .clearPlacedGroups();
    }
    return next;
  }

  /** The forgotten history may have used a provider that the recovered metadata lacks. */
  private static void pauseNewProviders(
      ApplyConfigurationFile.Builder file, ClusterMetadata state) {
    List<ProviderDefinition> known = state.getConfiguration().getProvidersList();
    if (!RestoreRules.awaitsResume(state) && !file.getFollowsRecovery()) {
      return;
    }
    for (ProviderDefinition.Builder provider : file.getProvidersBuilderList()) {
      if (MetadataRules.findIndex(known, ProviderDefinition::getName, provider.getName()) < 0) {
        provider.setPaused(true);
      }
    }
  }

  private static ClusterMetadata selectNewer(ClusterMetadata known, ClusterMetadata offered) {
    return offered.getVersion() > known.getVersion()
            && !RecoveryHistory.haveDiverged(known, offered)
        ? offered
        : known;
  }
}
