package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_ABORT;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABORTED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_INVALID;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_MORE_PAGES;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_PENDING;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.effect.EvidenceRules;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Obligations whose usual call can never give an outcome. */
class UnsettledDoubtTest extends EffectTestBase {
  private static final Contract ABORT = KEYS_AND_LOOKUP.toBuilder().setAbort(true).build();

  @Test
  void looksUpAWithdrawnDoubtWhoseAbortIsRefused() {
    startPartition(ABORT, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordExpiringObligation();
    advanceSeconds(10);
    fixture.provider =
        call ->
            call.kind() == CALL_KIND_LOOKUP
                ? EvidenceKind.EVIDENCE_KIND_APPLIED
                : EvidenceKind.EVIDENCE_KIND_THROTTLED;

    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(FULFILLED);
  }

  @Test
  void takesNoAbsenceBetweenAbortsForProof() {
    startPartition(ABORT, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.provider =
        call ->
            call.kind() == CALL_KIND_LOOKUP
                ? EvidenceKind.EVIDENCE_KIND_ABSENT
                : EVIDENCE_KIND_UNKNOWN;
    recordExpiringObligation();

    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo("in_doubt");
    assertThat(countCalls(CALL_KIND_ABORT)).isBetween(2L, 10L);
  }

  @Test
  void givesTheCursorOfAnAbortToItsNextRequest() {
    startPartition(ABORT, EVIDENCE_KIND_PENDING, EVIDENCE_KIND_PENDING);
    fixture.replyHandle = call -> call.kind() == CALL_KIND_ABORT ? "version" : "";
    fixture.provider =
        call -> {
          if (call.kind() != CALL_KIND_ABORT || countCalls(CALL_KIND_ABORT) > 2) {
            return EVIDENCE_KIND_PENDING;
          }
          return call.pageCursor().isEmpty() ? EVIDENCE_KIND_MORE_PAGES : EVIDENCE_KIND_ABORTED;
        };
    recordExpiringObligation();

    advanceSeconds(20);

    assertThat(getState("s")).isEqualTo("expired/deadline");
  }

  @Test
  void failsADoubtOnlyIfNoRequestCanHaveBeenBuilt() {
    startPartition(LOOKUP, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    recordObligation("s");
    OpenObligation doubt = fixture.getObligation("s", 1).getOpen();
    Evidence.Builder invalid =
        Evidence.newBuilder().setKind(EVIDENCE_KIND_INVALID).setCallKind(CALL_KIND_LOOKUP);

    assertThat(EvidenceRules.applyEvidence(doubt, LOOKUP, invalid.build()).outcome()).isNull();
    assertThat(
            EvidenceRules.applyEvidence(doubt, LOOKUP, invalid.setUnsendable(true).build())
                .outcome())
        .extracting(Outcome::getCause)
        .isEqualTo(Cause.CAUSE_INVALID);
  }

  private void recordExpiringObligation() {
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("s").setTtlMs(1_000).build());
    recordObligation("s");
  }
}
