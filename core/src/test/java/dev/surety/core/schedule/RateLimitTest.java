package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.WaitReason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimitTest extends SchedulingFixture {
  @ParameterizedTest
  @CsvSource({"1,1,200", "3,1,200", "3,3,200", "50,1,200", "50,50,200", "12,12,5000", "3,3,7"})
  void backlogUsesTheWholeBudgetAndNoMore(int nodeCount, int busyNodeCount, int rate) {
    startCluster(nodeCount, createProvider(rate));
    lanes.addBacklog(rate * 25, busyNodeCount);

    assertThat(runFor(20).countCalls()).isGreaterThan((int) (0.98 * 20 * rate));
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(rate);
    // Pacing, its catch-up, and the spare tokens: a tenth of the rate, or one for each node.
    assertThat(lanes.log.getPeakCount(0.1)).isLessThanOrEqualTo(rate / 4 + 2 + nodeCount);
  }

  @Test
  void slowCommitsCostLittleAndOverfillNoWindow() {
    startCluster(3, createProvider(200));
    lanes.commitSeconds = nodeIndex -> random.nextDouble(0.001, 0.05);
    lanes.addBacklog(15_000, 3);

    assertThat(runFor(60).countCalls()).isGreaterThan((int) (0.97 * 60 * 200));
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void commitStallOverfillsNoWindowAndLeavesOtherNodesRunning() {
    startCluster(3, createProvider(200));
    lanes.addBacklog(5000, 3);
    lanes.commitSeconds =
        nodeIndex ->
            nodeIndex == 1 && time.getSeconds() > 5
                ? Math.max(0.002, 9 - time.getSeconds())
                : 0.002;
    time.runFor(15);

    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
    assertThat(lanes.log.getPeakCount(0.01)).isLessThanOrEqualTo(40);
    assertThat(lanes.log.selectPeriod(6, 9).countCalls()).isGreaterThan(3 * 160);
  }

  @Test
  void nodesThatWakeWithGrantedPermitsAddOneCallEach() {
    startCluster(3, createProvider(200));
    lanes.addBacklog(5000, 3);
    time.runFor(2);
    lanes.commitSeconds = nodeIndex -> nodeIndex == 0 ? 0.002 : 1;
    time.runFor(0.8);
    List.of(1, 2).forEach(index -> cluster.getNode(index).setPaused(true));
    time.runFor(3);
    List.of(1, 2).forEach(index -> cluster.getNode(index).setPaused(false));
    time.runFor(3);

    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(202);
  }

  @ParameterizedTest
  @CsvSource({"3,200,100", "12,200,50", "3,20000,12000"})
  void permitsAreOnHandBelowTheLimit(int nodeCount, int rate, int load) {
    startCluster(nodeCount, createProvider(rate));
    List<Lane> arrivals = lanes.addArrivals(load, 5, nodeCount);
    time.runFor(6);

    assertThat(lanes.queuedCount).isLessThan(arrivals.size() / 10);
    assertThat(SimulatedLanes.getLatencyQuantile(arrivals, 1)).isLessThan(0.05);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "isolate", "transfer"})
  void issuerFailoverCausesNoBurstAndAShortStall(String fault) {
    startCluster(3, createProvider(200));
    lanes.addBacklog(6000, 3);
    time.runFor(3);
    SimulatedCluster.Node issuer = cluster.getNode(0);
    switch (fault) {
      case "kill" -> issuer.kill();
      case "pause" -> issuer.setPaused(true);
      case "isolate" -> issuer.setIsolated(true);
      default -> {}
    }
    cluster.electLeader(1);
    time.runFor(4);
    issuer.setPaused(false);
    issuer.setIsolated(false);
    time.runFor(2);

    assertThat(runFor(5).countCalls()).isGreaterThan(980);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
    assertThat(lanes.log.getLongestGap()).isLessThan(1.7);
  }

  @Test
  void burstAtTheEndOfALeaseSharesNoWindowWithTheSuccessor() {
    startCluster(3, createProvider(200));
    lanes.addBacklog(6000, 3);
    runFor(3);
    double stallEndSeconds = time.getSeconds() + 2.25;
    lanes.commitSeconds = nodeIndex -> Math.max(0.002, stallEndSeconds - time.getSeconds());
    runFor(2);
    cluster.getNode(0).setIsolated(true);
    cluster.electLeader(1);

    assertThat(runFor(3).filterCalls(call -> call.nodeIndex() == 0).countCalls()).isGreaterThan(30);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void scopeWithoutARateLimitWaitsOnlyForTheLeaseAtAFailover() {
    startCluster(3, createProvider().setLimit(createConcurrencyLimit(10)));
    lanes.addBacklog(6000, 3);
    runFor(3);
    cluster.electLeader(1);

    assertThat(runFor(3).countCalls()).isGreaterThan(300);
    assertThat(lanes.log.getLongestGap()).isLessThan(0.7);
    assertThat(lanes.log.getPeakConcurrency()).isLessThanOrEqualTo(10);
  }

  @Test
  void fullRestartsDoNotResetASlowLimit() {
    startCluster(3, createProvider().setLimit(createRateLimit(500, 3_600_000)));
    for (int restart = 0; restart < 30; restart++) {
      lanes.addBacklog(30, 3);
      time.runFor(random.nextDouble(1, 40));
      for (int index = 0; index < 3; index++) {
        cluster.restartNode(index);
      }
    }

    assertThat(lanes.log.getPeakCount(7.2)).isEqualTo(1);
    assertThat(lanes.log.countCalls()).isGreaterThan((int) (time.getSeconds() / 7.2) - 35);
  }

  @Test
  void firstCallOfADailyLimitWaitsAtMostAMinute() {
    startCluster(3, createProvider().setLimit(createRateLimit(10, 86_400_000)));
    lanes.addBacklog(5, 3);

    assertThat(runFor(60).countCalls()).isEqualTo(1);
    assertThat(runFor(600).countCalls()).isZero();
  }

  @Test
  void cancelledPermitsReturnToTheBudget() {
    startCluster(3, createProvider(200));
    lanes.commitFailureProbability = 0.3;
    lanes.addBacklog(5000, 3);

    assertThat(runFor(20).countCalls()).isGreaterThan((int) (0.95 * 20 * 200));
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void providerWithoutALimitNeedsNoIssuerAndBoundsCallsInFlight() {
    startCluster(1, createProvider());
    cluster.electLeader(-1);
    lanes.provider = request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.01);
    List<Lane> backlog = lanes.addBacklog(50_000, 1);
    time.runFor(0.001);

    assertThat(backlog.getLast().ticket.getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_CONCURRENCY_LIMIT);
    assertThat(runFor(1).countCalls()).isEqualTo(50_000);
    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(DefaultPermitLimit.MIN_PERMIT_COUNT);
  }

  @Test
  void defaultLimitGrowsOnlyWhileCommitsTakeLongerThanCalls() {
    startCluster(1, createProvider());
    lanes.commitSeconds = nodeIndex -> 0.09;
    lanes.provider = request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.01);
    lanes.addBacklog(5000, 1).forEach(lane -> lane.remainingCount = 100);
    runFor(2);

    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(DefaultPermitLimit.MAX_PERMIT_COUNT);

    lanes.provider = request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.2);
    runFor(5);

    assertThat(runFor(1).getPeakConcurrency()).isEqualTo(DefaultPermitLimit.MIN_PERMIT_COUNT);
  }

  @Test
  void defaultLimitReachesItsMaximumWithinABurstOfSlowCommits() {
    startCluster(1, createProvider());
    lanes.commitSeconds = nodeIndex -> 0.09;
    lanes.provider = request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.01);
    lanes.addBacklog(12_000, 1);
    runFor(2);

    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(DefaultPermitLimit.MAX_PERMIT_COUNT);
  }

  @Test
  void oneStalledCommitRaisesTheDefaultLimitByAnEighthAtMost() {
    startCluster(1, createProvider());
    double stallEndSeconds = time.getSeconds() + 3;
    lanes.commitSeconds = nodeIndex -> Math.max(0.002, stallEndSeconds - time.getSeconds());
    lanes.provider = request -> new Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 0.1);
    lanes.addBacklog(10_000, 1);

    assertThat(runFor(5).countCalls()).isEqualTo(10_000);
    assertThat(lanes.log.getPeakConcurrency()).isLessThanOrEqualTo(1024 + 128);
  }

  @Test
  void limitsAndPausesChangeAtRunTime() {
    startCluster(3, createProvider(200));
    List<Lane> backlog = lanes.addBacklog(5000, 3);
    time.runFor(2);
    assertThat(getStatus(2).effectiveLimitPerSecond()).isEqualTo(200);
    assertThat(getStatus(2).grantedPerSecond()).isBetween(190.0, 205.0);
    assertThat(getStatus(2).queueLength()).isBetween(4590L, 4630L);

    cluster.setProvider(createProvider(50).build());
    time.runFor(1.1);
    assertThat(runFor(4).countCalls()).isBetween(195, 200);

    cluster.setProvider(createProvider(50).setPaused(true).build());
    time.runFor(0.01);
    assertThat(runFor(5).countCalls()).isZero();
    assertThat(backlog.get(100).ticket.getWaitReason()).isEqualTo(WaitReason.WAIT_REASON_READY);
    assertThat(backlog.get(2500).ticket.getWaitReason()).isEqualTo(WaitReason.WAIT_REASON_PAUSED);

    cluster.setProvider(createProvider(400).build());
    assertThat(runFor(4).countCalls()).isBetween(1560, 1600);

    cluster.setProvider(createProvider().build());
    time.runFor(0.2);
    assertThat(lanes.log.countCalls()).isEqualTo(5000);
  }

  @Test
  void issuerLoadDependsOnNodesAndNotOnWaitingLanes() {
    startCluster(50, createProvider(200).setTargetLimit(createRateLimit(1, 1000)));
    lanes.addBacklog(100_000, 50);
    long initialCount = cluster.requestCount;
    time.runFor(5);

    assertThat(cluster.requestCount - initialCount).isLessThan(5 * 5000);
  }
}
