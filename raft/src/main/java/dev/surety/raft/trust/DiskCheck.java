package dev.surety.raft.trust;

import dev.surety.raft.KnownVoters;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.StartMode;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.consensus.RaftCore;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.consensus.VoteFloor;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.KnownRuns;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica out of Raft after every start, until the other replicas have shown what it may
 * have forgotten. The rules are in {@link DiskVerdict}. It runs on the thread of its core.
 */
public final class DiskCheck {
  private static final long RETRY_NS = 100_000_000;
  private static final long TOKEN_RETRY_NS = 2 * RETRY_NS;
  private static final long START_RECORD_ROUND_NS = 20 * RETRY_NS;

  private final RaftCore core;
  private final DiskCheckPorts ports;
  private final String groupId;
  private final String nodeId;
  private final StartMode mode;
  private final RunFence fence;
  private final TokenExchange tokens;
  private final Set<String> contactIds = new TreeSet<>();

  /** The voters according to the replica's owner; in a forced recovery, the survivors. */
  private final List<String> expectedVoterIds;

  /** By node id, the cluster of each report that was ignored because it is not of this one. */
  private final Map<String, String> foreignClusterIds = new TreeMap<>();

  private final LogPosition knownCommit;
  private final long recoveryTerm;

  /** The peers' answers to the requests of the current round. */
  private Map<String, DiskReport> reports = new TreeMap<>();

  /** The peers that reported in earlier rounds. */
  private final Set<String> earlierReporterIds = new TreeSet<>();

  private @Nullable DiskVerdict passedVerdict;
  private @Nullable String quarantineReason = "checking the disk";
  private Map<String, Long> unrecordedRestore = Map.of();
  private Map<String, Long> unrecordedStarts = Map.of();
  private long nextRequestNs = Long.MIN_VALUE;
  private long roundStartNs;
  private boolean isSoleVoter;
  private boolean hasNewReports;
  private boolean hasReachedFloor;
  private boolean isStopped;

  /** The passed verdict is stored, so the disk no longer counts as a copy or as lost. */
  private boolean isTrusted;

  /** Throws an {@link UncheckedIOException} if the group's only replica is damaged. */
  public DiskCheck(
      RaftCore core,
      DiskCheckPorts ports,
      String groupId,
      KnownVoters knownVoters,
      StartMode mode,
      long nowNs) {
    this.core = core;
    this.ports = ports;
    this.groupId = groupId;
    nodeId = core.getNodeId();
    expectedVoterIds = knownVoters.nodeIds();
    knownCommit = knownVoters.committed();
    contactIds.addAll(expectedVoterIds);
    this.mode = mode;
    fence =
        new RunFence(
            nodeId, ports, /* isAdded= */ ports.getState() == null && expectedVoterIds.isEmpty());
    boolean isResumed = mode == StartMode.RESUMED && getCondition() == DiskCondition.INTACT;
    tokens = new TokenExchange(nodeId, ports, isResumed, fence, this::mergeRuns);
    recoveryTerm = mode == StartMode.FORCED ? core.joinForcedRecovery() : 0;
    // The log alone cannot show that there is no other voter, because it may be an old copy.
    isSoleVoter =
        isOnlyVoterOf(core.getVoters())
            && expectedVoterIds.stream().allMatch(nodeId::equals)
            && !LogPositions.isOlder(core.getLog().getLastPosition(), knownCommit);
    boolean hasNoPeerVoters =
        isSoleVoter && (mode == StartMode.CHECKED || mode == StartMode.RESUMED);
    if (hasNoPeerVoters && getCondition() == DiskCondition.DAMAGED) {
      throw new UncheckedIOException(
          new IOException(
              "the data of group %s is damaged and has no other replica; restore it, or force a recovery"
                  .formatted(groupId)));
    }
    boolean mayBeImage = recordsStarts() && isUnproved() && core.getLog().getLastIndex() > 0;
    if ((hasNoPeerVoters && getCondition() != DiskCondition.COPIED && !mayBeImage)
        || mode == StartMode.UNCHECKED) {
      passCheck(DiskVerdict.UNCHECKED, nowNs);
    } else if (isResumed) {
      passCheck(DiskVerdict.resumeInTerm(core.getTerm()), nowNs);
    }
  }

  /** Returns why the replica does not count as a full voter yet, or null. */
  public @Nullable String getQuarantineReason() {
    return quarantineReason;
  }

