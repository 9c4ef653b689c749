package dev.surety.core.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.surety.core.port.Clock;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.ClockReading;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long DAY_MS = 24 * HOUR_MS;
  private static final long TOLERANCE_MS = 5;

  private final List<Node> runningNodes = new ArrayList<>();
  private long trueTimeMs = 1_800_000_000_000L;
  private long requestDelayMs = 1;
  private int memberCount;
  private final Node first = new Node("a");
  private final Node second = new Node("b");
  private final Node third = new Node("c");

  private final class Node implements Clock {
    final String id;
    ClusterClock clock = new ClusterClock(this);
    long wallOffsetMs;
    long monotonicOriginMs;

    Node(String id) {
      this.id = id;
      monotonicOriginMs = trueTimeMs + DAY_MS * (runningNodes.size() - 1);
      runningNodes.add(this);
      memberCount++;
    }

    @Override
    public long getWallMs() {
      return trueTimeMs + wallOffsetMs;
    }

    @Override
    public long getMonotonicNs() {
      return (trueTimeMs - monotonicOriginMs) * 1_000_000;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-30 * DAY_MS, -HOUR_MS, -3_000, 3_000, HOUR_MS, 30 * DAY_MS})
  void ignoresOneClockThatIsWrongFromTheStart(long offsetMs) {
    first.wallOffsetMs = offsetMs;
    exchangeReadings(200);

    assertOffsets(0, 0);
    assertThat(first.clock.getLocalOffsetMs()).isCloseTo(offsetMs, within(TOLERANCE_MS));
    assertThat(runningNodes).filteredOn(node -> node.clock.isOutlier()).containsExactly(first);

    first.wallOffsetMs = 0;
    exchangeReadings(200);
    assertThat(first.clock.isOutlier()).isFalse();
  }

  @Test
  void ignoresALocalStepBeforeTheNextExchange() {
    exchangeReadings(200);
    first.wallOffsetMs = DAY_MS;

    assertOffsets(0, 0);
  }

  @Test
  void followsEachStepOfAllClocks() {
    for (long offsetMs : new long[] {0, 3 * DAY_MS, 0, -HOUR_MS, 0}) {
      runningNodes.forEach(node -> node.wallOffsetMs = offsetMs);
      exchangeReadings(400);

      assertOffsets(offsetMs, offsetMs);
      assertThat(runningNodes).noneMatch(node -> node.clock.isOutlier());
    }
  }

  @Test
  void followsEachStepOfAllClocksWithOneNodeDown() {
    stopThirdNode();
    followsEachStepOfAllClocks();
  }

  @Test
  void decidesADisagreementByTheHoldoverClocks() {
    stopThirdNode();
    for (long offsetMs : new long[] {-DAY_MS, -30_000, 30_000, DAY_MS}) {
      first.wallOffsetMs = offsetMs;
      exchangeReadings(HOUR_MS);
      assertOffsets(0, 0);
    }
    assertThat(runningNodes).filteredOn(node -> node.clock.isOutlier()).containsExactly(first);
  }

  @Test
  void believesNoSingleHoldoverClock() {
    stopThirdNode();
    // Both clocks of a suspended virtual machine stop.
    first.wallOffsetMs = -HOUR_MS;
    first.monotonicOriginMs += HOUR_MS;
    trueTimeMs += HOUR_MS;
    exchangeReadings(400);

    assertOffsets(-HOUR_MS, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, DAY_MS})
  void keepsBothBoundsIfAWrongNodeRestartsWithOneNodeDown(long offsetMs) {
    stopThirdNode();
    first.wallOffsetMs = offsetMs;
    first.clock = new ClusterClock(first);
    exchangeReadings(ClusterClock.STARTUP_TIMEOUT_MS - 400);
    assertThat(first.clock.isConfirmed()).isFalse();
    assertThat(second.clock.getTimeRange()).isEqualTo(TimeRange.of(trueTimeMs));

    exchangeReadings(1_000);
    assertOffsets(Math.min(0, offsetMs), Math.max(0, offsetMs));
    assertThat(runningNodes).noneMatch(node -> node.clock.isOutlier());

    runningNodes.add(third);
    exchangeReadings(200);
    assertOffsets(0, 0);
  }

  @Test
  void usesTheMedianOfThreeDifferentClocks() {
    first.wallOffsetMs = 60_000;
    second.wallOffsetMs = -HOUR_MS;
    exchangeReadings(200);

    assertOffsets(0, 0);
  }

  @Test
  void ignoresTwoWrongClocksOfFive() {
    new Node("d").wallOffsetMs = DAY_MS;
    new Node("e").wallOffsetMs = DAY_MS;
    exchangeReadings(400);

    assertOffsets(0, 0);
  }

  @Test
  void keepsItsPrecisionThroughSlowExchanges() {
    first.wallOffsetMs = HOUR_MS;
    exchangeReadings(200);
    requestDelayMs = 200;
    exchangeReadings(200);

    assertOffsets(0, 0);
    assertThat(second.clock.getTimeRange()).isEqualTo(TimeRange.of(trueTimeMs));
  }

  @Test
  void confirmsItsOwnClockOnlyAsTheSoleVoter() {
    first.clock.updateEstimate(false);
    assertThat(first.clock.isConfirmed()).isFalse();

    first.clock.updateEstimate(true);
    assertThat(first.clock.isConfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void ignoresTwoWrongClocksOfFiveHoweverManyOtherNodesAreUnreachable(int unreachableCount) {
    List<Node> wrongNodes = List.of(new Node("d"), new Node("e"));
    exchangeReadings(400);
    wrongNodes.forEach(node -> node.wallOffsetMs = 2 * HOUR_MS);
    List<Node> unreachableNodes = List.copyOf(runningNodes.subList(0, unreachableCount));

    runningNodes.removeAll(unreachableNodes);
    exchangeReadings(60_000);
    assertOffsets(0, 0);

    runningNodes.add(unreachableNodes.getFirst());
    exchangeReadings(400);
    assertOffsets(0, 0);
  }

  @Test
  void keepsBothBoundsIfTwoWrongNodesOfFiveRebootBesideOneOther() {
    List<Node> wrongNodes = List.of(new Node("d"), new Node("e"));
    exchangeReadings(400);
    runningNodes.removeAll(List.of(first, second));
    for (Node node : wrongNodes) {
      node.wallOffsetMs = DAY_MS;
      node.clock = new ClusterClock(node);
    }

    exchangeReadings(2 * ClusterClock.STARTUP_TIMEOUT_MS);
    assertOffsets(0, DAY_MS);

    runningNodes.addAll(List.of(first, second));
    exchangeReadings(400);
    assertOffsets(0, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, DAY_MS})
  void takesNoTimeFromTwoWrongNodesOfFiveThatRebootInTurnWhileTheOthersAreDown(long offsetMs) {
    List<Node> otherNodes = rebootTwoNodesOfFiveInTurn(offsetMs);

    assertThat(second.clock.isConfirmed()).isFalse();
    runningNodes.remove(second);
    assertOffsets(Math.min(0, offsetMs), Math.max(0, offsetMs));
    runningNodes.add(second);
    runningNodes.addAll(otherNodes);
    exchangeReadings(400);
    assertOffsets(0, 0);
  }

  @Test
  void keepsTheTimeOfTwoRightNodesOfFiveThatRebootInTurnWhileTheOthersAreDown() {
    rebootTwoNodesOfFiveInTurn(0);

    assertOffsets(0, 0);
  }

  @Test
  void takesTheWallClocksOfARebootedMinorityOnlyAfterAForcedRecovery() {
    runningNodes.removeAll(List.of(third, new Node("d"), new Node("e")));
    exchangeReadings(2 * ClusterClock.STARTUP_TIMEOUT_MS);
    assertThat(runningNodes).noneMatch(node -> node.clock.isConfirmed());

    runningNodes.forEach(node -> node.clock.setMajorityAbandoned(true));
    exchangeReadings(400);

    assertOffsets(0, 0);
  }

  /** Returns the three nodes that are down. */
  private List<Node> rebootTwoNodesOfFiveInTurn(long offsetMs) {
    List<Node> otherNodes = List.of(third, new Node("d"), new Node("e"));
    exchangeReadings(400);
    runningNodes.removeAll(otherNodes);
    exchangeReadings(2 * ClusterClock.MAX_SAMPLE_AGE_MS);
    for (Node node : runningNodes) {
      node.wallOffsetMs = offsetMs;
      node.clock = new ClusterClock(node);
      exchangeReadings(2 * ClusterClock.STARTUP_TIMEOUT_MS);
    }
    return otherNodes;
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MS, DAY_MS})
  void ignoresOneWrongNodeOfFourThatRebootsWithAnotherDown(long offsetMs) {
    rebootWrongNodesOfFourWithOneDown(List.of(first), offsetMs);

    assertOffsets(0, 0);
    assertThat(runningNodes).filteredOn(node -> node.clock.isOutlier()).containsExactly(first);
  }

  @Test
  void keepsBothBoundsIfTwoWrongNodesOfFourRebootWithAnotherDown() {
    rebootWrongNodesOfFourWithOneDown(List.of(first, second), DAY_MS);

    assertOffsets(0, DAY_MS);
  }

  private void rebootWrongNodesOfFourWithOneDown(List<Node> wrongNodes, long offsetMs) {
    new Node("d");
    stopThirdNode();
    for (Node node : wrongNodes) {
      node.wallOffsetMs = offsetMs;
      node.clock = new ClusterClock(node);
    }
    exchangeReadings(2 * ClusterClock.STARTUP_TIMEOUT_MS);
  }

  @Test
  void followsAStepOfThreeClocksOfFive() {
    runningNodes.removeAll(List.of(new Node("d"), new Node("e")));

    followsEachStepOfAllClocks();
  }

  private void stopThirdNode() {
    exchangeReadings(400);
    runningNodes.remove(third);
    exchangeReadings(2 * ClusterClock.MAX_SAMPLE_AGE_MS);
  }

  private void exchangeReadings(long durationMs) {
    for (long endMs = trueTimeMs + durationMs; trueTimeMs < endMs; trueTimeMs += 200) {
      for (Node node : runningNodes) {
        node.clock.setMemberCount(memberCount);
        node.clock.updateEstimate(false);
        runningNodes.stream()
            .filter(peer -> !peer.equals(node))
            .forEach(peer -> readPeer(node, peer));
      }
    }
  }

  private void readPeer(Node node, Node peer) {
    long sentNs = node.getMonotonicNs();
    trueTimeMs += requestDelayMs;
    ClockReading reading = peer.clock.readLocalClocks();
    trueTimeMs++;
    node.clock.recordReading(peer.id, sentNs, reading);
  }

  private void assertOffsets(long earliestOffsetMs, long latestOffsetMs) {
    for (Node node : runningNodes) {
      TimeRange range = node.clock.getTimeRange();
      assertThat(node.clock.isConfirmed()).as(node.id).isTrue();
      assertThat(range.earliestMs() - trueTimeMs)
          .as(node.id)
          .isCloseTo(earliestOffsetMs, within(TOLERANCE_MS));
      assertThat(range.latestMs() - trueTimeMs)
          .as(node.id)
          .isCloseTo(latestOffsetMs, within(TOLERANCE_MS));
    }
  }
}
