package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperationTest {
  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
  private static final class BillingProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      context.recordObligation(Obligation.of("p", "t", Map.of()).withOperation(event.type()));
    }
  }

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of(BillingProcessor::new));

  @Test
  void providerAndOutcomeGetTheOperation() {
    FakeProvider provider = kit.addProvider("p");

    kit.append("s", "charge", Map.of());
    kit.append("s", "refund", Map.of());

    assertThat(provider.getEffects())
        .extracting(Effect::operation)
        .containsExactly("charge", "refund");
    assertThat(kit.getOutcomes("s"))
        .extracting(outcome -> outcome.obligation().operation())
        .containsExactly("charge", "refund");
  }

  @Test
  void failureHasTheProvidersCode() {
    kit.addProvider("p")
        .enqueueReplies(
            Reply.declined("No funds").withCode("insufficient_funds"), Reply.invalid("Bad"));

    kit.append("s", "charge", Map.of());
    kit.append("s", "charge", Map.of());

    assertThat(kit.getOutcomes("s"))
        .extracting(outcome -> ((Outcome.Failed) outcome).code())
        .containsExactly("insufficient_funds", "");
  }
}
