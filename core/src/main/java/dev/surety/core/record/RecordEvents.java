package dev.surety.core.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Event;
import dev.surety.protocol.NoteKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationNote;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.RoundedTime;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerFired;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.time.Instant;

/** Presents stream records as CloudEvents, for readers and processors alike. */
public final class RecordEvents {
  /** The source of the runtime's own records. */
  public static final String RUNTIME_SOURCE = "surety.runtime";

  /** The source of the events that processors emit. */
  public static final String PROCESSOR_SOURCE = "surety.processor";

  private static final JsonFactory JSON = new JsonFactory();

  private RecordEvents() {}

  public static Event toEvent(String stream, long offset, StreamRecord record) {
    if (record.hasEvent()) {
      return record.getEvent();
    }
    ByteString.Output data = ByteString.newOutput(512);
    try (JsonGenerator json = JSON.createGenerator(data)) {
      json.writeStartObject();
      writeData(json, stream, offset, record);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return TraceContexts.addAttributes(Event.newBuilder(), record.getTrace())
        .setId(getId(stream, offset, record))
        .setSource(RUNTIME_SOURCE)
        .setType(getType(record))
        .setData(data.toByteString())
        .build();
  }

  public static String getType(StreamRecord record) {
    return switch (record.getBodyCase()) {
      case EVENT -> record.getEvent().getType();
      case OBLIGATION_RECORDED -> "surety.obligation.recorded";
      case OBLIGATION_SETTLED -> "surety.obligation.settled";
      case OBLIGATION_NOTE -> "surety.obligation.note";
      case TIMER_FIRED -> "surety.timer.fired";
      case PROCESSOR_PARKED -> "surety.processor.parked";
      case OPERATOR_ACTION -> "surety.operator.action";
      case BODY_NOT_SET -> throw new IllegalArgumentException("record: expected a body");
    };
  }

  /** Returns the time that a processor sees. An imported event has that of its time attribute. */
  public static long getTimeMs(StreamRecord record) {
    String time =
        record.getImported()
            ? EncodedAttributes.decodeEvent(record.getEvent()).getAttributesMap().get("time")
            : null;
    if (time != null) {
      try {
        return Instant.parse(time).toEpochMilli();
      } catch (DateTimeException e) {
        return record.getTimeMs(); // RFC 3339 allows zone offsets and digits that Instant does not.
      }
    }
    return record.hasOriginTimeMs() ? record.getOriginTimeMs() : record.getTimeMs();
  }

  /**
   * Returns what a repeat of {@code event} must share with it, apart from the data. Each retry may
   * belong to another trace.
   */
  public static Event getEnvelope(Event event) {
    return EncodedAttributes.decodeEvent(event).toBuilder()
        .clearData()
        .removeAttributes("traceparent")
        .removeAttributes("tracestate")
        .build();
  }

  public static String getSource(StreamRecord record) {
    return record.hasEvent() ? record.getEvent().getSource() : RUNTIME_SOURCE;
  }

  /**
   * Idempotency keys derive from this id. It avoids the offset where it can, because a forced
   * recovery can give an offset to another record.
   */
  public static String getId(String stream, long offset, StreamRecord record) {
    return switch (record.getBodyCase()) {
      case EVENT -> record.getEvent().getId();
      case OBLIGATION_RECORDED ->
          "recorded-"
              + record.getObligationRecorded().getIdempotencyKey()
              + formatKeyReuse(record.getObligationRecorded().getKeyReuseCount());
      case OBLIGATION_SETTLED ->
          "settled-"
              + record.getObligationSettled().getIdempotencyKey()
              + formatKeyReuse(record.getObligationSettled().getKeyReuseCount());
      case TIMER_FIRED -> "timer-" + record.getTimerFired().getEventId();
      case OBLIGATION_NOTE -> new ObligationId(stream, offset) + "." + formatNoteSuffix(record);
      case PROCESSOR_PARKED, OPERATOR_ACTION, BODY_NOT_SET ->
          new ObligationId(stream, offset) + "." + record.getRecoveryCount();
    };
  }

  /** Two restores of one backup have the same recovery count, and can use the same offset. */
  private static String formatNoteSuffix(StreamRecord record) {
    ObligationNote note = record.getObligationNote();
    return note.hasRecordedRecoveryCount()
        ? note.getRecordedRecoveryCount()
            + "-"
            + note.getIdempotencyKey()
            + "-"
            + note.getFinding().getKindValue()
        : Integer.toString(record.getRecoveryCount());
  }

  private static String formatKeyReuse(int keyReuseCount) {
    return keyReuseCount == 0 ? "" : "." + keyReuseCount;
  }

  private static void writeData(JsonGenerator json, String stream, long offset, StreamRecord record)
      throws IOException {
    switch (record.getBodyCase()) {
      case OBLIGATION_RECORDED ->
          writeRecorded(json, stream, offset, record.getObligationRecorded());
      case OBLIGATION_SETTLED -> writeSettled(json, stream, record.getObligationSettled());
      case OBLIGATION_NOTE -> writeNote(json, stream, record.getObligationNote());
      case TIMER_FIRED -> writeTimer(json, record.getTimerFired());
      case PROCESSOR_PARKED -> {
        json.writeStringField("processor", record.getProcessorParked().getProcessorId());
        json.writeNumberField("event_offset", record.getProcessorParked().getEventOffset());
        json.writeStringField("error", record.getProcessorParked().getError());
      }
      case OPERATOR_ACTION -> writeAction(json, stream, record.getOperatorAction());
      case EVENT, BODY_NOT_SET ->
          throw new IllegalArgumentException("record: unexpected body " + record.getBodyCase());
    }
  }

  private static void writeRecorded(
      JsonGenerator json, String stream, long offset, ObligationRecorded recorded)
      throws IOException {
    ObligationRequest request = recorded.getRequest();
    writeId(json, "obligation_id", stream, offset);
    json.writeStringField("idempotency_key", recorded.getIdempotencyKey());
    json.writeNumberField("source_offset", recorded.getSourceOffset());
    writeUnlessEmpty(json, "source_event_id", recorded.getSourceEventId());
    json.writeStringField("processor", recorded.getProcessorId());
    writeOrigin(json, recorded);
    json.writeStringField("provider", request.getProvider());
    json.writeStringField("target", request.getTarget());
    StoredJson.writeField(json, "payload", request.getPayloadJson());
    if (recorded.hasExpiresAtMs()) {
      writeTime(json, "expires_at", recorded.getExpiresAtMs());
    } else {
      json.writeNullField("expires_at");
    }
    if (request.getNotBeforeMs() != 0) {
      json.writeStringField("not_before", RoundedTime.getNotBefore(request).toString());
    }
    writeUnlessEmpty(json, "account", request.getAccount());
    writeUnlessEmpty(json, "operation", request.getOperation());
    writeUnlessEmpty(json, "supersede_key", request.getSupersedeKey());
    writeUnlessEmpty(json, "tag", request.getTag());
    if (recorded.hasResubmittedFromOffset()) {
      writeId(json, "resubmitted_from", stream, recorded.getResubmittedFromOffset());
    }
  }

  /** Writes which code and which run recorded the obligation into the current object. */
  public static void writeOrigin(JsonGenerator json, ObligationRecorded recorded)
      throws IOException {
    if (recorded.hasProcessorVersion()) {
      json.writeNumberField("processor_version", recorded.getProcessorVersion());
    }
    if (recorded.getRerun()) {
      json.writeBooleanField("rerun", true);
    }
  }

  private static void writeSettled(JsonGenerator json, String stream, ObligationSettled settled)
      throws IOException {
    writeId(json, "obligation_id", stream, settled.getObligationOffset());
    writeOutcome(json, settled.getOutcome());
    json.writeStringField("idempotency_key", settled.getIdempotencyKey());
    json.writeStringField("processor", settled.getProcessorId());
    json.writeStringField("provider", settled.getProvider());
    json.writeStringField("target", settled.getTarget());
    writeUnlessEmpty(json, "tag", settled.getTag());
    if (settled.hasSourceOffset()) {
      writeSource(json, settled.getSourceOffset(), settled.getSourceEventId());
    }
    writeUnlessEmpty(json, "operation", settled.getOperation());
  }

  private static void writeNote(JsonGenerator json, String stream, ObligationNote note)
      throws IOException {
    writeId(json, "obligation_id", stream, note.getObligationOffset());
    writeOutcome(json, note.getFinding());
    if (note.getKind() == NoteKind.NOTE_KIND_UNSPECIFIED) {
      return;
    }
    json.writeStringField("kind", WireNames.getName(note.getKind()));
    json.writeStringField("idempotency_key", note.getIdempotencyKey());
    json.writeStringField("processor", note.getProcessorId());
    json.writeStringField("provider", note.getProvider());
    json.writeStringField("target", note.getTarget());
    writeUnlessEmpty(json, "tag", note.getTag());
    if (note.hasSourceOffset()) {
      writeSource(json, note.getSourceOffset(), note.getSourceEventId());
    }
    writeUnlessEmpty(json, "operation", note.getOperation());
    if (note.hasResubmittedAsOffset()) {
      writeId(json, "resubmitted_as", stream, note.getResubmittedAsOffset());
    }
  }

  /** Writes the fields of {@code outcome} into the current object. */
  public static void writeOutcome(JsonGenerator json, Outcome outcome) throws IOException {
    json.writeStringField("outcome", WireNames.getName(outcome.getKind()));
    switch (outcome.getKind()) {
      case OUTCOME_KIND_FULFILLED -> {
        writeResult(json, outcome);
        json.writeBooleanField("late", outcome.getLate());
      }
      case OUTCOME_KIND_EXPIRED ->
          json.writeStringField("cause", WireNames.getName(outcome.getCause()));
      case OUTCOME_KIND_FAILED ->
          json.writeStringField("reason", WireNames.getName(outcome.getCause()));
      case OUTCOME_KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("outcome: unexpected kind " + outcome.getKind());
    }
    writeUnlessEmpty(json, "code", outcome.getCode());
    writeUnlessEmpty(json, "message", outcome.getMessage());
    writeUnlessEmpty(json, "operator", outcome.getOperator());
  }

  private static void writeSource(JsonGenerator json, long offset, String eventId)
      throws IOException {
    json.writeNumberField("source_offset", offset);
    writeUnlessEmpty(json, "source_event_id", eventId);
  }

  private static void writeResult(JsonGenerator json, Outcome outcome) throws IOException {
    if (!outcome.getResultAbridged()) {
      StoredJson.writeField(json, "result", outcome.getResultJson());
      return;
    }
    json.writeBooleanField("result_abridged", true);
    StoredJson.writeField(
        json,
        "abridged_result",
        outcome.getResultJson().isEmpty()
            ? ByteString.copyFromUtf8("{}")
            : outcome.getResultJson());
  }

  private static void writeTimer(JsonGenerator json, TimerFired timer) throws IOException {
    json.writeStringField("processor", timer.getProcessorId());
    json.writeStringField("name", timer.getName());
    StoredJson.writeField(json, "data", timer.getDataJson());
    var dueAt = new RoundedTime(timer.getDueAtMs(), timer.getDueAtRoundingNs());
    json.writeStringField("due_at", dueAt.toInstant().toString());
  }

  private static void writeAction(JsonGenerator json, String stream, OperatorAction action)
      throws IOException {
    json.writeStringField("action", action.getAction());
    json.writeStringField("operator", action.getOperator());
    writeUnlessEmpty(json, "comment", action.getComment());
    if (action.hasObligationOffset()) {
      writeId(json, "obligation_id", stream, action.getObligationOffset());
    }
    writeUnlessEmpty(json, "processor", action.getProcessorId());
    writeUnlessEmpty(json, "timer", action.getTimerName());
    if (action.hasEventOffset()) {
      json.writeNumberField("event_offset", action.getEventOffset());
    }
    writeUnlessEmpty(json, "override", String.join(",", action.getOverridesList()));
  }

  private static void writeId(JsonGenerator json, String field, String stream, long offset)
      throws IOException {
    json.writeStringField(field, new ObligationId(stream, offset).toString());
  }

  private static void writeTime(JsonGenerator json, String field, long timeMs) throws IOException {
    json.writeStringField(field, Instant.ofEpochMilli(timeMs).toString());
  }

  private static void writeUnlessEmpty(JsonGenerator json, String field, String value)
      throws IOException {
    if (!value.isEmpty()) {
      json.writeStringField(field, value);
    }
  }
}
