package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_INVALID;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MORE_PAGES;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PREPARED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Event;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.ObligationPage;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObligationTest {
  private static final Contract LOOKUP_ONLY =
      Contract.newBuilder().setLookupLagMs(5_000).setRequestLifetimeMs(10_000).build();

  @Test
  void takesThreeLogEntriesFromAppendToOutcome() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    int entryCountBefore = fixture.entryCount;

    fixture.append("s", createEvent("a", "t"));

    assertThat(getOutcome(fixture, 1).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(fixture.entryCount - entryCountBefore).isEqualTo(3);
    // A changed derivation would duplicate the effects of events that are processed again.
    assertThat(fixture.calls.getFirst().obligation().getIdempotencyKey())
        .isEqualTo("8587bf345179deb9d3779872dc0e2092");
  }

  @Test
  void settlesEveryObligationWhenEveryMarkIsLost() {
    var fixture =
        new PartitionFixture(KEYS_ONLY, new PartitionSettings(Duration.ofSeconds(30), () -> true));
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"), createEvent("c", "u"));
    assertThat(fixture.calls).isEmpty();

    fixture.advanceTime(Duration.ofMinutes(2));

    assertThat(fixture.calls).hasSize(3);
    assertThat(countObligations(fixture, ObligationFilter.OBLIGATION_FILTER_OPEN)).isZero();
  }

  @Test
  void findsAnObligationBehindSeveralPagesOfWaitingOnesWithoutAWorker() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.permitsAvailable = false;
    fixture.processor =
        event ->
            IntStream.range(0, 1_000)
                .mapToObj(
                    index ->
                        createObligation("t" + index)
                            .setNotBeforeMs(index < 999 ? 1L << 45 : 0)
                            .build())
                .toList();
    fixture.append("s", createEvent("a", "t"));
    fixture.permitsAvailable = true;
    fixture.workerResponds = false;

    fixture.restart();

    assertThat(listTargets(fixture)).containsExactly("t999");
    assertThat(countObligations(fixture, ObligationFilter.OBLIGATION_FILTER_OPEN)).isEqualTo(999);
  }

  @Test
  void keepsLaneOrderThroughAThrottleAndATimeoutWithoutBlockingOtherLanes() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    var replies = new ArrayDeque<>(List.of(EVIDENCE_KIND_THROTTLED, EVIDENCE_KIND_UNKNOWN));
    List<Long> appliedOffsets = new ArrayList<>();
    fixture.provider =
        call -> {
          var reply = call.id().offset() == 4 ? replies.poll() : null;
          if (reply == null) {
            appliedOffsets.add(call.id().offset());
          }
          return Objects.requireNonNullElse(reply, EVIDENCE_KIND_APPLIED);
        };
    fixture.append(
        "s",
        createEvent("a", "x"),
        createEvent("b", "x"),
        createEvent("c", "x"),
        createEvent("d", "y"));
    assertThat(fixture.getObligation("s", 6).getBlockedByOffset()).isEqualTo(4);
    fixture.advanceTime(Duration.ofMillis(40));
    fixture.restart();

    assertThat(appliedOffsets).containsExactly(7L, 4L, 5L, 6L);
  }

  @Test
  void readsAsManyKeysOnTakeoverAfterALongHistoryAsAfterAShortOne() {
    assertThat(countTakeoverReads(20_000)).isEqualTo(countTakeoverReads(1)).isLessThan(5);
  }

  @Test
  void stopsResendingAnOverdueObligationOnceItIsRejected() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.processor = event -> List.of(createObligation("t").setTtlMs(100).build());
    fixture.provider = call -> EVIDENCE_KIND_UNKNOWN;
    fixture.append("s", createEvent("a", "t"));
    fixture.advanceTime(Duration.ofSeconds(1));
    int unansweredCount = fixture.calls.size();

    fixture.provider = call -> EVIDENCE_KIND_INVALID;
    fixture.advanceTime(Duration.ofSeconds(10));
    fixture.restart();
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(fixture.calls.size()).isEqualTo(unansweredCount + 1);
    assertThat(getOutcome(fixture, 1).getCause()).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void doesNotGrowWithRetries() {
    for (var reply : List.of(EVIDENCE_KIND_THROTTLED, EVIDENCE_KIND_UNKNOWN)) {
      var fixture = new PartitionFixture(Contract.newBuilder().setKeyRetentionMs(1L << 40).build());
      fixture.provider = call -> reply;
      fixture.append("s", createEvent("a", "t"));
      fixture.advanceTime(Duration.ofHours(20));

      assertThat(fixture.calls).hasSizeGreaterThan(10_000);
      assertThat(fixture.getObligation("s", 1).getOpen().getSerializedSize()).isLessThan(1_000);
      assertThat(fixture.partition.getState().getHead(new StreamKeys("s")).getNextOffset())
          .isEqualTo(2);
    }
  }

  @Test
  void expiresAndSupersedesBehindTheHeadWithoutACall() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.permitsAvailable = false;
    fixture.processor =
        event ->
            List.of(
                createObligation("t").build(),
                createObligation("t").setTtlMs(600_000).build(),
                createObligation("t").setSupersedeKey("status").build(),
                createObligation("t").setSupersedeKey("status").build());
    fixture.append("s", createEvent("a", "t"));
    assertThat(getOutcome(fixture, 3).getCause()).isEqualTo(Cause.CAUSE_SUPERSEDED);
    assertThat(fixture.getObligation("s", 1).getWaitReason())
        .isEqualTo(WaitReason.WAIT_REASON_RATE_LIMIT);

    fixture.advanceTime(Duration.ofMillis(599_999));
    assertThat(fixture.getObligation("s", 2).hasOpen()).isTrue();
    fixture.advanceTime(Duration.ofMillis(1));

    assertThat(getOutcome(fixture, 2).getCause()).isEqualTo(Cause.CAUSE_DEADLINE);
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void resendsWithoutAKeyOnlyAfterTheAttemptHasLapsed() {
    var fixture = new PartitionFixture(LOOKUP_ONLY);
    fixture.provider = call -> isSend(call) ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_ABSENT;
    fixture.append("s", createEvent("a", "t"));

    fixture.advanceTime(Duration.ofMillis(14_999));
    assertThat(fixture.calls).filteredOn(ObligationTest::isSend).hasSize(1);
    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.calls).filteredOn(ObligationTest::isSend).hasSize(2);
  }

  @Test
  void expiresDuringAStalledCallOnlyWithProofAndThenRunsTheNextObligation() {
    var fixture = new PartitionFixture(LOOKUP_ONLY);
    fixture.processor =
        event ->
            List.of(
                createObligation("t").setTtlMs(500).build(),
                createObligation("t").setTtlMs(600).build(),
                createObligation("t").build());
    fixture.stallsCall = call -> call.id().offset() == 1 && isSend(call);
    fixture.provider =
        call ->
            call.id().offset() != 1
                ? EVIDENCE_KIND_APPLIED
                : isSend(call) ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_ABSENT;
    fixture.append("s", createEvent("a", "t"));
    fixture.processor = event -> List.of();
    for (int index = 0; index < 10; index++) {
      fixture.append("s", createEvent("traffic-" + index, "t"));
      fixture.advanceTime(Duration.ofMillis(100));
    }
    assertThat(fixture.getObligation("s", 1).getOpen().getWithdrawalCause())
        .isEqualTo(Cause.CAUSE_DEADLINE);
    assertThat(getOutcome(fixture, 2).getCause()).isEqualTo(Cause.CAUSE_DEADLINE);

    fixture.finishStalledCalls();
    fixture.advanceTime(Duration.ofMillis(14_999));
    assertThat(fixture.getObligation("s", 1).getInDoubt()).isTrue();
    assertThat(listSentOffsets(fixture)).containsExactly(1L);
    fixture.advanceTime(Duration.ofMillis(1));

    assertThat(getOutcome(fixture, 1).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_EXPIRED);
    assertThat(getOutcome(fixture, 3).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(listSentOffsets(fixture)).containsExactly(1L, 3L);
  }

  @Test
  void fulfilsLateIfAStalledCallSucceedsAfterTheDeadline() {
    var fixture = new PartitionFixture(LOOKUP_ONLY);
    fixture.processor = event -> List.of(createObligation("t").setTtlMs(500).build());
    fixture.stallsCall = call -> true;
    fixture.append("s", createEvent("a", "t"));
    fixture.advanceTime(Duration.ofMillis(900));

    fixture.finishStalledCalls();

    assertThat(getOutcome(fixture, 1).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(getOutcome(fixture, 1).getLate()).isTrue();
  }

  @Test
  void continuesAPrepareFromItsCursorWithoutALogEntryAndSendsWithItsHandle() {
    var fixture = new PartitionFixture(KEYS_ONLY.toBuilder().setPrepare(true).build());
    var replies =
        new ArrayDeque<>(
            List.of(
                EVIDENCE_KIND_MORE_PAGES,
                EVIDENCE_KIND_MORE_PAGES,
                EVIDENCE_KIND_UNKNOWN,
                EVIDENCE_KIND_PREPARED,
                EVIDENCE_KIND_APPLIED));
    var handles = new ArrayDeque<>(List.of("page-2", "page-3", "", "intent", ""));
    List<Integer> entryCounts = new ArrayList<>();
    fixture.provider =
        call -> {
          entryCounts.add(fixture.entryCount);
          return replies.remove();
        };
    fixture.replyHandle = call -> handles.remove();

    fixture.append("s", createEvent("a", "t"));
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.calls)
        .extracting(ProviderCall::kind, ProviderCall::pageCursor, ProviderCall::handle)
        .containsExactly(
            tuple(CallKind.CALL_KIND_PREPARE, "", ""),
            tuple(CallKind.CALL_KIND_PREPARE, "page-2", ""),
            tuple(CallKind.CALL_KIND_PREPARE, "page-3", ""),
            tuple(CallKind.CALL_KIND_PREPARE, "page-3", ""),
            tuple(CallKind.CALL_KIND_SEND, "", "intent"));
    assertThat(entryCounts.get(2)).isEqualTo(entryCounts.getFirst());
    assertThat(getOutcome(fixture, 1).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
  }

  @Test
  void notesProofThatContradictsAnOperatorAndRefusesTheResubmission() {
    var fixture = new PartitionFixture(LOOKUP_ONLY);
    fixture.provider = call -> isSend(call) ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_APPLIED;
    fixture.stallsCall = call -> !isSend(call);
    fixture.append("s", createEvent("a", "t"));
    fixture.advanceTime(Duration.ofSeconds(7));
    fixture.stallsCall = call -> false;
    fixture.provider = call -> EVIDENCE_KIND_UNKNOWN;
    fixture.changeLeader();
    fixture.advanceTime(Duration.ofSeconds(15)); // The former leader is paused past the lapse.
    var declined =
        Outcome.newBuilder()
            .setKind(OutcomeKind.OUTCOME_KIND_FAILED)
            .setCause(Cause.CAUSE_DECLINED);
    fixture.operate(
        "s",
        OperatorRequest.newBuilder()
            .setResolve(ResolveDoubt.newBuilder().setOffset(1).setOutcome(declined)));

    fixture.provider = call -> EVIDENCE_KIND_APPLIED;
    fixture.finishStalledCalls();
    var repeat =
        RecordEvidence.newBuilder()
            .setOffset(1)
            .setEvidence(Evidence.newBuilder().setKind(EVIDENCE_KIND_APPLIED));
    fixture.send(PartitionRequest.newBuilder().setStream("s").setLateEvidence(repeat));

    assertThat(getOutcome(fixture, 1).getCause()).isEqualTo(Cause.CAUSE_DECLINED);
    assertThat(fixture.getObligation("s", 1).getNotesList())
        .extracting(note -> note.getObligationNote().getFinding().getKind())
        .containsExactly(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(
            fixture
                .operate("s", OperatorRequest.newBuilder().setResubmitOffset(1))
                .getError()
                .getMessage())
        .contains("took effect");
  }

  @Test
  void handsAnUnprovableDoubtToAnOperator() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.provider = call -> EVIDENCE_KIND_UNKNOWN;
    fixture.append("s", createEvent("a", "t"));
    assertThat(countObligations(fixture, ObligationFilter.OBLIGATION_FILTER_IN_DOUBT)).isEqualTo(1);
    assertThat(
            fixture
                .operate("s", OperatorRequest.newBuilder().setCancelOffset(1))
                .getError()
                .getMessage())
        .startsWith("Too late");

    fixture.advanceTime(Duration.ofMinutes(3));
    assertThat(getOutcome(fixture, 1).getCause()).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
    assertThat(countObligations(fixture, ObligationFilter.OBLIGATION_FILTER_OUTCOME_UNKNOWN))
        .isEqualTo(1);

    fixture.provider = call -> EVIDENCE_KIND_APPLIED;
    var resubmit = OperatorRequest.newBuilder().setResubmitOffset(1);
    var copy = fixture.operate("s", resubmit).getObligation();
    assertThat(copy.getRecorded().getIdempotencyKey())
        .isNotEqualTo(fixture.calls.getFirst().obligation().getIdempotencyKey());
    assertThat(getOutcome(fixture, copy.getOffset()).getKind())
        .isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(fixture.operate("s", resubmit).getError().getMessage())
        .contains("already resubmitted");
    assertThat(countObligations(fixture, ObligationFilter.OBLIGATION_FILTER_OUTCOME_UNKNOWN))
        .isZero();
  }

  @Test
  void releasesTheLaneWhenAnOperatorResolvesItsDoubt() {
    var fixture = new PartitionFixture(LOOKUP_ONLY);
    fixture.provider =
        call -> call.id().offset() == 2 ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_APPLIED;
    fixture.append("s", createEvent("a", "t"), createEvent("b", "t"));
    var fulfilled = Outcome.newBuilder().setKind(OutcomeKind.OUTCOME_KIND_FULFILLED);

    fixture.operate(
        "s",
        OperatorRequest.newBuilder()
            .setResolve(ResolveDoubt.newBuilder().setOffset(2).setOutcome(fulfilled)));

    assertThat(getOutcome(fixture, 2).getOperator()).isEqualTo("root");
    assertThat(getOutcome(fixture, 3).getKind()).isEqualTo(OutcomeKind.OUTCOME_KIND_FULFILLED);
    assertThat(
            fixture
                .operate("s", OperatorRequest.newBuilder().setResubmitOffset(2))
                .getError()
                .getMessage())
        .contains("took effect");
  }

  @Test
  void servesANewEventBeforeItHasReadTheBacklogOfObligations() {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.permitsAvailable = false;
    fixture.append(
        "backlog",
        IntStream.range(0, 600)
            .mapToObj(index -> createEvent("e" + index, "t" + index))
            .toArray(Event[]::new));
    fixture.permitsAvailable = true;
    fixture.restart();
    fixture.append("s", createEvent("new", "z"));

    assertThat(listTargets(fixture)).contains("z");
    assertThat(fixture.getStatistics().getRecovered()).isFalse();

    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.getStatistics().getRecovered()).isTrue();
    assertThat(listTargets(fixture)).hasSize(601);
  }

  private static long countTakeoverReads(int eventCount) {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.provider =
        call -> call.id().offset() == 1 ? EVIDENCE_KIND_THROTTLED : EVIDENCE_KIND_APPLIED;
    fixture.append("s", createEvent("open", "throttled"));
    fixture.append(
        "s",
        IntStream.range(0, eventCount)
            .mapToObj(index -> createEvent("e" + index, "t"))
            .toArray(Event[]::new));
    fixture.restart();
    return fixture.getStatistics().getRecoveryReadCount();
  }

  private static int countObligations(PartitionFixture fixture, ObligationFilter filter) {
    var request = ListObligationsRequest.newBuilder().setFilter(filter).setLimit(100);
    int count = 0;
    do {
      ObligationPage page =
          fixture.send(PartitionRequest.newBuilder().setListObligations(request)).getObligations();
      count += page.getObligationsCount();
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return count;
  }

  private static Outcome getOutcome(PartitionFixture fixture, long offset) {
    return fixture.getObligation("s", offset).getSettled().getOutcome();
  }

  private static List<String> listTargets(PartitionFixture fixture) {
    return fixture.calls.stream().map(call -> call.obligation().getRequest().getTarget()).toList();
  }

  private static List<Long> listSentOffsets(PartitionFixture fixture) {
    return fixture.calls.stream()
        .filter(ObligationTest::isSend)
        .map(call -> call.id().offset())
        .toList();
  }

  private static boolean isSend(ProviderCall call) {
    return call.kind() == CallKind.CALL_KIND_SEND;
  }
}
