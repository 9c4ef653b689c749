package dev.surety.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderPenaltyTest {
  private static final int PARTITION_COUNT = 12;
  private static final LeaderLoad TYPICAL = createLoad(4, 0.2, 4);
  private static final LeaderLoad SLOW = createLoad(4, 0.32, 100);

  private final LeaderPenalty penalty = new LeaderPenalty();
  private List<LeaderLoad> others = List.of(TYPICAL, TYPICAL);

  @Test
  void risesInEverySecondSlowIntervalUpToTheTypicalLeaderCount() {
    assertThat(recordIntervals(SLOW, 9)).containsExactly(0, 2, 2, 3, 3, 4, 4, 4, 4);
  }

  @Test
  void nodeWithAnExtraLeaderGivesUpOnlyThatOne() {
    assertThat(recordIntervals(createLoad(5, 0.32, 100), 2)).containsExactly(0, 1);
  }

  @Test
  void fallsToTheMaximumWhenAnotherNodeReturns() {
    others = List.of(createLoad(9, 0.2, 4));
    assertThat(recordIntervals(createLoad(3, 0.32, 100), 2)).endsWith(8);
    others = List.of(createLoad(10, 0.2, 4), createLoad(0, 0, 0));
    assertThat(recordIntervals(createLoad(2, 0.32, 10), 1)).containsExactly(6);
  }

  @Test
  void intervalsWithoutCommitsNeitherEndASlowPeriodNorDelayADecrease() {
    LeaderLoad leaderless = createLoad(0, 0, 0);
    recordIntervals(SLOW, 1);
    recordIntervals(leaderless, 2);
    assertThat(recordIntervals(SLOW, 2)).containsExactly(2, 2);
    assertThat(recordIntervals(leaderless, 12)).endsWith(2, 1);
  }

  @Test
  void forgetsASlowIntervalAfterAnIdleMinute() {
    recordIntervals(SLOW, 1);
    recordIntervals(createLoad(4, 0, 0), 13);
    assertThat(recordIntervals(SLOW, 2)).containsExactly(0, 2);
  }

  @Test
  void doesNotFallWhileTheNodeIsSlow() {
    others = Collections.nCopies(2, createLoad(6, 0.2, 4));
    assertThat(recordIntervals(createLoad(2, 0.5, 100), 2)).endsWith(6);
    others = List.of(TYPICAL, TYPICAL);
    assertThat(recordIntervals(SLOW, 4)).containsOnly(6);
  }

  @Test
  void risesWhileAnotherNodeHasGivenUpItsLeaders() {
    others = List.of(createLoad(6, 0.2, 4), createLoad(1, 0.2, 4));
    assertThat(recordIntervals(createLoad(5, 0.32, 100), 4)).containsExactly(0, 3, 3, 4);
  }

  @Test
  void ignoresShortBursts() {
    for (int burst = 0; burst < 5; burst++) {
      assertThat(recordIntervals(SLOW, 1)).containsExactly(0);
      assertThat(recordIntervals(TYPICAL, 1)).containsExactly(0);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "saturated but about as fast, 4, 0.25, 100, 0.2, 4",
    "slower but not saturated, 4, 0.4, 15, 0.2, 4",
    "every node commits slowly, 4, 0.4, 100, 0.2, 60",
    "slow commits under light load, 4, 0.08, 100, 0.02, 4",
    "only one leader, 1, 0.9, 100, 0.2, 4",
    "one stalled leader on a node that was never slow, 1, 0.9, 1000, 0.2, 4"
  })
  void staysZero(
      String name,
      int leaderCount,
      double busyShare,
      int commitMs,
      double otherBusyShare,
      int otherCommitMs) {
    others = List.of(createLoad(4, otherBusyShare, otherCommitMs));
    assertThat(recordIntervals(createLoad(leaderCount, busyShare, commitMs), 30)).containsOnly(0);
  }

  @Test
  void staysZeroWithoutOtherNodes() {
    others = List.of();
    assertThat(recordIntervals(SLOW, 30)).containsOnly(0);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "0, 2"})
  void needsCommitsFromEveryNodeThatLeads(int leaderCount, int expected) {
    others = List.of(TYPICAL, TYPICAL, createLoad(leaderCount, 0, 0));
    assertThat(recordIntervals(SLOW, 2)).endsWith(expected);
  }

  @Test
  void staysWhileAnotherLeaderWouldSaturateTheNode() {
    recordIntervals(SLOW, 2);
    assertThat(recordIntervals(createLoad(3, 0.3, 8), 100)).containsOnly(2);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"as fast as the others, 0.21, 0.2", "idle, 0.01, 0.001"})
  void fallsOnceAMinute(String name, double busyShare, double otherBusyShare) {
    recordIntervals(SLOW, 2);
    others = List.of(createLoad(4, otherBusyShare, 4));
    LeaderLoad recovered = createLoad(3, busyShare, 4);
    assertThat(recordIntervals(recovered, 11)).containsOnly(2);
    assertThat(recordIntervals(recovered, 12)).containsOnly(1);
    assertThat(recordIntervals(recovered, 30)).containsOnly(0);
  }

  @Test
  void fallsOnASlowNodeThatGaveUpTooManyLeaders() {
    recordIntervals(SLOW, 6);
    assertThat(recordIntervals(createLoad(1, 0.3, 4), 12)).endsWith(4, 3);
  }

  @Test
  void waitsTwiceAsLongAfterEachPrematureDecreaseUntilAnHourHasNoPenalty() {
    for (int expectedCount : List.of(12, 24, 48, 96, 192)) {
      recordIntervals(SLOW, 2);
      assertThat(recordIntervals(TYPICAL, 2 * expectedCount).indexOf(1))
          .isEqualTo(expectedCount - 1);
    }
    recordIntervals(TYPICAL, 720);
    recordIntervals(SLOW, 2);
    assertThat(recordIntervals(TYPICAL, 12)).endsWith(2, 1);
  }

  @Test
  void transfersBecomeRareOnANodeThatCanCarryTwoLeadersButNotThree() {
    others = List.of(createLoad(5, 0.2, 4));
    List<Integer> transferSeconds = new ArrayList<>();
    int leaderCount = 4;
    for (int second = 0; second < 3600; second += 5) {
      LeaderLoad own = createLoad(leaderCount, 0.32, leaderCount > 2 ? 100 : 5);
      int nextCount = Math.min(4, 7 - penalty.recordInterval(own, others, PARTITION_COUNT));
      if (nextCount != leaderCount) {
        transferSeconds.add(second);
      }
      leaderCount = nextCount;
    }
    assertThat(transferSeconds).hasSizeBetween(4, 14);
    assertThat(transferSeconds).filteredOn(second -> second >= 1200).hasSizeLessThanOrEqualTo(2);
  }

  private List<Integer> recordIntervals(LeaderLoad own, int count) {
    return Stream.generate(() -> penalty.recordInterval(own, others, PARTITION_COUNT))
        .limit(count)
        .toList();
  }

  private static LeaderLoad createLoad(int leaderCount, double busyShare, int commitMs) {
    return new LeaderLoad(leaderCount, busyShare, commitMs * 1e6);
  }
}
