package dev.surety.raft.trust;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskMarker;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.ReplicaState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the starts after which a group may have lost committed entries although no disk is known to
 * be a copy. After a reboot, a disk that lost power looks exactly like an old image. Pure
 * functions.
 */
final class UnprovedStarts {
  private UnprovedStarts() {}

  /** Whether nothing shows that the replica has every entry that it has acknowledged. */
  static boolean isUnproved(
      ReplicaState state, DiskMarker marker, DiskCondition condition, LogPosition lastLog) {
    long witnessId =
        state.getCheckedWitnessId() != 0 ? state.getCheckedWitnessId() : state.getTokenWitnessId();
    return condition != DiskCondition.INTACT
        || witnessId != marker.getWitnessId()
        || (state.getUnprovedBelowFloor() && LogPositions.isOlder(lastLog, state.getTokenFloor()));
  }

  /** Returns the start id of each unproved voter if those are a majority, and otherwise nothing. */
  static Map<String, Long> findStartIds(DiskVerdict verdict, Map<String, DiskReport> reports) {
    Map<String, Long> startIds = new TreeMap<>();
    boolean dropsFloors = StoredFloors.mayDropFloors(verdict.voters(), reports);
    if (verdict.isProved()
        || !verdict.restoredDiskIds().isEmpty()
        || (verdict.logFloor().getIndex() == 0 && !dropsFloors)) {
      return startIds;
    }
    for (List<String> voterIds : DiskVerdict.listVoterSets(verdict.voters())) {
      Map<String, Long> unproved = new TreeMap<>();
      Set<String> incompleteIds = new HashSet<>();
      boolean mayIncludeImage = false;
      for (String id : voterIds) {
        DiskReport report = reports.getOrDefault(id, DiskReport.getDefaultInstance());
        // A voter that is known to have lost data counts once its floor no longer stands in for it.
        if (report.getUnprovedStartId() != 0
            || (dropsFloors && StoredFloors.isBelowFloor(report))) {
          incompleteIds.add(id);
        }
        if (report.getUnprovedStartId() != 0) {
          unproved.put(id, report.getUnprovedStartId());
          mayIncludeImage |= report.getCondition() == DiskCondition.INTACT;
        }
      }
      if (mayIncludeImage && DiskVerdict.hasMajority(voterIds, incompleteIds)) {
        startIds.putAll(unproved);
      }
    }
    return startIds;
  }

  /** Whether every node that may lead has told its state machines of {@code startIds}. */
  static boolean isRecordedEverywhere(Map<String, Long> startIds, Map<String, DiskReport> reports) {
    return reports.values().stream()
        .filter(report -> !report.getIsAbsent())
        .allMatch(
            report -> report.getRecordedStartIdsMap().entrySet().containsAll(startIds.entrySet()));
  }
}
