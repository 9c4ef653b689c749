package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.CallLimit;
import dev.surety.protocol.EvidenceKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new issuer continues with the slots that the nodes still own. */
class IssuerFailoverTest extends SchedulingFixture {
  private static final int SEED_COUNT = Integer.getInteger("issuerFailover.seedCount", 150);

  @ParameterizedTest
  @CsvSource({"kill,0.05", "transfer,0", "pause,1.1", "isolate,1.1"})
  void backlogContinuesAtTheElection(String fault, double electionSeconds) {
    startCluster(3, createProvider(200));
    lanes.addBacklog(6000, 3);
    runFor(3);
    switch (fault) {
      case "kill" -> cluster.getNode(0).kill();
      case "pause" -> cluster.getNode(0).setPaused(true);
      case "isolate" -> cluster.getNode(0).setIsolated(true);
      default -> {}
    }
    runFor(electionSeconds);

    assertCallsContinue(1.5, 140);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrencyLimitedCallsContinueAtTheElection(boolean hasRate) {
    CallLimit.Builder limit = hasRate ? createRateLimit(2000, 1000) : CallLimit.newBuilder();
    startCluster(3, createProvider().setLimit(limit.setConcurrency(30)));
    lanes.addBacklog(20_000, 3);
    runFor(3);
    cluster.getNode(0).kill();

    assertCallsContinue(0.5, 50);
    assertThat(lanes.log.getPeakConcurrency()).isLessThanOrEqualTo(30);
  }

  @Test
  void claimIsVoidAfterAnIssuerThatDidNotReceiveIt() {
    startCluster(3, createProvider().setLimit(createConcurrencyLimit(30)));
    // Node 2 claims its spare tokens, and the next issuer fills every slot with long calls.
    lanes.provider = request -> new SimulatedLanes.Reply(EvidenceKind.EVIDENCE_KIND_APPLIED, 1.5);
    cluster.getNode(2).setIsolated(true);
    cluster.electLeader(1);
    runFor(0.5);
    lanes.addBacklog(300, 3);
    runFor(0.5);
    cluster.getNode(1).setIsolated(true);
    cluster.getNode(2).setIsolated(false);
    cluster.electLeader(2);
    runFor(0.45);

    assertThat(lanes.log.getPeakConcurrency()).isEqualTo(30);
  }

  /** The deposed issuer has a backlog of its own, and uses every slot that it may. */
  @Test
  void limitsHoldBesideADeposedIssuer() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new IssuerFailoverTest().runFailovers(seed);
    }
  }

  private void runFailovers(int seed) {
    random.setSeed(seed);
    int rate = seed % 4 == 0 ? 5000 : random.nextInt(1, 200);
    int concurrency = seed % 2 == 0 ? random.nextInt(1, 20) : 1000;
    startCluster(
        4,
        createProvider()
            .setLimit(createRateLimit(rate, 1000).setConcurrency(concurrency))
            .setCallTimeoutMs(random.nextInt(100, 2000)));
    lanes.addBacklog(200, 4).forEach(lane -> lane.remainingCount = 10_000);
    for (int round = 0; round < 6; round++) {
      runFor(random.nextDouble(1, 4));
      SimulatedCluster.Node silent = cluster.getNode((round + 3) % 4);
      silent.setIsolated(random.nextBoolean());
      runFor(random.nextDouble(3) * random.nextDouble());
      SimulatedCluster.Node issuer = cluster.getNode(round % 4);
      if (random.nextInt(3) == 0) {
        cluster.electLeader(-1);
        cluster.electLeader(round % 4);
        runFor(random.nextDouble(1.4));
      }
      issuer.setIsolated(true);
      silent.setIsolated(false);
      cluster.electLeader((round + 1) % 4);
      runFor(random.nextDouble(2));
      issuer.setIsolated(false);
    }
    assertThat(lanes.log.getPeakCount(1)).as("seed %d", seed).isLessThanOrEqualTo(rate);
    assertThat(lanes.log.getPeakConcurrency()).as("seed %d", seed).isLessThanOrEqualTo(concurrency);
  }

  /** {@code seconds} is how long a new issuer has to wait for the slots that nobody claims. */
  private void assertCallsContinue(double seconds, int minCallCount) {
    double electionSeconds = time.getSeconds();
    cluster.electLeader(1);
    CallLog calls = runFor(seconds);
    runFor(3);

    assertThat(calls.countCalls()).isGreaterThan(minCallCount);
    assertThat(calls.calls().getFirst().start()).isLessThan(electionSeconds + 0.2);
    assertThat(calls.getLongestGap()).isLessThan(0.5);
  }
}
