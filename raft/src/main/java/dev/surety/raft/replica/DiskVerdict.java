package dev.surety.raft.replica;

import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The disk check's decision, as a pure function of the replicas' reports.
 *
 * <p>Whatever a replica has acknowledged or voted for, a leader or candidate also has. So the
 * highest term and the newest log of all other voters bound what it may have forgotten.
 *
 * @param voters the newest known voters, all of which have to be asked
 * @param objection why the replica must stay in quarantine, or null
 * @param termFloor the replica may have voted in any term up to this one
 * @param logFloor the replica may have acknowledged any log up to this one
 */
record DiskVerdict(
    Voters voters, @Nullable String objection, long termFloor, LogPosition logFloor) {
  /** Raft's order of logs. */
  static final Comparator<LogPosition> LOG_ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  /**
   * {@code reports} has the report of {@code nodeId} itself, and those received since it started.
   */
  static DiskVerdict decideOnRestart(String nodeId, Map<String, DiskReport> reports) {
    Voters voters =
        reports.values().stream()
            .filter(report -> report.getVoters().getNodeIdsCount() > 0)
            .max(Comparator.comparing(DiskReport::getLastLog, LOG_ORDER))
            .map(DiskReport::getVoters)
            .orElse(Voters.getDefaultInstance());
    long term = 0;
    LogPosition log = LogPosition.getDefaultInstance();
    for (DiskReport report : reports.values()) {
      term = Math.max(term, report.getTerm());
      log = selectNewer(log, selectNewer(report.getLastLog(), report.getLogFloor()));
    }
    String objection = findMissingReports(nodeId, voters, reports.keySet());
    for (List<String> voterIds : List.of(voters.getNodeIdsList(), voters.getOldNodeIdsList())) {
      objection = objection != null ? objection : findLostQuorum(voterIds, reports, log);
    }
    return new DiskVerdict(voters, objection, term, log);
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
        log = selectNewer(log, report.getLastLog());
      }
    }
    String objection =
        missingIds.isEmpty()
            ? null
            : "waiting for " + String.join(", ", missingIds) + " to start the forced recovery too";
    return new DiskVerdict(
        Voters.newBuilder().addAllNodeIds(survivorIds).build(), objection, term, log);
  }

  static LogPosition selectNewer(LogPosition first, LogPosition second) {
    return LOG_ORDER.compare(first, second) >= 0 ? first : second;
  }

  static Set<String> listMembers(Voters voters) {
    Set<String> memberIds = new TreeSet<>(voters.getNodeIdsList());
    memberIds.addAll(voters.getOldNodeIdsList());
    return memberIds;
  }

  /**
   * A voter needs every other voter's report. A replica that is not a voter needs only a majority,
   * which shows that it has not become one; so it can replace a dead voter.
   */
  private static @Nullable String findMissingReports(
      String nodeId, Voters voters, Set<String> reporterIds) {
    Set<String> missingIds = listMembers(voters);
    if (missingIds.isEmpty()) {
      return "waiting for the group's leader to add this replica";
    }
    boolean isVoter = missingIds.contains(nodeId);
    missingIds.removeAll(reporterIds);
    if (missingIds.isEmpty()
        || (!isVoter
            && hasMajority(voters.getNodeIdsList(), reporterIds)
            && (voters.getOldNodeIdsCount() == 0
                || hasMajority(voters.getOldNodeIdsList(), reporterIds)))) {
      return null;
    }
    return "waiting for "
        + String.join(", ", missingIds)
        + " to report, to rule out that this disk is an old copy";
  }

  private static boolean hasMajority(List<String> voterIds, Collection<String> nodeIds) {
    return voterIds.stream().filter(nodeIds::contains).count() > voterIds.size() / 2;
  }

  private static @Nullable String findLostQuorum(
      List<String> voterIds, Map<String, DiskReport> reports, LogPosition newestLog) {
    List<String> lostIds =
        voterIds.stream()
            .filter(id -> getCondition(reports, id) != DiskCondition.INTACT)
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

  private static DiskCondition getCondition(Map<String, DiskReport> reports, String nodeId) {
    return reports.getOrDefault(nodeId, DiskReport.getDefaultInstance()).getCondition();
  }
}
