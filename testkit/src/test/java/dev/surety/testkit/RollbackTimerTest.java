package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A timer fires while another build runs than the one that has set it. */
class RollbackTimerTest {
  private static final Duration DELAY = Duration.ofDays(1);
  private static final StateKey<String> TIMER_NAMES = StateKey.of("timer_names", String.class);

  /** Sets the timer that an event's data names, and has the same effect for any timer. */
  private abstract static class Billing implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      if (event.timer().isPresent()) {
        context.recordObligation(Obligation.of("payments", getClass().getSimpleName(), 0));
      } else {
        context.setTimer(event.dataAs(String.class), event.time().plus(DELAY));
      }
    }
  }

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, timerNames = "charge")
  private static final class Charge1 extends Billing {}

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
  private static final class Undeclared1 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      timerNames = {"charge", "remind*"})
  private static final class Both1 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      timerNames = "reminder")
  private static final class Reminder2 extends Billing {}

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, version = 3, timerNames = "charge")
  private static final class Charge3 extends Billing {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.REBUILD,
      timerNames = "charge")
  private static final class Rebuilding2 implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      String names = context.get(TIMER_NAMES).orElse("");
      event.timer().ifPresent(timer -> context.set(TIMER_NAMES, names + timer.name() + ","));
    }
  }

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());
  private final FakeProvider payments = kit.addProvider("payments");

  static List<Supplier<Processor>> listBuildsWithoutTheTimer() {
    return List.of(Charge1::new, Undeclared1::new, Charge3::new);
  }

  @ParameterizedTest
  @MethodSource("listBuildsWithoutTheTimer")
  void waitsForABuildThatDeclaresTheTimer(Supplier<Processor> otherBuild) {
    kit.allowFailures();
    fireReminderUnder(otherBuild);
    assertThat(listTargets()).isEmpty();
    assertThat(kit.getFailures()).singleElement().matches(ProcessorFailure::parked);
    assertThat(kit.getFailures().getFirst().error()).contains("reminder", "timerNames");

    kit.deploy(Reminder2::new);

    assertThat(listTargets()).containsExactly("Reminder2");
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void operatorDeliversAnUndeclaredTimer() {
    kit.allowFailures();
    fireReminderUnder(Charge1::new);

    kit.deliverTimer(kit.getFailures().getFirst());

    assertThat(listTargets()).containsExactly("Charge1");
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void rebuildIncludesOnlyTheDeclaredTimers() {
    kit.deploy(Both1::new);
    kit.append("s", "invoice", "reminder");
    kit.append("s", "invoice", "charge");
    kit.advanceTime(DELAY);

    kit.deploy(Rebuilding2::new);

    assertThat(kit.getState("s", "billing", TIMER_NAMES)).contains("charge,");
    assertThat(listTargets()).containsExactly("Both1", "Both1");
  }

  @Test
  void lowerVersionGetsATimerThatItDeclares() {
    fireReminderUnder(Both1::new);

    assertThat(listTargets()).containsExactly("Both1");
  }

  @ParameterizedTest
  @MethodSource("listBuildsWithoutTheTimer")
  void refusesToSetAnUndeclaredTimer(Supplier<Processor> build) {
    kit.deploy(build);

    assertThatThrownBy(() -> kit.append("s", "invoice", "reminder"))
        .hasMessageContainingAll("@ProcessorSpec(timerNames)", "actual \"reminder\"");
  }

  private void fireReminderUnder(Supplier<Processor> build) {
    kit.deploy(Reminder2::new);
    kit.append("s", "invoice", "reminder");
    kit.deploy(build);
    kit.advanceTime(DELAY.multipliedBy(2));
  }

  private List<String> listTargets() {
    return payments.getEffects().stream().map(Effect::target).toList();
  }
}
