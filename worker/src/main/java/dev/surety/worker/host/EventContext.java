package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.CodeRevision;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.RoundedTime;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import dev.surety.sdk.Json;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the output of one event. It never changes the host's state. */
final class EventContext implements ProcessorContext {
  private final HostState state;
  private final long offset;
  private final boolean rebuilding;
  private final Map<String, StateEntry> changes = new LinkedHashMap<>(4);
  private final @Nullable UnknownFields unknownFields;
  private final Set<String> readNames = new LinkedHashSet<>(4);
  private boolean hasListedKeys;
  private EventOutput.@Nullable Builder output;
  private volatile boolean closed;

  /**
   * @param rolledBackRevision the running code, or null unless newer code may have written {@code
   *     state}
   */
  EventContext(
      HostState state, long offset, boolean rebuilding, @Nullable CodeRevision rolledBackRevision) {
    unknownFields = rolledBackRevision == null ? null : new UnknownFields(rolledBackRevision);
    this.state = state;
    this.offset = offset;
    this.rebuilding = rebuilding;
  }

  /** Makes every later call by the processor throw. Any thread may call this. */
  void close() {
    closed = true;
  }

  /** Forgets the state changes and the other output. */
  void discardOutput() {
    changes.clear();
    output = null;
  }

  /** Adds a higher version's fields to the state changes, or throws if that could be wrong. */
  void keepUnknownFields() {
    if (unknownFields == null) {
      return;
    }
    for (StateEntry change : List.copyOf(changes.values())) {
      String name = change.getKey();
      changeState(
          name, unknownFields.mergeValue(name, state.findEntry(name), change.getValueJson()));
    }
    unknownFields.checkRemovedObjects();
  }

  /** By key. Once the context is closed, the caller may keep and change the map. */
  Map<String, StateEntry> getStateChanges() {
    return changes;
  }

  @Nullable EventOutput buildOutput() {
    if (output == null || rebuilding) {
      return null;
    }
    if (output.getTimerChangesCount() > 0) {
      SourceStates.addToTimers(output, state, hasListedKeys ? state.getKeys() : readNames);
    }
    return output.setIgnoresState(!hasListedKeys && readNames.isEmpty()).build();
  }

  @Override
  public <T> Optional<T> get(StateKey<T> key) {
    checkOpen();
    if (unknownFields != null) {
      unknownFields.recordGet(key);
    }
    readNames.add(key.name());
    StateEntry change = changes.get(key.name());
    ByteString value = change != null ? change.getValueJson() : getCommittedValue(key.name());
    return value.isEmpty() ? Optional.empty() : Optional.of(key.decodeValue(value.toByteArray()));
  }

  @Override
  public <T> void set(StateKey<T> key, T value) {
    Objects.requireNonNull(value, "state value: must not be null. Call remove to delete a key");
    changeState(key.name(), UnsafeByteOperations.unsafeWrap(key.encodeValue(value)));
    if (unknownFields != null) {
      unknownFields.recordSet(key);
    }
  }

  @Override
  public void remove(StateKey<?> key) {
    changeState(key.name(), ByteString.EMPTY);
    if (unknownFields != null) {
      unknownFields.recordRemove(key);
    }
  }

  @Override
  public SortedSet<String> getStateKeyNames() {
    checkOpen();
    hasListedKeys = true;
    SortedSet<String> names = new TreeSet<>(state.getKeys());
    for (StateEntry change : changes.values()) {
      if (change.getValueJson().isEmpty()) {
        names.remove(change.getKey());
      } else {
        names.add(change.getKey());
      }
    }
    return names;
  }

  @Override
  public void recordObligation(Obligation obligation) {
    ObligationRequest.Builder request =
        ObligationRequest.newBuilder()
            .setProvider(obligation.provider())
            .setTarget(obligation.target())
            .setPayloadJson(
                UnsafeByteOperations.unsafeWrap(Json.encode("payload", obligation.payload())))
            .setAccount(obligation.account())
            .setNeverExpires(obligation.neverExpires())
            .setSupersedeKey(obligation.supersedeKey())
            .setTag(obligation.tag())
            .setWhenOverdueInDoubt(
                switch (obligation.overduePolicy()) {
                  case PROVIDER_DEFAULT -> OverduePolicy.OVERDUE_POLICY_UNSPECIFIED;
                  case FINISH -> OverduePolicy.OVERDUE_POLICY_FINISH;
                  case WAIT -> OverduePolicy.OVERDUE_POLICY_WAIT;
                });
    obligation.ttl().ifPresent(ttl -> request.setTtlMs(RoundedTime.roundUp(ttl).timeMs()));
    obligation
        .notBefore()
        .map(RoundedTime::roundUp)
        .ifPresent(
            time ->
                request.setNotBeforeMs(time.timeMs()).setNotBeforeRoundingNs(time.roundingNs()));
    getOutput().addObligations(request);
  }

  @Override
  public void cancelObligation(String supersedeKey) {
    EventOutput.Builder builder = getOutput().addCancelledSupersedeKeys(supersedeKey);
    // A node applies cancellations before obligations, so it would not cancel these.
    for (int index = builder.getObligationsCount() - 1; index >= 0; index--) {
      if (builder.getObligations(index).getSupersedeKey().equals(supersedeKey)) {
        builder.removeObligations(index);
      }
    }
  }

  @Override
  public void emitEvent(String type, Object data) {
    getOutput()
        .addEmittedEvents(Event.newBuilder().setType(type).setData(encodeData("event data", data)));
  }

  @Override
  public void setTimer(String name, Instant dueAt) {
    getOutput().addTimerChanges(createTimer(name, dueAt));
  }

  @Override
  public void setTimer(String name, Instant dueAt, Object data) {
    getOutput()
        .addTimerChanges(createTimer(name, dueAt).setDataJson(encodeData("timer data", data)));
  }

  @Override
  public void cancelTimer(String name) {
    getOutput().addTimerChanges(TimerChange.newBuilder().setName(name));
  }

  @Override
  public boolean isRebuilding() {
    return rebuilding;
  }

  private void changeState(String name, ByteString value) {
    checkOpen();
    if (value.equals(getCommittedValue(name))) {
      changes.remove(name);
    } else {
      changes.put(name, StateEntry.newBuilder().setKey(name).setValueJson(value).build());
    }
  }

  private ByteString getCommittedValue(String name) {
    StateEntry entry = state.findEntry(name);
    return entry == null ? ByteString.EMPTY : entry.getValueJson();
  }

  private EventOutput.Builder getOutput() {
    checkOpen();
    if (output == null) {
      output = EventOutput.newBuilder().setSourceOffset(offset);
    }
    return output;
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException(
          "context: used after the event at offset " + offset + " ended or timed out");
    }
  }

  private static TimerChange.Builder createTimer(String name, Instant dueAt) {
    RoundedTime time = RoundedTime.roundUp(dueAt);
    return TimerChange.newBuilder()
        .setName(name)
        .setDueAtMs(time.timeMs())
        .setDueAtRoundingNs(time.roundingNs());
  }

  private static ByteString encodeData(String description, Object value) {
    return UnsafeByteOperations.unsafeWrap(Json.encodeData(description, value));
  }
}
