package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairnessTest extends SchedulingFixture {
  @ParameterizedTest
  @CsvSource({"3,3,0.4", "3,1,0.4", "12,12,0.4", "50,50,0.6"})
  void quietStreamsPassABacklogRightAfterARestart(
      int nodeCount, int busyNodeCount, double maxP99Seconds) {
    startCluster(nodeCount, createProvider(200));
    for (int index = 0; index < nodeCount; index++) {
      cluster.restartNode(index);
    }
    lanes.addBacklog(50_000, busyNodeCount);
    time.runFor(1.6);
    List<Lane> quiet = lanes.addArrivals(10, 30, nodeCount);

    assertThat(runFor(31).countCalls()).isGreaterThan((int) (0.98 * 31 * 200));
    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 0.99)).isLessThan(maxP99Seconds);
    assertThat(lanes.log.getPeakCount(1)).isLessThanOrEqualTo(200);
  }

  @Test
  void quietStreamsPassABacklogThatIsJustAsNew() {
    startCluster(3, createProvider(200));
    lanes.addBacklog(50_000, 3).forEach(lane -> lane.recordedSeconds = time.getSeconds());
    time.runFor(0.01);
    List<Lane> quiet = lanes.addArrivals(10, 10, 3);
    time.runFor(11);

    assertThat(SimulatedLanes.getLatencyQuantile(quiet, 1)).isLessThan(0.4);
  }

  @Test
  void oneLargeStreamDelaysOnlyItself() {
    startCluster(3, createProvider(200));
    for (int index = 0; index < 100_000; index++) {
      Lane lane = lanes.addLane(0, "large");
      lane.target = "t" + index;
      lane.streamOpenCount = 100_000;
    }
    time.runFor(0.1);
    List<Lane> small = lanes.addBacklog(1000, 3);
    time.runFor(5.5);

    assertThat(small).allMatch(lane -> lane.remainingCount == 0);
    assertThat(runFor(5).countCalls()).isGreaterThan(980);
  }

  @Test
  void overloadOfNewStreamsDoesNotStarveTheBacklog() {
    startCluster(3, createProvider(200));
    List<Lane> backlog = lanes.addBacklog(900, 3);
    lanes.addArrivals(1000, 10, 3);
    time.runFor(10);

    assertThat(backlog).allMatch(lane -> lane.remainingCount == 0);
  }

  @Test
  void streamsWithBacklogsGetEqualSharesOnUnequalNodes() {
    startCluster(2, createProvider(200));
    for (int streamIndex = 0; streamIndex < 10; streamIndex++) {
      for (int index = 0; index < 1000; index++) {
        Lane lane = lanes.addLane(streamIndex == 0 ? 0 : 1, "s" + streamIndex);
        lane.streamOpenCount = 1000;
      }
    }
    CallLog calls = runFor(10);

    for (int streamIndex = 0; streamIndex < 10; streamIndex++) {
      String stream = "s" + streamIndex;
      assertThat(calls.filterCalls(call -> call.request().stream().equals(stream)).countCalls())
          .isBetween(185, 215);
    }
  }
}
