package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.OutcomeLog;
import dev.surety.core.state.Table;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Command;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.OutcomeChunk;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.ReadOutcomesResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The outcome log of one partition. */
class OutcomeFeedTest extends EffectTestBase {
  private static final int OUTCOME_COUNT = 3 * OutcomeLog.CHUNK_SIZE + 7;

  @Test
  void returnsEachOutcomeOnceInOrderAcrossRestarts() {
    settleObligations();
    assertThat(readStreams(createFilter()))
        .isEqualTo(IntStream.range(0, OUTCOME_COUNT).mapToObj(index -> "s" + index).toList());
    fixture.partition.flushChanges();
    assertThat(
            fixture
                .partition
                .getState()
                .scan(Table.OUTCOMES.createKey(), null, 100, OutcomeChunk.parser())
                .entries())
        .hasSize(4);
  }

  @Test
  void filtersByTimeAlthoughTheClockSteppedBack() {
    List<ObligationView> views = settleObligations();
    for (long sinceMs = 990_000; sinceMs < 1_010_000; sinceMs += 700) {
      var filter = createFilter().setSinceMs(sinceMs).setUntilMs(sinceMs + 900);
      assertThat(readStreams(filter))
          .isEqualTo(
              views.stream()
                  .filter(
                      view ->
                          view.getSettledAtMs() >= filter.getSinceMs()
                              && view.getSettledAtMs() < filter.getUntilMs())
                  .map(ObligationView::getStream)
                  .toList());
    }
  }

  @Test
  void readsOnlyTheRecordsOfMatchingOutcomes() {
    settleObligations();
    fixture.restart();
    long readCount = fixture.partition.getState().getBaseReadCount();
    assertThat(
            readStreams(
                createFilter()
                    .clearCauses()
                    .addCauses(Cause.CAUSE_DECLINED)
                    .setProvider("payments")
                    .setProcessorId("main")))
        .containsExactly("s300");
    assertThat(readStreams(createFilter().setProvider("main"))).isEmpty();
    assertThat(readStreams(createFilter().setProcessorId("payments"))).isEmpty();
    assertThat(readStreams(createFilter().setStreamPrefix("s99"))).containsExactly("s99");
    assertThat(fixture.partition.getState().getBaseReadCount() - readCount).isLessThan(30);
  }

  @Test
  void omitsTheOutcomeOfAnUnversionedEntry() {
    startPartition(KEYS, EvidenceKind.EVIDENCE_KIND_APPLIED, EvidenceKind.EVIDENCE_KIND_APPLIED);
    fixture.permitsAvailable = false;
    recordObligation("s");
    applyUnversionedEntry(
        fixture.getWallMs(),
        Command.newBuilder().setOperator(OperatorRequest.newBuilder().setCancelOffset(1)));
    assertThat(getState("s")).isEqualTo("expired/cancelled");
    assertThat(fixture.getObligation("s", 1).getDecisionsList()).isEmpty();
    assertThat(readStreams(createFilter())).isEmpty();
  }

  @Test
  void refusesATimeRangeThatCanIncludeAnOutcomeOfAnUnversionedEntry() {
    startPartition(KEYS, EvidenceKind.EVIDENCE_KIND_APPLIED, EvidenceKind.EVIDENCE_KIND_APPLIED);
    fixture.permitsAvailable = false;
    recordObligation("s");
    applyUnversionedEntry(
        fixture.getWallMs() - 1_000,
        Command.newBuilder().setOperator(OperatorRequest.newBuilder().setCancelOffset(1)));
    long upgradeMs = fixture.getWallMs();
    advanceSeconds(60);

    var request = createFilter().setSinceMs(upgradeMs - 2_000);
    assertThat(
            fixture
                .send(PartitionRequest.newBuilder().setReadOutcomes(request))
                .getError()
                .getMessage())
        .startsWith("since: the feed lacks the outcomes of release 0.1.0");
    request.setSinceMs(upgradeMs);
    assertThat(fixture.send(PartitionRequest.newBuilder().setReadOutcomes(request)).hasError())
        .isFalse();
  }

  private List<ObligationView> settleObligations() {
    fixture = new PartitionFixture(KEYS);
    List<ObligationView> views = new ArrayList<>();
    for (int index = 0; index < OUTCOME_COUNT; index++) {
      var reply =
          index == 300 ? EvidenceKind.EVIDENCE_KIND_DECLINED : EvidenceKind.EVIDENCE_KIND_APPLIED;
      setReplies(reply, reply);
      fixture.wallStepMs = index < 600 ? 0 : -4_000;
      recordObligation("s" + index);
      views.add(fixture.getObligation("s" + index, 1));
      fixture.advanceTime(Duration.ofMillis(10));
      if (index % 128 == 127) {
        fixture.restart();
      }
    }
    return views;
  }

  private static ReadOutcomesRequest.Builder createFilter() {
    return ReadOutcomesRequest.newBuilder()
        .setLimit(50)
        .setUntilMs(Long.MAX_VALUE)
        .addCauses(Cause.CAUSE_NONE)
        .addCauses(Cause.CAUSE_DECLINED);
  }

  private List<String> readStreams(ReadOutcomesRequest.Builder request) {
    List<String> streams = new ArrayList<>();
    ReadOutcomesResponse page;
    do {
      page = fixture.send(PartitionRequest.newBuilder().setReadOutcomes(request)).getOutcomes();
      page.getObligationsList().forEach(view -> streams.add(view.getStream()));
      request.setPosition(page.getNextPosition());
    } while (!page.getCaughtUp());
    return streams;
  }
}
