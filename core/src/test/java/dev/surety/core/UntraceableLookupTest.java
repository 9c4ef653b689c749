package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNTRACEABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.OperatorRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
}
