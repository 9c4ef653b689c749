package dev.surety.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A processor that reads its price from a database gets a higher state version. */
class StateVersionTest {
  private static final StateKey<Long> DOLLARS = StateKey.of("dollars", Long.class);
  private static final StateKey<Long> CENTS = StateKey.of("cents", Long.class);
  private static final StateKey<String> PADDING = StateKey.of("padding", String.class);

  private final ProcessorTestKit kit =
      ProcessorTestKit.create(ProcessorTestKit.DEFAULT_START_TIME, List.of());
  private final List<String> migrations = new ArrayList<>();
  private long priceDollars = 10;

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
  private class Dollars1 implements Processor {
    @Override
    public void process(Event event, ProcessorContext context) {
      context.set(DOLLARS, context.get(DOLLARS).orElse(0L) + priceDollars);
      context.set(PADDING, "x".repeat(event.dataAs(Integer.class)));
    }
  }

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, version = 2, stateVersion = 2)
  private final class Undeclared2 extends Dollars1 {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.MIGRATE)
  private class Cents2 implements Processor {
    @Override
    public void migrateState(MigrationContext context) {
      migrations.add(context.stream() + " from " + context.storedStateVersion());
      context.get(DOLLARS).ifPresent(dollars -> context.set(CENTS, dollars * 100));
      context.remove(DOLLARS);
    }

    @Override
    public void process(Event event, ProcessorContext context) {
      if (event.type().equals("unreadable")) {
        throw new IllegalStateException("expected failure");
      }
      context.set(CENTS, context.get(CENTS).orElse(0L) + priceDollars * 100);
    }
  }

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 3,
      stateVersion = 3,
      onStateVersionChange = StateChange.MIGRATE)
  private final class Cents3 extends Cents2 {}

  @BeforeEach
  void storeUsageAndRaiseThePrice() {
    kit.deploy(Dollars1::new);
    kit.append("small", "usage", 0);
    kit.append("large", "usage", 100_000);
    priceDollars = 25;
  }

  @Test
  void refusesAHigherStateVersionWithoutADeclaration() {
    assertThatThrownBy(() -> kit.deploy(Undeclared2::new))
        .hasMessageContaining("onStateVersionChange");

    kit.append("small", "usage", 0);
    assertThat(kit.getState("small", "billing", DOLLARS)).contains(35L);
  }

  @Test
  void migratesEachStoredStateOnceWithoutItsHistory() {
    kit.deploy(Cents2::new);
    assertThat(migrations).isEmpty();

    for (int round = 0; round < 2; round++) {
      List.of("small", "large", "new").forEach(stream -> kit.append(stream, "usage", 0));
      kit.evict();
    }

    assertThat(migrations).containsExactly("small from 1", "large from 1");
    assertThat(kit.getState("small", "billing", CENTS)).contains(6000L);
    assertThat(kit.getState("large", "billing", CENTS)).contains(6000L);
    assertThat(kit.getState("large", "billing", DOLLARS)).isEmpty();
    assertThat(kit.getState("new", "billing", CENTS)).contains(5000L);
  }

  @Test
  void idleStreamSkipsAStateVersion() {
    kit.deploy(Cents2::new);
    kit.append("small", "usage", 0);
    kit.deploy(Cents3::new);

    List.of("small", "large").forEach(stream -> kit.append(stream, "usage", 0));

    assertThat(migrations).containsExactly("small from 1", "small from 2", "large from 1");
  }

  @Test
  void rollbackParksOnlyTheMigratedStreamsUntilTheReturn() {
    kit.allowFailures();
    kit.deploy(Cents2::new);
    kit.append("small", "usage", 0);
    kit.deploy(Dollars1::new);

    List.of("small", "large").forEach(stream -> kit.append(stream, "usage", 0));
    assertThat(kit.getFailures()).map(ProcessorFailure::stream).containsExactly("small");
    assertThat(kit.getState("large", "billing", DOLLARS)).contains(35L);

    kit.deploy(Cents2::new);
    assertThat(kit.getState("small", "billing", CENTS)).contains(6000L);
    assertThat(kit.getFailures()).isEmpty();
  }

  @Test
  void failedEventLeavesTheStateForARollback() {
    kit.allowFailures();
    kit.deploy(Cents2::new);
    kit.append("large", "unreadable", 0);
    kit.advanceTime(Duration.ofMinutes(1));

    kit.deploy(Dollars1::new);

    assertThat(kit.getFailures()).isEmpty();
    assertThat(kit.getState("large", "billing", DOLLARS)).contains(35L);
    assertThat(kit.getState("large", "billing", CENTS)).isEmpty();
  }

  @Test
  void skippedEventLeavesTheMigrationToTheNextOne() {
    kit.allowFailures();
    kit.deploy(Cents2::new);
    kit.append("small", "unreadable", 0);
    kit.advanceTime(Duration.ofMinutes(1));
    kit.skipEvent(kit.getFailures().getFirst());

    kit.append("small", "usage", 0);

    assertThat(kit.getState("small", "billing", CENTS)).contains(3500L);
  }
}
