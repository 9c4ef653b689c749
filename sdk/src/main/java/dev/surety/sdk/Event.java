package dev.surety.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** A committed event of a stream. */
public interface Event {
  String stream();

  long offset();

  /**
   * The commit time, from which TTLs count. An emitted event has the time of its source event, and
   * an imported one its {@code time} attribute, if it has one.
   */
  Instant time();

  String id();

  /** The CloudEvents source, or an empty string. */
  String source();

  /**
   * Returns the stream whose processor has sent the event, if it is from {@link
   * ProcessorContext#sendEvent}. No client can append such an event.
   */
  default Optional<String> sourceStream() {
    return source().equals("surety.stream")
        ? Optional.ofNullable(attributes().get("sourcestream"))
        : Optional.empty();
  }

  String type();

  /** The other CloudEvents attributes, such as {@code subject} and {@code traceparent}. */
  Map<String, String> attributes();

  String dataContentType();

  /** Returns whether the event has data other than the JSON value {@code null}. */
  boolean hasData();

  /** Returns a copy of the data, which is empty if the event has none. */
  byte[] dataBytes();

  /**
   * Returns the data as {@code type}, by the rules of {@link Json}.
   *
   * @throws IllegalArgumentException if the data is absent, null or does not match {@code type}
   */
  default <T> T dataAs(Class<T> type) {
    return Json.decode("event data", dataBytes(), type);
  }

  /** Returns the data as a tree, which is a null node if the event has no data. */
  default JsonNode data() {
    return Json.decodeTree("event data", dataBytes());
  }

  /** Returns the outcome if the type is {@link Outcome#EVENT_TYPE}. */
  default Optional<Outcome> outcome() {
    return type().equals(Outcome.EVENT_TYPE)
        ? Optional.of(RuntimeEvents.parseOutcome(data()))
        : Optional.empty();
  }

  /**
   * Returns the finding if the type is {@link Finding#EVENT_TYPE}, unless the event only confirms
   * what was already known.
   */
  default Optional<Finding> finding() {
    return type().equals(Finding.EVENT_TYPE)
        ? RuntimeEvents.parseFinding(data())
        : Optional.empty();
  }

  /** Returns the timer if the type is {@link Timer#EVENT_TYPE}. */
  default Optional<Timer> timer() {
    return type().equals(Timer.EVENT_TYPE)
        ? Optional.of(RuntimeEvents.parseTimer(data()))
        : Optional.empty();
  }
}
