package dev.surety.core.schedule;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_INVALID;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitRequest.Purpose;
import dev.surety.core.schedule.ProviderStatus.BreakerState;
import dev.surety.core.schedule.SimulatedLanes.Lane;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.WaitReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderFaultTest extends SchedulingFixture {
  private static final Reply APPLIED = new Reply(EVIDENCE_KIND_APPLIED, 0.05);
  private static final Reply SERVER_ERROR = new Reply(EVIDENCE_KIND_UNKNOWN, 0.01);
  private static final Reply TIMEOUT = new Reply(EVIDENCE_KIND_UNKNOWN, 2);

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 20_000})
  void outageGetsSingleProbesAndEndsWithoutABurst(int targetCount) {
    startCluster(3, createProvider(200));
    List<Lane> backlog = lanes.addBacklog(20_000, 3);
    backlog.forEach(lane -> lane.target = "t" + random.nextInt(targetCount));
    time.runFor(2);
    lanes.provider = request -> SERVER_ERROR;
    time.runFor(1);

    assertThat(runFor(29).getPeakConcurrency()).isEqualTo(1);
    assertThat(lanes.log.countCalls(EVIDENCE_KIND_UNKNOWN)).isLessThan(100);
    assertThat(backlog.get(10_000).ticket.getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_CIRCUIT_OPEN);
    assertThat(getStatus(1).breakerState())
        .isEqualTo(targetCount == 1 ? BreakerState.CLOSED : BreakerState.OPEN);
    lanes.provider = request -> APPLIED;
    time.runFor(2.2);
    assertThat(runFor(20).countCalls()).isGreaterThan((int) (0.98 * 20 * 200));
    assertThat(getStatus(1).breakerState()).isEqualTo(BreakerState.CLOSED);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"1, 30, 30", "1, 3600, 200", "20000, 30, 30"})
  void outagePutsFewObligationsInDoubt(int targetCount, int seconds, long maxCount) {
    startCluster(3, createProvider(200));
    lanes.maxBackoffSeconds = 5;
    lanes.addBacklog(5_000, 3).forEach(lane -> lane.target = "t" + random.nextInt(targetCount));
    time.runFor(2);
    lanes.provider = request -> SERVER_ERROR;

    assertThat(runFor(seconds).countStreamsInDoubt()).isLessThanOrEqualTo(maxCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void doubtsThatAlwaysFailDoNotKeepTheBreakerOpen(int targetCount) {
    startCluster(3, createProvider(200));
    lanes.provider = request -> SERVER_ERROR;
    lanes.addBacklog(2_000, 3).forEach(lane -> lane.target = "t" + random.nextInt(targetCount));
    time.runFor(30);
    lanes.provider = request -> request.purpose() == Purpose.DOUBT ? SERVER_ERROR : APPLIED;

    assertThat(runFor(90).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(1_900);
  }

  @Test
  void obligationThatIsInvalidWithoutARequestDoesNotCloseTheBreaker() {
    startCluster(1, createProvider(200));
    lanes.provider = request -> SERVER_ERROR;
    lanes.addBacklog(10, 1);
    time.runFor(1);
    var request = new PermitRequest("p", "", "s", "t", Purpose.SEND, Long.MAX_VALUE, 0, 1, 0);
    List<BreakerState> states = new ArrayList<>();
    cluster
        .getNode(0)
        .getPermits()
        .enqueue(
            request,
            permit -> {
              permit.complete(Evidence.newBuilder().setKind(EVIDENCE_KIND_INVALID).build());
              states.add(getStatus(0).breakerState());
            });
    time.runFor(10);

    assertThat(states).containsExactly(BreakerState.OPEN);
  }

  /** NOT_SENT after the start of a permit means that the call had a connection, but no lease. */
  @Test
  void sendLeasesThatEndOnOneNodeDoNotOpenTheBreaker() {
    startCluster(3, createProvider(200));
    var leaseEnded = new Reply(EvidenceKind.EVIDENCE_KIND_NOT_SENT, 0.001);
    lanes.provider = request -> request.stream().startsWith("backlog") ? leaseEnded : APPLIED;
    lanes.addBacklog(100, 1);
    time.runFor(5);
    assertThat(getStatus(1).breakerState()).isEqualTo(BreakerState.CLOSED);

    Lane healthy = lanes.addLane(1, "healthy");
    time.runFor(5);
    assertThat(healthy.getLatencySeconds()).isLessThan(0.5);
  }

  @Test
  void failedConnectionsOpenTheBreaker() {
    startCluster(3, createProvider(200));
    lanes.failsToConnect = request -> true;
    lanes.addBacklog(100, 1);
    time.runFor(5);

    assertThat(getStatus(1).breakerState()).isEqualTo(BreakerState.OPEN);
  }

  @Test
  void providerThatHasNeverAnsweredGetsCallsForOneSecond() {
    startCluster(3, createProvider(200));
    lanes.provider = request -> new Reply(EVIDENCE_KIND_UNKNOWN, 10);
    lanes.addBacklog(5_000, 3);

    assertThat(runFor(10).countCalls()).isLessThan(250);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void providerThatHangsGetsFewCallsBeforeTheFirstTimeout(int targetCount) {
    startCluster(3, createProvider(200));
    lanes.addBacklog(20_000, 3).forEach(lane -> lane.target = "t" + random.nextInt(targetCount));
    time.runFor(2);
    lanes.provider = request -> new Reply(EVIDENCE_KIND_UNKNOWN, 10);

    assertThat(runFor(30).countCalls()).isLessThan(100);
    lanes.provider = request -> APPLIED;
    time.runFor(12);
    assertThat(runFor(10).countCalls()).isGreaterThan(1950);
  }

  @ParameterizedTest
  @CsvSource({"0,''", "200,''", "0,acme", "200,acme"})
  void stalledScopeGetsAProbeBeforeItsCallsTimeOut(int rate, String account) {
    startCluster(
        1, (rate == 0 ? createProvider() : createProvider(rate)).setCallTimeoutMs(120_000));
    lanes.provider =
        request ->
            request.stream().startsWith("lost") ? new Reply(EVIDENCE_KIND_UNKNOWN, 120) : APPLIED;
    addLanes("first", 20, account);
    time.runFor(1);
    addLanes("lost", 8, account);
    time.runFor(1.5);

    addLanes("healthy", 10, account);

    assertThat(runFor(15).countCalls(EVIDENCE_KIND_APPLIED)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void earlierSlowCallDoesNotHoldBackTheProbeAfterARefusal(int rate) {
    startCluster(
        3, (rate == 0 ? createProvider() : createProvider(rate)).setCallTimeoutMs(120_000));
    lanes.provider = request -> new Reply(EVIDENCE_KIND_APPLIED, 100);
    lanes.addLane(1, "slow");
    time.runFor(1);
    lanes.provider = request -> new Reply(EVIDENCE_KIND_MISCONFIGURED, 0.01);
    addLanes("refused", 1, "");
    time.runFor(0.1);
    lanes.provider = request -> APPLIED;

    addLanes("healthy", 10, "");

    assertThat(runFor(15).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThanOrEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 10})
  void oneStreamWithManyFailingTargetsOpensNoBreakerForOthers(double failureSeconds) {
    startCluster(1, createProvider(200));
    lanes.provider =
        request ->
            request.stream().equals("failing")
                ? new Reply(EVIDENCE_KIND_UNKNOWN, failureSeconds)
                : APPLIED;
    for (int index = 0; index < 500; index++) {
      lanes.addLane(0, "failing").target = "t" + index;
    }
    List<Lane> quiet = lanes.addArrivals(2, 40, 1);
    time.runFor(60);

    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 1)).isLessThan(1);
  }

  @Test
  void pauseRevokesAPermitWhoseRequestIsNotWritten() {
    startCluster(1, createProvider());
    var request = new PermitRequest("p", "", "s", "t", Purpose.SEND, Long.MAX_VALUE, 0, 1, 0);
    var permit = cluster.getNode(0).getPermits().tryAcquire(request);

    cluster.setProvider(createProvider().setPaused(true).build());
    time.runFor(1);

    assertThat(permit.tryStart()).isFalse();
  }

  @Test
  void providerThatBecomesSlowReturnsToTheFullRate() {
    startCluster(3, createProvider(200));
    lanes.addBacklog(20_000, 3);
    time.runFor(2);
    lanes.provider = request -> new Reply(EVIDENCE_KIND_APPLIED, random.nextDouble(3, 5));
    time.runFor(15);

    assertThat(runFor(20).countCalls()).isGreaterThan((int) (0.98 * 20 * 200));
  }

  @Test
  void providerWithoutALimitRecoversFromAnOutageAcrossAFailover() {
    startCluster(3, createProvider());
    lanes.provider = request -> SERVER_ERROR;
    List<Lane> arrivals = lanes.addArrivals(500, 10, 3);
    time.runFor(5);
    cluster.electLeader(2);

    assertThat(runFor(5).countCalls()).isBetween(5, 25);
    lanes.provider = request -> APPLIED;
    time.runFor(12);
    assertThat(arrivals).allMatch(lane -> lane.remainingCount == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void timeoutsThatEndTogetherAfterABurstOpenNoBreaker(int targetCount) {
    startCluster(1, createProvider());
    lanes.provider = request -> random.nextInt(100) == 0 ? TIMEOUT : APPLIED;
    lanes.addBacklog(20_000, 1).forEach(lane -> lane.target = "t" + random.nextInt(targetCount));
    lanes.addArrivals(1, 5, 1);
    time.runFor(1.5);
    int queuedCount = lanes.queuedCount;
    time.runFor(5);

    assertThat(lanes.log.countCalls(EVIDENCE_KIND_UNKNOWN)).isGreaterThan(100);
    assertThat(lanes.queuedCount).isEqualTo(queuedCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deadTargetGetsProbesAndOthersGetTheBudget(boolean hangs) {
    startCluster(3, createProvider(200));
    Reply failure = hangs ? TIMEOUT : SERVER_ERROR;
    lanes.provider = request -> request.target().equals("dead") ? failure : APPLIED;
    lanes.addBacklog(5000, 3).forEach(lane -> lane.target = "dead");
    time.runFor(6);
    assertThat(getStatus(0).breakerState()).isEqualTo(BreakerState.CLOSED);
    lanes.addBacklog(5000, 3);

    assertThat(runFor(10).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(1930);
  }

  @Test
  void doubtsOfManyDeadTargetsLeaveHalfOfTheBudget() {
    startCluster(3, createProvider(200));
    lanes.maxBackoffSeconds = 0.1;
    lanes.provider = request -> request.target().startsWith("dead") ? SERVER_ERROR : APPLIED;
    for (Lane lane : lanes.addBacklog(10_000, 3)) {
      lane.target = random.nextInt(5) == 0 ? "dead-" + lane.stream : lane.stream;
    }

    // First sends get 100 a second, and four in five of them go to a live target.
    assertThat(runFor(30).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(30 * 75);
  }

  @ParameterizedTest
  @CsvSource({"200,100,1000", "200,100,0", "200,180,1000", "1000,20,1000", "0,100,1000"})
  void rateAdaptsToALowerRealLimit(int configuredRate, int realRate, long retryAfterMs) {
    startCluster(3, configuredRate == 0 ? createProvider() : createProvider(configuredRate));
    lanes.provider = new TokenBucketProvider(time, realRate, retryAfterMs);
    lanes.addBacklog(40_000, 3);
    time.runFor(30);
    CallLog calls = runFor(120);

    assertThat(calls.countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan((int) (0.9 * 120 * realRate));
    assertThat(calls.countCalls(EVIDENCE_KIND_THROTTLED)).isLessThan(calls.countCalls() / 50);
  }

  @Test
  void rateClimbsBackWhenTheRealLimitRises() {
    startCluster(3, createProvider(200));
    var provider = new TokenBucketProvider(time, 50, 1000);
    lanes.provider = provider;
    lanes.addBacklog(20_000, 3);
    time.runFor(30);
    assertThat(getStatus(1).effectiveLimitPerSecond()).isBetween(30.0, 80.0);
    provider.ratePerSecond = 200;
    time.runFor(50);

    assertThat(runFor(5).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(980);
    assertThat(getStatus(1).effectiveLimitPerSecond()).isEqualTo(200);
  }

  @Test
  void retryAfterStopsEveryNodeAndSurvivesAFailover() {
    startCluster(3, createProvider(200));
    lanes.addBacklog(5000, 3);
    time.runFor(2);
    Evidence throttled =
        Evidence.newBuilder().setKind(EVIDENCE_KIND_THROTTLED).setRetryAfterMs(10_000).build();
    lanes.provider =
        request -> {
          lanes.provider = next -> APPLIED;
          return new Reply(throttled, 0.001);
        };
    time.runFor(0.05);
    time.schedule(3, () -> cluster.electLeader(1));

    assertThat(runFor(9.9).countCalls()).isZero();
    assertThat(runFor(2).countCalls()).isGreaterThan(250);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryAfterIsReportedAndEndsWithAResumeOrNewSettings(boolean resume) {
    startCluster(3, createProvider(200));
    lanes.addBacklog(5000, 3);
    Evidence throttled =
        Evidence.newBuilder().setKind(EVIDENCE_KIND_THROTTLED).setRetryAfterMs(3_600_000).build();
    lanes.provider = request -> new Reply(throttled, 0.001);
    time.runFor(2);
    lanes.provider = request -> APPLIED;
    cluster.setProvider(createProvider(200).setVersion(1).setPollIntervalMs(1).build());
    assertThat(runFor(10).countCalls()).isZero();
    assertThat(getStatus(1).retryAfterMs()).isBetween(3_580_000L, 3_600_000L);

    var changed = createProvider(200).setVersion(2);
    cluster.setProvider(
        (resume ? changed.setResumeCount(1) : changed.putSettings("token", "new")).build());

    assertThat(runFor(3).countCalls()).isGreaterThan(400);
    assertThat(getStatus(1).retryAfterMs()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_REFUSED,false",
    "EVIDENCE_KIND_MISCONFIGURED,true",
    "EVIDENCE_KIND_NOT_SENT,true"
  })
  void refusalsAndOutdatedSettingsPauseNoScope(EvidenceKind kind, boolean outdatedSettings) {
    startCluster(3, createProvider(200));
    Evidence reply =
        Evidence.newBuilder().setKind(kind).setOutdatedSettings(outdatedSettings).build();
    lanes.provider = request -> new Reply(reply, 0.01);
    lanes.addBacklog(5000, 3);

    assertThat(runFor(5).countCalls()).isGreaterThan(900);
  }

  @Test
  void throttledTargetDoesNotSlowTheOthers() {
    startCluster(3, createProvider(200));
    Evidence.Builder throttled =
        Evidence.newBuilder().setKind(EVIDENCE_KIND_THROTTLED).setRetryAfterMs(5000);
    var refusal = new Reply(throttled.setScope(RefusalScope.REFUSAL_SCOPE_TARGET).build(), 0.01);
    lanes.provider = request -> request.target().equals("hot") ? refusal : APPLIED;
    lanes.addBacklog(6000, 3).forEach(lane -> lane.target = random.nextBoolean() ? "hot" : "cold");
    CallLog calls = runFor(10);

    assertThat(calls.countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(1950);
    assertThat(calls.countCalls(EVIDENCE_KIND_THROTTLED)).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void probesOfManyAccountsLeaveMostOfTheLimitToTheOthers(int nodeCount) {
    startCluster(nodeCount, createProvider(200));
    var refusal = new Reply(EVIDENCE_KIND_MISCONFIGURED, 0.01);
    lanes.provider = request -> request.account().isEmpty() ? APPLIED : refusal;
    List<Lane> revoked = lanes.addBacklog(2_000, nodeCount);
    revoked.forEach(lane -> lane.account = lane.stream);
    time.runFor(15);
    List<Lane> others = lanes.addArrivals(140, 30, nodeCount);

    time.runFor(35);
    assertThat(SimulatedLanes.getLatencyQuantile(others, 0.99)).isLessThan(5);
    lanes.provider = request -> APPLIED;
    time.runFor(20);

    assertThat(revoked).allMatch(lane -> lane.remainingCount == 0);
  }

  @Test
  void throttlingOfEveryAccountKeepsTheLimitAndEachRetryAfter() {
    startCluster(3, createProvider(200));
    Evidence.Builder evidence = Evidence.newBuilder().setKind(EVIDENCE_KIND_THROTTLED);
    var refusal = new Reply(evidence.setRetryAfterMs(10_000).build(), 0.01);
    lanes.provider = request -> refusal;
    List<Lane> backlog = lanes.addBacklog(1_000, 3);
    backlog.forEach(lane -> lane.account = lane.stream);

    assertThat(runFor(10).countCalls()).isEqualTo(1_000);
    lanes.provider = request -> APPLIED;
    time.runFor(20);

    assertThat(backlog).allMatch(lane -> lane.remainingCount == 0);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void probesOfManyTargetsLeaveMostOfTheLimitToTheOthers() {
    assertThat(measureLatencyBesideFailingTargets(createProvider(50))).isLessThan(5);
  }

  @Test
  void probesOfManyTargetsLeaveMostOfTheLimitWithAnAccountConcurrency() {
    var provider = createProvider(50).setAccountLimit(createConcurrencyLimit(10));

    assertThat(measureLatencyBesideFailingTargets(provider)).isLessThan(5);
  }

  /** Returns the p99 of 35 healthy effects a second, while a target fails in 350 accounts. */
  private double measureLatencyBesideFailingTargets(ProviderDefinition.Builder provider) {
    startCluster(1, provider);
    lanes.provider = request -> request.target().equals("failing") ? SERVER_ERROR : APPLIED;
    for (int index = 0; index < 350; index++) {
      Lane lane = lanes.addLane(0, "tenant-" + index);
      lane.account = lane.stream;
      lane.target = "failing";
      addHealthyLanes("warm-up-" + index, 10, 10);
    }
    List<Lane> healthy = addHealthyLanes("healthy", 60 * 35, 35);
    time.runFor(60);
    return SimulatedLanes.getLatencyQuantile(healthy, 0.99);
  }

  private List<Lane> addHealthyLanes(String prefix, int laneCount, int lanesPerSecond) {
    List<Lane> added = new ArrayList<>();
    for (int index = 0; index < laneCount; index++) {
      added.add(lanes.addLane(0, prefix + '-' + index));
      added.getLast().account = "healthy-" + index % 20;
      time.runFor(1.0 / lanesPerSecond);
    }
    return added;
  }

  @Test
  void queuedProbesOfTwoNodesDoNotBlockTheirAccount() {
    startCluster(2, createProvider(40).setAccountLimit(createConcurrencyLimit(2)));
    var refusal = new Reply(EVIDENCE_KIND_MISCONFIGURED, 0.01);
    lanes.provider =
        request ->
            request.account().startsWith("revoked")
                ? refusal
                : request.target().startsWith("failing") ? SERVER_ERROR : APPLIED;
    lanes.addLane(0, "failing-0").account = "tenant";
    lanes.addLane(1, "failing-1").account = "tenant";
    time.runFor(60);
    lanes.addBacklog(400, 2).forEach(lane -> lane.account = "revoked-" + lane.stream);
    time.runFor(30);
    lanes.addBacklog(5_000, 2).forEach(lane -> lane.account = lane.stream);

    List<Lane> healthy = new ArrayList<>();
    for (int index = 0; index < 45; index++) {
      healthy.add(lanes.addLane(0, "healthy-" + index));
      healthy.getLast().account = "tenant";
      time.runFor(1);
    }
    time.runFor(5);

    assertThat(SimulatedLanes.getLatencyQuantile(healthy, 1)).isLessThan(5);
  }

  @Test
  void probeOfATargetDoesNotBlockItsAccountBehindOtherProbes() {
    startCluster(1, createProvider(40).setAccountLimit(createConcurrencyLimit(1)));
    var refusal = new Reply(EVIDENCE_KIND_MISCONFIGURED, 0.01);
    lanes.provider =
        request ->
            request.account().startsWith("revoked")
                ? refusal
                : request.target().equals("failing") ? SERVER_ERROR : APPLIED;
    lanes.addLane(0, "failing").account = "tenant";
    time.runFor(60);
    lanes.addBacklog(400, 1).forEach(lane -> lane.account = "revoked-" + lane.stream);
    time.runFor(30);
    lanes.addBacklog(5_000, 1).forEach(lane -> lane.account = lane.stream);

    List<Lane> healthy = new ArrayList<>();
    for (int index = 0; index < 45; index++) {
      healthy.add(lanes.addLane(0, "healthy-" + index));
      healthy.getLast().account = "tenant";
      time.runFor(1);
    }
    time.runFor(5);

    assertThat(SimulatedLanes.getLatencyQuantile(healthy, 1)).isLessThan(5);
  }

  @Test
  void misconfiguredAccountGetsProbesUntilItIsRepaired() {
    startCluster(3, createProvider(200));
    var refusal = new Reply(EVIDENCE_KIND_MISCONFIGURED, 0.01);
    lanes.provider = request -> request.account().equals("rotated") ? refusal : APPLIED;
    List<Lane> rotated = lanes.addBacklog(600, 3);
    rotated.forEach(lane -> lane.account = "rotated");
    List<Lane> others = lanes.addArrivals(100, 29, 3);

    assertThat(runFor(30).countCalls(EVIDENCE_KIND_MISCONFIGURED)).isBetween(30, 80);
    assertThat(SimulatedLanes.getLatencyQuantile(others, 0.99)).isLessThan(0.1);
    assertThat(getStatus(2).misconfiguredAccounts()).containsExactly("rotated");
    assertThat(rotated.get(300).ticket.getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_MISCONFIGURED);
    lanes.provider = request -> APPLIED;
    time.runFor(6);
    assertThat(rotated).allMatch(lane -> lane.remainingCount == 0);
    assertThat(getStatus(2).misconfiguredAccounts()).isEmpty();
  }

  /** Without keys, each of these sends ends as outcome_unknown. */
  @Test
  void unconfirmedRepliesLeaveRareProbesUntilSuccessIsCorrected() {
    ProviderDefinition.Builder provider =
        createProvider(200).setConnector("http").putSettings("success", "protocol");
    startCluster(3, provider);
    var unconfirmed =
        Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_UNKNOWN).setMisconfigured(true);
    lanes.provider = request -> new Reply(unconfirmed.build(), 0.01);
    List<Lane> backlog = lanes.addBacklog(600, 3);
    runFor(1);

    assertThat(runFor(600).countCalls(EvidenceKind.EVIDENCE_KIND_UNKNOWN)).isBetween(3, 6);
    assertThat(getStatus(2).misconfiguredAccounts()).containsExactly("");
    assertThat(backlog.get(300).ticket.getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_MISCONFIGURED);
    lanes.provider = request -> APPLIED;
    cluster.setProvider(provider.setVersion(2).putSettings("success", "corrected").build());
    time.runFor(10);
    assertThat(backlog).allMatch(lane -> lane.remainingCount == 0);
  }

  private void addLanes(String prefix, int count, String account) {
    for (int index = 0; index < count; index++) {
      Lane lane = lanes.addLane(0, prefix + index);
      lane.account = account;
      lane.target = lane.stream;
    }
  }
}
