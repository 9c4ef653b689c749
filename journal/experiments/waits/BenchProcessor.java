import dev.surety.sdk.*;
import java.time.Duration;
import java.util.Map;

/** The processor of WaitBench. */
@ProcessorSpec(id = "bench", start = StartPosition.EARLIEST, timerNames = "*")
public final class BenchProcessor implements Processor {
  @Override
  public void process(Event event, ProcessorContext context) {
    switch (event.type()) {
      case "effect" -> context.recordObligation(Obligation.of("instant", "t", Map.of("event_id", event.id())));
      case "delayed" -> context.recordObligation(Obligation.of("instant", event.id(), Map.of("event_id", event.id()))
          .withNotBefore(event.time().plusSeconds(25)));
      case "timer" -> context.setTimer(event.id(), event.time().plus(Duration.ofDays(30)));
      case "state" -> context.set(StateKey.of(event.id(), String.class), "x".repeat(200));
      default -> {}
    }
  }
}