  /** Returns the disks of the restore that this replica waits for, by node id. */
  public Map<String, Long> getUnrecordedRestore() {
    return unrecordedRestore;
  }

  /** Returns the {@link UnprovedStarts} that this replica waits for, by node id. */
  public Map<String, Long> getUnrecordedStarts() {
    return unrecordedStarts;
  }

  /** Passes {@code message} to the core if the check allows it. */
  public void handleMessage(String senderId, long runId, RaftMessage message, long nowNs) {
    if (passedVerdict == null) {
      addContact(senderId);
      return;
    }
    // Until a sole voter adds another, whoever else runs the group has another history.
    if (isSoleVoter && !senderId.equals(nodeId)) {
      isSoleVoter = isOnlyVoterOf(core.getVoters());
      if (isSoleVoter && !(message.isResponse() && message.term() == core.getTerm())) {
        return;
      }
    }
    if (senderId.equals(nodeId) || fence.acceptsMessages(senderId, runId)) {
      core.handleMessage(senderId, message, nowNs);
    } else {
      tokens.requestReport(senderId, /* hasPassed= */ true, _ -> {});
    }
  }

  /**
   * Returns whether {@code message} may go to the run {@code runId}. An earlier run must not get
   * the votes and acknowledgements that answer its successor. Thread-safe.
   */
  public boolean maySendMessage(String recipientId, long runId, RaftMessage message) {
    return !(message.isResponse() || message instanceof RaftMessage.VoteGranted)
        || fence.isNewestRun(recipientId, runId);
  }

  public void handleConnect(String peerId) {
    tokens.removeHolder(peerId);
    nextRequestNs = Long.MIN_VALUE;
  }

  /** Answers once the sender's token, and everything that the report names, is durable. */
  public void answerRequest(
      String senderId, DiskReportRequest request, Consumer<DiskReport> onReport) {
    mergeRuns(senderId, request.getKnownRuns());
    HeldToken heldToken = tokens.storeToken(senderId, request);
    DiskReport report = createReport().setHeldToken(heldToken).build();
    ports.runAfterWrites(() -> onReport.accept(report));
    if (passedVerdict == null) {
      addContact(senderId);
    } else {
      tokens.distributeToken(core.getVoters());
    }
  }

  /** Runs before {@link RaftCore#runPending}, and likewise returns the time of the next call. */
  public long runPending(long nowNs) {
    if (isStopped) {
      return Long.MAX_VALUE;
    }
    boolean isDue = nowNs >= nextRequestNs;
    if (isDue || hasNewReports) {
      hasNewReports = false;
      if (passedVerdict == null) {
        evaluateReports(nowNs);
      } else if (!isTrusted) {
        storeVerdict(passedVerdict);
      }
    }
    if (isDue) {
      // Aligned with the heartbeats, so that it adds few wake-ups.
      long intervalNs = passedVerdict == null ? RETRY_NS : TOKEN_RETRY_NS;
      nextRequestNs = (Math.floorDiv(nowNs, intervalNs) + 1) * intervalNs;
      if (passedVerdict == null) {
        // Even a peer that has reported is asked again, since what blocks the check may change.
        contactIds.forEach(this::requestReport);
      } else if (!hasReachedFloor && core.getLeaderId() == null && recoveryTerm == 0) {
        repeatCheck(passedVerdict);
      } else {
        tokens.distributeToken(core.getVoters());
      }
    }
    if (passedVerdict != null && !hasReachedFloor) {
      trackCatchUp(passedVerdict.logFloor());
    }
    return nextRequestNs;
  }

  /** Requires a closed core. Calls {@code onDone} once the replica has nothing left to write. */
  public void stopCheck(Runnable onDone) {
    isStopped = true;
    ports.runAfterWrites(isTrusted ? () -> tokens.leaveSeal(core.getVoters(), onDone) : onDone);
  }

  /** Throws a {@link SupersededRunException} if a later run has replaced this one. */
  private void mergeRuns(String senderId, KnownRuns other) {
    if (passedVerdict == null || mode == StartMode.UNCHECKED) {
      if (fence.advanceOwnRun(senderId, other)) {
        reports = new TreeMap<>();
        earlierReporterIds.clear();
        nextRequestNs = Long.MIN_VALUE;
      }
    } else if (fence.isSupersededIn(other) && !(isSoleVoter && isOnlyVoterOf(core.getVoters()))) {
      throw new SupersededRunException(nodeId, senderId);
    }
    fence.mergeRuns(senderId, other).forEach(this::discardEarlierRun);
  }

