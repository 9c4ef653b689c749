package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.connector.Contract;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The kit gives the results that its manual states. */
class KitFidelityTest {
  @ProcessorSpec(id = "test", start = StartPosition.EARLIEST)
  private static final class CountdownProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      if (event.type().equals("charge")) {
        context.recordObligation(Obligation.of("p", "t", 500));
      } else if (event.data().asInt() > 1) {
        context.emitEvent("count", event.data().asInt() - 1);
      }
    }
  }

  private final ProcessorTestKit kit = ProcessorTestKit.create(CountdownProcessor::new);

  @Test
  void cleanupIsNoEffect() {
    var contract =
        Contract.builder().requestLifetime(Duration.ofMinutes(2)).lookupLag(Duration.ZERO);
    FakeProvider provider = kit.addProvider("p", contract.cleanup(true).build());

    kit.append("s", "charge", 1);
    kit.advanceTime(Duration.ofHours(1));

    assertThat(provider.getEffects()).hasSize(1);
    assertThat(provider.getCallCount()).isEqualTo(2);
  }

  @Test
  void runsTheLongestChainOfEmittedEvents() {
    kit.append("s", "count", 100_000);

    assertThat(kit.getEvents("s").size()).isEqualTo(100_000);
  }

  @Test
  void addingAProviderLeavesTheWorkerStopped() {
    kit.stopWorker();
    kit.append("s", "charge", 1);

    FakeProvider provider = kit.addProvider("p");
    assertThat(provider.getEffects()).isEmpty();

    kit.evict();
    assertThat(provider.getEffects()).hasSize(1);
  }

  @Test
  void generatesNoIdThatTheTestHasUsed() {
    kit.append("s", "event-1", "count", 1);

    assertThat(kit.append("s", "count", 1)).isEqualTo(1);
  }

  @Test
  void refusesDataThatIsNestedDeeperThanANodeAllows() {
    Object data = 1;
    for (int depth = 0; depth < 256; depth++) {
      data = List.of(data);
    }
    List<Object> tooDeep = List.of(data);

    assertThatThrownBy(() -> kit.append("s", "count", tooDeep))
        .hasMessage("data: the limit is 256 levels of nesting");
    assertThat(kit.append("s", "count", data)).isZero();
  }
}
