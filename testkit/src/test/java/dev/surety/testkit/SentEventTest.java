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
import org.junit.jupiter.api.Test;

class SentEventTest {
  @ProcessorSpec(id = "pooling", start = StartPosition.EARLIEST)
  private static final class PoolingProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      event
          .sourceStream()
          .ifPresentOrElse(
              project ->
                  context.recordObligation(
                      Obligation.of("payments", project, event.dataAs(Long.class))),
              () -> context.sendEvent("organization", "usage", event.dataAs(Long.class)));
    }
  }

  @Test
  void eventReachesTheOtherStreamsProcessor() {
    var kit =
        ProcessorTestKit.create(
            ProcessorTestKit.DEFAULT_START_TIME, List.of(PoolingProcessor::new));
    FakeProvider payments = kit.addProvider("payments");
    kit.append("project/é", "usage", 3);
    kit.append("project/b", "usage", 4);

    assertThat(payments.getEffects())
        .extracting(Effect::target)
        .containsExactly("project/é", "project/b");
    assertThat(kit.getOutcomes("project/b")).singleElement().isInstanceOf(Outcome.Fulfilled.class);
  }
}
