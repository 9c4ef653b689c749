package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.RecordEvidence;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a restore, evidence counts only within the provider's retention. */
class ForgottenAttemptTest {
  private static final Contract LOOKUP_ONLY =
      Contract.newBuilder().setLookupLagMs(0).setRequestLifetimeMs(1_000).build();

  @ParameterizedTest
  @CsvSource({"true, 10, 1", "true, 40, 0", "false, 40, 1", "false, 61, 0"})
  void absentAllowsAResendOnlyWithinTheRetention(
      boolean hasKeys, int copyAgeSeconds, int expectedSendCount) {
    PartitionFixture fixture =
        createFixture(hasKeys ? LOOKUP_ONLY.toBuilder().mergeFrom(KEYS_ONLY).build() : LOOKUP_ONLY);
    fixture.append("s", createEvent("a", "t"));

    restoreAfter(fixture, Duration.ofSeconds(copyAgeSeconds));

    assertThat(countSends(fixture)).isEqualTo(expectedSendCount);
    assertThat(getCause(fixture))
        .isEqualTo(expectedSendCount == 0 ? Cause.CAUSE_OUTCOME_UNKNOWN : Cause.CAUSE_NONE);
  }

  @ParameterizedTest
  @CsvSource({"10, CAUSE_DEADLINE", "61, CAUSE_OUTCOME_UNKNOWN"})
  void abortProvesAbsenceOnlyWithinTheRetention(int copyAgeSeconds, Cause expected) {
    PartitionFixture fixture = createFixture(KEYS_ONLY.toBuilder().setAbort(true).build());
    fixture.processor = event -> List.of(createObligation("t").setTtlMs(5_000).build());
    fixture.append("s", createEvent("a", "t"));

    restoreAfter(fixture, Duration.ofSeconds(copyAgeSeconds));

    assertThat(getCause(fixture)).isEqualTo(expected);
    Evidence.Builder repeat =
        Evidence.newBuilder()
            .setCallKind(CallKind.CALL_KIND_ABORT)
            .setKind(EvidenceKind.EVIDENCE_KIND_ABORTED);
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setLateEvidence(RecordEvidence.newBuilder().setOffset(1).setEvidence(repeat)));
    assertThat(fixture.partition.getState().findRecord(new StreamKeys("s"), 3))
        .as("a note")
        .isNull();
  }

  @Test
  void recurringTimerRepeatsNoForgottenTickAndThenLosesItsDoubt() {
    PartitionFixture fixture = createFixture(KEYS_ONLY);
    fixture.timerChanges =
        event ->
            List.of(
                TimerChange.newBuilder()
                    .setName("hourly")
                    .setDueAtMs(fixture.getWallMs() + 3_600_000)
                    .build());
    fixture.processor = event -> List.of(createObligation("t").build());
    fixture.append("s", createEvent("a", "t"));

    // The forgotten history had two ticks, which now come 0 and 60 minutes after the restore.
    restoreAfter(fixture, Duration.ofMinutes(150));
    fixture.advanceTime(Duration.ofMinutes(90));
    assertThat(countSends(fixture)).isZero();

    fixture.advanceTime(Duration.ofHours(2));
    assertThat(countSends(fixture)).isOne();
    long offset = fixture.calls.getLast().id().offset();
    assertThat(fixture.getObligation("s", offset).getSettled().getHistory().getAttemptCount())
        .isOne();
  }

  @ParameterizedTest
  @CsvSource({"true, url", "false, url", "true, token"})
  void sendsNothingToAnEndpointThatChangedSinceTheCopy(boolean hasKeys, String setting) {
    PartitionFixture fixture =
        createFixture(hasKeys ? LOOKUP_ONLY.toBuilder().mergeFrom(KEYS_ONLY).build() : LOOKUP_ONLY);
    fixture.append("s", createEvent("a", "t"));
    fixture.partition.stopLeading();
    fixture.changeProvider(provider -> provider.putSettings(setting, "new"));

    restoreAfter(fixture, Duration.ofSeconds(1));

    assertThat(countSends(fixture)).isZero();
    assertThat(getCause(fixture)).isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void obligationThatWasNotDueYetHasNoDoubt() {
    PartitionFixture fixture = createFixture(KEYS_ONLY);
    long notBeforeMs = fixture.getWallMs() + 3_600_000;
    fixture.processor = event -> List.of(createObligation("t").setNotBeforeMs(notBeforeMs).build());
    fixture.append("s", createEvent("a", "t"));

    restoreAfter(fixture, Duration.ofMinutes(5));
    fixture.advanceTime(Duration.ofHours(1));

    assertThat(countSends(fixture)).isOne();
  }

  @Test
  void laneWithoutEvidenceWaitsForOneDoubtTimeoutInTotal() {
    PartitionFixture fixture = createFixture(KEYS_ONLY);
    for (int index = 0; index < 5; index++) {
      fixture.append("s", createEvent("e" + index, "t"));
    }

    restoreAfter(fixture, Duration.ofSeconds(61));
    fixture.advanceTime(Duration.ofMinutes(5));

    assertThat(fixture.getObligation("s", 9).getSettled().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
  }

  @Test
  void laneWhoseLookupsProveNothingWaitsForOneFullWatchInTotal() {
    PartitionFixture fixture = createFixture(KEYS_ONLY.toBuilder().setLookupLagMs(0).build());
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(600_000));
    for (int index = 0; index < 5; index++) {
      fixture.append("s", createEvent("e" + index, "t"));
    }
    restoreAfter(fixture, Duration.ofSeconds(61));
    fixture.advanceTime(Duration.ofMinutes(16));
    assertThat(fixture.getObligation("s", 9).getSettled().getOutcome().getCause())
        .isEqualTo(Cause.CAUSE_OUTCOME_UNKNOWN);
    assertThat(fixture.calls).anyMatch(call -> call.id().offset() == 9);
  }

  @Test
  void absentProvesNothingWithoutAForgottenHandle() {
    PartitionFixture fixture = createFixture(LOOKUP_ONLY.toBuilder().setPrepare(true).build());
    fixture.append("s", createEvent("a", "t"));

    restoreAfter(fixture, Duration.ofSeconds(1));

    assertThat(fixture.calls)
        .isNotEmpty()
        .allMatch(call -> call.kind() == CallKind.CALL_KIND_LOOKUP);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void timerThatIsDueSoonAfterTheRestoreIsSentUnderItsKey() {
    PartitionFixture fixture = createFixture(KEYS_ONLY);
    var timer = TimerChange.newBuilder().setName("once").setDueAtMs(fixture.getWallMs() + 300_000);
    fixture.timerChanges = event -> List.of(timer.build());
    fixture.processor = event -> List.of();
    fixture.append("s", createEvent("a", "t"));
    fixture.timerChanges = event -> List.of();
    fixture.processor = event -> List.of(createObligation("t").build());

    restoreAfter(fixture, Duration.ofSeconds(1));
    fixture.advanceTime(Duration.ofMinutes(6));

    assertThat(countSends(fixture)).isOne();
  }

  /** The provider knows of no earlier request, and nothing is sent before the restore. */
  private static PartitionFixture createFixture(Contract contract) {
    var fixture = new PartitionFixture(contract);
    fixture.permitsAvailable = false;
    fixture.provider =
        call ->
            switch (call.kind()) {
              case CALL_KIND_LOOKUP -> EvidenceKind.EVIDENCE_KIND_ABSENT;
              case CALL_KIND_ABORT -> EvidenceKind.EVIDENCE_KIND_ABORTED;
              default -> EvidenceKind.EVIDENCE_KIND_APPLIED;
            };
    return fixture;
  }

  private static void restoreAfter(PartitionFixture fixture, Duration copyAge) {
    fixture.partition.stopLeading();
    fixture.advanceTime(copyAge);
    fixture.configure(configuration -> configuration.setRecoveryCount(1));
    fixture.permitsAvailable = true;
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(15));
  }

  private static long countSends(PartitionFixture fixture) {
    return fixture.calls.stream().filter(call -> call.kind() == CallKind.CALL_KIND_SEND).count();
  }

  private static Cause getCause(PartitionFixture fixture) {
    return fixture.getObligation("s", 1).getSettled().getOutcome().getCause();
  }
}
