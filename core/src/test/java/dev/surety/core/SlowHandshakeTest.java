package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_NOT_SENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each handshake ends too late for its own call, and leaves a connection for the next one. */
class SlowHandshakeTest extends EffectTestBase {
  private final List<Long> abortTimesMs = new ArrayList<>();
  private boolean hasConnection;

  @Test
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

  @Test
  void repeatsAnUnsentAbortBeforeItsConnectionExpires() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_PENDING);
    recordObligation("s");
    advanceSeconds(20);
    fixture.provider =
        call -> {
          if (call.kind() != CALL_KIND_ABORT) {
            return EVIDENCE_KIND_PENDING;
          }
          abortTimesMs.add(fixture.getWallMs());
          return abortTimesMs.size() == 1 ? EVIDENCE_KIND_NOT_SENT : EVIDENCE_KIND_ABORTED;
        };

    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
    advanceSeconds(40);

    assertThat(abortTimesMs).hasSize(2);
    assertThat(abortTimesMs.getLast() - abortTimesMs.getFirst()).isLessThan(1_500);
  }

  /** In each row, only one kind of call gets an answer that settles the obligation. */
  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_PENDING, CALL_KIND_ABORT",
    "EVIDENCE_KIND_PENDING, CALL_KIND_LOOKUP",
    "EVIDENCE_KIND_UNKNOWN, CALL_KIND_ABORT",
    "EVIDENCE_KIND_UNKNOWN, CALL_KIND_LOOKUP"
  })
  void sendsBothAbortsAndLookupsWhicheverHasTheFirstConnection(
      EvidenceKind sendReply, CallKind answeredKind) {
    for (boolean initiallyConnected : List.of(false, true)) {
      startPartition(
          KEYS_AND_LOOKUP.toBuilder().setKeyRetentionMs(3_600_000).setAbort(true).build(),
          sendReply,
          sendReply);
      recordObligation("s");
      hasConnection = initiallyConnected;
      fixture.provider =
          call -> {
            hasConnection = !hasConnection;
            if (hasConnection) {
              return EVIDENCE_KIND_NOT_SENT;
            }
            return call.kind() == answeredKind ? EVIDENCE_KIND_APPLIED : EVIDENCE_KIND_UNKNOWN;
          };

      fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
      advanceSeconds(60);

      assertThat(getState("s")).isEqualTo(FULFILLED);
    }
  }

  @Test
  void keepsAlternatingWhileNoCallIsSent() {
    startPartition(
        KEYS_AND_LOOKUP.toBuilder().setAbort(true).build(),
        EVIDENCE_KIND_PENDING,
        EVIDENCE_KIND_PENDING);
    recordObligation("s");
    setReplies(EVIDENCE_KIND_NOT_SENT, EVIDENCE_KIND_NOT_SENT);
    fixture.calls.clear();

    fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));
    advanceSeconds(40);

    assertThat(countCalls(CALL_KIND_ABORT)).isGreaterThan(3);
    assertThat(countCalls(CALL_KIND_LOOKUP))
        .isGreaterThanOrEqualTo(countCalls(CALL_KIND_ABORT) - 2);
  }
}
