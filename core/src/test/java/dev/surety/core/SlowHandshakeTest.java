package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_NOT_SENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.OperatorRequest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each handshake ends too late for its own call, and leaves a connection for the next one. */
class SlowHandshakeTest extends EffectTestBase {
  private boolean hasConnection;

  @Test
  @ExpectedToFail(
      value = "The lookup between two aborts takes the connection",
      withExceptions = AssertionError.class)
  void sendsTheAbortOfACancelledJob() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_PENDING);
    recordObligation("s");
    fixture.provider =
        call -> {
          hasConnection = !hasConnection;
          if (hasConnection) {
            return EVIDENCE_KIND_NOT_SENT;
          }
          return call.kind() == CALL_KIND_ABORT ? EVIDENCE_KIND_ABORTED : EVIDENCE_KIND_PENDING;
        };

    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
    advanceSeconds(40);

    assertThat(getState("s")).isEqualTo("expired/cancelled");
  }
}
