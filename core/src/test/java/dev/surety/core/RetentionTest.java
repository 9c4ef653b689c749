package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_CONFLICT;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_TRIMMED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.Table;
import dev.surety.protocol.Command;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.GetObligationRequest;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PrefixStorage;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StorageEstimate;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.TrimBlocker;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a trim deletes, what it keeps, and what it costs. */
class RetentionTest extends RetentionTestBase {
  @BeforeEach
  void startWorker() {
    fixture.workerResponds = true;
  }

  @Test
  void deletesNothingWithoutARuleOrWithinTheRetention() {
    appendEvents("a1");
    fixture.advanceTime(Duration.ofHours(1));
    assertThat(getFirstOffset()).isZero();

    appendEvents("a2");
    setRules(createRule("", RETENTION, Duration.ZERO));
    fixture.advanceTime(RETENTION.minusSeconds(1));
    assertThat(getFirstOffset()).isEqualTo(3);

    setRules();
    fixture.advanceTime(Duration.ofHours(1));
    assertThat(getFirstOffset()).isEqualTo(3);
    assertThat(countKeys(Table.DUE_TRIMS)).isZero();
  }

  @Test
  void streamFollowsTheRuleWithItsLongestPrefix() {
    setRules(
        createRule("log-", RETENTION, Duration.ZERO),
        createRule("log-audit-", Duration.ZERO, Duration.ZERO),
        createRule("log-slow-", Duration.ofHours(1), Duration.ZERO));
    List<String> streams = List.of("log-1", "log-audit-1", "log-slow-1", "other");
    streams.forEach(stream -> fixture.append(stream, createEvent("1", "target")));

    passRetention();
    assertThat(streams).map(name -> getHead(name).getFirstOffset()).containsExactly(3L, 0L, 0L, 0L);
    fixture.advanceTime(Duration.ofMinutes(70));
    assertThat(streams).map(name -> getHead(name).getFirstOffset()).containsExactly(3L, 0L, 3L, 0L);
  }

  @Test
  void clockThatMayBeAheadDeletesNothingEarly() {
    setRules(createRule("", RETENTION, RETENTION));
    appendEvents("a1");
    fixture.setWallOffsets(0, Duration.ofDays(1).toMillis());
    fixture.advanceTime(RETENTION.minusSeconds(1));

    assertThat(getFirstOffset()).isZero();
  }

  @Test
  void repeatOfATrimmedEventHasNoEffectUntilTheDeduplicationPeriodEnds() {
    setRules(createRule("", RETENTION, Duration.ofMinutes(10)));
    fixture.append(STREAM, createJsonEvent("{\"a\":1,\"b\":2}"));
    passRetention();
    fixture.restart();
    assertThat(getFirstOffset()).isEqualTo(3);

    Event repeat = createJsonEvent("{\"b\": 2, \"a\": 1}");
    assertThat(fixture.append(STREAM, repeat, repeat).getAppend().getOffsetsList())
        .containsExactly(0L, 0L);
    assertThat(fixture.append(STREAM, createJsonEvent("{\"a\":1}")).getError().getCode())
        .isEqualTo(ERROR_CODE_CONFLICT);
    fixture.advanceTime(Duration.ofMinutes(8));
    assertThat(fixture.append(STREAM, repeat).getAppend().getOffsets(0)).isZero();
    assertThat(fixture.calls).hasSize(1);

    fixture.advanceTime(Duration.ofMinutes(3));
    assertThat(countKeys(Table.EVENT_IDS) + countKeys(Table.TRIMMED_IDS)).isZero();
    assertThat(fixture.append(STREAM, repeat).getAppend().getOffsets(0)).isEqualTo(3);
  }

