package dev.surety.raft.trust;

import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The disk check's decision, as a pure function of the replicas' reports.
 *
 * <p>Whatever a replica has acknowledged or voted for, a leader or candidate also has. So the
 * highest term and the newest log of all other voters bound what it may have forgotten. A replica
 * that {@link DiskProofs} shows to have forgotten nothing needs only a majority.
 *
 * @param voters the newest known voters, all of which are asked
 * @param quarantineReason why the replica must stay in quarantine, or null
 * @param termFloor the replica may have voted in any term up to this one
 * @param logFloor the replica may have acknowledged any log up to this one
 * @param isProved the replica has forgotten nothing, so it can prove that again before it catches
 *     up
 * @param restoredDiskIds by node id, the disks that are copies or lost, if they are a majority. The
 *     group may then have forgotten entries
 */
record DiskVerdict(
    Voters voters,
    @Nullable String quarantineReason,
    long termFloor,
    LogPosition logFloor,
    boolean isProved,
    Map<String, Long> restoredDiskIds) {
  /** Passes without a report from any other replica. */
  static final DiskVerdict UNCHECKED =
      new DiskVerdict(
          Voters.getDefaultInstance(), null, 0, LogPosition.getDefaultInstance(), false, Map.of());

  /**
   * The earlier verdict's term floor is at most {@code term}, and the log has reached its floor.
   */
  static DiskVerdict resumeInTerm(long term) {
    return new DiskVerdict(
        Voters.getDefaultInstance(), null, term, LogPosition.getDefaultInstance(), true, Map.of());
  }

  /**
   * {@code reports} has the report of {@code nodeId} itself, and those received since it started.
   */
  static DiskVerdict decideOnRestart(String nodeId, Map<String, DiskReport> reports) {
    Voters voters =
        reports.values().stream()
            .filter(report -> report.getVoters().getNodeIdsCount() > 0)
            .max(Comparator.comparing(DiskReport::getLastLog, LogPositions.ORDER))
            .map(DiskReport::getVoters)
            .orElse(Voters.getDefaultInstance());
    boolean isProved = DiskProofs.isProvedCurrent(nodeId, voters, reports);
    Map<String, Long> restoredDiskIds = isProved ? Map.of() : findRestoredDisks(voters, reports);
    // After a restore, no disk may have the entry that a stored floor names.
    boolean keepsFloors =
        restoredDiskIds.isEmpty() && (isProved || !StoredFloors.mayDropFloors(voters, reports));
    long term = 0;
    LogPosition log = LogPosition.getDefaultInstance();
    for (DiskReport report : reports.values()) {
      term = Math.max(term, report.getTerm());
      log = LogPositions.selectNewer(log, report.getLastLog());
      log = keepsFloors ? LogPositions.selectNewer(log, report.getLogFloor()) : log;
    }
    String reason = findSupersededDisk(reports);
    if (reason == null && !isProved) {
      reason = findMissingReports(nodeId, voters, reports.keySet());
    }
    reason = reason != null ? reason : findDamagedParticipant(restoredDiskIds.keySet(), reports);
    for (List<String> voterIds : listVoterSets(voters)) {
      reason = reason != null ? reason : findLostQuorum(voterIds, voters, reports, log);
    }
    return new DiskVerdict(
        voters, reason, term, log, isProved, reason == null ? restoredDiskIds : Map.of());
  }

  /** Returns this verdict as a quarantine that names no restore. */
  DiskVerdict withQuarantine(String reason) {
    return new DiskVerdict(voters, reason, termFloor, logFloor, isProved, Map.of());
  }

  /** Keeps the replica in quarantine until every node that may lead knows of its restore. */
  DiskVerdict requireRecordedRestore(Map<String, DiskReport> reports) {
    if (reports.values().stream()
        .allMatch(report -> isRecordedIn(report.getRestoredDiskIdsMap()))) {
      return this;
    }
    String reason =
        "the data of %s is a copy or lost; waiting for the cluster to record the restore"
            .formatted(String.join(", ", restoredDiskIds.keySet()));
    return new DiskVerdict(voters, reason, termFloor, logFloor, isProved, restoredDiskIds);
  }

  /** Returns the position that the log must reach before this run's token proves anything. */
  LogPosition getTokenFloor() {
    return isProved ? LogPosition.getDefaultInstance() : logFloor;
  }

  boolean isRecordedIn(Map<String, Long> recordedDiskIds) {
    return recordedDiskIds.entrySet().containsAll(restoredDiskIds.entrySet());
  }

  /** The survivors continue with the newest log that any of them still has. */
  static DiskVerdict decideOnForcedRecovery(
      List<String> survivorIds, Map<String, DiskReport> reports) {
    long term = 0;
    LogPosition log = LogPosition.getDefaultInstance();
    Set<String> missingIds = new TreeSet<>();
    for (String survivorId : survivorIds) {
      DiskReport report = reports.get(survivorId);
      if (report == null || report.getRecoveryTerm() == 0) {
        missingIds.add(survivorId);
      } else {
        term = Math.max(term, Math.max(report.getTerm(), report.getRecoveryTerm()));
        log = LogPositions.selectNewer(log, report.getLastLog());
      }
    }
    String quarantineReason =
        missingIds.isEmpty()
            ? null
            : "waiting for " + String.join(", ", missingIds) + " to start the forced recovery too";
    return new DiskVerdict(
        Voters.newBuilder().addAllNodeIds(survivorIds).build(),
        quarantineReason,
        term,
        log,
        false,
        Map.of());
  }

  /**
   * A voter needs every other voter's report. A replica that is not a voter needs only a majority,
   * which shows that it has not become one; so it can replace a dead voter.
   */
  private static @Nullable String findMissingReports(
      String nodeId, Voters voters, Set<String> reporterIds) {
    Set<String> missingIds = Quorums.listMembers(voters);
    if (missingIds.isEmpty()) {
      return "waiting for the group's leader to add this replica";
    }
    boolean isVoter = missingIds.contains(nodeId);
    missingIds.removeAll(reporterIds);
    if (missingIds.isEmpty() || (!isVoter && Quorums.hasQuorum(voters, reporterIds::contains))) {
      return null;
    }
    return "waiting for "
        + String.join(", ", missingIds)
        + " to report, to rule out that this disk is an old copy";
  }

  /** Returns two sets during a change of voters, and otherwise one. */
  static List<List<String>> listVoterSets(Voters voters) {
    return voters.getOldNodeIdsCount() == 0
        ? List.of(voters.getNodeIdsList())
        : List.of(voters.getNodeIdsList(), voters.getOldNodeIdsList());
  }

  private static Map<String, Long> findRestoredDisks(
      Voters voters, Map<String, DiskReport> reports) {
    Map<String, Long> restoredDiskIds = new TreeMap<>();
    for (List<String> voterIds : listVoterSets(voters)) {
      Map<String, Long> diskIds = new TreeMap<>();
      reports.forEach(
          (id, report) -> {
            if (voterIds.contains(id) && report.getCondition() != DiskCondition.INTACT) {
              diskIds.put(id, report.getDiskId());
            }
          });
      if (hasMajority(voterIds, diskIds.keySet())
          && voterIds.stream().anyMatch(id -> getCondition(reports, id) == DiskCondition.COPIED)) {
        restoredDiskIds.putAll(diskIds);
      }
    }
    return restoredDiskIds;
  }

  /** The state machine behind a damaged log may be ahead of every log in the restore. */
  private static @Nullable String findDamagedParticipant(
      Set<String> restoredIds, Map<String, DiskReport> reports) {
    for (String id : restoredIds) {
      DiskReport report = reports.getOrDefault(id, DiskReport.getDefaultInstance());
      if (report.getCondition() == DiskCondition.DAMAGED && report.getLastLog().getIndex() > 0) {
        return "the data of %s is a copy or lost, and that of %s is damaged; restore it, or force a recovery"
            .formatted(String.join(", ", restoredIds), id);
      }
    }
    return null;
  }

  /** A disk that a restore replaced may have entries whose terms and indexes were used again. */
  private static @Nullable String findSupersededDisk(Map<String, DiskReport> reports) {
    for (Map.Entry<String, DiskReport> entry : reports.entrySet()) {
      DiskReport report = entry.getValue();
      for (DiskReport other : reports.values()) {
        long diskId = other.getRestoredDiskIdsOrDefault(entry.getKey(), 0);
        if (other.getRecoveryCount() > report.getRecoveryCount()
            && diskId != report.getRestoredDiskIdsOrDefault(entry.getKey(), 0)
            && diskId != report.getDiskId()
            && !report.getEarlierDiskIdsList().contains(diskId)) {
          return "the data of %s was replaced in a restore and has another history; start that node with an empty directory"
              .formatted(entry.getKey());
        }
      }
    }
    return null;
  }

  static boolean hasMajority(List<String> voterIds, Collection<String> nodeIds) {
    return voterIds.stream().filter(nodeIds::contains).count() > voterIds.size() / 2;
  }

  private static @Nullable String findLostQuorum(
      List<String> voterIds,
      Voters voters,
      Map<String, DiskReport> reports,
      LogPosition newestLog) {
    List<String> lostIds =
        voterIds.stream()
            .filter(id -> getCondition(reports, id) != DiskCondition.INTACT)
            .filter(id -> getCondition(reports, id) != DiskCondition.COPIED)
            .filter(id -> !isDiscardedLogCovered(reports.get(id), voters, reports))
            .sorted()
            .toList();
    boolean isNewGroup =
        newestLog.getIndex() == 0
            && voterIds.stream()
                .noneMatch(id -> getCondition(reports, id) == DiskCondition.DAMAGED);
    return isNewGroup || !hasMajority(voterIds, lostIds)
        ? null
        : "the data of "
            + String.join(", ", lostIds)
            + " is missing or damaged, so acknowledged entries may be lost; restore the data, or force a recovery";
  }

  /**
   * A log that is at least as new as the discarded one has all of its committed entries. Only a
   * voter can be elected to send them; during a change of voters, one of either set.
   */
  private static boolean isDiscardedLogCovered(
      @Nullable DiskReport report, Voters voters, Map<String, DiskReport> reports) {
    return report != null
        && report.hasDiscardedLog()
        && Quorums.listMembers(voters).stream()
            .map(id -> reports.getOrDefault(id, DiskReport.getDefaultInstance()).getLastLog())
            .anyMatch(log -> !LogPositions.isOlder(log, report.getDiscardedLog()));
  }

  private static DiskCondition getCondition(Map<String, DiskReport> reports, String nodeId) {
    return reports.getOrDefault(nodeId, DiskReport.getDefaultInstance()).getCondition();
  }
}
