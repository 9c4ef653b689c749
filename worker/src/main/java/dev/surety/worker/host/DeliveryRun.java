package dev.surety.worker.host;

import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.StateEntry;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Collection;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The execution of one delivery, event by event. One thread calls {@link #processNextEvent} and
 * {@link #finish}. Another may call {@link #abandon} at any time. Exactly one of them gets the
 * result.
 */
public final class DeliveryRun {
  private record EventResult(Map<String, StateEntry> changes, @Nullable EventOutput output) {}

  private final Delivery delivery;
  private final LoadedProcessor loaded;
  private final @Nullable HostState state;
  private final OutputMeter meter;
  private final Consumer<DeliveryResult> onFinished;
  private final DeliveryResult.Builder result;
  private Map<String, StateEntry> changes = Map.of();

  /** Of the call that is running. */
  private @Nullable StateTransaction context;

  private @Nullable Throwable failure;
  private long outputBytes;
  private int outputCount;
  private boolean stopped;
  private boolean resultTaken;

  /**
   * @param state null if it is neither included nor cached
   */
  DeliveryRun(
      Delivery delivery,
      LoadedProcessor loaded,
      @Nullable HostState state,
      OutputMeter meter,
      Consumer<DeliveryResult> onFinished) {
    this.meter = meter;
    this.delivery = delivery;
    this.loaded = loaded;
    this.state = state;
    this.onFinished = onFinished;
    result =
        DeliveryResult.newBuilder()
            .setPartition(delivery.getPartition())
            .setEpoch(delivery.getEpoch())
            .setStateNeeded(state == null);
  }

  /** Processes one event if the run can continue, and returns whether it can do so again. */
  public boolean processNextEvent() {
    DeliveredEvent event;
    StateTransaction firstContext;
    HostState hostState = state;
    synchronized (this) {
      if (hostState == null || !hasNextEvent()) {
        return false;
      }
      event = delivery.getEvents(result.getProcessedCount());
      firstContext =
          delivery.hasMigrateFromStateVersion() && result.getProcessedCount() == 0
              ? new StateMigration(loaded, hostState, delivery)
              : createEventContext(hostState, event);
      setContext(firstContext);
    }
    EventResult eventResult;
    long eventBytes;
    try {
      eventResult =
          firstContext instanceof StateMigration migration
              ? migrateAndProcessEvent(migration, hostState, event)
              : processEvent((EventContext) firstContext, event);
      eventBytes = validateOutput(hostState, eventResult.changes.values(), eventResult.output);
    } catch (Throwable e) { // Errors such as StackOverflowError belong to the event too.
      recordFailure(e);
      return false;
    }
    return acceptOutput(hostState, eventResult.changes, eventResult.output, eventBytes);
  }

  /** Returns what the failed event threw, or null. */
  public synchronized @Nullable Throwable getFailure() {
    return failure;
  }

  /** Returns the result of the events so far, or null if the run was abandoned. */
  public synchronized @Nullable DeliveryResult finish() {
    if (resultTaken) {
      return null;
    }
    if (failure != null) {
      setError(describeFailure(failure));
    }
    DeliveryResult finished = takeResult();
    onFinished.accept(finished);
    return finished;
  }

  /**
   * Fails the current event with {@code error}, and discards whatever it does later. Returns the
   * result, or null if no event is running.
   */
  public synchronized @Nullable DeliveryResult abandon(String error) {
    if (resultTaken || context == null) {
      return null;
    }
    context.close();
    setError(error);
    return takeResult();
  }

  private EventContext createEventContext(HostState hostState, DeliveredEvent event) {
    boolean isFirstRun = event.getOffset() >= delivery.getRebuildUntilOffset();
    boolean rebuilding = event.getImported() || (!isFirstRun && !event.getRerun());
    return new EventContext(
        loaded, hostState, event.getOffset(), rebuilding, event.getImported() && isFirstRun);
  }

  private EventResult processEvent(EventContext eventContext, DeliveredEvent event)
      throws Exception {
    try {
      loaded.processor().process(new HostEvent(delivery.getStream(), event), eventContext);
      return new EventResult(eventContext.finishChanges(), eventContext.buildOutput());
    } finally {
      eventContext.close();
    }
  }

  /** The event runs on a copy of the state, so that its failure discards the migration too. */
  private EventResult migrateAndProcessEvent(
      StateMigration migration, HostState hostState, DeliveredEvent event) throws Exception {
    Map<String, StateEntry> allChanges;
    try {
      loaded.processor().migrateState(migration);
      allChanges = migration.finishChanges();
    } finally {
      migration.close();
    }
    EventContext eventContext =
        createEventContext(hostState.copyWithChanges(allChanges.values()), event);
    synchronized (this) {
      if (resultTaken) {
        throw new IllegalStateException("migrateState: returned after its event had timed out");
      }
      setContext(eventContext);
    }
    EventResult eventResult = processEvent(eventContext, event);
    allChanges.putAll(eventResult.changes);
    return new EventResult(allChanges, eventResult.output);
  }

  private void setContext(StateTransaction next) {
    if (context != null && context.isRefused()) {
      throw new IllegalStateException("migrateState: the worker has no memory for its changes");
    }
    next.setMeter(meter);
    context = next;
  }

  /** Ends the call. Returns false, and stops before its event, if the meter has refused it. */
  private boolean finishCall() {
    boolean isRefused = context != null && context.isRefused();
    context = null;
    if (isRefused) {
      stopped = true;
      result.setDeclined(result.getProcessedCount() == 0 && !resultTaken);
    }
    return !isRefused;
  }

  private boolean hasNextEvent() {
    return !stopped && result.getProcessedCount() < delivery.getEventsCount();
  }

  private synchronized void recordFailure(Throwable cause) {
    if (finishCall()) {
      failure = cause;
      stopped = true;
    }
  }

  private synchronized boolean acceptOutput(
      HostState hostState,
      Map<String, StateEntry> eventChanges,
      @Nullable EventOutput output,
      long eventBytes) {
    if (!finishCall()) {
      return false;
    }
    outputBytes += eventBytes;
    // An event that does not fit into this result runs again, as the first of the next delivery.
    stopped |= outputBytes > Limits.MAX_BATCH_BYTES;
    if (stopped) {
      return false;
    }
    hostState.applyChanges(eventChanges.values());
    if (changes.isEmpty()) {
      changes = eventChanges; // A copy of a million entries takes 50 MB.
    } else {
      changes.putAll(eventChanges);
    }
    if (output != null) {
      result.addOutputs(output);
      // A node parses a whole result, and applies it in one task.
      outputCount += InputValidator.countOutputs(output);
      stopped = outputCount >= Limits.MAX_OUTPUT_COUNT;
    }
    result.setProcessedCount(result.getProcessedCount() + 1);
    return hasNextEvent();
  }

  private DeliveryResult takeResult() {
    stopped = true;
    resultTaken = true;
    return result.addAllStateChanges(changes.values()).build();
  }

  private void setError(String error) {
    result.setError(InputValidator.truncateMessage(error, Limits.MAX_MESSAGE_LENGTH));
  }

  /** Throws if one event's output exceeds a limit. Otherwise returns its size. */
  private static long validateOutput(
      HostState state, Collection<StateEntry> changes, @Nullable EventOutput output) {
    long byteCount = 0;
    for (StateEntry change : changes) {
      InputValidator.validateStateChange(change);
      byteCount += change.getSerializedSize();
    }
    if (output != null) {
      InputValidator.validateOutput(output);
      byteCount += output.getSerializedSize();
    }
    checkSize("output of one event", byteCount, Limits.MAX_BATCH_BYTES);
    checkSize("state", state.getByteCountAfter(changes), Limits.MAX_STATE_BYTES);
    return byteCount;
  }

  private static void checkSize(String field, long byteCount, long maxBytes) {
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(
          field + ": the limit is " + maxBytes + " bytes, actual " + byteCount);
    }
  }

  private static String describeFailure(Throwable failure) {
    try {
      var text = new StringWriter();
      failure.printStackTrace(new PrintWriter(text));
      return text.getBuffer().isEmpty() ? failure.getClass().getName() : text.toString();
    } catch (RuntimeException | VirtualMachineError e) { // getMessage is user code too.
      return failure.getClass().getName();
    }
  }
}
