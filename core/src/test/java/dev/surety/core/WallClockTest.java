package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition under an unconfirmed, uncertain or stepping wall time. */
class WallClockTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  void proposesNothingBeforeTheTimeIsConfirmed() {
    fixture.timeConfirmed = false;
    fixture.entries.clear();
    fixture.configure(next -> next);
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.entries).isEmpty();

    fixture.timeConfirmed = true;
    fixture.advanceTime(Duration.ofMillis(20));
    assertThat(fixture.entries).isNotEmpty();
  }

  @Test
  void keepsAWholeTtlThroughTheCorrectionOfASlowClock() {
    fixture.permitsAvailable = false;
    fixture.setWallOffsets(-DAY_MS, 0);
    recordObligation(createObligation("t").setTtlMs(10_000));
    fixture.setWallOffsets(0, 0);
    fixture.advanceTime(Duration.ofMillis(9_999));
    assertThat(readLastRecord().hasObligationSettled()).isFalse();

    fixture.advanceTime(PartitionSettings.DEFAULT.rescanInterval());
    assertOutcome(OutcomeKind.OUTCOME_KIND_EXPIRED);
  }

  @Test
  void reachesNoDeadlineByAFastClock() {
    long dueAtMs = fixture.getWallMs() + 10_000;
    TimerChange timer = TimerChange.newBuilder().setName("timer").setDueAtMs(dueAtMs).build();
    fixture.timerChanges = event -> event.getId().equals("e") ? List.of(timer) : List.of();
    recordObligation(createObligation("t").setNotBeforeMs(dueAtMs).setTtlMs(20_000));
    fixture.setWallOffsets(0, DAY_MS);
    fixture.restart();
    fixture.advanceTime(Duration.ofMillis(9_999));
    assertThat(readLastRecord().hasObligationRecorded()).isTrue();
    assertThat(fixture.calls).isEmpty();

    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.calls).hasSize(1);
    assertThat(readRecords()).anyMatch(StreamRecord::hasTimerFired);
  }

  @Test
  void suspendsResendsWhileEitherBoundIsOutsideTheKeyWindow() {
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    recordObligation(createObligation("t"));
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    fixture.setWallOffsets(0, DAY_MS);
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(fixture.calls).hasSize(1);

    fixture.setWallOffsets(0, 0);
    fixture.advanceTime(Duration.ofSeconds(10));
    assertOutcome(OutcomeKind.OUTCOME_KIND_FULFILLED);
  }

  @Test
  void opensTheKeyWindowAtTheEarlierBound() {
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.setWallOffsets(0, 25_000);
    recordObligation(createObligation("t"));
    fixture.setWallOffsets(0, 0);
    fixture.advanceTime(Duration.ofSeconds(20));
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(10));
    fixture.calls.clear();
    fixture.advanceTime(Duration.ofSeconds(20));

    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void extendsTheLookupRangeAfterAllClocksAreCorrected() {
    fixture =
        new PartitionFixture(KEYS_ONLY.toBuilder().setLookupLagMs(0).setCachesErrors(true).build());
    long trueTimeMs = fixture.getWallMs();
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.setWallOffsets(DAY_MS, DAY_MS);
    recordObligation(createObligation("t"));
    fixture.setWallOffsets(0, 0);
    fixture.advanceTime(Duration.ofSeconds(10));

    assertThat(fixture.calls)
        .filteredOn(call -> call.kind() == CallKind.CALL_KIND_LOOKUP)
        .isNotEmpty()
        .allMatch(call -> call.recordedAtMs() < trueTimeMs + 1_000);
  }

  @ParameterizedTest
  @CsvSource({"60000, false", "3600000, false", "3600000, true"})
  void followsAStepPastANotBeforeTimeOrADeadline(long delayMs, boolean expires) {
    fixture = new PartitionFixture(KEYS_ONLY);
    var request = createObligation("t").setNotBeforeMs(fixture.getWallMs() + delayMs);
    recordObligation(expires ? request.setTtlMs(delayMs - 1) : request);
    fixture.advanceTime(Duration.ofSeconds(2));

    fixture.setWallOffsets(delayMs, delayMs);
    fixture.advanceTime(Duration.ofSeconds(2));

    assertOutcome(expires ? OutcomeKind.OUTCOME_KIND_EXPIRED : OutcomeKind.OUTCOME_KIND_FULFILLED);
  }

  @Test
  void datesNoOutcomeBeforeTheDeadlineThatCausedIt() {
    fixture = new PartitionFixture(KEYS_ONLY.toBuilder().setAbort(true).build());
    long expiresAtMs = fixture.getWallMs() + 1_000;
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    recordObligation(createObligation("t").setTtlMs(1_000));
    fixture.advanceTime(Duration.ofSeconds(2));
    fixture.setWallOffsets(-DAY_MS, -DAY_MS);
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_ABORTED;
    fixture.advanceTime(Duration.ofSeconds(10));

    assertOutcome(OutcomeKind.OUTCOME_KIND_EXPIRED);
    assertThat(readLastRecord().getTimeMs()).isEqualTo(expiresAtMs);
  }

  private void recordObligation(ObligationRequest.Builder request) {
    fixture.processor = event -> event.getId().equals("e") ? List.of(request.build()) : List.of();
    fixture.append("s", createEvent("e", "t"));
  }

  private void assertOutcome(OutcomeKind expected) {
    assertThat(readLastRecord().getObligationSettled().getOutcome().getKind()).isEqualTo(expected);
  }

  private StreamRecord readLastRecord() {
    return readRecords().getLast();
  }

  private List<StreamRecord> readRecords() {
    ReadRequest.Builder read = ReadRequest.newBuilder().setLimit(100);
    return fixture
        .send(PartitionRequest.newBuilder().setStream("s").setRead(read))
        .getRead()
        .getRecordsList();
  }
}
