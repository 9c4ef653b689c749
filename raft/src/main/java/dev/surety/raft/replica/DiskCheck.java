package dev.surety.raft.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.raft.CorruptLogException;
import dev.surety.raft.jraft.FailureHandler;
import dev.surety.raft.jraft.JRaftNode;
import dev.surety.raft.jraft.JRaftTypes;
import dev.surety.raft.jraft.VoteStorageAdapter;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica out of Raft after every start, until the other replicas have shown what it may
 * have forgotten; then keeps it from voting against that. The rules are in {@link DiskVerdict}.
 */
final class DiskCheck implements VoteStorageAdapter.TermGuard {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  /** A forced recovery moves the term to the next multiple of this, which marks older logs. */
  private static final long RECOVERY_TERM_STEP = 1L << 32;

  private final ReplicaContext context;
  private final JRaftNode node;
  private final ReplicaStorage storage;
  private final FailureHandler failures;
  private final Runnable onPassed;
  private final Set<String> contactIds = ConcurrentHashMap.newKeySet();
  private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();
  private final Map<String, DiskReport> reports = new HashMap<>();

  /** By node id, the cluster of each report that was ignored because it is not of this one. */
  private final Map<String, String> foreignClusterIds = new TreeMap<>();

  /** The voters according to the replica's owner; in a forced recovery, the survivors. */
  private volatile List<String> expectedVoterIds = List.of();

  private volatile long recoveryTerm;
  private volatile String objection = "checking the disk";
  private volatile @Nullable DiskVerdict passedVerdict;
  private volatile boolean isCaughtUp;

  DiskCheck(
      ReplicaContext context,
      JRaftNode node,
      ReplicaStorage storage,
      FailureHandler failures,
      Runnable onPassed) {
    this.context = context;
    this.node = node;
    this.storage = storage;
    this.failures = failures;
    this.onPassed = onPassed;
  }

  void setExpectedVoters(List<String> nodeIds) {
    expectedVoterIds = List.copyOf(nodeIds);
  }

  /** Replaces the check with a forced recovery, before the replica starts in {@code term}. */
  void forceRecovery(long term) {
    recoveryTerm = (term / RECOVERY_TERM_STEP + 1) * RECOVERY_TERM_STEP;
  }

  /** Passes without asking anyone, before the replica starts. Safe only for a sole voter. */
  void skipCheck() throws IOException {
    storage.markChecked(LogPosition.getDefaultInstance());
    passedVerdict =
        new DiskVerdict(Voters.getDefaultInstance(), null, 0, LogPosition.getDefaultInstance());
  }

  boolean hasPassed() {
    return passedVerdict != null;
  }

  /** Returns whether a candidate, this replica included, may get this replica's vote. */
  boolean allowsVote(long term, long lastLogTerm, long lastLogIndex) {
    DiskVerdict verdict = passedVerdict;
    return verdict != null
        && term > verdict.termFloor()
        && DiskVerdict.LOG_ORDER.compare(
                JRaftTypes.toPosition(lastLogTerm, lastLogIndex), verdict.logFloor())
            >= 0;
  }

  /**
   * An incomplete log may end where this replica was the sole voter. JRaft then elects it without a
   * message that {@link MessageGate} could hold back.
   */
  @Override
  public boolean approveCandidacy(long term) {
    LogPosition last = node.getLastLogPosition();
    if (allowsVote(term, last.getTerm(), last.getIndex())) {
      return true;
    }
    // Otherwise it would raise its term at every timeout, and refuse the real voters' pre-votes.
    DiskVerdict verdict = passedVerdict;
    node.assumeVoters(
        verdict != null
            ? verdict.voters()
            : Voters.newBuilder().addAllNodeIds(expectedVoterIds).build());
    return false;
  }

  @Nullable String getQuarantineReason() {
    DiskVerdict verdict = passedVerdict;
    if (verdict == null) {
      return objection;
    }
    if (isCaughtUp) {
      return null;
    }
    LogPosition last = node.getLastLogPosition();
    LogPosition floor = verdict.logFloor();
    if (DiskVerdict.LOG_ORDER.compare(last, floor) >= 0) {
      isCaughtUp = true;
      return null;
    }
    return "catching up from entry "
        + last.getIndex()
        + " of term "
        + last.getTerm()
        + " to entry "
        + floor.getIndex()
        + " of term "
        + floor.getTerm();
  }

  /** Refuses a term from after a forced recovery that this replica's entries took no part in. */
  @Override
  public void checkTerm(long oldTerm, long newTerm) throws CorruptLogException {
    if (recoveryTerm == 0) {
      checkNoMissedRecovery(oldTerm, newTerm);
    }
  }

