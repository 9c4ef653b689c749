package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNetworkTest extends SchedulingFixture {
  private static final int SEED_COUNT = Integer.getInteger("slowNetwork.seedCount", 40);

  @ParameterizedTest
  @CsvSource({"0.1,1,0.8", "0.2,1,0.68", "0.2,3,0.7", "0.4,1,0.5", "0.4,3,0.55", "1,3,0.3"})
  void callsContinueAtLongRoundTrips(double roundTripSeconds, int busyNodeCount, double minShare) {
    startCluster(3, createProvider(200));
    setRoundTrip(roundTripSeconds);
    lanes.addBacklog(10_000, busyNodeCount);
    runFor(20);

    assertThat(runFor(20).countCalls()).isGreaterThan((int) (minShare * 20 * 200));
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void oneDistantNodeMakesCalls() {
    startCluster(3, createProvider(200));
    cluster.electLeader(1);
    cluster.getNode(0).delaySeconds = 0.5;
    lanes.addBacklog(10_000, 1);
    runFor(20);

    assertThat(runFor(20).countCalls()).isGreaterThan(20 * 50);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "restart", "pause", "isolate", "transfer"})
  void successorOnAFastNetworkWaitsForTheExtendedLease(String fault) {
    isolateNodeWithPermits(1.8);
    switch (fault) {
      case "kill" -> cluster.getNode(0).kill();
      case "restart" -> cluster.restartNode(0);
      case "pause" -> cluster.getNode(0).setPaused(true);
      case "isolate" -> cluster.getNode(0).setIsolated(true);
      default -> {}
    }
    cluster.electLeader(1);

    assertThat(runFor(8).filterCalls(call -> call.nodeIndex() == 2).countCalls()).isGreaterThan(10);
    assertThat(runFor(5).countCalls()).isGreaterThan(980);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unchanged", "removed"})
  void secondSuccessorAlsoWaitsForTheExtendedLease(String firstIssuerState) {
    isolateNodeWithPermits(1.8);
    cluster.electLeader(1);
    runFor(0.15);
    if (firstIssuerState.equals("removed")) {
      cluster.members.removeFirst();
    }
    cluster.getNode(0).kill();
    cluster.electLeader(-1);
    cluster.electLeader(1);

    assertThat(runFor(8).filterCalls(call -> call.nodeIndex() == 2).countCalls()).isGreaterThan(10);
    assertThat(runFor(5).countCalls()).isGreaterThan(980);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void issuerLostUnderAnExtendedLeaseDelaysOnlyTheFirstFailover() {
    isolateNodeWithPermits(0.8);
    cluster.getNode(0).kill();
    cluster.getNode(2).setIsolated(false);
    cluster.electLeader(1);
    runFor(25);

    assertFastFailover(2);
  }

  @Test
  void burstAtTheEndOfAnExtendedLeaseSharesNoWindowWithTheSuccessor() {
    startCluster(3, createProvider(200));
    setRoundTrip(0.4);
    lanes.addBacklog(20_000, 3);
    runFor(6);
    double leaseSeconds = cluster.members.getFirst().getPermitLeaseMs() / 1000.0;
    stallCommits(0, 4 + leaseSeconds - 0.2);
    runFor(3);
    cluster.roundTripSeconds = 0;
    runFor(1);
    cluster.getNode(0).setIsolated(true);
    cluster.electLeader(1);

    assertThat(runFor(8).filterCalls(call -> call.nodeIndex() == 0).countCalls()).isGreaterThan(50);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void tokensOfAnIsolatedNodeStayReservedUntilTheExtendedLeaseEnds() {
    isolateNodeWithPermits(0.8);

    assertThat(runFor(5).filterCalls(call -> call.nodeIndex() == 2).countCalls()).isGreaterThan(10);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void failoverIsFastAgainAfterTheNetworkRecovers() {
    startCluster(3, createProvider(200));
    setRoundTrip(0.4);
    lanes.addBacklog(20_000, 3);
    runFor(10);
    cluster.electLeader(1);
    runFor(10);
    setRoundTrip(0);
    runFor(25);

    assertFastFailover(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePauseDoesNotExtendTheLease(int nodeIndex) {
    startCluster(3, createProvider(200));
    lanes.addBacklog(5000, 3);
    runFor(1);
    cluster.getNode(nodeIndex).setPaused(true);
    runFor(2.5);
    cluster.getNode(nodeIndex).setPaused(false);
    runFor(2);

    assertThat(cluster.members).extracting(Member::getPermitLeaseMs).containsOnly(400);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void limitsHoldWhileRoundTripsAndIssuersChange(int seed) {
    random.setSeed(seed);
    int rate = random.nextInt(1, 200);
    int concurrency = seed % 3 == 0 ? random.nextInt(1, 20) : 1000;
    startCluster(
        4, createProvider().setLimit(createRateLimit(rate, 1000).setConcurrency(concurrency)));
    lanes.addBacklog(400, 4).forEach(lane -> lane.remainingCount = 1000);
    for (int step = 0; step < 30; step++) {
      switch (random.nextInt(6)) {
        case 0 -> cluster.electLeader(random.nextInt(4));
        case 1 -> cluster.getNode(random.nextInt(4)).setIsolated(random.nextInt(3) == 0);
        case 2 -> cluster.lossProbability = random.nextBoolean() ? 0.02 : 0;
        case 3 -> setRoundTrip(0);
        default -> setRoundTrip(random.nextDouble() * random.nextDouble());
      }
      runFor(random.nextDouble(6));
    }

    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(rate);
    assertThat(lanes.log.getPeakConcurrency()).isLessThanOrEqualTo(concurrency);
  }

  private void assertFastFailover(int successorIndex) {
    cluster.electLeader(successorIndex);
    runFor(3);

    double nowSeconds = time.getSeconds();
    CallLog calls = lanes.log.selectPeriod(nowSeconds - 4, nowSeconds);
    assertThat(calls.countCalls()).isGreaterThan(450);
    assertThat(calls.getLongestGap()).isLessThan(1.7);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  /** Node 2 starts its calls after {@code delaySeconds}. The other nodes' network is fast. */
  private void isolateNodeWithPermits(double delaySeconds) {
    startCluster(3, createProvider(200));
    setRoundTrip(0.6);
    lanes.addBacklog(20_000, 3);
    runFor(15);
    stallCommits(2, 3 + delaySeconds);
    runFor(3);
    cluster.roundTripSeconds = 0;
    cluster.getNode(2).setIsolated(true);
  }

  private void stallCommits(int nodeIndex, double seconds) {
    double endSeconds = time.getSeconds() + seconds;
    lanes.commitSeconds =
        index -> Math.max(0.002, index == nodeIndex ? endSeconds - time.getSeconds() : 0);
  }

  private void setRoundTrip(double seconds) {
    cluster.roundTripSeconds = seconds;
    lanes.commitSeconds = nodeIndex -> seconds + random.nextDouble(0.001, 0.005);
  }
}