  @Test
  void idThatIsUsedAgainAfterItsPeriodGetsNewKeys() {
    for (int minutes : List.of(1, 2, 2, 1, 1)) {
      setRules(createRule("", RETENTION, Duration.ofMinutes(minutes)));
      appendEvents("a1");
      fixture.advanceTime(Duration.ofMinutes(minutes).plusSeconds(15));
    }
    setRules();
    appendEvents("a1");

    assertThat(fixture.calls)
        .map(call -> call.obligation().getIdempotencyKey())
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @Test
  void idsThatWereKeptWithoutAnEndExpireUnderALaterRule() {
    appendEvents("a1", "a2");
    trimHistory();
    fixture.advanceTime(Duration.ofHours(1));
    assertThat(countKeys(Table.EVENT_IDS)).isEqualTo(2);

    setRules(createRule("", RETENTION, RETENTION));
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(countKeys(Table.EVENT_IDS)).isZero();
  }

  @Test
  void leavesOnlyTheHeadOfAStreamWithPayloadsAndEmittedEvents() {
    ByteString payload = ByteString.copyFromUtf8("1".repeat(10_000));
    fixture.processor = event -> List.of(createObligation("t").setPayloadJson(payload).build());
    fixture.emittedEvents =
        event ->
            event.getType().length() < 4
                ? List.of(createEvent("", event.getType() + "x"))
                : List.of();
    appendEvents("a1");
    List<Table> tables =
        List.of(
            Table.RECORDS,
            Table.PAYLOADS,
            Table.EVENT_IDS,
            Table.EMIT_COUNTS,
            Table.INDIRECT_OUTPUTS);
    assertThat(tables).map(this::countKeys).doesNotContain(0L);

    setRules(createRule("", RETENTION, RETENTION));
    passRetention();

    assertThat(tables).map(this::countKeys).containsOnly(0L);
    assertThat(getHead(STREAM).getNextOffset()).isEqualTo(12);
  }

  @Test
  void openObligationStaysAndSoDoesOneWithARecentOutcome() {
    fixture.permitsAvailable = false;
    appendEvents("a1");
    trimHistory();
    assertThat(getFirstOffset()).isEqualTo(1);
    assertThat(getBlocker()).isEqualTo(TrimBlocker.TRIM_BLOCKER_OPEN_OBLIGATION);
    assertThat(fixture.getStatistics().getRetention().getBlockedStreamCount()).isEqualTo(1);

    fixture.grantPermits();
    fixture.advanceTime(RETENTION.minusSeconds(1));
    assertThat(fixture.getObligation(STREAM, 1).hasSettled()).isTrue();
    assertThat(getBlocker()).isEqualTo(TrimBlocker.TRIM_BLOCKER_RECENT_OUTCOME);
    assertThat(fixture.getStatistics().getRetention().getBlockedStreamCount()).isOne();

    passRetention();
    assertThat(getFirstOffset()).isEqualTo(3);
    assertThat(fixture.getStatistics().getRetention().getBlockedStreamCount()).isZero();
  }

  @Test
  void unknownOutcomeStaysWithItsOriginalUntilAnOperatorDecides() {
    fixture = new PartitionFixture(Contract.getDefaultInstance());
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    appendEvents("a1");
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    long copyOffset =
        fixture
            .operate(STREAM, OperatorRequest.newBuilder().setResubmitOffset(1))
            .getObligation()
            .getOffset();
    trimHistory();
    fixture.advanceTime(Duration.ofHours(1));
    assertThat(getFirstOffset()).isEqualTo(1);
    assertThat(getBlocker()).isEqualTo(TrimBlocker.TRIM_BLOCKER_OPERATOR_DECISION);

    fixture.operate(STREAM, OperatorRequest.newBuilder().setDismissOffset(copyOffset));
    passRetention();
    assertThat(getFirstOffset()).isEqualTo(getHead(STREAM).getNextOffset());
  }

  @Test
  void obligationStaysUntilItsCleanupCall() {
    fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY.toBuilder().setCleanup(true).build());
    fixture.stallsCall = call -> fixture.calls.size() > 1;
    appendEvents("a1");
    trimHistory();
    assertThat(getBlocker()).isEqualTo(TrimBlocker.TRIM_BLOCKER_CLEANUP);

    fixture.finishStalledCalls();
    passRetention();
    assertThat(getFirstOffset()).isEqualTo(3);
  }

  @Test
  void timerFiresAfterItsSourceIsTrimmed() {
    long dueAtMs = fixture.getWallMs() + Duration.ofMinutes(5).toMillis();
    fixture.timerChanges =
        event ->
            event.getType().equals("a")
                ? List.of(TimerChange.newBuilder().setName("later").setDueAtMs(dueAtMs).build())
                : List.of();
    appendEvents("a1");
    trimHistory();
    assertThat(getFirstOffset()).isEqualTo(3);

    fixture.advanceTime(Duration.ofMinutes(4));
    assertThat(fixture.calls).hasSize(2);
  }

  @Test
  void requestsForTrimmedRecordsAreRejected() {
    appendEvents("a1");
    String key = fixture.getObligation(STREAM, 1).getRecorded().getIdempotencyKey();
    trimHistory();
    appendEvents("a2");
    var listing =
        ListObligationsRequest.newBuilder().setFilter(ObligationFilter.OBLIGATION_FILTER_ALL);
    var request = PartitionRequest.newBuilder().setStream(STREAM);
    assertThat(
            fixture.send(request.setListObligations(listing)).getObligations().getObligationsList())
        .hasSize(1);
    assertThat(readRecords(-100).getRead().getFirstOffset()).isEqualTo(3);

    assertThat(
            List.of(
                readRecords(0),
                readRecords(2),
                fixture.send(
                    request.setListObligations(
                        listing.setSelector(Selector.newBuilder().setSinceMs(0)))),
                fixture.send(
                    request.setGetObligation(GetObligationRequest.newBuilder().setOffset(1))),
                fixture.send(
                    request.setLateEvidence(
                        RecordEvidence.newBuilder().setOffset(1).setIdempotencyKey(key))),
                fixture.operate(STREAM, OperatorRequest.newBuilder().setCancelOffset(1)),
                fixture.operate(STREAM, OperatorRequest.newBuilder().setResubmitOffset(1)),
                fixture.operate(STREAM, OperatorRequest.newBuilder().setDismissOffset(1))))
        .allSatisfy(reply -> assertThat(reply.getError().getCode()).isEqualTo(ERROR_CODE_TRIMMED));
    assertThat(getHead(STREAM).getNextOffset()).isEqualTo(6);
  }

