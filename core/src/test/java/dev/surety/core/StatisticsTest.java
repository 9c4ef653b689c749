package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ProcessorStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The figures from which metrics and the console tell that work is late. */
class StatisticsTest extends EffectTestBase {
  @Test
  void reportsTheOldestOpenObligationAndThenItsLatency() {
    fixture = new PartitionFixture(KEYS);
    fixture.permitsAvailable = false;
    recordObligation("old");
    advanceSeconds(100);
    recordObligation("new");
    fixture.processor =
        event ->
            List.of(
                PartitionFixture.createObligation("t")
                    .setNotBeforeMs(fixture.getWallMs() + 86_400_000)
                    .build());
    recordObligation("scheduled");
    assertThat(getStatistics().getOldestOpenAgeMs()).isBetween(70_000L, 100_000L);

    fixture.grantPermits();
    advanceSeconds(31);
    assertThat(getStatistics().getOldestOpenAgeMs()).isZero();
    fixture.restart();
    assertThat(getStatistics().getCounts().getLatencyBucketsList())
        .containsExactly(1L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 0L, 1L);
    assertThat(getStatistics().getCounts().getLatencySumMs()).isEqualTo(100_000);
  }

  @Test
  void reportsTheAgeOfTheCurrentHeadOfALaneThatIsNeverIdle() {
    fixture = new PartitionFixture(KEYS);
    fixture.stallsCall = call -> true;
    fixture.append("s", PartitionFixture.createEvent("a", "t"));
    advanceSeconds(20);
    fixture.append("s", PartitionFixture.createEvent("b", "t"));
    advanceSeconds(2);

    fixture.finishStalledCalls();

    assertThat(getStatistics().getOldestOpenAgeMs()).isEqualTo(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheLagOfAProcessorThatHangsOrHasNoWorker(boolean hasWorker) {
    fixture = new PartitionFixture(KEYS);
    fixture.workerResponds = false;
    if (!hasWorker) {
      fixture.partition.removeWorker(fixture);
    }
    recordObligation("s");
    advanceSeconds(20);
    assertThat(fixture.getStatistics().getProcessorsOrThrow("main"))
        .isEqualTo(ProcessorStatistics.newBuilder().setBehindHostCount(1).setLagMs(20_000).build());
  }

  @Test
  void countsAFailingCleanupUntilItSucceeds() {
    startPartition(
        KEYS.toBuilder().setCleanup(true).build(), EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    for (int count = 0; count < 100; count++) {
      advanceSeconds(7);
      assertThat(getStatistics().getFailingCleanupCount()).isOne();
    }
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(600);
    assertThat(getStatistics().getFailingCleanupCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EVIDENCE_KIND_UNKNOWN", "EVIDENCE_KIND_NOT_SENT"})
  void countsASingleUnansweredCall(EvidenceKind reply) {
    startPartition(KEYS, reply, reply);
    recordObligation("s");
    assertThat(getStatistics().getUnansweredCount()).isOne();
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(10);
    assertThat(getStatistics().getUnansweredCount()).isZero();
  }

  @Test
  void countsOnlyAnExpiryByTtlAsAMissedDeadline() {
    fixture = new PartitionFixture(KEYS);
    fixture.permitsAvailable = false;
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("t").setTtlMs(1_000).build());
    recordObligation("overdue");
    recordObligation("cancelled");
    fixture.operate("cancelled", OperatorRequest.newBuilder().setCancelOffset(1));
    advanceSeconds(2);
    assertThat(getStatistics().getCounts().getExpiredCount()).isEqualTo(2);
    assertThat(getStatistics().getCounts().getMissedDeadlineCount()).isOne();
  }
}
