package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.testkit.Releases.Version1;
import dev.surety.testkit.Releases.Version2;
import dev.surety.testkit.Releases.Version2WithNewState;
import dev.surety.testkit.Releases.Version3;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A timer of version 2 fires while version 1 runs. */
class RollbackTimerTest {
  private static final Duration DELAY = Duration.ofMinutes(1);
  private static final StateKey<Integer> COUNT = StateKey.of("count", Integer.class);

  private static final Processor CHARGE_WITH_RECEIPT =
      (event, context) -> {
        if (event.timer().isPresent()) {
          recordEffect(event.timer().get().name(), context);
        } else {
          recordEffect("charge", context);
          context.setTimer("receipt", event.time().plus(DELAY));
          context.setTimer("reminder", event.time().plus(DELAY.multipliedBy(1000)));
        }
      };

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());
  private final FakeProvider payments = kit.addProvider("payments");

  static List<Processor> listCodeWithoutTheTimer() {
    return List.of(
        (event, context) -> recordEffect("charge", context),
        (event, context) -> {
          if (event.type().equals("invoice")) {
            recordEffect("charge", context);
          }
        },
        (event, context) -> {
          if (event.timer().isEmpty()) {
            context.setTimer("reminder", event.time().plus(DELAY.multipliedBy(1000)));
          } else if (event.timer().get().name().equals("reminder")) {
            recordEffect("reminder", context);
          }
        },
        (event, context) -> {
          if (event.timer().isPresent()) {
            recordEffect("reminder", context);
          } else {
            context.setTimer("reminder", event.time().plus(DELAY.multipliedBy(1000)));
          }
        });
  }

  @ParameterizedTest
  @MethodSource("listCodeWithoutTheTimer")
  void waitsForTheVersionThatSetTheTimer(Processor olderCode) {
    kit.allowFailures();
    kit.deploy(() -> new Version2(CHARGE_WITH_RECEIPT));
    kit.append("s", "invoice", 0);
    kit.deploy(() -> new Version1(olderCode));
    kit.advanceTime(DELAY.multipliedBy(2));

    kit.deploy(() -> new Version2(CHARGE_WITH_RECEIPT));

    assertThat(listTargets()).containsExactly("charge", "receipt");
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void olderCodeGetsItsOwnTimersWhoseNamesDifferInEachRun() {
    var nameCount = new AtomicInteger();
    assertTimerIsDelivered(
        (event, context) -> {
          if (event.type().equals("invoice")) {
            context.setTimer("t" + nameCount.incrementAndGet(), event.time().plus(DELAY));
          } else {
            recordEffect("receipt", context);
          }
        },
        2);
  }

  @Test
  void olderCodeGetsItsOwnTimerThatDependsOnAnEarlierState() {
    assertTimerIsDelivered(
        (event, context) -> {
          int count = context.get(COUNT).orElse(0) + 1;
          context.set(COUNT, count);
          if (event.timer().isPresent()) {
            recordEffect("receipt", context);
          } else if (count == 2) {
            context.setTimer("t", event.time().plus(DELAY));
          }
        },
        1);
  }

  @Test
  void olderCodeGetsItsOwnConditionalTimerBesideAnother() {
    assertTimerIsDelivered(
        (event, context) -> {
          if (event.timer().isEmpty()) {
            int count = context.get(COUNT).orElse(0) + 1;
            context.set(COUNT, count);
            context.setTimer("idle", event.time().plus(DELAY.multipliedBy(1000)));
            if (count == 2) {
              context.setTimer("threshold", event.time().plus(DELAY));
            }
          } else if (event.timer().get().name().equals("threshold")) {
            recordEffect("receipt", context);
          }
        },
        1);
  }

  @Test
  void olderCodeGetsItsOwnConditionalTimerInADefaultBranch() {
    assertTimerIsDelivered(
        (event, context) -> {
          if (event.timer().isEmpty()) {
            int count = context.get(COUNT).orElse(0) + 1;
            context.set(COUNT, count);
            context.setTimer("idle", event.time().plus(DELAY.multipliedBy(1000)));
            if (count == 2) {
              context.setTimer("threshold", event.time().plus(DELAY));
            }
          } else if (!event.timer().get().name().equals("idle")) {
            recordEffect("receipt", context);
          }
        },
        1);
  }

  @Test
  void olderCodeGetsItsOwnConditionalTimerThatHasNoOutput() {
    assertTimerIsDelivered(
        (event, context) -> {
          if (event.timer().isEmpty()) {
            int count = context.getStateKeyNames().size() + 1;
            context.set(COUNT.forId(event.id()), count);
            context.setTimer("idle", event.time().plus(DELAY.multipliedBy(1000)));
            if (count == 2) {
              recordEffect("receipt", context);
              context.setTimer("threshold", event.time().plus(DELAY));
            }
          }
        },
        1);
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void rebuildByOlderCodeOmitsATimerThatItDoesNotExpect() {
    kit.deploy(() -> new Version2WithNewState(CHARGE_WITH_RECEIPT));
    kit.append("s", "invoice", 0);
    kit.advanceTime(DELAY);

    kit.deploy(
        () ->
            new Version1((event, context) -> context.set(COUNT, context.get(COUNT).orElse(0) + 1)));
    kit.append("s", "invoice", 0);

    assertThat(kit.getState("s", Releases.ID, COUNT)).contains(2);
  }

  @Test
  void rebuildByEqualCodeIncludesItsTimer() {
    Processor code =
        (event, context) -> {
          context.set(COUNT, context.get(COUNT).orElse(0) + 1);
          if (event.type().equals("invoice")) {
            context.setTimer("t", event.time().plus(DELAY));
          }
        };
    kit.deploy(() -> new Version2WithNewState(code));
    kit.append("s", "invoice", 0);
    kit.advanceTime(DELAY);

    kit.deploy(() -> new Version1(code));
    kit.append("s", "invoice", 0);

    assertThat(kit.getState("s", Releases.ID, COUNT)).contains(3);
  }

  @Test
  void higherVersionGetsEveryTimer() {
    kit.deploy(() -> new Version2(CHARGE_WITH_RECEIPT));
    kit.append("s", "invoice", 0);
    kit.deploy(() -> new Version3((event, context) -> recordEffect("any", context)));

    kit.advanceTime(DELAY);

    assertThat(listTargets()).containsExactly("charge", "any");
  }

  private void assertTimerIsDelivered(Processor code, int expectedCount) {
    kit.deploy(() -> new Version2(code));
    kit.append("s", "invoice", 0);
    kit.append("s", "invoice", 0);
    kit.deploy(() -> new Version1(code));

    kit.advanceTime(DELAY);

    assertThat(listTargets()).hasSize(expectedCount).containsOnly("receipt");
  }

  private static void recordEffect(String target, ProcessorContext context) {
    context.recordObligation(Obligation.of("payments", target, 0));
  }

  private List<String> listTargets() {
    return payments.getEffects().stream().map(Effect::target).toList();
  }
}