  @Test
  void longStreamIsTrimmedInBoundedCommandsAcrossRestarts() {
    fixture.processor = event -> List.of();
    for (int start = 0; start < 5_000; start += 500) {
      fixture.append(
          STREAM,
          IntStream.range(start, start + 500)
              .mapToObj(index -> createEvent("id-" + index, "t"))
              .toArray(Event[]::new));
    }
    passRetention();
    setRules(createRule("", RETENTION, RETENTION));
    assertThat(fixture.getStatistics().getRetention().getRulesApplied()).isFalse();

    for (long offset = 0; offset < 5_000; offset = getFirstOffset()) {
      fixture.restart();
      assertThat(getFirstOffset() - offset).isLessThanOrEqualTo(512);
    }
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.getStatistics().getRetention().getRulesApplied()).isTrue();
    assertThat(fixture.getStatistics().getRetention().getTrimmedRecordCount()).isEqualTo(5_000);
  }

  @Test
  void streamsWithNothingToDeleteCostNoReadAndNoCommand() {
    fixture.processor = event -> List.of();
    IntStream.range(0, 1_000).forEach(index -> fixture.append("s" + index, createEvent("1", "t")));
    trimHistory();
    fixture.partition.flushChanges();
    fixture.entries.clear();
    long readCount = fixture.partition.getState().getBaseReadCount();

    appendEvents("a1");
    fixture.advanceTime(Duration.ofMinutes(10));

    assertThat(getFirstOffset()).isEqualTo(1);
    assertThat(fixture.partition.getState().getBaseReadCount() - readCount).isLessThan(200);
    assertThat(fixture.entries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .filteredOn(Command::hasTrimStreams)
        .flatMap(command -> command.getTrimStreams().getStreamsList())
        .containsExactly(STREAM);
  }

  @Test
  void estimatesStorageByPrefixAndMergesTheSmallest() {
    fixture.processor = event -> List.of();
    setRules(createRule("big-eu-", Duration.ofHours(1), Duration.ZERO));
    for (int index = 0; index < 300; index++) {
      Event event = createJsonEvent("1".repeat(10_000)).toBuilder().setId("" + index).build();
      fixture.append("big-" + index % 3, event);
      fixture.append("big-eu-1", event);
      fixture.append(index + "-unique", createEvent("1", "t"));
    }
    var request =
        PartitionRequest.newBuilder()
            .setGetStatistics(GetStatisticsRequest.newBuilder().setIncludesStorage(true));
    assertThat(fixture.send(request).getStatistics().getStorage().getComplete()).isFalse();
    fixture.advanceTime(Duration.ofSeconds(1));

    StorageEstimate estimate = fixture.send(request).getStatistics().getStorage();
    assertThat(estimate.getComplete()).isTrue();
    assertThat(estimate.getPrefixesList()).hasSizeLessThanOrEqualTo(129);
    assertThat(estimate.getPrefixesList().stream().mapToLong(PrefixStorage::getStreamCount).sum())
        .isEqualTo(304);
    assertThat(estimate.getPrefixesList())
        .filteredOn(item -> item.getPrefix().startsWith("big-"))
        .hasSize(2)
        .allSatisfy(
            item ->
                assertThat(item.getEstimatedBytes())
                    .isCloseTo(3_000_000, Percentage.withPercentage(5)));
  }

  @Test
  @ExpectedToFail(value = "The estimate samples ten records", withExceptions = AssertionError.class)
  void estimatesTheStorageOfAStreamWithRareLargeEvents() {
    fixture.processor = event -> List.of();
    for (int index = 0; index < 100; index++) {
      Event event = createJsonEvent("1".repeat(index % 20 == 0 ? 500_000 : 1));
      fixture.append(STREAM, event.toBuilder().setId("" + index).build());
    }
    var request =
        PartitionRequest.newBuilder()
            .setGetStatistics(GetStatisticsRequest.newBuilder().setIncludesStorage(true));

    assertThat(
            fixture.send(request).getStatistics().getStorage().getPrefixes(0).getEstimatedBytes())
        .isCloseTo(2_500_000, Percentage.withPercentage(20));
  }

  private TrimBlocker getBlocker() {
    return getHead(STREAM).getTrim().getBlocker();
  }

  private static Event createJsonEvent(String json) {
    return createEvent("1", "target").toBuilder().setData(ByteString.copyFromUtf8(json)).build();
  }
}
