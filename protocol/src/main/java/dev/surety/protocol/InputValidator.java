package dev.surety.protocol;

import com.google.protobuf.ByteString;
import java.util.Map;

/** Checks input against {@link Limits}. Each method throws {@link InvalidInputException}. */
public final class InputValidator {
  /** The last millisecond of the year 9999, which is the latest time that RFC 3339 can express. */
  public static final long MAX_TIME_MS = 253_402_300_799_999L;

  private InputValidator() {}

  public static void validateAppend(String stream, AppendRequest request) {
    validateName("stream", stream);
    int eventCount = request.getEventsCount();
    if (eventCount == 0) {
      throw new InvalidInputException("events: expected at least one event, actual 0");
    }
    checkMaximum("events", eventCount, Limits.MAX_BATCH_EVENT_COUNT, "events");
    if (request.getExpectedOffset() < 0) {
      throw new InvalidInputException("expected_offset: must not be negative");
    }
    for (int index = 0; index < eventCount; index++) {
      try {
        Event event = request.getEvents(index);
        validateName("id", event.getId());
        validateOptionalName("source", event.getSource());
        checkNotReserved("source", event.getSource());
        validateContent(event);
      } catch (InvalidInputException e) {
        throw eventCount == 1
            ? e
            : new InvalidInputException(e.getCode(), "events[" + index + "]." + e.getMessage());
      }
    }
  }

  /** Returns what counts against {@link Limits#MAX_OUTPUT_COUNT}. */
  public static int countOutputs(EventOutput output) {
    return output.getObligationsCount()
        + output.getEmittedEventsCount()
        + output.getTimerChangesCount()
        + output.getCancelledSupersedeKeysCount();
  }

  public static void validateOutput(EventOutput output) {
    checkMaximum("output of one event", countOutputs(output), Limits.MAX_OUTPUT_COUNT, "items");
    for (String key : output.getCancelledSupersedeKeysList()) {
      validateName("supersede_key", key);
    }
    for (ObligationRequest obligation : output.getObligationsList()) {
      validateObligation(obligation);
    }
    for (Event event : output.getEmittedEventsList()) {
      validateContent(event);
    }
    for (TimerChange timer : output.getTimerChangesList()) {
      validateName("timer name", timer.getName());
      checkTime("timer due_at_ms", timer.getDueAtMs());
      checkRounding("timer due_at_rounding_ns", timer.getDueAtRoundingNs());
      checkData("timer data", timer.getDataJson());
    }
  }

  /** Must precede the encoding of {@code attributes}, which no other method inspects. */
  public static void validateAttributes(Map<String, String> attributes) {
    long byteCount = 0;
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      if (attribute.getKey().equals(Traceparent.NAME)
          || attribute.getKey().equals(Traceparent.STATE_NAME)) {
        continue; // A proxy or a node can add these. The parser has bounded them.
      }
      byteCount += countUtf8Bytes("attribute name", attribute.getKey());
      byteCount += countUtf8Bytes("attribute value", attribute.getValue());
    }
    checkMaximum("attributes", byteCount, Limits.MAX_ATTRIBUTE_BYTES, "bytes");
  }

  public static void validateStateChange(StateEntry change) {
    validateName("state key", change.getKey());
    checkData("state value", change.getValueJson());
  }

  /** Requires Unicode text of 1 to {@link Limits#MAX_NAME_BYTES} bytes. */
  public static void validateName(String field, String value) {
    if (value.isEmpty()) {
      throw new InvalidInputException(field + ": is required and must not be empty");
    }
    validateOptionalName(field, value);
  }

  /** Returns {@code message} cut to at most {@code maxLength} characters, between code points. */
  public static String truncateMessage(String message, int maxLength) {
    if (message.length() <= maxLength) {
      return message;
    }
    boolean splitsPair = Character.isHighSurrogate(message.charAt(maxLength - 1));
    return message.substring(0, splitsPair ? maxLength - 1 : maxLength);
  }

  private static void validateObligation(ObligationRequest obligation) {
    if (SentEvents.isProvider(obligation.getProvider())) {
      validateSentEvent(obligation);
    }
    validateName("provider", obligation.getProvider());
    validateName("target", obligation.getTarget());
    validateOptionalName("account", obligation.getAccount());
    validateOptionalName("operation", obligation.getOperation());
    validateOptionalName("supersede_key", obligation.getSupersedeKey());
    validateOptionalName("tag", obligation.getTag());
    checkData("payload", obligation.getPayloadJson());
    checkTime("ttl_ms", obligation.getTtlMs());
    checkTime("not_before_ms", obligation.getNotBeforeMs());
    checkRounding("not_before_rounding_ns", obligation.getNotBeforeRoundingNs());
  }

  private static void validateSentEvent(ObligationRequest request) {
    validateName("stream", request.getTarget());
    validateName("type", request.getOperation());
    checkNotReserved("type", request.getOperation());
    checkData("data", request.getPayloadJson());
    if (request.hasTtlMs()
        || request.getNotBeforeMs() != 0
        || !request.getAccount().isEmpty()
        || !request.getSupersedeKey().isEmpty()) {
      throw new InvalidInputException(
          "A sent event can have no TTL, not-before time, account or supersede key");
    }
  }

  private static void validateContent(Event event) {
    validateName("type", event.getType());
    checkNotReserved("type", event.getType());
    validateOptionalName("datacontenttype", event.getDataContentType());
    checkData("data", event.getData());
    if (event.getAttributesCount() > 0) {
      validateAttributes(event.getAttributesMap());
    }
  }

  private static void validateOptionalName(String field, String value) {
    long byteCount = countUtf8Bytes(field, value);
    if (byteCount > Limits.MAX_NAME_BYTES) {
      throw new InvalidInputException(
          describeExcess(field, byteCount, Limits.MAX_NAME_BYTES, "bytes"));
    }
  }

  /** An unpaired surrogate would be stored as "?", which would merge distinct names. */
  private static long countUtf8Bytes(String field, String value) {
    long byteCount = 0;
    int index = 0;
    while (index < value.length()) {
      int codePoint = value.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new InvalidInputException(field + ": unpaired surrogate at index " + index);
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    return byteCount;
  }

  private static void checkNotReserved(String field, String value) {
    if (value.startsWith(Limits.RESERVED_PREFIX)) {
      throw new InvalidInputException(
          "%s: the prefix \"%s\" is reserved for the runtime, actual \"%s\""
              .formatted(field, Limits.RESERVED_PREFIX, value));
    }
  }

  private static void checkData(String field, ByteString data) {
    checkMaximum(field, data.size(), Limits.MAX_DATA_BYTES, "bytes");
  }

  private static void checkTime(String field, long valueMs) {
    if (valueMs < 0 || valueMs > MAX_TIME_MS) {
      throw new InvalidInputException(
          field + ": expected 0 to " + MAX_TIME_MS + ", actual " + valueMs);
    }
  }

  private static void checkRounding(String field, int roundingNs) {
    checkMaximum(field, Integer.toUnsignedLong(roundingNs), RoundedTime.NANOS_PER_MILLI - 1, "ns");
  }

  private static void checkMaximum(String field, long actual, long maximum, String unit) {
    if (actual > maximum) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_TOO_LARGE, describeExcess(field, actual, maximum, unit));
    }
  }

  private static String describeExcess(String field, long actual, long maximum, String unit) {
    return field + ": the limit is " + maximum + " " + unit + ", actual " + actual;
  }
}