  private void discardEarlierRun(String peerId) {
    reports.remove(peerId);
    earlierReporterIds.remove(peerId);
    tokens.removeHolder(peerId);
    fence.resetInformedPeers(Quorums.listMembers(core.getVoters()));
  }

  /** A report from after a restore that this disk missed counts, so that the verdict names it. */
  private boolean isReportCurrent(String peerId, DiskReport report) {
    return fence.isHeldBy(report.getKnownRuns())
        && (fence.isFromNewestRun(peerId, report.getKnownRuns())
            || report.getRecoveryCount() > ports.getRestores().recoveryCount());
  }

  /**
   * Like {@link #stopCheck}, but leaves no seal. Passes to {@code onDone} whether this process may
   * open the replica again as {@link StartMode#RESUMED}.
   */
  public void suspendCheck(Consumer<Boolean> onDone) {
    if (hasCompleteLog()) {
      isStopped = true;
      ports.runAfterWrites(() -> onDone.accept(true));
    } else {
      stopCheck(() -> onDone.accept(false));
    }
  }

  /**
   * Returns a bound on everything that this node has voted for or acknowledged in the group, or
   * null if the replica knows none. Requires a closed core. A sole voter has no peer's report, so
   * its disk may be an old copy. A replica in its check has added nothing to the earlier bound.
   */
  public @Nullable VoteFloor findVoteFloor() {
    if (passedVerdict == null) {
      return ports.getSuspendedFloor();
    }
    boolean isBounded = hasCompleteLog() || (isTrusted && hasReachedFloor && recoveryTerm == 0);
    return isBounded && !isOnlyVoterOf(core.getVoters())
        ? new VoteFloor(core.getTerm(), core.getLog().getLastPosition())
        : null;
  }

  private boolean hasCompleteLog() {
    // The voters of a forced recovery are in the log only from its first entry on.
    return isTrusted && hasReachedFloor && core.getLog().getLastPosition().getTerm() > recoveryTerm;
  }

  private void addContact(String peerId) {
    contactIds.add(peerId);
    if (!reports.containsKey(peerId) && !foreignClusterIds.containsKey(peerId)) {
      requestReport(peerId);
    }
  }

  private void requestReport(String peerId) {
    Map<String, DiskReport> round = reports;
    tokens.requestReport(
        peerId,
        passedVerdict != null,
        report -> {
          String ownId = ports.getClusterId();
          String otherId = report.getClusterId();
          if (!ownId.isEmpty() && !otherId.isEmpty() && !ownId.equals(otherId)) {
            foreignClusterIds.put(peerId, otherId);
          } else {
            foreignClusterIds.remove(peerId);
            if (report.getIsAbsent() || isReportCurrent(peerId, report)) {
              round.put(peerId, report);
            }
          }
          hasNewReports = true;
        });
  }

  /**
   * A leader can count this replica's last acknowledgement after a follower has reported, and then
   * lose the entry in a crash before it reports itself. So the reports count only if they were
   * requested after each of the same peers had reported once.
   */
  private void evaluateReports(long nowNs) {
    Map<String, DiskReport> allReports = listReports();
    DiskVerdict verdict =
        recoveryTerm == 0
            ? decideOnRestart(allReports)
            : DiskVerdict.decideOnForcedRecovery(expectedVoterIds, allReports);
    RestoreRecord restores = ports.getRestores();
    if (!groupId.equals(restores.recordingGroupId())) {
      verdict = verdict.requireRecordedRestore(allReports);
    }
    unrecordedStarts = Map.of();
    unrecordedRestore =
        verdict.isRecordedIn(restores.diskIds()) ? Map.of() : verdict.restoredDiskIds();
    if (verdict.quarantineReason() != null) {
      quarantineReason =
          verdict.quarantineReason()
              + foreignClusterIds.entrySet().stream()
                  .map(entry -> "; " + entry.getKey() + " belongs to cluster " + entry.getValue())
                  .collect(Collectors.joining());
    } else if (!earlierReporterIds.containsAll(reports.keySet())) {
      roundStartNs = nowNs;
      startRound();
    } else if (!awaitStartRecord(verdict, allReports)) {
      passCheck(verdict, nowNs);
      return;
    } else if (nowNs - roundStartNs >= START_RECORD_ROUND_NS) {
      // A peer that has stopped since its report would never report the record.
      roundStartNs = nowNs;
      startRound();
    }
    Quorums.listMembers(verdict.voters()).forEach(this::addContact);
  }

