package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.Resolvers;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replies that show the state of a resource, and name neither the key nor the account. */
class StateReplyTest extends EffectTestBase {
  private static final Evidence STATE = Evidence.newBuilder().setReportsState(true).build();

  @ParameterizedTest
  @CsvSource({"20000, 20", "0, 30"})
  void resendHoldsTheLaneUntilTheUnansweredRequestHasLapsed(long lifetimeMs, int holdSeconds) {
    fixture =
        new PartitionFixture(
            lifetimeMs == 0 ? KEYS : KEYS.toBuilder().setRequestLifetimeMs(lifetimeMs).build());
    fixture.provider =
        call -> fixture.calls.size() == 1 ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_APPLIED;
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");
    advanceSeconds(1);
    assertThat(getState("s")).isEqualTo(FULFILLED);

    fixture.append("s", PartitionFixture.createEvent("second", "s"));
    advanceSeconds(holdSeconds - 2);

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(2);
    advanceSeconds(2);
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_UNKNOWN, 1", "EVIDENCE_KIND_PENDING, 2", "EVIDENCE_KIND_APPLIED, 2"})
  void lookupHoldsTheLaneOnlyIfTheRequestMayNotHaveArrived(EvidenceKind sendReply, int sendCount) {
    startPartition(LOOKUP, sendReply, EVIDENCE_KIND_APPLIED);
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");
    advanceSeconds(8);
    assertThat(getState("s")).isEqualTo(FULFILLED);

    fixture.append("s", PartitionFixture.createEvent("second", "s"));

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount);
  }

  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_APPLIED, rest, 2, false",
    "EVIDENCE_KIND_UNKNOWN, rest, 2, true",
    "EVIDENCE_KIND_NOT_APPLIED, rest, 2, true",
    "EVIDENCE_KIND_PENDING, rest, 2, false",
    "EVIDENCE_KIND_UNKNOWN, kubernetes_delete, 1, false"
  })
  void lookupWithoutRequestLifetimeHoldsTheLaneUnlessAResendIsAnswered(
      EvidenceKind resendReply, String connector, int sendCount, boolean holdsLane) {
    fixture =
        new PartitionFixture(KEYS.toBuilder().setCachesErrors(true).setLookupLagMs(0).build());
    fixture.changeProvider(provider -> provider.setConnector(connector));
    fixture.provider =
        call ->
            call.kind() != CALL_KIND_SEND || call.id().offset() != 1
                ? EVIDENCE_KIND_APPLIED
                : fixture.calls.size() == 1 ? EVIDENCE_KIND_UNKNOWN : resendReply;
    fixture.replyTemplate =
        call -> call.kind() == CALL_KIND_SEND ? Evidence.getDefaultInstance() : STATE;
    recordObligation("s");
    advanceSeconds(10);
    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount);

    fixture.append("s", PartitionFixture.createEvent("second", "s"));

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(holdsLane ? sendCount : sendCount + 1);
    advanceSeconds(30);
    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(sendCount + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, outdated_settings",
    "false, true, outdated_settings",
    "false, false, fulfilled/none"
  })
  void lookupWithOtherSecretsCountsOnlyIfItNamesTheKeyInTheSameAccount(
      boolean reportsState, boolean hasResolver, String expectedState) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_MISCONFIGURED);
    if (hasResolver) {
      fixture.changeProvider(provider -> provider.putSettings(Resolvers.URL, "resolver"));
    }
    recordObligation("s");
    fixture.credentialFingerprint = 1L << 40;
    fixture.provider =
        call ->
            call.credentialFingerprint() == 1 ? EVIDENCE_KIND_MISCONFIGURED : EVIDENCE_KIND_APPLIED;
    fixture.replyTemplate = call -> reportsState ? STATE : Evidence.getDefaultInstance();

    advanceSeconds(30);

    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(fixture.getObligation("s", 1).getAccountChanged()).isEqualTo(hasResolver);
  }

  @Test
  void doubtsOfDifferentSecretsHaveDifferentSettingsIds() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("a");
    fixture.credentialFingerprint = 2;
    recordObligation("b");
    recordObligation("c");
    assertThat(getSettingsId("b")).isEmpty();

    fixture.credentialFingerprint = 3;

    assertThat(getSettingsId("b"))
        .isNotEmpty()
        .isEqualTo(getSettingsId("c"))
        .isNotEqualTo(getSettingsId("a"));
  }

  @ParameterizedTest
  @CsvSource({"true, true, failed/invalid", "false, true, in_doubt", "true, false, in_doubt"})
  void sendsThatNeverTakeEffectEndOnlyWhileOtherWorkSucceeds(
      boolean othersSucceed, boolean isAnswered, String expectedState) {
    fixture = new PartitionFixture(LOOKUP);
    fixture.changeProvider(provider -> provider.setRefusalTimeoutMs(60_000));
    fixture.replyTemplate = call -> Evidence.newBuilder().setAnswered(isAnswered).build();
    fixture.provider =
        call ->
            call.kind() != CALL_KIND_SEND
                ? EvidenceKind.EVIDENCE_KIND_ABSENT
                : call.id().stream().equals("s") || !othersSucceed
                    ? EVIDENCE_KIND_UNKNOWN
                    : EVIDENCE_KIND_APPLIED;
    recordObligation("s");

    for (int index = 0; index < 20; index++) {
      if (index == 12) {
        assertThat(getState("s")).isEqualTo("in_doubt");
      }
      recordObligation("other-" + index);
      advanceSeconds(5);
    }

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @Test
  void pendingStateDoesNotShowThatTheRequestHasArrived() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_PENDING);
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");
    advanceSeconds(7);
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(5);
    assertThat(getState("s")).isEqualTo(FULFILLED);

    fixture.append("s", PartitionFixture.createEvent("second", "s"));

    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void declinedStateCountsOnlyAfterTheLapse() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_DECLINED);
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");

    advanceSeconds(14);
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(2);
    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  @ParameterizedTest
  @EnumSource(names = {"EVIDENCE_KIND_DECLINED", "EVIDENCE_KIND_ABORTED"})
  void stateOfOtherWorkDoesNotFailARequestWithALifetime(EvidenceKind state) {
    runLookupOfEarlierDenial(KEYS.toBuilder().setRequestLifetimeMs(20_000), state);

    assertThat(getState("s")).doesNotStartWith("failed");
  }

  @Test
  void declinedStateOfOtherWorkDoesNotFailARequestWithoutALifetime() {
    runLookupOfEarlierDenial(KEYS.toBuilder(), EvidenceKind.EVIDENCE_KIND_DECLINED);

    assertThat(getState("s")).doesNotStartWith("failed");
  }

  @Test
  void abortedStateOfOtherWorkDoesNotFailARequestWithoutALifetime() {
    runLookupOfEarlierDenial(KEYS.toBuilder(), EvidenceKind.EVIDENCE_KIND_ABORTED);

    assertThat(getState("s")).doesNotStartWith("failed");
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_APPLIED, fulfilled/none", "EVIDENCE_KIND_DECLINED, failed/declined"})
  void resendDecidesAfterADeclinedStateWithoutALifetime(
      EvidenceKind resendReply, String expectedState) {
    runLookupOfEarlierDenial(
        KEYS.toBuilder().setKeyRetentionMs(Duration.ofDays(1).toMillis()),
        EvidenceKind.EVIDENCE_KIND_DECLINED);

    setReplies(resendReply, EvidenceKind.EVIDENCE_KIND_DECLINED);
    advanceSeconds(30);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @Test
  void declinedStateOfAcceptedWorkWithoutALifetimeCountsAfterTheLookupLag() {
    startPartition(
        KEYS.toBuilder().setLookupLagMs(10_000).build(),
        EVIDENCE_KIND_PENDING,
        EvidenceKind.EVIDENCE_KIND_DECLINED);
    fixture.replyTemplate =
        call -> call.kind() == CALL_KIND_SEND ? Evidence.getDefaultInstance() : STATE;
    recordObligation("s");

    advanceSeconds(9);
    assertThat(getState("s")).isEqualTo("accepted");

    advanceSeconds(20);
    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  @Test
  void declinedStateAfterAPendingStateWaitsForALifetimeThatIsDeclaredLater() {
    runLookupOfEarlierDenial(
        KEYS.toBuilder().setKeyRetentionMs(Duration.ofDays(1).toMillis()), EVIDENCE_KIND_PENDING);
    setReplies(EVIDENCE_KIND_UNKNOWN, EvidenceKind.EVIDENCE_KIND_DECLINED);
    advanceSeconds(600);
    assertThat(getState("s")).isEqualTo("accepted");

    fixture.changeProvider(
        provider ->
            provider.setContract(provider.getContract().toBuilder().setRequestLifetimeMs(20_000)));
    advanceSeconds(60);

    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  @Test
  void unansweredIdempotentRequestWithALifetimeHoldsTheLaneForLessThanAnHour() {
    runSuccessorOfUnansweredRequest(KEYS.toBuilder().setRequestLifetimeMs(120_000));

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(3);
  }

  /** Release 0.4.0 could store an idempotent operation with such a contract. */
  @Test
  @ExpectedToFail(
      value = "Without request_lifetime, the hold lasts half of key_retention",
      withExceptions = AssertionError.class)
  void unansweredIdempotentRequestWithoutALifetimeHoldsTheLaneForLessThanAnHour() {
    runSuccessorOfUnansweredRequest(KEYS.toBuilder());

    assertThat(countCalls(CALL_KIND_SEND)).isEqualTo(3);
  }

  /** No send is answered, and each lookup shows {@code state}. Runs for 10 s. */
  private void runLookupOfEarlierDenial(Contract.Builder contract, EvidenceKind state) {
    startPartition(
        contract.setCachesErrors(true).setLookupLagMs(0).build(), EVIDENCE_KIND_UNKNOWN, state);
    fixture.replyTemplate =
        call -> call.kind() == CALL_KIND_SEND ? Evidence.getDefaultInstance() : STATE;
    recordObligation("s");
    advanceSeconds(10);
    if (countCalls(CallKind.CALL_KIND_LOOKUP) == 0) {
      throw new IllegalStateException("expected a lookup, got " + fixture.calls);
    }
  }

  /** A resend fulfils the first obligation. The next one of its lane then gets an hour. */
  private void runSuccessorOfUnansweredRequest(Contract.Builder contract) {
    fixture =
        new PartitionFixture(contract.setKeyRetentionMs(Duration.ofDays(1).toMillis()).build());
    fixture.provider =
        call -> fixture.calls.size() == 1 ? EVIDENCE_KIND_UNKNOWN : EVIDENCE_KIND_APPLIED;
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");
    advanceSeconds(1);
    if (!getState("s").equals(FULFILLED)) {
      throw new IllegalStateException("expected a fulfilment, got " + getState("s"));
    }
    fixture.append("s", PartitionFixture.createEvent("second", "s"));
    fixture.advanceTime(Duration.ofHours(1));
  }

  @ParameterizedTest
  @CsvSource({"EVIDENCE_KIND_APPLIED, fulfilled/none", "EVIDENCE_KIND_DECLINED, failed/declined"})
  void declinedStateOfAcceptedWorkCountsOnlyAfterTheLapse(
      EvidenceKind laterReply, String expectedState) {
    startPartition(LOOKUP, EVIDENCE_KIND_PENDING, EvidenceKind.EVIDENCE_KIND_DECLINED);
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");

    advanceSeconds(14);
    assertThat(getState("s")).isEqualTo("accepted");

    setReplies(EVIDENCE_KIND_PENDING, laterReply);
    advanceSeconds(30);
    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void declinedStateSettlesWorkThatWasPendingForDays() {
    startPartition(LOOKUP, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.replyTemplate = call -> STATE;
    recordObligation("s");
    advanceSeconds(2 * 86_400);

    setReplies(EVIDENCE_KIND_PENDING, EvidenceKind.EVIDENCE_KIND_DECLINED);
    advanceSeconds(3_600);

    assertThat(getState("s")).isEqualTo("failed/declined");
  }

  private String getSettingsId(String stream) {
    return fixture.getObligation(stream, 1).getPinnedSettingsId();
  }
}
