package dev.surety.raft.replica;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.jraft.FailureHandler;
import dev.surety.raft.jraft.JRaftNode;
import dev.surety.raft.jraft.JRaftTypes;
import dev.surety.raft.jraft.VoteStorageAdapter;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.HeldToken;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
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

  /** A forced recovery moves the term to the next multiple of this, which marks older logs. */
  private static final long RECOVERY_TERM_STEP = 1L << 32;

  private final ReplicaContext context;
  private final JRaftNode node;
  private final ReplicaStorage storage;
  private final FailureHandler failures;
  private final Runnable onPassed;
  private final Set<String> contactIds = ConcurrentHashMap.newKeySet();
  private final TokenExchange tokens;
  private final AtomicReference<CompletableFuture<?>> lastTokenWrite =
      new AtomicReference<>(CompletableFuture.completedFuture(null));
  private final Map<String, DiskReport> reports = new HashMap<>();

  /** By node id, the cluster of each report that was ignored because it is not of this one. */
  private final Map<String, String> foreignClusterIds = new TreeMap<>();

  /** The voters according to the replica's owner; in a forced recovery, the survivors. */
  private volatile List<String> expectedVoterIds = List.of();

  private volatile long recoveryTerm;
  private volatile String quarantineReason = "checking the disk";
  private volatile @Nullable DiskVerdict passedVerdict;
  private volatile boolean isCaughtUp;

  /** The passed verdict is durable, so the disk no longer counts as a copy or as lost. */
  private volatile boolean isTrusted;

  private volatile Map<String, Long> unrecordedRestore = Map.of();
  private volatile boolean isStopped;

  DiskCheck(
      ReplicaContext context,
      JRaftNode node,
      ReplicaStorage storage,
      FailureHandler failures,
      Runnable onPassed)
      throws IOException {
    this.context = context;
    this.node = node;
    this.storage = storage;
    this.failures = failures;
    this.onPassed = onPassed;
    tokens = new TokenExchange(context, storage);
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
    LogPosition noFloor = LogPosition.getDefaultInstance();
    storage.markChecked(noFloor, tokens.getToken(), noFloor);
    passedVerdict = new DiskVerdict(Voters.getDefaultInstance(), null, 0, noFloor, false, Map.of());
    isTrusted = true;
  }

  /** Returns the disks of the restore that this replica waits for, by node id. */
  Map<String, Long> getUnrecordedRestore() {
    return unrecordedRestore;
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
      return quarantineReason;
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

  /** Stores tokens in the order of arrival, so that an earlier one never replaces a later one. */
  CompletableFuture<byte[]> answerRequest(String senderId, DiskReportRequest request) {
    var stored = new CompletableFuture<Void>();
    return Objects.requireNonNull(lastTokenWrite.getAndSet(stored))
        .thenApplyAsync(_ -> storeToken(senderId, request), context.blockingExecutor())
        .whenComplete((_, _) -> stored.complete(null))
        .thenApplyAsync(
            heldToken -> {
              noteContact(senderId);
              if (hasPassed()) {
                tokens.distributeToken(node.peekVoters());
              }
              return createReport().setHeldToken(heldToken).build().toByteArray();
            },
            context.blockingExecutor());
  }

  private synchronized HeldToken storeToken(String senderId, DiskReportRequest request) {
    if (isStopped || !failures.tryRun(() -> tokens.storeToken(senderId, request))) {
      // After a failed write, the state in memory has a token that is not durable.
      isStopped = true;
      throw new IllegalStateException("group " + node.getGroupId() + " is not running");
    }
    return storage
        .getStateOrDefault()
        .getHeldTokensOrDefault(senderId, HeldToken.getDefaultInstance());
  }

  /** Blocks until the log is durable. */
  private DiskReport.Builder createReport() {
    // Read first: a replica turns intact only after it has stored its term and its floor.
    DiskReport.Builder report =
        DiskReport.newBuilder().setIsTrusted(isTrusted).setCondition(storage.getCondition());
    RestoreRecord restores = context.restores().get();
    return report
        .setLastLog(node.flushLog())
        .setTerm(node.peekTerm())
        .setVoters(node.peekVoters())
        .setLogFloor(storage.getStoredFloor())
        .setRecoveryTerm(recoveryTerm)
        .setClusterId(context.clusterId().get())
        .setDiskId(storage.getMarker().getDiskId())
        .addAllEarlierDiskIds(storage.store().listCheckedDiskIds())
        .setRecoveryCount(restores.recoveryCount())
        .putAllRestoredDiskIds(restores.diskIds());
  }

  private DiskReport createOwnReport() {
    DiskReport.Builder report = createReport();
    return report
        .setClaimedToken(
            DiskProofs.findClaimedToken(
                storage.getStateOrDefault(),
                storage.getMarker(),
                report.getCondition(),
                report.getLastLog()))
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
    if (hasPassed()) {
      tokens.distributeToken(node.peekVoters());
    } else {
      contactIds.forEach(this::requestReport);
    }
    if (!unrecordedRestore.isEmpty()
        && context
            .restores()
            .get()
            .diskIds()
            .entrySet()
            .containsAll(unrecordedRestore.entrySet())) {
      unrecordedRestore = Map.of();
      context.blockingExecutor().execute(() -> failures.tryRun(this::evaluateReports));
    }
  }

  void onConnected(String nodeId) {
    tokens.forgetHolder(nodeId);
    requestReports();
  }

  private void requestReport(String nodeId) {
    tokens.requestReport(
        nodeId,
        /* hasPassed= */ false,
        report ->
            context
                .blockingExecutor()
                .execute(() -> failures.tryRun(() -> addReport(nodeId, report))));
  }

  private synchronized void addReport(String nodeId, DiskReport report) {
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
    if (isTrusted || isStopped || !node.getNodeState().isActive()) {
      return;
    }
    DiskVerdict passed = passedVerdict;
    if (passed != null) {
      failures.tryRun(() -> storeVerdict(passed));
      return;
    }
    RestoreRecord restores = context.restores().get();
    // The log does not change in quarantine, but the node may have learned of a restore.
    reports.put(
        context.getNodeId(),
        reports.computeIfAbsent(context.getNodeId(), _ -> createOwnReport()).toBuilder()
            .setRecoveryCount(restores.recoveryCount())
            .putAllRestoredDiskIds(restores.diskIds())
            .build());
    DiskVerdict verdict = decideVerdict(restores);
    unrecordedRestore =
        verdict.isRecordedIn(restores.diskIds()) ? Map.of() : verdict.restoredDiskIds();
    if (verdict.quarantineReason() != null) {
      quarantineReason =
          verdict.quarantineReason()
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

  private synchronized DiskVerdict decideVerdict(RestoreRecord restores) {
    if (recoveryTerm != 0) {
      return DiskVerdict.decideOnForcedRecovery(expectedVoterIds, reports);
    }
    DiskVerdict verdict = DiskVerdict.decideOnRestart(context.getNodeId(), reports);
    return node.getGroupId().equals(restores.recordingGroupId())
        ? verdict
        : verdict.requireRecordedRestore(reports);
  }

  private void applyVerdict(DiskVerdict verdict) throws IOException {
    checkTerm(node.peekTerm(), verdict.termFloor());
    // A survivor of this recovery may have missed an earlier one.
    checkNoMissedRecovery(node.peekTerm(), verdict.logFloor().getTerm());
    if (recoveryTerm != 0 || (!storage.hasEntries() && verdict.logFloor().getIndex() > 0)) {
      node.assumeVoters(verdict.voters());
    }
    node.stepDownTo(verdict.termFloor(), "the disk check passed");
    storeVerdict(verdict);
    passedVerdict = verdict;
    LOG.debug("Group {} passed the disk check in term {}", node.getGroupId(), verdict.termFloor());
  }

  /** Waits for the verdict's restore to be recorded, so that a crash cannot skip that restore. */
  private void storeVerdict(DiskVerdict verdict) throws IOException {
    if (!verdict.isRecordedIn(context.restores().get().diskIds())) {
      unrecordedRestore = verdict.restoredDiskIds();
      return;
    }
    // Only a replica that is known to have lost data passes its floor on to others. Otherwise the
    // loss of the one disk with an uncommitted entry could leave every voter waiting for that
    // entry.
    boolean isIntact = storage.getCondition() == DiskCondition.INTACT && recoveryTerm == 0;
    storage.markChecked(
        isIntact ? storage.getStoredFloor() : verdict.logFloor(),
        tokens.getToken(),
        verdict.getTokenFloor());
    isTrusted = true;
  }

  /** Returns once the check can write no further state. */
  synchronized void stopCheck() {
    isStopped = true;
  }

  /** Requires that the replica will never vote or acknowledge again. Blocks. */
  void leaveSeal() {
    if (isTrusted) {
      tokens.leaveSeal(node.peekVoters());
    }
  }
}