  /** Returns whether a leader could still act without knowing that entries may be lost. */
  private boolean awaitStartRecord(DiskVerdict verdict, Map<String, DiskReport> allReports) {
    Map<String, Long> startIds =
        recordsStarts() ? UnprovedStarts.findStartIds(verdict, allReports) : Map.of();
    if (UnprovedStarts.isRecordedEverywhere(startIds, allReports)) {
      return false;
    }
    unrecordedStarts = startIds;
    quarantineReason =
        "the disks of %s may be old images; waiting for the cluster to record that, which needs every member on release 0.4.0 or later"
            .formatted(String.join(", ", startIds.keySet()));
    return true;
  }

  private boolean recordsStarts() {
    RestoreRecord restores = ports.getRestores();
    return !restores.recordingGroupId().isEmpty()
        && recoveryTerm == 0
        && !groupId.equals(restores.recordingGroupId());
  }

  private boolean isUnproved() {
    return !(isTrusted && hasReachedFloor)
        && UnprovedStarts.isUnproved(
            tokens.getStateOrDefault(),
            ports.getDisk().marker(),
            getCondition(),
            core.getLog().getLastPosition());
  }

  /**
   * The floor can be an uncommitted entry whose only copy was lost since. So a replica that cannot
   * catch up repeats the check, as a restart would, and keeps the lower floor.
   */
  private void repeatCheck(DiskVerdict passed) {
    Map<String, DiskReport> allReports = listReports();
    DiskVerdict verdict = decideOnRestart(allReports);
    contactIds.addAll(Quorums.listMembers(verdict.voters()));
    contactIds.forEach(this::requestReport);
    if (verdict.quarantineReason() != null) {
      return;
    }
    if (earlierReporterIds.containsAll(reports.keySet())
        && verdict.restoredDiskIds().isEmpty()
        && LogPositions.isOlder(verdict.logFloor(), passed.logFloor())
        && !(StoredFloors.mayDropFloors(verdict.voters(), allReports)
            && awaitStartRecord(verdict, allReports))) {
      core.replaceLogFloor(verdict.logFloor());
      passedVerdict = verdict;
    }
    startRound();
  }

  private DiskVerdict decideOnRestart(Map<String, DiskReport> allReports) {
    PlacementVerdict placed =
        PlacementVerdict.decideOnRestart(
            nodeId, allReports, ports.getRestores().placedIds().getOrDefault(groupId, List.of()));
    contactIds.addAll(placed.awaitedIds());
    DiskVerdict verdict = placed.verdict();
    // After a restore, no disk may have that entry.
    LogPosition change = ports.getRestores().voterChanges().getOrDefault(groupId, knownCommit);
    if (verdict.quarantineReason() != null
        || LogPositions.isOlder(change, knownCommit)
        || !verdict.restoredDiskIds().isEmpty()
        || allReports.values().stream()
            .anyMatch(each -> !LogPositions.isOlder(each.getLastLog(), knownCommit))) {
      return verdict;
    }
    String reason =
        "waiting for a replica that has the change of voters at entry " + knownCommit.getIndex();
    return verdict.withQuarantine(reason);
  }

  private void startRound() {
    earlierReporterIds.addAll(reports.keySet());
    reports = new TreeMap<>();
  }

  /**
   * A log that names only this replica may predate the other voters, so the owner's list counts.
   */
  private Map<String, DiskReport> listReports() {
    Map<String, DiskReport> allReports = new TreeMap<>(reports);
    allReports.put(nodeId, passedVerdict == null ? createOwnReport() : createReport().build());
    Voters expectedVoters = Voters.newBuilder().addAllNodeIds(expectedVoterIds).build();
    allReports.replaceAll(
        (_, report) ->
            isOnlyVoterOf(report.getVoters()) && !expectedVoterIds.isEmpty()
                ? report.toBuilder().setVoters(expectedVoters).build()
                : report);
    return allReports;
  }

  private void passCheck(DiskVerdict verdict, long nowNs) {
    LogPosition logFloor = verdict.logFloor();
    var floor = new VoteFloor(verdict.termFloor(), logFloor);
    core.checkFloor(floor);
    // The survivors' first entry makes them the voters.
    core.assumeVoters(
        verdict.voters(),
        recoveryTerm == 0 ? logFloor : LogPositions.of(verdict.termFloor() + 1, 0));
    fence.resetInformedPeers(Quorums.listMembers(core.getVoters()));
    storeVerdict(verdict);
    core.leaveQuarantine(floor, nowNs);
    passedVerdict = verdict;
    nextRequestNs = nowNs;
    startRound();
  }

