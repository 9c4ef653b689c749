package dev.surety.cli.processors;

import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.sdk.StartPosition;
import dev.surety.sdk.StateChange;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.Timer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** Counts each event and records one obligation, and then does what the event's type says. */
public abstract class ScriptedProcessor implements Processor {
  static final int TIMER_DELAY_SECONDS = 5;

  private static final StateKey<Long> COUNT = StateKey.of("count", Long.class);
  private static final List<long[]> LEAKED = new ArrayList<>();

  private final boolean faulty;
  private final long increment;

  ScriptedProcessor(boolean faulty, long increment) {
    this.faulty = faulty;
    this.increment = increment;
  }

  @ProcessorSpec(
      id = "scripted",
      start = StartPosition.EARLIEST,
      onStateVersionChange = StateChange.REBUILD)
  public static final class Faulty extends ScriptedProcessor {
    public Faulty() {
      super(true, 1);
    }
  }

  @ProcessorSpec(
      id = "scripted",
      start = StartPosition.EARLIEST,
      version = 2,
      onStateVersionChange = StateChange.REBUILD)
  public static final class Fixed extends ScriptedProcessor {
    public Fixed() {
      super(false, 1);
    }
  }

  @ProcessorSpec(
      id = "scripted",
      start = StartPosition.EARLIEST,
      version = 3,
      stateVersion = 2,
      onStateVersionChange = StateChange.REBUILD)
  public static final class Rebuilt extends ScriptedProcessor {
    public Rebuilt() {
      super(false, 10);
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    context.set(COUNT, context.get(COUNT).orElse(0L) + increment);
    String eventId = event.timer().map(Timer::name).orElse(event.id());
    context.recordObligation(Obligation.of("instant", "target", Map.of("event_id", eventId)));
    if (event.type().equals("set-timer")) {
      context.setTimer("timer-of-" + event.id(), event.time().plusSeconds(TIMER_DELAY_SECONDS));
    } else if (faulty) {
      injectFault(event);
    }
  }

  private static void injectFault(Event event) {
    switch (event.type()) {
      case "throw" -> throw new IllegalStateException("malformed event");
      case "require-file" -> {
        if (!Files.exists(Path.of(event.dataAs(String.class)))) {
          throw new IllegalStateException("missing file");
        }
      }
      case "hang" -> new Semaphore(0).acquireUninterruptibly();
      case "exhaust-heap" -> fillHeap(new ArrayList<>());
      case "leak-heap" -> fillHeap(LEAKED);
      case "halt" -> Runtime.getRuntime().halt(9);
      case "exit" -> System.exit(9);
      default -> {}
    }
  }

  private static void fillHeap(List<long[]> arrays) {
    while (arrays.size() < Integer.MAX_VALUE) {
      arrays.add(new long[8192]);
    }
  }
}
