package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.OverduePolicy;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RoundedTime;
import dev.surety.protocol.SentEvents;
import dev.surety.protocol.TimerChange;
import dev.surety.sdk.Json;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.ProcessorContext;
import dev.surety.worker.fields.UnknownFields;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Collects the output of one event. */
final class EventContext extends StateTransaction implements ProcessorContext {
  private final LoadedProcessor loaded;
  private final boolean rebuilding;

  /** The node sets or lists the timers of an imported event. */
  private final boolean reportsTimers;

  private EventOutput.@Nullable Builder output;

  EventContext(
      LoadedProcessor loaded,
      HostState state,
      long offset,
      boolean rebuilding,
      boolean reportsTimers) {
    super(
        state,
        new UnknownFields(loaded.definition(), loaded.fieldOptions(), /* isMigration= */ false),
        offset);
    this.loaded = loaded;
    this.rebuilding = rebuilding;
    this.reportsTimers = reportsTimers;
  }

  @Nullable EventOutput buildOutput() {
    if (output != null && reportsTimers && output.getTimerChangesCount() > 0) {
      return EventOutput.newBuilder()
          .setSourceOffset(offset)
          .addAllTimerChanges(output.getTimerChangesList())
          .build();
    }
    return output == null || rebuilding ? null : output.setIgnoresState(!hasReadState()).build();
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
            .setOperation(obligation.operation())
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
    countBytes(request.getPayloadJson().size());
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
  public void sendEvent(String stream, String type, Object data) {
    getOutput()
        .addObligations(
            ObligationRequest.newBuilder()
                .setProvider(SentEvents.PROVIDER_NAME)
                .setTarget(stream)
                .setOperation(type)
                .setPayloadJson(encodeData("event data", data)));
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

  private EventOutput.Builder getOutput() {
    checkOpen();
    countBytes(HeapSizes.ITEM_BYTES);
    if (output == null) {
      output = EventOutput.newBuilder().setSourceOffset(offset);
    }
    return output;
  }

  private TimerChange.Builder createTimer(String name, Instant dueAt) {
    ProcessorDefinition definition = loaded.definition();
    if ((loaded.requiresTimerNames() || definition.getTimerNamesCount() > 0)
        && !Declarations.declaresTimer(definition, name)) {
      throw new IllegalArgumentException(
          ("timer name: expected one of @ProcessorSpec(timerNames), which is %s, actual \"%s\"."
                  + " Declare it there, or the timer parks its stream after the next deploy")
              .formatted(definition.getTimerNamesList(), name));
    }
    RoundedTime time = RoundedTime.roundUp(dueAt);
    return TimerChange.newBuilder()
        .setName(name)
        .setDueAtMs(time.timeMs())
        .setDueAtRoundingNs(time.roundingNs());
  }

  private ByteString encodeData(String description, Object value) {
    byte[] data = Json.encodeData(description, value);
    countBytes(data.length);
    return UnsafeByteOperations.unsafeWrap(data);
  }
}
