package dev.surety.core.schedule;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveRateTest extends SchedulingFixture {
  private TokenBucketProvider provider;

  @ParameterizedTest
  @CsvSource({"100,0,true", "100,0,false", "100,1000,false", "10,0,true", "2000,0,false"})
  void rateReturnsAfterEachSecondOfThrottling(int rate, long retryAfterMs, boolean namesScope) {
    startBacklog(rate, retryAfterMs, namesScope, 64);
    for (int count = 0; count < 3; count++) {
      runPhase(0, 1);
      runPhase(rate, 9);
      assertThat(runFor(1).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThanOrEqualTo(rate * 9 / 10);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1000,true,64,0",
    "0,true,64,0",
    "1000,false,64,0",
    "1000,false,2,0",
    "1000,false,1,0",
    "100,false,2,0",
    "0,false,1,0",
    "0,false,2,0",
    "0,false,3,0",
    "0,false,64,0",
    "1000,true,64,2",
    "0,true,64,2"
  })
  void rateFollowsAMovingLimit(
      long retryAfterMs, boolean namesScope, int targetCount, int oldNodeCount) {
    startBacklog(200, retryAfterMs, namesScope, targetCount);
    for (int index = 1; index <= oldNodeCount; index++) {
      cluster.getNode(index).sendsOldReports = true;
    }
    double start = time.getSeconds();
    double capacity = 0;
    for (int rate : new int[] {120, 45, 180, 0, 90, 200, 60, 0, 150, 40, 110}) {
      int seconds = rate == 0 ? 1 : 10;
      runPhase(rate, seconds);
      capacity += rate * seconds;
    }

    CallLog calls = lanes.log.selectPeriod(start, time.getSeconds());
    assertThat(calls.countCalls(EVIDENCE_KIND_APPLIED) / capacity).isGreaterThan(0.93);
    assertThat(calls.countCalls(EVIDENCE_KIND_THROTTLED)).isLessThan(calls.countCalls() / 50);
    for (int index = 0; index < targetCount; index++) {
      String target = "target-" + index;
      assertThat(calls.filterCalls(call -> call.request().target().equals(target)).countCalls())
          .as("calls for %s", target)
          .isGreaterThan(calls.countCalls() / targetCount / 2);
    }
  }

  @Test
  void longOutageGetsFewCallsAndLowersNoEstimate() {
    startBacklog(200, 0, /* namesScope= */ true, 64);
    assertThat(runPhase(0, 300).countCalls()).isLessThan(330);
    runPhase(200, 9);
    assertThat(runFor(1).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(180);
  }

  @Test
  void rateRisesWithinSecondsAfterALongSteadyLimit() {
    startBacklog(200, 1000, /* namesScope= */ true, 64);
    runPhase(40, 200);
    runPhase(200, 10);
    assertThat(runFor(1).countCalls(EVIDENCE_KIND_APPLIED)).isGreaterThan(180);
  }

  private void startBacklog(int rate, long retryAfterMs, boolean namesScope, int targetCount) {
    startCluster(3, createProvider(rate));
    provider = new TokenBucketProvider(time, rate, retryAfterMs);
    provider.namesScope = namesScope;
    lanes.provider = provider;
    for (Lane lane : lanes.addBacklog(3000, 3)) {
      lane.remainingCount = 1000;
      lane.target = "target-" + random.nextInt(targetCount);
    }
    time.runFor(3);
  }

  private CallLog runPhase(double realRate, double seconds) {
    provider.ratePerSecond = realRate;
    return runFor(seconds);
  }
}
