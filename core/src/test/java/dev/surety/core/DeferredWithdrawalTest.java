package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeferredWithdrawalTest extends EffectTestBase {
  @ParameterizedTest
  @CsvSource({
    "EVIDENCE_KIND_THROTTLED, expired/superseded",
    "EVIDENCE_KIND_NOT_SENT, expired/superseded",
    "EVIDENCE_KIND_UNKNOWN, fulfilled/none",
    "EVIDENCE_KIND_APPLIED, fulfilled/none"
  })
  void aSupersedeDuringACallAppliesIfTheCallHadNoEffect(EvidenceKind reply, String expectedState) {
    startPartition(KEYS, reply, reply);
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("s").setSupersedeKey("price").build());
    fixture.stallsCall = call -> fixture.calls.size() == 1;
    recordObligation("s");
    fixture.append("s", PartitionFixture.createEvent("next", "s"));

    fixture.finishStalledCalls();
    setReplies(EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_APPLIED);
    advanceSeconds(10);

    assertThat(getState("s")).isEqualTo(expectedState);
    assertThat(getStatistics().getCounts().getOpenCount()).isZero();
  }

  @Test
  void cancelOfAnOverdueDoubtThatIsStillResentIsTooLate() {
    startPartition(KEYS, EVIDENCE_KIND_UNKNOWN, EVIDENCE_KIND_UNKNOWN);
    fixture.processor =
        event -> List.of(PartitionFixture.createObligation("s").setTtlMs(1_000).build());
    recordObligation("s");
    advanceSeconds(5);

    var response = fixture.operate("s", OperatorRequest.newBuilder().setCancelOffset(1));

    assertThat(response.getError().getMessage()).startsWith("Too late to cancel");
  }
}
