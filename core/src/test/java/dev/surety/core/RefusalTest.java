package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PREPARED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_REFUSED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.OperatorRequest;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsABacklogUntilTheRefusalIsCorrected(boolean prepare) {
    startPartition(
        KEYS.toBuilder().setPrepare(prepare).build(),
        EVIDENCE_KIND_APPLIED,
        EVIDENCE_KIND_PREPARED);
    fixture.replyHandle = call -> "intent";
    recordObligation("earlier");
    setReplies(EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_REFUSED);
    for (int index = 0; index < 20; index++) {
      recordObligation("s" + index);
    }
    changeLeaders(2, Duration.ofHours(1));

    assertThat(getState("s0")).isEqualTo("refused");
    assertThat(getStatistics().getRefusedCount()).isEqualTo(20);
    assertThat(fixture.calls).hasSizeLessThan(20 * 300);

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_PREPARED);
    advanceSeconds(38);

    assertThat(getStatistics().getCounts().getFulfilledCount()).isEqualTo(21);
    assertThat(getStatistics().getRefusedCount()).isZero();
  }

  @Test
  void failsARefusalThatRepeatsAfterOtherWorkHasSucceeded() {
    refuseStreams("invalid");
    recordObligation("valid");
    assertThat(getState("valid")).isEqualTo(FULFILLED);
    advanceSeconds(2);
    assertThat(getState("invalid")).isEqualTo("refused");

    advanceSeconds(15);

    assertThat(getState("invalid")).isEqualTo("failed/invalid");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureVersions.INITIAL, FeatureVersions.SECOND})
  void inconclusiveReplyConfirmsNoRefusal(int featureVersion) {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_REFUSED, EvidenceKind.EVIDENCE_KIND_PENDING);
    fixture.configure(next -> next.setFeatureVersion(featureVersion));
    fixture.clearStore();
    fixture.restart();
    recordObligation("refused");
    fixture.provider =
        call ->
            call.id().stream().equals("refused")
                ? EVIDENCE_KIND_REFUSED
                : EvidenceKind.EVIDENCE_KIND_PENDING;
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setInconclusive(call.id().stream().equals("other")).build();
    advanceSeconds(1);

    recordObligation("other");
    advanceSeconds(20);

    assertThat(getState("refused")).isEqualTo("refused");
  }

  @Test
  void unconfirmedReplyConfirmsNoRefusal() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_REFUSED, EvidenceKind.EVIDENCE_KIND_ABSENT);
    recordObligation("refused");
    fixture.provider =
        call ->
            call.id().stream().equals("refused")
                ? EVIDENCE_KIND_REFUSED
                : EvidenceKind.EVIDENCE_KIND_PENDING;
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setAcknowledged(call.id().stream().equals("other")).build();
    advanceSeconds(1);

    recordObligation("other");
    advanceSeconds(20);

    assertThat(getState("refused")).isEqualTo("refused");
  }

  /** The key retention is 10 minutes. A longer timeout waits for a reply that is no replay. */
  @ParameterizedTest
  @CsvSource({"120, 100, 160", "600, 1100, 1300"})
  void failsAReplayedRefusalOnlyByTimeout(int timeoutSeconds, int openSeconds, int failedSeconds) {
    startPartition(
        KEYS.toBuilder().setKeyRetentionMs(600_000).build(),
        EVIDENCE_KIND_APPLIED,
        EVIDENCE_KIND_APPLIED);
    fixture.changeProvider(provider -> provider.setRefusalTimeoutMs(timeoutSeconds * 1_000L));
    fixture.provider =
        call -> call.id().stream().equals("s") ? EVIDENCE_KIND_REFUSED : EVIDENCE_KIND_APPLIED;
    fixture.replyTemplate =
        call -> Evidence.newBuilder().setReplayed(call.id().stream().equals("s")).build();
    recordObligation("s");

    for (int index = 0; index < openSeconds; index++) {
      recordObligation("valid" + index);
      advanceSeconds(1);
    }
    assertThat(getState("s")).isEqualTo("refused");
    advanceSeconds(failedSeconds - openSeconds);

    assertThat(getState("s")).isEqualTo("failed/invalid");
  }

  @Test
  void ignoresASuccessWhoseCallPrecededTheRefusal() {
    startPartition(KEYS, EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_REFUSED);
    fixture.stallsCall = call -> call.id().stream().equals("earlier");
    fixture.provider =
        call -> fixture.stallsCall.test(call) ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_REFUSED;
    recordObligation("earlier");
    recordObligation("s");
    advanceSeconds(1);

    fixture.finishStalledCalls();
    advanceSeconds(600);

    assertThat(getState("s")).isEqualTo("refused");
  }

  @Test
  void ignoresASuccessAfterWhichNewWorkIsRefusedToo() {
    refuseStreams("refused");
    recordObligation("valid");
    recordObligation("refused later");

    advanceSeconds(600);

    assertThat(getStatistics().getRefusedCount()).isEqualTo(2);
  }

  @Test
  void keepsWaitingWhileACorrectionHasReachedOnlySomeRequests() {
    startPartition(KEYS, EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_REFUSED);
    recordObligation("s");
    recordObligation("corrected");
    fixture.provider =
        call -> call.id().stream().equals("s") ? EVIDENCE_KIND_REFUSED : EVIDENCE_KIND_APPLIED;

    advanceSeconds(600);

    assertThat(getState("corrected")).isEqualTo(FULFILLED);
    assertThat(getState("s")).isEqualTo("refused");
  }

  @ParameterizedTest
  @CsvSource({"true, fulfilled/none", "false, refused"})
  void neverFailsValidWorkWhenAMisconfigurationEndsAndReturnsBetweenTwoRetries(
      boolean hasPermit, String expectedState) {
    startPartition(KEYS, EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_REFUSED);
    recordObligation("s");
    advanceSeconds(600);
    for (int count = fixture.calls.size(); fixture.calls.size() == count; ) {
      advanceSeconds(1);
    }

    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    recordObligation("other");
    fixture.permitsAvailable = hasPermit;
    advanceSeconds(1);
    setReplies(EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_REFUSED);
    fixture.grantPermits();
    advanceSeconds(600);

    assertThat(getState("s")).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aVoidedSuccessConfirmsNoLaterRefusal(int delaySeconds) {
    refuseStreams("refused");
    advanceSeconds(600);
    recordObligation("valid");
    advanceSeconds(1);
    recordObligation("refused later");
    fixture.operate("refused later", OperatorRequest.newBuilder().setCancelOffset(1));
    advanceSeconds(3 + delaySeconds);

    Function<ProviderCall, EvidenceKind> misconfigured = fixture.provider;
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    recordObligation("other");
    advanceSeconds(1);
    fixture.provider = misconfigured;
    advanceSeconds(600);

    assertThat(getState("refused")).isEqualTo(FULFILLED);
  }

  @Test
  void failsAtTheRefusalTimeoutAcrossLeaders() {
    refuseStreams("s");
    fixture.changeProvider(provider -> provider.setRefusalTimeoutMs(600_000));

    changeLeaders(9, Duration.ofMinutes(1));
    assertThat(getState("s")).isEqualTo("refused");
    changeLeaders(9, Duration.ofMinutes(1));

    assertThat(getState("s")).isEqualTo("failed/invalid");
  }

  @Test
  void looksUpADoubtWhoseResendIsRefused() {
    startPartition(KEYS_AND_LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    recordObligation("s");

    setReplies(EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  /** Refuses the streams whose names start with {@code prefix}, and records one of that name. */
  private void refuseStreams(String prefix) {
    fixture = new PartitionFixture(KEYS);
    fixture.provider =
        call ->
            call.id().stream().startsWith(prefix) ? EVIDENCE_KIND_REFUSED : EVIDENCE_KIND_APPLIED;
    recordObligation(prefix);
    advanceSeconds(1);
  }
}
