package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.WaitReason;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One stream has many targets that hang or fail. */
class StreamBreakerTest extends EffectTestBase {
  private static final int TARGET_COUNT = 2_000;
  private static final Contract LONG_KEYS = KEYS.toBuilder().setKeyRetentionMs(3_600_000).build();

  @Test
  void hangingStreamHoldsOnlyPartOfThePermits() {
    startPartition(LONG_KEYS, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    fixture.stallsCall = call -> call.id().stream().equals("hanging");
    recordTargets("hanging");
    advanceSeconds(5);
    recordObligation("s");

    assertThat(fixture.heldPermitCount).isEqualTo(512);
    assertThat(getState("s")).isEqualTo(FULFILLED);

    fixture.stallsCall = call -> false;
    fixture.finishStalledCalls();
    assertThat(getStatistics().getCounts().getOpenCount()).isZero();
  }

  @Test
  void failingStreamGetsSingleProbesUntilOneIsAnswered() {
    startPartition(LONG_KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordTargets("failing");
    advanceSeconds(10);
    fixture.calls.clear();
    advanceSeconds(60);

    assertThat(fixture.calls).hasSizeBetween(10, 60);
    assertThat(fixture.getObligation("failing", TARGET_COUNT).getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_CIRCUIT_OPEN);

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(11);
    assertThat(getStatistics().getCounts().getOpenCount()).isZero();
    assertThat(fixture.heldPermitCount).isZero();
  }

  @Test
  void aHealthyTargetDoesNotWaitBehindTheProbesOfItsStream() {
    startPartition(LONG_KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    for (int index = 0; index < 8; index++) {
      fixture.append("s", PartitionFixture.createEvent("e" + index, "failing" + index));
    }
    fixture.stallsCall = call -> call.obligation().getRequest().getTarget().startsWith("failing");
    advanceSeconds(1);
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);

    fixture.append("s", PartitionFixture.createEvent("last", "healthy"));
    advanceSeconds(1);

    assertThat(getStatistics().getCounts().getFulfilledCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, 20, 1", "20, 1, 20"})
  void manyFirstSendsDoNotWaitForHangingProbes(int hangingCount, int healthyCount, int seconds) {
    startPartition(LONG_KEYS, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    fixture.stallsCall = call -> call.obligation().getRequest().getTarget().startsWith("hanging");
    for (int index = 0; index < 8; index++) {
      fixture.append("s", PartitionFixture.createEvent("first" + index, "hanging-first" + index));
    }
    advanceSeconds(2);

    for (int index = 0; index < hangingCount + healthyCount; index++) {
      String target = (index < hangingCount ? "hanging" : "healthy") + index;
      fixture.append("s", PartitionFixture.createEvent("e" + index, target));
    }
    advanceSeconds(seconds);

    assertThat(getStatistics().getCounts().getFulfilledCount()).isEqualTo(healthyCount);
  }

  @Test
  void doubtIsProbedWhileFirstSendsKeepFailing() {
    startPartition(LONG_KEYS, EvidenceKind.EVIDENCE_KIND_NOT_APPLIED, EVIDENCE_KIND_UNKNOWN);
    for (int index = 0; index < 8; index++) {
      fixture.append("s", PartitionFixture.createEvent("e" + index, "locked" + index));
    }
    advanceSeconds(120);
    var replies = new ArrayDeque<>(List.of(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED));
    fixture.provider =
        call ->
            call.obligation().getRequest().getTarget().equals("healthy")
                ? replies.removeFirst()
                : EvidenceKind.EVIDENCE_KIND_NOT_APPLIED;

    fixture.append("s", PartitionFixture.createEvent("last", "healthy"));
    advanceSeconds(120);

    assertThat(getStatistics().getCounts().getFulfilledCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "10, 2", "600, 1"})
  void doubtIsResentDuringATrickleOfHangingSends(int startSecond, int failureCount) {
    startPartition(LONG_KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.stallsCall = call -> call.obligation().getRequest().getTarget().startsWith("hanging");
    var callCount = new AtomicInteger();
    fixture.provider =
        call ->
            !fixture.stallsCall.test(call) && callCount.incrementAndGet() > failureCount
                ? EVIDENCE_KIND_APPLIED
                : EVIDENCE_KIND_UNKNOWN;

    for (int second = 0; second < startSecond + 300; second += 10) {
      for (int count = second == 0 ? 8 : 1; count > 0; count--) {
        String target = "hanging" + second + "-" + count;
        fixture.append("s", PartitionFixture.createEvent(target, target));
      }
      if (second == startSecond) {
        fixture.append("s", PartitionFixture.createEvent("last", "healthy"));
      }
      advanceSeconds(10);
      fixture.finishStalledCalls();
    }

    assertThat(getStatistics().getCounts().getFulfilledCount()).isOne();
  }

  private void recordTargets(String stream) {
    var single = fixture.processor;
    fixture.processor =
        event ->
            IntStream.range(0, TARGET_COUNT / 2)
                .mapToObj(index -> PartitionFixture.createObligation(event.getId() + index).build())
                .toList();
    fixture.append(
        stream, PartitionFixture.createEvent("a", "t"), PartitionFixture.createEvent("b", "t"));
    fixture.processor = single;
  }
}
