package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_INVALID;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.StalenessPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first send gets a 2xx that proves nothing, and every lookup answers absent. */
class UnconfirmedAcceptanceTest extends EffectTestBase {
  private static final Contract LONG_KEYS =
      KEYS_AND_LOOKUP.toBuilder().setKeyRetentionMs(86_400_000).build();

  private EvidenceKind resendReply = EVIDENCE_KIND_UNKNOWN;

  @Test
  void resendsContinueAfterTheReplyHasLeftTheEvidence() {
    startWithUnconfirmedReply(LONG_KEYS);
    recordObligation("s");
    advanceSeconds(600);

    resendReply = EVIDENCE_KIND_APPLIED;
    advanceSeconds(60);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void pendingReplyEndsTheResendsForGood() {
    startWithUnconfirmedReply(LONG_KEYS);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_PENDING);
    advanceSeconds(5);

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    advanceSeconds(60);

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"OVERDUE_POLICY_FINISH, fulfilled/none", "OVERDUE_POLICY_WAIT, accepted"})
  void overdueObligationFollowsItsPolicy(OverduePolicy policy, String expectedState) {
    startWithUnconfirmedReply(LONG_KEYS);
    setStaleness(policy);
    recordObligation("s");
    advanceSeconds(6);

    resendReply = EVIDENCE_KIND_APPLIED;
    advanceSeconds(30);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @Test
  void rejectedResendIsAborted() {
    startWithUnconfirmedReply(LONG_KEYS.toBuilder().setAbort(true).build());
    resendReply = EVIDENCE_KIND_INVALID;
    recordObligation("s");

    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo("failed/invalid");
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abortPrecedesAnUnknownOutcome(boolean hasKeys) {
    startWithUnconfirmedReply(
        (hasKeys ? KEYS_AND_LOOKUP : LOOKUP).toBuilder().setAbort(true).build());
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(120_000));
    recordObligation("s");

    advanceSeconds(200);

    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  @Test
  void overdueRepeatableCallThatMayNotBeRepeatedEndsAtItsLapse() {
    startPartition(
        Contract.newBuilder().setRepeatable(true).setRequestLifetimeMs(2_000).build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_UNKNOWN);
    setStaleness(OverduePolicy.OVERDUE_POLICY_WAIT);
    recordObligation("s");

    advanceSeconds(8);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void callOfALostNodeIsAbortedAfterItsDeadline() {
    loseSenderOfCallWithDeadline();

    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  @Test
  void wallClockStepDoesNotAbortACallBeforeItsDeadline() {
    loseSenderOfCallWithDeadline();

    fixture.wallStepMs = 60_000;
    advanceSeconds(2);

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
    assertThat(countCalls(CALL_KIND_ABORT)).isZero();
  }

  private void loseSenderOfCallWithDeadline() {
    startPartition(
        Contract.newBuilder()
            .setRequestLifetimeMs(3_000)
            .setEnforcesDeadline(true)
            .setAbort(true)
            .build(),
        EVIDENCE_KIND_UNKNOWN,
        EVIDENCE_KIND_ABORTED);
    fixture.changeProvider(
        provider -> provider.setMaxSenderPauseMs(600_000).setDoubtTimeoutMs(86_400_000));
    fixture.stallsCall = call -> call.kind() == CALL_KIND_SEND;
    recordObligation("s");
    fixture.peersReachable = false;
    fixture.changeLeader();
  }

  private void setStaleness(OverduePolicy policy) {
    fixture.changeProvider(
        provider ->
            provider.setStaleness(
                StalenessPolicy.newBuilder().setDefaultTtlMs(4_000).setWhenOverdueInDoubt(policy)));
  }

  private void startWithUnconfirmedReply(Contract contract) {
    fixture = new PartitionFixture(contract);
    fixture.changeProvider(provider -> provider.setDoubtTimeoutMs(86_400_000));
    fixture.provider =
        call ->
            switch (call.kind()) {
              case CALL_KIND_SEND ->
                  fixture.calls.size() == 1 ? EVIDENCE_KIND_PENDING : resendReply;
              case CALL_KIND_ABORT -> EVIDENCE_KIND_ABORTED;
              default -> EVIDENCE_KIND_ABSENT;
            };
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setAcknowledged(fixture.calls.size() == 1).build();
  }
}
