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
import java.util.Objects;
import java.util.Optional;

/**
 * Gives older code a timer that a higher version has set, and fails the event if that code does not
 * expect it. It would take the timer for another event, or use up its turn by ignoring it.
 *
 * <p>The code runs the timer's source event again, with its output discarded. It expects the timer
 * if it sets one of that name, or as many as the higher version did, since names can be random. It
 * runs on the entries that the higher version read, but these can be missing or incomplete. So if
 * it sets none, it only has to ask whether the event is a timer, and if it sets others, it has to
 * treat this name unlike an unknown one.
 *
 * <p>A timer of unknown origin can be the code's own. So the code may also recognize it by its
 * type, and a rebuild omits it only if that leaves the same state.
 */
record NewerTimerRun(Processor processor, HostEvent event, HostState state) {
  private static final String UNKNOWN_NAME = "surety.unknown";

  /**
   * Returns false if the timer is replayed and unexpected, so that its output must be discarded.
   */
  boolean processTimer(EventContext context) throws Exception {
    Timer timer = event.timer().orElseThrow();
    NewerTimer origin = event.delivered().getNewerTimer();
    if (origin.getOriginUnknown()) {
      return processTimerOfUnknownOrigin(timer, origin.getReplayed(), context);
    }
    // The current state includes the source event, so the code may take that for a duplicate.
    List<HostState> states =
        List.of(SourceStates.decodeState(origin.getSourceState()), state, new HostState(List.of()));
    List<List<String>> nameLists =
        origin.hasSource() ? states.stream().map(this::listTimerNames).toList() : List.of();
    boolean setsNoTimer = nameLists.stream().allMatch(List::isEmpty);
    if (nameLists.stream()
            .anyMatch(
                names -> names.contains(timer.name()) || names.size() >= origin.getTimerCount())
        || (!setsNoTimer && states.stream().anyMatch(each -> recognizesName(timer, each)))) {
      processor.process(event, context);
      return true;
    }
    var observed = new ObservedEvent(event, timer);
    try {
      if (setsNoTimer) {
        processor.process(observed, context);
      }
    } catch (RuntimeException e) { // Such as a failure to read the timer's data as an event's.
      if (observed.timerRead || !origin.getReplayed()) {
        throw e;
      }
    }
    if (!observed.timerRead && !origin.getReplayed()) {
      throw new IllegalStateException(
          ("timer \"%s\": a higher version or a newer build has set it, and nothing shows that this"
                  + " code expects it. Deploy that again, give this code a version above it, or skip"
                  + " the event")
              .formatted(timer.name()));
    }
    return observed.timerRead;
  }

  private boolean processTimerOfUnknownOrigin(Timer timer, boolean isReplayed, EventContext context)
      throws Exception {
    var observed = new ObservedEvent(event, timer);
    processor.process(observed, context);
    if (observed.timerRead
        || differsInOutputs(new ObservedEvent(event, timer, UNKNOWN_NAME), state)) {
      return true;
    }
    if (isReplayed && context.getStateChanges().isEmpty()) {
      return false;
    }
    throw new IllegalStateException(
        ("timer \"%s\": it was set before the upgrade, possibly by a higher version, and this code"
                + " treats it like any event. If it is this code's own, give the code a version above"
                + " the rolled-back one. Otherwise deploy that again, or skip the event")
            .formatted(timer.name()));
  }

  private List<String> listTimerNames(HostState initialState) {
    var source = new HostEvent(event.stream(), event.delivered().getNewerTimer().getSource());
    return probeEvent(source, initialState)
        .map(EventContext::buildOutput)
        .map(EventOutput::getTimerChangesList)
        .orElse(List.of())
        .stream()
        .filter(TimerChange::hasDueAtMs)
        .map(TimerChange::getName)
        .toList();
  }

  private boolean recognizesName(Timer timer, HostState initialState) {
    var unknown = new Timer(UNKNOWN_NAME, timer.dueAt(), timer.data());
    return differsInOutputs(new ObservedEvent(event, unknown), initialState);
  }

  /** Whether the timer succeeds, and {@code variant} fails or has other numbers of outputs. */
  private boolean differsInOutputs(Event variant, HostState initialState) {
    Optional<List<Integer>> counts =
        probeEvent(event, initialState).map(NewerTimerRun::countOutputs);
    return counts.isPresent()
        && !counts.equals(probeEvent(variant, initialState).map(NewerTimerRun::countOutputs));
  }

  /** Contents are not compared, because they can be random, or contain the timer's name. */
  private static List<Integer> countOutputs(EventContext context) {
    EventOutput output =
        Objects.requireNonNullElse(context.buildOutput(), EventOutput.getDefaultInstance());
    return List.of(
        context.getStateChanges().size(),
        output.getObligationsCount(),
        output.getCancelledSupersedeKeysCount(),
        output.getEmittedEventsCount(),
        output.getTimerChangesCount());
  }

  /** Runs {@code input} without consequences. The result is empty if the processor throws. */
  private Optional<EventContext> probeEvent(Event input, HostState initialState) {
    var context =
        new EventContext(
            initialState, input.offset(), /* rebuilding= */ false, /* rolledBackRevision= */ null);
    try {
      processor.process(input, context);
      return Optional.of(context);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (Exception e) { // A probe is not the event's turn, so it cannot fail the event.
      return Optional.empty();
    } finally {
      context.close();
    }
  }

  /** Records whether the processor has called {@link #timer}. */
  private static final class ObservedEvent implements Event {
    private final HostEvent event;
    private final Timer timer;
    private final String type;
    volatile boolean timerRead;

    ObservedEvent(HostEvent event, Timer timer) {
      this(event, timer, event.type());
    }

    ObservedEvent(HostEvent event, Timer timer, String type) {
      this.type = type;
      this.timer = timer;
      this.event = event;
    }

    @Override
    public Optional<Timer> timer() {
      timerRead = true;
      return Optional.of(timer);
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
      return type;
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
