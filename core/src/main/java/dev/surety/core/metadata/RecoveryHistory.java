package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupList;
import dev.surety.protocol.Recovery;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Compares the restores and forced recoveries that two copies of the metadata list. */
public final class RecoveryHistory {
  private RecoveryHistory() {}

  /**
   * Returns a value that differs between histories with one recovery count. The disks of restores
   * are included, because a restore by a release without recovery ids has nothing else.
   */
  public static long computeHistoryId(ClusterMetadata metadata) {
    return metadata.getConfiguration().getRecoveryId()
        ^ Map.copyOf(metadata.getRestoredDiskIdsMap()).hashCode();
  }

  /** Whether each of the two has a recovery that the other lacks. */
  public static boolean haveDiverged(ClusterMetadata first, ClusterMetadata second) {
    int commonCount = Math.min(getCount(first), getCount(second));
    return !listIds(first, commonCount).equals(listIds(second, commonCount))
        || (getCount(first) == getCount(second)
            && computeHistoryId(first) != computeHistoryId(second));
  }

  /**
   * Whether {@code own} has to give way to the diverged history {@code other}. The later recovery
   * is the operator's last decision, unless most of its metadata voters have returned to {@code
   * own}.
   *
   * @param hasOwnHistory tests a node id
   */
  public static boolean isSuperseded(
      ClusterMetadata own, ClusterMetadata other, Predicate<String> hasOwnHistory) {
    List<String> voterIds = other.getMetadataGroup().getReplicaIdsList();
    return getLastTimeMs(other) > getLastTimeMs(own)
        && voterIds.stream().filter(hasOwnHistory).count() <= voterIds.size() / 2;
  }

  /** Returns the recoveries that {@code next} lists and {@code own} predates, oldest first. */
  public static List<Recovery> listMissed(ClusterMetadata own, ClusterMetadata next) {
    return next.getRecoveriesList().stream()
        .filter(recovery -> recovery.getRecoveryCount() > getCount(own))
        .toList();
  }

  public static boolean isForced(Recovery recovery) {
    return recovery.getSurvivorDiskIdsCount() > 0;
  }

  /** Whether the last recovery was forced, and at most half of the members hold a replica since. */
  public static boolean hasAbandonedMajority(ClusterMetadata metadata) {
    if (metadata.getRecoveriesCount() == 0 || !isForced(metadata.getRecoveriesList().getLast())) {
      return false;
    }
    long holderCount =
        Groups.listGroups(metadata).stream()
            .flatMap(group -> Groups.getPlacement(metadata, group).getReplicaIdsList().stream())
            .distinct()
            .count();
    return 2 * holderCount <= metadata.getMembersCount();
  }

  /**
   * Whether the node got a replica by a move that a restore in {@code next} has forgotten. The
   * group did not wait for that replica, and has used its terms and indexes again.
   */
  public static boolean hasUnrecordedReplica(
      String nodeId, ClusterMetadata own, ClusterMetadata next, Predicate<Integer> isStored) {
    if (next.getRestoreCount() <= own.getRestoreCount()) {
      return false;
    }
    List<Integer> storedGroups = Groups.listGroups(own).stream().filter(isStored).toList();
    List<Recovery> missed = listMissed(own, next);
    if (missed.isEmpty()
        || MetadataRules.getRecoveryCount(missed.getFirst().getBaseVersion()) > getCount(own)) {
      // Without a list of the restore's replicas, only the present placement can show it.
      return storedGroups.stream()
          .anyMatch(
              group ->
                  Groups.includes(Groups.getPlacement(own, group), nodeId)
                      && !Groups.includes(Groups.getPlacement(next, group), nodeId));
    }
    Recovery first = missed.getFirst();
    return !isForced(first)
        && own.getVersion() > first.getBaseVersion()
        && !first
            .getPlacedGroupsOrDefault(nodeId, GroupList.getDefaultInstance())
            .getGroupsList()
            .containsAll(storedGroups);
  }

  private static List<Long> listIds(ClusterMetadata metadata, int maxCount) {
    return metadata.getRecoveriesList().stream()
        .filter(recovery -> recovery.getRecoveryCount() <= maxCount)
        .map(Recovery::getId)
        .toList();
  }

  /** Returns the time of the last recovery, or 0. */
  public static long getLastTimeMs(ClusterMetadata metadata) {
    return metadata.getRecoveriesCount() == 0
        ? 0
        : metadata.getRecoveriesList().getLast().getTimeMs();
  }

  private static int getCount(ClusterMetadata metadata) {
    return metadata.getConfiguration().getRecoveryCount();
  }
}