  private void checkNoMissedRecovery(long ownTerm, long otherTerm) throws CorruptLogException {
    if (otherTerm / RECOVERY_TERM_STEP > ownTerm / RECOVERY_TERM_STEP && storage.hasEntries()) {
      throw new CorruptLogException(
          "group "
              + node.getGroupId()
              + " went through a forced recovery without this replica, whose entries may conflict with it");
    }
  }

  /** Returns this replica's report. Blocks until its log is durable. */
  DiskReport createReport() {
    // Read first: a replica turns intact only after it has stored its term and its floor.
    DiskCondition condition = storage.getCondition();
    return DiskReport.newBuilder()
        .setCondition(condition)
        .setLastLog(node.flushLog())
        .setTerm(node.peekTerm())
        .setVoters(node.peekVoters())
        .setLogFloor(storage.getStoredFloor())
        .setRecoveryTerm(recoveryTerm)
        .setClusterId(context.clusterId().get())
        .build();
  }

  /** Notes that {@code nodeId} runs this group, and asks it at once if it has not reported. */
  void noteContact(String nodeId) {
    if (!hasPassed()) {
      contactIds.add(nodeId);
      context
          .blockingExecutor()
          .execute(
              () -> {
                if (!hasReport(nodeId)) {
                  requestReport(nodeId);
                }
              });
    }
  }

  private synchronized boolean hasReport(String nodeId) {
    return reports.containsKey(nodeId);
  }

  /** Asks every known replica again, since what blocks the check may have changed. */
  void requestReports() {
    if (!hasPassed()) {
      contactIds.forEach(this::requestReport);
    }
  }

  private void requestReport(String nodeId) {
    if (nodeId.equals(context.getNodeId()) || !pendingIds.add(nodeId)) {
      return;
    }
    byte[] request =
        DiskReportRequest.newBuilder().setGroupId(node.getGroupId()).build().toByteArray();
    context
        .network()
        .sendRequest(nodeId, ReplicaService.DISK_REPORT, request, REPORT_TIMEOUT)
        .whenComplete(
            (reply, error) -> {
              pendingIds.remove(nodeId);
              if (error == null) {
                context
                    .blockingExecutor()
                    .execute(() -> failures.tryRun(() -> addReport(nodeId, reply)));
              }
            });
  }

  private synchronized void addReport(String nodeId, byte[] reply)
      throws InvalidProtocolBufferException {
    DiskReport report = DiskReport.parseFrom(reply);
    String ownId = context.clusterId().get();
    String otherId = report.getClusterId();
    if (!ownId.isEmpty() && !otherId.isEmpty() && !ownId.equals(otherId)) {
      foreignClusterIds.put(nodeId, otherId);
    } else {
      foreignClusterIds.remove(nodeId);
      reports.put(nodeId, report);
    }
    evaluateReports();
  }

  /** Passes the check if the reports so far allow it. Blocks. */
  synchronized void evaluateReports() {
    if (hasPassed() || !node.getNodeState().isActive()) {
      return;
    }
    reports.computeIfAbsent(context.getNodeId(), _ -> createReport());
    DiskVerdict verdict =
        recoveryTerm == 0
            ? DiskVerdict.decideOnRestart(context.getNodeId(), reports)
            : DiskVerdict.decideOnForcedRecovery(expectedVoterIds, reports);
    if (verdict.objection() != null) {
      objection =
          verdict.objection()
              + foreignClusterIds.entrySet().stream()
                  .map(entry -> "; " + entry.getKey() + " belongs to cluster " + entry.getValue())
                  .collect(Collectors.joining());
      DiskVerdict.listMembers(verdict.voters()).stream()
          .filter(contactIds::add)
          .forEach(this::requestReport);
    } else if (failures.tryRun(() -> applyVerdict(verdict))) {
      onPassed.run();
    }
  }

  private void applyVerdict(DiskVerdict verdict) throws IOException {
    checkTerm(node.peekTerm(), verdict.termFloor());
    // A survivor of this recovery may have missed an earlier one.
    checkNoMissedRecovery(node.peekTerm(), verdict.logFloor().getTerm());
    if (recoveryTerm != 0 || (!storage.hasEntries() && verdict.logFloor().getIndex() > 0)) {
      node.assumeVoters(verdict.voters());
    }
    node.stepDownTo(verdict.termFloor(), "the disk check passed");
    // Only a replica that is known to have lost data passes its floor on to others. Otherwise the
    // loss of the one disk with an uncommitted entry could leave every voter waiting for that
    // entry.
    boolean isIntact = storage.getCondition() == DiskCondition.INTACT && recoveryTerm == 0;
    storage.markChecked(isIntact ? storage.getStoredFloor() : verdict.logFloor());
    passedVerdict = verdict;
    LOG.debug("Group {} passed the disk check in term {}", node.getGroupId(), verdict.termFloor());
  }
}
