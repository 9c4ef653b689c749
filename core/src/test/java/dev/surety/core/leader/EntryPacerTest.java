package dev.surety.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.LanePriority;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import org.junit.jupiter.api.Test;

class EntryPacerTest {
  private static final long START_NS = -5_000_000_000L;

  private final LanePriority priority = new LanePriority();
  private final EntryPacer pacer = new EntryPacer(priority);

  @Test
  void deferredCommandsWaitFromTheFirstOneOn() {
    pacer.deferCommand("a", START_NS);
    assertThat(pacer.canDefer(2)).isTrue();
    pacer.deferCommand("b", START_NS + 1000);

    assertThat(pacer.getProposalNs(2, START_NS + 1000))
        .isEqualTo(START_NS + EntryPacer.MAX_DEFERRAL_NS);
  }

  @Test
  void anotherCommandEndsTheDeferral() {
    pacer.deferCommand("a", START_NS);

    assertThat(pacer.getProposalNs(2, START_NS)).isEqualTo(START_NS);
    assertThat(pacer.canDefer(3)).isFalse();
  }

  @Test
  void onlyATailOfTheSameStreamEndsTheDeferral() {
    pacer.deferCommand("a", START_NS);

    pacer.endDeferralIf("b"::equals);
    assertThat(pacer.getProposalNs(1, START_NS)).isGreaterThan(START_NS);
    pacer.endDeferralIf("a"::equals);
    assertThat(pacer.getProposalNs(1, START_NS)).isEqualTo(START_NS);
  }

  @Test
  void onlyALargeEntryIsFollowedByAGap() {
    pacer.recordProposal(8, START_NS);
    assertThat(pacer.getProposalNs(1, START_NS)).isEqualTo(START_NS);
    pacer.recordProposal(28, START_NS);
    assertThat(pacer.getProposalNs(1, START_NS)).isEqualTo(START_NS + MILLISECONDS.toNanos(3));
    pacer.recordProposal(2000, START_NS);
    assertThat(pacer.getProposalNs(1, START_NS)).isEqualTo(START_NS + MILLISECONDS.toNanos(10));
  }

  @Test
  void nothingWaitsWithoutAPriority() {
    assertThat(new EntryPacer(null).canDefer(1)).isFalse();
  }

  @Test
  void lagInAReceivedEntrySpacesEntriesAfterABurstOfThree() {
    CommandBatch batch =
        CommandBatch.newBuilder().addCommands(Command.newBuilder()).setLaneLagMs(50).build();
    priority.recordEntry(batch.toByteString(), START_NS);

    for (int count = 0; count < 3; count++) {
      assertThat(pacer.getProposalNs(1, START_NS)).isEqualTo(START_NS);
      pacer.recordProposal(1, START_NS);
    }
    assertThat(pacer.getProposalNs(1, START_NS)).isEqualTo(START_NS + MILLISECONDS.toNanos(5));
  }

  @Test
  void reportedLagGoesIntoOneEntryAndExpires() {
    pacer.reportLaneLag(60_000);

    assertThat(pacer.takeLaneLag(START_NS)).isEqualTo(60_000);
    assertThat(pacer.takeLaneLag(START_NS)).isZero();
    assertThat(priority.getIntervalNs(START_NS)).isEqualTo(MILLISECONDS.toNanos(20));
    assertThat(priority.getIntervalNs(START_NS + MILLISECONDS.toNanos(100))).isZero();
  }
}
