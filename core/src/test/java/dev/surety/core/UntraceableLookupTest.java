package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNTRACEABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.OperatorRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A keyless provider whose effects can be deleted. Attempts lapse after 15 s. */
class UntraceableLookupTest extends EffectTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheDoubtAsUnknownOnceTheAttemptHasLapsed(boolean cancels) {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNTRACEABLE);
    recordObligation("s");
    if (cancels) {
      fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
    }
    advanceSeconds(14);
    assertThat(countCalls(CALL_KIND_LOOKUP)).isPositive();
    assertThat(getState("s")).isEqualTo("in_doubt");

    advanceSeconds(2);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  void findsAnEffectThatAppearsJustBeforeTheLapse() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNTRACEABLE);
    recordObligation("s");
    advanceSeconds(14);
    setReplies(EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_APPLIED);
    advanceSeconds(2);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void keepsTheDoubtUntilEveryReplicaHasTheRule() {
    loseSendBeforeUpgrade();
    assertThat(getState("s")).isEqualTo("in_doubt");

    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.SECOND));
    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "Replicas of 0.2.0 would keep the doubt open",
      withExceptions = AssertionError.class)
  void endsTheDoubtDuringTheUpgrade() {
    loseSendBeforeUpgrade();

    assertThat(getState("s")).isEqualTo(UNKNOWN);
  }

  @Test
  void doubtTimeoutEndsTheDoubtDuringTheUpgrade() {
    loseSendBeforeUpgrade();
    advanceSeconds(120);

    assertThat(getState("s")).isEqualTo(UNKNOWN);
    assertThat(countCalls(CALL_KIND_SEND)).isOne();
  }

  private void loseSendBeforeUpgrade() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNTRACEABLE);
    fixture.configure(next -> next.setFeatureVersion(FeatureVersions.INITIAL));
    fixture.clearStore();
    fixture.restart();
    recordObligation("s");
    advanceSeconds(40);
  }
}
