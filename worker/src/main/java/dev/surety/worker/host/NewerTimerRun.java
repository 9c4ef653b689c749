package dev.surety.worker.host;

import dev.surety.protocol.EventOutput;
import dev.surety.protocol.NewerTimer;
import dev.surety.protocol.TimerChange;
import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.Timer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives older code a timer that a higher version has set, and fails the event if that code does not
 * expect it. It would take the timer for another event, or use up its turn by ignoring it.
 *
 * <p>The code runs the timer's source event again, with its output discarded. It expects the timer
 * if it sets one of that name, or as many as the higher version did, since names can be random. If
 * it sets none, which can depend on a state that is gone, it has to ask whether the event is a
 * timer.
 */
record NewerTimerRun(Processor processor, HostEvent event, HostState state) {
  void processTimer(EventContext context) throws Exception {
    String name = event.timer().orElseThrow().name();
    NewerTimer timer = event.delivered().getNewerTimer();
    // The current state includes the source event, so the code may take that for a duplicate.
    List<List<String>> nameLists =
        timer.hasSource()
            ? Stream.of(state, new HostState(List.of())).map(this::listTimerNames).toList()
            : List.of();
    if (nameLists.stream()
        .anyMatch(names -> names.contains(name) || names.size() >= timer.getTimerCount())) {
      processor.process(event, context);
      return;
    }
    var observed = new ObservedEvent(event);
    if (nameLists.stream().allMatch(List::isEmpty)) {
      processor.process(observed, context);
    }
    if (!observed.timerRead) {
      throw new IllegalStateException(
          ("timer \"%s\": a higher version has set it, and this code does not. Deploy that version"
                  + " again, skip the event, or give this code a version above it")
              .formatted(name));
    }
  }

  private List<String> listTimerNames(HostState initialState) {
    var source = new HostEvent(event.stream(), event.delivered().getNewerTimer().getSource());
    var context =
        new EventContext(
            initialState, source.offset(), /* rebuilding= */ false, /* rolledBack= */ false);
    try {
      processor.process(source, context);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return List.of();
    } catch (Exception e) { // The source event has had its turn, so it cannot fail any more.
      return List.of();
    } finally {
      context.close();
    }
    EventOutput output = context.buildOutput();
    return output == null
        ? List.of()
        : output.getTimerChangesList().stream()
            .filter(TimerChange::hasDueAtMs)
            .map(TimerChange::getName)
            .toList();
  }

  /** Records whether the processor has called {@link #timer}. */
  private static final class ObservedEvent implements Event {
    private final HostEvent event;
    volatile boolean timerRead;

    ObservedEvent(HostEvent event) {
      this.event = event;
    }

    @Override
    public Optional<Timer> timer() {
      timerRead = true;
      return event.timer();
    }

    @Override
    public String stream() {
      return event.stream();
    }

    @Override
    public long offset() {
      return event.offset();
    }

    @Override
    public Instant time() {
      return event.time();
    }

    @Override
    public String id() {
      return event.id();
    }

    @Override
    public String source() {
      return event.source();
    }

    @Override
    public String type() {
      return event.type();
    }

    @Override
    public Map<String, String> attributes() {
      return event.attributes();
    }

    @Override
    public String dataContentType() {
      return event.dataContentType();
    }

    @Override
    public boolean hasData() {
      return event.hasData();
    }

    @Override
    public byte[] dataBytes() {
      return event.dataBytes();
    }

    @Override
    public String toString() {
      return event.toString();
    }
  }
}
