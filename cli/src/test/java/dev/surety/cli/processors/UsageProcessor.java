package dev.surety.cli.processors;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import java.util.Map;

/** Charges for every event but a discount. An effect's event id ends with the amount. */
public abstract class UsageProcessor implements Processor {
  private static final StateKey<Boolean> DISCOUNTED = StateKey.of("discounted", Boolean.class);

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      eventTypes = "usage.recorded",
      onStateVersionChange = StateChange.REBUILD)
  public static final class Earliest1 extends UsageProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      eventTypes = "usage.estimated")
  public static final class Renamed2 extends UsageProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      eventTypes = "usage.*")
  public static final class Widened2 extends UsageProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.EARLIEST,
      version = 2,
      stateVersion = 2,
      eventTypes = {"usage.recorded", "discount"},
      onStateVersionChange = StateChange.REBUILD)
  public static final class Earliest2 extends UsageProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.LATEST,
      eventTypes = "usage.recorded",
      onStateVersionChange = StateChange.REBUILD)
  public static final class Latest1 extends UsageProcessor {}

  @ProcessorSpec(
      id = "billing",
      start = StartPosition.LATEST,
      version = 2,
      stateVersion = 2,
      eventTypes = {"usage.recorded", "discount"},
      onStateVersionChange = StateChange.REBUILD)
  public static final class Latest2 extends UsageProcessor {}

  @ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, eventTypes = "usage.estimated")
  public static final class Conflicting1 extends UsageProcessor {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("discount")) {
      context.set(DISCOUNTED, true);
    } else {
      String charge = event.id() + ":" + (context.get(DISCOUNTED).isPresent() ? 50 : 100);
      context.recordObligation(Obligation.of("instant", "target", Map.of("event_id", charge)));
    }
  }
}
