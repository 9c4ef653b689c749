package dev.surety.cli.processors;

import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.Timer;
import java.util.Map;

/** Counts its events. An effect's event id ends with the count, or is the name of a timer. */
public abstract class SubscriptionProcessor implements Processor {
  private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST)
  public static final class First extends SubscriptionProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      onStateVersionChange = StateChange.REBUILD)
  public static final class FirstWithRebuild extends SubscriptionProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      onStateVersionChange = StateChange.MIGRATE)
  public static final class Migrating extends SubscriptionProcessor {
    @Override
    public void migrateState(MigrationContext context) {
      context.set(COUNT, context.get(COUNT).orElse(0L) + 100);
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    long count = context.get(COUNT).orElse(0L) + 1;
    context.set(COUNT, count);
    String eventId = event.timer().map(Timer::name).orElse(event.id() + ":" + count);
    context.recordObligation(Obligation.of("instant", "target", Map.of("event_id", eventId)));
    if (event.type().equals("remind")) {
      // The timer fires at once, and waits behind the event that follows in the same append.
      context.setTimer("reminder", event.time());
    } else if (event.type().equals("fail") && getClass().getName().endsWith("$First")) {
      throw new IllegalStateException("malformed event");
    }
  }
}
