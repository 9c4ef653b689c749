package dev.surety.core;

import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_ABSENT;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** While the disks may be images, a history that they lack may have sent any obligation. */
class UnconfirmedDisksTest extends EffectTestBase {
  @Test
  void neitherSendsNorExpiresUntilAnOperatorConfirmsTheDisks() {
    startPartition(LOOKUP, EVIDENCE_KIND_APPLIED, EVIDENCE_KIND_ABSENT);
    fixture.processor =
        event -> {
          var obligation = PartitionFixture.createObligation("target");
          return List.of(
              (event.getType().equals("overdue") ? obligation.setTtlMs(1_000) : obligation)
                  .build());
        };
    fixture.configure(next -> next.setUnprovedStartCount(1).setAwaitsDiskConfirmation(true));
    recordObligation("overdue");
    recordObligation("due");
    advanceSeconds(100);
    fixture.restart();

    assertThat(fixture.calls).isEmpty();
    assertThat(List.of(getState("overdue"), getState("due"))).containsOnly("paused");

    fixture.configure(next -> next.clearAwaitsDiskConfirmation());

    assertThat(getState("overdue")).isEqualTo("expired/deadline");
    assertThat(getState("due")).isEqualTo(FULFILLED);
  }
}
