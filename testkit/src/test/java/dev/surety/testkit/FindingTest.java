package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.sdk.Event;
import dev.surety.sdk.Finding;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.SettledObligation;
import dev.surety.sdk.StartPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FindingTest {
  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      eventTypes = {"order", Finding.EVENT_TYPE})
  private static final class BillingProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      if (event.type().equals("order")) {
        context.recordObligation(Obligation.of("p", "charge", Map.of()).withTag("order-7"));
      }
      event
          .finding()
          .map(Finding::outcome)
          .ifPresent(
              outcome ->
                  context.recordObligation(
                      Obligation.of(
                          "p",
                          outcome instanceof Outcome.Fulfilled ? "receipt" : "retry",
                          Map.of())));
    }
  }

  /** As written for release 0.3.0, with a pattern that also matches findings. */
  @ProcessorSpec(id = "audit", start = StartPosition.EARLIEST, eventTypes = "surety.obligation.*")
  private record AuditProcessor(List<String> log) implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      log.add(event.type() + (event.outcome().isPresent() ? " with outcome" : ""));
    }
  }

  private final List<String> auditLog = new ArrayList<>();
  private final ProcessorTestKit kit =
      ProcessorTestKit.create(
          ProcessorTestKit.DEFAULT_START_TIME,
          List.of(BillingProcessor::new, () -> new AuditProcessor(auditLog)));
  private final FakeProvider provider = kit.addProvider("p");
  private SettledObligation charge;

  @BeforeEach
  void recordUnknownOutcome() {
    provider.enqueueReplies(Reply.neverAnswered());
    kit.append("s", "order", Map.of());
    kit.advanceTime(FakeProvider.DOUBT_TIMEOUT.plusHours(1));
    charge = kit.getOutcomes("s").getFirst().obligation();
  }

  @Test
  void processorFollowsUpAFindingWhileTheRecordedOutcomeStays() {
    kit.resolveAsFulfilled(charge, Map.of("id", "ch_1"));

    Finding finding = kit.getFindings("s").getFirst();
    assertThat(finding.outcome().obligation()).isEqualTo(charge);
    assertThat(((Outcome.Fulfilled) finding.outcome()).result().path("id").asText())
        .isEqualTo("ch_1");
    assertThat(finding.operator()).contains("test");
    assertThat(finding.isCorrection()).isFalse();
    assertThat(finding.resubmittedAs()).isEmpty();
    assertThat(kit.getOutcomes("s").getFirst()).isInstanceOf(Outcome.Unknown.class);
    assertThat(provider.getEffects())
        .extracting(Effect::target)
        .containsExactly("charge", "receipt");
  }

  @Test
  void processorGetsAnExpiry() {
    kit.resolveAsExpired(charge);

    assertThat(kit.getFindings("s"))
        .extracting(Finding::outcome)
        .containsExactly(new Outcome.Expired(charge, Outcome.ExpiryCause.CANCELLED));
    assertThat(provider.getEffects().getLast().target()).isEqualTo("retry");
  }

  @Test
  void wildcardPatternGetsOneNoteAndNoSecondOutcome() {
    provider.pause();
    auditLog.clear();

    kit.resolveAsDeclined(charge);

    assertThat(auditLog).containsExactly(Finding.EVENT_TYPE, "surety.obligation.recorded");
    assertThat(kit.getFindings("s").getFirst().outcome()).isInstanceOf(Outcome.Failed.class);
  }
}
