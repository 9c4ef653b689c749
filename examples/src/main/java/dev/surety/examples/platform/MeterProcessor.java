package dev.surety.examples.platform;

import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;

/** Runs in a project's stream, and reports its usage to its organization's stream. */
@ProcessorSpec(id = "platform-meter", start = StartPosition.EARLIEST, eventTypes = "usage.metered")
public final class MeterProcessor implements Processor {
  /** {@code organization} is the name of a stream, and of the account at each provider. */
  record Usage(String organization, long cents) {
    Usage {
      if (organization == null || cents < 0) {
        throw new IllegalArgumentException("expected an organization and cents of at least 0");
      }
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    Usage usage = event.dataAs(Usage.class);
    context.sendEvent(usage.organization(), "usage.reported", usage);
  }
}
