package dev.surety.raft.trust;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides whether a group goes on without the entry that a voter's stored floor names.
 *
 * <p>A voter that has lost data stores the newest reported log as its floor. If no log reaches that
 * floor any more, a second disk is faulty. Two of three can have lost a committed entry, so the
 * group waits. Two of five cannot, so the entry was never committed.
 */
final class StoredFloors {
  private StoredFloors() {}

  /** Whether a floor is beyond every log, and the disks known to be faulty are no majority. */
  static boolean mayDropFloors(Voters voters, Map<String, DiskReport> reports) {
    Set<String> memberIds = Quorums.listMembers(voters);
    if (memberIds.isEmpty()
        || !reports.keySet().containsAll(memberIds)
        || !LogPositions.isOlder(
            findNewest(reports, DiskReport::getLastLog),
            findNewest(reports, DiskReport::getLogFloor))) {
      return false;
    }
    List<String> faultyIds =
        reports.entrySet().stream()
            .filter(entry -> memberIds.contains(entry.getKey()) && isFaulty(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    // The second faulty disk can be an image that looks intact.
    int undetectedCount = Math.max(0, 2 - faultyIds.size());
    return DiskVerdict.listVoterSets(voters).stream()
        .allMatch(
            ids ->
                ids.stream().filter(faultyIds::contains).count() + undetectedCount
                    <= ids.size() / 2);
  }

  static boolean isBelowFloor(DiskReport report) {
    return LogPositions.isOlder(report.getLastLog(), report.getLogFloor());
  }

  private static boolean isFaulty(DiskReport report) {
    return report.getCondition() != DiskCondition.INTACT || isBelowFloor(report);
  }

  private static LogPosition findNewest(
      Map<String, DiskReport> reports, Function<DiskReport, LogPosition> getPosition) {
    return reports.values().stream()
        .map(getPosition)
        .reduce(LogPosition.getDefaultInstance(), LogPositions::selectNewer);
  }
}