  /** Waits for the verdict's restore to be recorded, so that a crash cannot skip that restore. */
  private void storeVerdict(DiskVerdict verdict) {
    isTrusted = verdict.isRecordedIn(ports.getRestores().diskIds());
    unrecordedRestore = isTrusted ? Map.of() : verdict.restoredDiskIds();
    if (!isTrusted) {
      return;
    }
    // Only a voter that is known to have lost data passes its floor on to others. Otherwise the
    // loss of the one disk with an uncommitted entry could leave every voter waiting for that
    // entry.
    boolean passesFloor =
        (getCondition() != DiskCondition.INTACT || recoveryTerm != 0)
            && Quorums.listMembers(verdict.voters()).contains(nodeId);
    // A replica that is known to have lost data passes its floor on instead.
    boolean staysUnproved =
        isUnproved()
            && getCondition() == DiskCondition.INTACT
            && verdict.restoredDiskIds().isEmpty()
            && recoveryTerm == 0;
    NodeDisk disk = ports.getDisk();
    ports.updateState(
        state -> {
          if (verdict.termFloor() > state.getTerm()) {
            state.setTerm(verdict.termFloor()).clearVotedFor();
          }
          return DiskProofs.recordCheck(
                  state, disk.marker(), tokens.getToken(), verdict.getTokenFloor())
              .setCheckedWitnessId(disk.marker().getWitnessId())
              .setUnprovedBelowFloor(staysUnproved)
              .setCheckedDamageId(disk.damageId())
              .setLogFloor(passesFloor ? verdict.logFloor() : state.getLogFloor());
        });
    fence.storeRuns();
  }

  private void trackCatchUp(LogPosition floor) {
    LogPosition last = core.getLog().getLastPosition();
    hasReachedFloor = !LogPositions.isOlder(last, floor);
    quarantineReason =
        "catching up from entry %d of term %d to entry %d of term %d"
            .formatted(last.getIndex(), last.getTerm(), floor.getIndex(), floor.getTerm());
    if (hasReachedFloor) {
      unrecordedStarts = Map.of();
      ports.runAfterWrites(() -> quarantineReason = null);
    }
  }

  private DiskReport.Builder createReport() {
    RestoreRecord restores = ports.getRestores();
    DiskReport.Builder report = DiskReport.newBuilder().setTerm(core.getTerm());
    VoteFloor suspended = ports.getSuspendedFloor();
    if (suspended != null && passedVerdict == null && getCondition() == DiskCondition.DAMAGED) {
      report.setTerm(Math.max(core.getTerm(), suspended.term())).setDiscardedLog(suspended.log());
    }
    return report
        .setIsTrusted(isTrusted)
        .setUnprovedStartId(isUnproved() ? ports.getDisk().marker().getWitnessId() : 0)
        .putAllRecordedStartIds(restores.startIds())
        .setKnownRuns(fence.describeRuns())
        .setCondition(getCondition())
        .setLastLog(core.getLog().getLastPosition())
        .setVoters(core.getVoters())
        .setLogFloor(tokens.getStateOrDefault().getLogFloor())
        .setRecoveryTerm(recoveryTerm)
        .setClusterId(ports.getClusterId())
        .setDiskId(ports.getDisk().marker().getDiskId())
        .addAllEarlierDiskIds(ports.listCheckedDiskIds())
        .setRecoveryCount(restores.recoveryCount())
        .putAllRestoredDiskIds(restores.diskIds());
  }

  private DiskReport createOwnReport() {
    DiskReport.Builder report = createReport();
    return report
        .addAllSealHolderIds(DiskProofs.listSealHolders(tokens.getStateOrDefault()))
        .setClaimedToken(
            DiskProofs.findClaimedToken(
                tokens.getStateOrDefault(),
                ports.getDisk().marker(),
                report.getCondition(),
                report.getLastLog()))
        .build();
  }

  private DiskCondition getCondition() {
    return ports.getDisk().getCondition(ports.getState(), core.getLog().getLastIndex() > 0);
  }

  private boolean isOnlyVoterOf(Voters voters) {
    return Quorums.listMembers(voters).equals(Set.of(nodeId));
  }
}
