package dev.surety.raft.trust;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.Voters;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * How a restarted replica proves to a majority that its disk is current, as pure functions.
 *
 * <p>Each run leaves a new token with the other voters before it votes or acknowledges. So a peer
 * that still holds a disk's token shows that no later run has used another disk. That the disk has
 * every write of the token's own run is shown in one of two ways:
 *
 * <ul>
 *   <li>The witness has matched at every start since that run.
 *   <li>The token is a seal, which is stored after the run's last vote and acknowledgement. The
 *       disk names the peers that hold it. All of them must confirm it, so it can be used once,
 *       even if the group has since shrunk.
 * </ul>
 *
 * <p>A seal replaces the witnessed token. Otherwise two disks could each prove themselves, with
 * different peers. A replica that misses a reply to its seal keeps the witnessed token, so a peer
 * confirms either of the two, to the next run only.
 */
public final class DiskProofs {
  private static final int MAX_CHECKED_DISK_ID_COUNT = 16;

  private DiskProofs() {}

  public static DiskCondition decideCondition(
      ReplicaState state, String damageId, DiskMarker marker) {
    if (!state.getCheckedDamageId().equals(damageId)) {
      return DiskCondition.DAMAGED;
    }
    return marker.getIsCopy() && !state.getCheckedDiskIdsList().contains(marker.getDiskId())
        ? DiskCondition.COPIED
        : DiskCondition.INTACT;
  }

  /** Returns the token that proves the disk current if the peers confirm it, or 0. */
  static long findClaimedToken(
      ReplicaState state, DiskMarker marker, DiskCondition condition, LogPosition lastLog) {
    boolean isSealed = state.getTokenWitnessId() == 0;
    boolean isComplete =
        (isSealed || state.getTokenWitnessId() == marker.getWitnessId())
            && condition != DiskCondition.DAMAGED
            && LogPositions.ORDER.compare(lastLog, state.getTokenFloor()) >= 0;
    return isComplete ? state.getToken() : 0;
  }

  /**
   * Returns the token of a new run. Only a start on the same disk under the same witness gets the
   * same, so a crash during the check does not use up the proof, and another disk cannot repeat it.
   */
  static long deriveNextToken(ReplicaState state, DiskMarker marker) {
    return state.getToken() + marker.getWitnessId();
  }

  /** A disk that may be old may hold tokens that were replaced since, so it drops them. */
  static ReplicaState.Builder recordStart(ReplicaState.Builder state, DiskMarker marker) {
    return state.getTokenWitnessId() == marker.getWitnessId() ? state : state.clearHeldTokens();
  }

  static ReplicaState.Builder replaceHeldToken(
      ReplicaState.Builder state, String nodeId, DiskReportRequest request) {
    HeldToken held = state.getHeldTokensOrDefault(nodeId, HeldToken.getDefaultInstance());
    return held.getToken() == request.getToken()
        ? state
        : state.putHeldTokens(
            nodeId,
            HeldToken.newBuilder()
                .setToken(request.getToken())
                .setIsSeal(request.getIsSeal())
                .setReplacedToken(held.getToken())
                .setTokenBeforeSeal(held.getIsSeal() ? held.getReplacedToken() : 0)
                .build());
  }

  /** Records a passed check, after which the replica has to catch up to {@code logFloor}. */
  static ReplicaState.Builder recordCheck(
      ReplicaState.Builder state, DiskMarker marker, long token, LogPosition logFloor) {
    List<Long> diskIds = List.copyOf(state.getCheckedDiskIdsList());
    if (!diskIds.contains(marker.getDiskId())) {
      int firstIndex = Math.max(0, diskIds.size() + 1 - MAX_CHECKED_DISK_ID_COUNT);
      state
          .clearCheckedDiskIds()
          .addAllCheckedDiskIds(diskIds.subList(firstIndex, diskIds.size()))
          .addCheckedDiskIds(marker.getDiskId());
    }
    return state
        .setToken(token)
        .setTokenWitnessId(marker.getWitnessId())
        .setTokenFloor(logFloor)
        .clearSealHolderIds();
  }

  /** Requires that all of {@code holderIds} hold {@code seal}, and that the replica has stopped. */
  static ReplicaState.Builder recordSeal(
      ReplicaState.Builder state, long seal, Set<String> holderIds) {
    return state
        .setToken(seal)
        .clearTokenWitnessId()
        .clearSealHolderIds()
        .addAllSealHolderIds(holderIds);
  }

  /**
   * Returns the peers that must all confirm the disk's token, which are none unless it is a seal.
   */
  static List<String> listSealHolders(ReplicaState state) {
    return state.getTokenWitnessId() == 0 ? state.getSealHolderIdsList() : List.of();
  }

  /**
   * Returns the peers that get a stopping replica's seal, or none. They form a quorum with it, and
   * each is needed for that. While every voter is reachable, a witness is the better proof, because
   * any quorum can confirm it.
   */
  static Set<String> chooseSealHolders(
      String nodeId, Voters voters, boolean hasWitness, Predicate<String> isReachable) {
    Set<String> peerIds = Quorums.listMembers(voters);
    if (!peerIds.remove(nodeId) || (hasWitness && peerIds.stream().allMatch(isReachable))) {
      return Set.of();
    }
    var holderIds = new TreeSet<>(peerIds.stream().filter(isReachable).toList());
    Predicate<String> isIncluded = id -> id.equals(nodeId) || holderIds.contains(id);
    if (!Quorums.hasQuorum(voters, isIncluded)) {
      return Set.of();
    }
    for (String id : List.copyOf(holderIds.descendingSet())) {
      if (Quorums.hasQuorum(voters, isIncluded.and(other -> !other.equals(id)))) {
        holderIds.remove(id);
      }
    }
    return holderIds;
  }

  /** Only a peer that has passed its own check confirms, since its disk may be old as well. */
  static boolean isProvedCurrent(String nodeId, Voters voters, Map<String, DiskReport> reports) {
    DiskReport own = reports.getOrDefault(nodeId, DiskReport.getDefaultInstance());
    long token = own.getClaimedToken();
    Set<String> confirmingIds = new HashSet<>(Set.of(nodeId));
    reports.forEach(
        (id, report) -> {
          HeldToken held = report.getHeldToken();
          if (report.getIsTrusted()
              && (held.getReplacedToken() == token || held.getTokenBeforeSeal() == token)) {
            confirmingIds.add(id);
          }
        });
    return token != 0
        && confirmingIds.size() > 1
        && confirmingIds.containsAll(own.getSealHolderIdsList())
        && Quorums.hasQuorum(voters, confirmingIds::contains);
  }
}
