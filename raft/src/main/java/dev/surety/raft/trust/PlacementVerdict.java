package dev.surety.raft.trust;

import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Extends {@link DiskVerdict} to copies whose logs predate a move of the group's replicas. The
 * voters of such a log may have deleted theirs, and other nodes may have a newer one.
 *
 * @param awaitedIds the nodes besides the voters whose reports the verdict needs
 */
record PlacementVerdict(DiskVerdict verdict, Set<String> awaitedIds) {
  /** {@code placedIds} are the nodes that should have a replica, according to this node. */
  static PlacementVerdict decideOnRestart(
      String nodeId, Map<String, DiskReport> reports, List<String> placedIds) {
    Map<String, DiskReport> counted = new TreeMap<>(reports);
    counted.values().removeIf(DiskReport::getIsAbsent);
    DiskVerdict verdict = DiskVerdict.decideOnRestart(nodeId, counted);
    Set<String> awaitedIds = new TreeSet<>();
    Set<String> voterIds = Quorums.listMembers(verdict.voters());
    if (verdict.quarantineReason() != null && voterIds.contains(nodeId)) {
      // A voter without a replica counts as lost, once those that it gave way to have reported.
      reports.forEach(
          (id, report) -> {
            if (report.getIsAbsent()) {
              awaitedIds.addAll(report.getPlacedIdsList());
              if (voterIds.contains(id)) {
                counted.put(id, report);
              }
            }
          });
      verdict = DiskVerdict.decideOnRestart(nodeId, counted);
    }
    if (!verdict.restoredDiskIds().isEmpty()) {
      // The restore uses terms and indexes again, which no later log may then bring back.
      awaitedIds.addAll(placedIds);
    }
    awaitedIds.removeAll(reports.keySet());
    return new PlacementVerdict(
        verdict.quarantineReason() != null || awaitedIds.isEmpty()
            ? verdict
            : createQuarantine(verdict, awaitedIds),
        awaitedIds);
  }

  private static DiskVerdict createQuarantine(DiskVerdict verdict, Collection<String> awaitedIds) {
    String reason =
        "waiting for %s to report, to rule out that this disk predates a move"
            .formatted(String.join(", ", awaitedIds));
    return verdict.withQuarantine(reason);
  }
}
