package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values and times that pass through a processor's context come back equal, or fail the event. */
class ValueFidelityTest {
  private static final Instant START = ProcessorTestKit.DEFAULT_START_TIME;

  @ProcessorSpec(
      id = "test",
      start = StartPosition.EARLIEST,
      eventTypes = "request",
      timerNames = "*")
  private final class TestProcessor implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) throws Exception {
      if (event.timer().isEmpty()) {
        body.process(event, context);
      }
    }
  }

  static final class Account {
    public long cents;
    boolean charged;
  }

  private Processor body =
      (event, context) -> context.recordObligation(createCharge(event.dataAs(Account.class).cents));
  private final ProcessorTestKit kit = ProcessorTestKit.create(TestProcessor::new);
  private final FakeProvider payments = kit.addProvider("payments");

  @ParameterizedTest
  @ValueSource(strings = {"state key", "event data", "timer data"})
  void aFieldThatWouldBeDroppedFailsTheEventBeforeAnyCharge(String destination) {
    var account = new Account();
    account.charged = true;
    body =
        (event, context) -> {
          context.recordObligation(createCharge(500));
          switch (destination) {
            case "state key" -> context.set(StateKey.of("account", Account.class), account);
            case "event data" -> context.emitEvent("charged", account);
            default -> context.setTimer("reminder", START, account);
          }
        };

    assertThatThrownBy(() -> kit.append("s", "request", account))
        .hasMessageContaining("field \"charged\"");
    assertThatThrownBy(() -> kit.append("s", "request", 1))
        .hasMessageContainingAll(destination, "field \"charged\"");
    assertThat(payments.getEffects()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"{\"cents\":500,\"cents\":900} | raw value", "{\"cents\":\"٥٠٠\"} | event data"})
  void anAmbiguousAmountIsRefusedOrFailsTheEvent(String dataJson, String description) {
    assertThatThrownBy(() -> kit.append("s", "request", new RawValue(dataJson)))
        .hasMessageContaining(description + ", field \"cents\"");
    assertThat(payments.getEffects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {123_000_001, 123_456_000, 123_999_999, 124_000_000})
  void timesComeBackEqualAndNothingHappensEarly(long delayNs) {
    Instant dueAt = START.plusNanos(delayNs);
    kit.addProvider("paused").pause();
    body =
        (event, context) -> {
          context.recordObligation(createCharge(500).withNotBefore(dueAt));
          context.recordObligation(
              Obligation.of("paused", "t", 1).withTtl(Duration.ofNanos(delayNs)));
          context.setTimer("due", dueAt);
        };

    kit.append("s", "request", 1);
    kit.advanceTime(Duration.ofMillis(123));
    assertThat(kit.getEvents("s")).hasSize(3);
    assertThat(kit.getEvents("s").get(1).data().path("not_before").asText())
        .isEqualTo(dueAt.toString());

    kit.advanceTime(Duration.ofMillis(1));
    assertThat(kit.getOutcomes("s")).hasSize(2);
    assertThat(kit.getEvents("s").stream().flatMap(event -> event.timer().stream()))
        .singleElement()
        .satisfies(timer -> assertThat(timer.dueAt()).isEqualTo(dueAt));
  }

  @Test
  void aTimeOutOfRangeNamesItsField() {
    body = (event, context) -> context.setTimer("never", Instant.MAX);
    assertThatThrownBy(() -> kit.append("s", "request", 1)).hasMessageContaining("timer due_at_ms");
  }

  private static Obligation createCharge(long cents) {
    return Obligation.of("payments", "customer", cents);
  }
}
