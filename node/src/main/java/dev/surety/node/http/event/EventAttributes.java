package dev.surety.node.http.event;

import dev.surety.protocol.Event;
import dev.surety.protocol.Traceparent;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;

/** The rules of CloudEvents 1.0 for context attributes, in every content mode. */
final class EventAttributes {
  static final String SPEC_VERSION = "1.0";
  private static final String DEFAULT_SOURCE_PREFIX = "/v1/streams/";

  private static final Pattern NAME = Pattern.compile("[a-z0-9]+");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d[Tt]\\d\\d:\\d\\d:\\d\\d(\\.\\d+)?([Zz]|[+-]\\d\\d:\\d\\d)");

  /** RFC 3339 allows any precision, and a processor's clock type only nanoseconds. */
  private static final Pattern EXCESS_DIGITS = Pattern.compile("(\\.\\d{9})\\d+");

  private static final Pattern MEDIA_TYPE =
      Pattern.compile("[\\w!#$&^.+-]+/[\\w!#$&^.+-]+ *(;[ -~]*)?");
  private static final Pattern TRACESTATE = Pattern.compile("[ -~]{1,512}");

  private EventAttributes() {}

  /** Returns the source with which an event of {@code stream} is rendered if it has none. */
  static String getDefaultSource(String stream) {
    return DEFAULT_SOURCE_PREFIX + PercentEncoding.encodeText(stream);
  }

  static void setAttribute(Event.Builder event, String stream, String name, String value) {
    switch (name) {
      case "id" -> event.setId(value);
      case "type" -> event.setType(value);
      case "source" -> event.setSource(parseSource(stream, value));
      case "specversion" -> {
        if (!value.equals(SPEC_VERSION)) {
          throw Refusals.createUnexpected(name, '"' + SPEC_VERSION + '"', value);
        }
      }
      case "datacontenttype" -> {
        if (!MEDIA_TYPE.matcher(value).matches()) {
          throw Refusals.createUnexpected(name, "a media type", value);
        }
        event.setDataContentType(MediaTypes.getEssence(value).equals(MediaTypes.JSON) ? "" : value);
      }
      default -> {
        String stored =
            name.equals("time") ? EXCESS_DIGITS.matcher(value).replaceFirst("$1") : value;
        checkOptionalAttribute(name, stored);
        event.putAttributes(name, stored);
      }
    }
  }

  static void checkName(String name) {
    if (!NAME.matcher(name).matches() || name.equals("data")) {
      throw Refusals.createUnexpected(
          "attribute name", "lower-case letters and digits, other than \"data\"", name);
    }
  }

  /** Trace context is optional, so that a malformed one is dropped and refuses no event. */
  static boolean isTraceAttribute(String name) {
    return name.equals(Traceparent.NAME) || name.equals(Traceparent.STATE_NAME);
  }

  static boolean isTracestate(String value) {
    return TRACESTATE.matcher(value).matches();
  }

  private static void checkOptionalAttribute(String name, String value) {
    checkName(name);
    switch (name) {
      case "time" -> checkTimestamp(value);
      case "dataschema" -> {
        if (!parseUri(name, value).isAbsolute()) {
          throw Refusals.createUnexpected(name, "an absolute URI", value);
        }
      }
      case "subject" -> {
        if (value.isEmpty()) {
          throw Refusals.createInvalid(name, "must not be empty");
        }
      }
      default -> {}
    }
  }

  /** The default source equals none, so an event that is read and appended again is a repeat. */
  private static String parseSource(String stream, String value) {
    if (value.startsWith(DEFAULT_SOURCE_PREFIX) && value.equals(getDefaultSource(stream))) {
      return "";
    }
    if (value.isEmpty()) {
      throw Refusals.createInvalid("source", "must not be empty");
    }
    return parseUri("source", value).toString();
  }

  private static URI parseUri(String name, String value) {
    try {
      return new URI(value);
    } catch (URISyntaxException e) {
      throw Refusals.createUnexpected(name, "a URI reference", value);
    }
  }

  private static void checkTimestamp(String value) {
    if (!TIMESTAMP.matcher(value).matches() || !isCalendarTime(value)) {
      throw Refusals.createUnexpected(
          "time", "an RFC 3339 timestamp such as 2027-01-31T09:30:00Z", value);
    }
  }

  private static boolean isCalendarTime(String value) {
    try {
      // Only Instant takes a leap second.
      var unused =
          value.startsWith("23:59:60", 11) ? Instant.parse(value) : OffsetDateTime.parse(value);
      return true;
    } catch (DateTimeParseException e) {
      return false;
    }
  }
}
