package dev.surety.cli.processors;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import java.util.Map;

/** Sends each project's events to one organization, which has an effect for each. */
public abstract class PoolProcessor implements Processor {
  static final String ORGANIZATION = "organization";

  private final int version;

  PoolProcessor(int version) {
    this.version = version;
  }

  @ProcessorSpec(
      id = "pool",
      start = StartPosition.EARLIEST,
      eventTypes = {"usage", "crash", "reported"})
  public static final class First extends PoolProcessor {
    public First() {
      super(1);
    }
  }

  /** Ends its worker at an event of the type {@code crash}. */
  @ProcessorSpec(
      id = "pool",
      version = 2,
      start = StartPosition.EARLIEST,
      eventTypes = {"usage", "crash", "reported"})
  public static final class Second extends PoolProcessor {
    public Second() {
      super(2);
    }
  }

  /** An effect's event id is {@code SENDER/EVENT_ID/SENDER_VERSION}. */
  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("reported")) {
      String eventId = event.sourceStream().orElseThrow() + "/" + event.dataAs(String.class);
      context.recordObligation(Obligation.of("instant", "target", Map.of("event_id", eventId)));
    } else if (event.type().equals("crash") && version == 2) {
      Runtime.getRuntime().halt(9);
    } else {
      context.sendEvent(ORGANIZATION, "reported", event.id() + "/" + version);
    }
  }
}
