package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class WaitAndImportTest {
  private static final Duration MONTH = Duration.ofDays(30);

  /** Charges for a subscription at once, and again after a month. */
  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, timerNames = "invoice")
  public static final class Billing implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      context.recordObligation(Obligation.of("payments", "customer", event.type()));
      if (event.timer().isEmpty()) {
        context.setTimer("invoice", event.time().plus(MONTH), 7);
      }
    }
  }

  private final ProcessorTestKit kit = ProcessorTestKit.create(Billing::new);

  WaitAndImportTest() {
    kit.addProvider("payments");
  }

  @Test
  void importedSubscriptionIsInvoicedOnlyIfItsTimerIsKept() {
    Instant subscribedAt = kit.getTime().minus(Duration.ofDays(10));
    kit.importEvent("kept", "subscribed", 1, subscribedAt, /* keepTimers= */ true);
    kit.importEvent("discarded", "subscribed", 1, subscribedAt, /* keepTimers= */ false);
    assertThat(kit.getTimers("kept"))
        .singleElement()
        .satisfies(
            timer -> {
              assertThat(timer.dueAt()).isEqualTo(subscribedAt.plus(MONTH));
              assertThat(timer.dataAs(Integer.class)).isEqualTo(7);
            });
    assertThat(kit.getOutcomes("kept")).isEmpty();

    kit.advanceTime(Duration.ofDays(20));

    assertThat(kit.getOutcomes("kept")).hasSize(1);
    assertThat(kit.getTimers("kept")).isEmpty();
    assertThat(kit.getOutcomes("discarded")).isEmpty();
  }

  /** Records more obligations than a wait lists. */
  @ProcessorSpec(id = "payroll", start = StartPosition.EARLIEST)
  public static final class Payroll implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      for (int index = 0; index < 1001; index++) {
        context.recordObligation(Obligation.of("payments", "employee-" + index, 1));
      }
    }
  }

  @Test
  void settledOutcomesAreNeverAbridgedSilently() {
    ProcessorTestKit payrollKit = ProcessorTestKit.create(Payroll::new);
    payrollKit.addProvider("payments");
    long offset = payrollKit.append("s", "first", "payroll.due", 1);

    assertThatThrownBy(() -> payrollKit.findSettledOutcomes("s", offset))
        .hasMessageContaining("1001 outcomes");
  }

  @Test
  void settledOutcomesAreThoseOfOneEventAndNameIt() {
    kit.append("s", "first", "subscribed", 1);
    kit.stopWorker();
    long offset = kit.append("s", "second", "subscribed", 1);
    assertThat(kit.findSettledOutcomes("s", offset)).isEmpty();

    kit.evict();
    kit.advanceTime(MONTH);

    assertThat(kit.findSettledOutcomes("s", offset).orElseThrow())
        .map(Outcome::obligation)
        .singleElement()
        .satisfies(
            obligation -> {
              assertThat(obligation.sourceOffset()).contains(offset);
              assertThat(obligation.sourceEventId()).contains("second");
            });
    assertThat(kit.getOutcomes("s")).hasSize(3);
  }
}
