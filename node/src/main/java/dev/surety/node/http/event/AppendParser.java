package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Event;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import dev.surety.protocol.Traceparent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the headers and body of an append into events. Throws InvalidInputException. */
public final class AppendParser {
  /** The content modes of the CloudEvents HTTP binding, and plain JSON. */
  public enum Mode {
    PLAIN,
    STRUCTURED,
    BATCH,
    BINARY
  }

  /** Once an append has more attributes, its events keep them encoded. */
  private static final int MAX_PARSED_ATTRIBUTE_COUNT = 8;

  private static final String HEADER_PREFIX = "ce-";
  private static final AsciiString ID = AsciiString.cached("ce-id");
  private static final AsciiString SPEC_VERSION = AsciiString.cached("ce-specversion");
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");

  private final String stream;
  private final HttpHeaders headers;
  private final AppendRequest.Builder request = AppendRequest.newBuilder();

  /** The attributes of the request's headers, for each event without a traceparent. */
  private final Map<String, String> traceAttributes;

  private @Nullable ByteString encodedTraceAttributes;
  private int attributeCount;

  private AppendParser(String stream, HttpHeaders headers) {
    this.stream = stream;
    this.headers = headers;
    traceAttributes = readTraceAttributes(headers);
  }

  /** W3C Trace Context requires that a malformed header is ignored. */
  private static Map<String, String> readTraceAttributes(HttpHeaders headers) {
    String traceparent = headers.get(TRACEPARENT);
    if (traceparent == null || !Traceparent.isValid(traceparent)) {
      return Map.of();
    }
    Map<String, String> attributes = new LinkedHashMap<>();
    attributes.put("traceparent", traceparent);
    String tracestate = String.join(",", headers.getAll("tracestate"));
    if (EventAttributes.isTracestate(tracestate)) {
      attributes.put("tracestate", tracestate);
    }
    return attributes;
  }

  /** Returns null if {@code headers} select no supported mode. */
  public static @Nullable Mode findMode(HttpHeaders headers) {
    String contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
    String essence = contentType == null ? "" : MediaTypes.getEssence(contentType);
    if (essence.startsWith("application/cloudevents")) {
      return switch (essence) {
        case MediaTypes.STRUCTURED -> Mode.STRUCTURED;
        case MediaTypes.BATCH -> Mode.BATCH;
        default -> null;
      };
    }
    if (headers.contains(SPEC_VERSION) || headers.contains(ID)) {
      return Mode.BINARY;
    }
    return essence.equals(MediaTypes.JSON) ? Mode.PLAIN : null;
  }

  /** The result refers to {@code body}, and has not passed InputValidator yet. */
  public static AppendRequest.Builder parseAppend(
      String stream, Mode mode, HttpHeaders headers, byte[] body) {
    var parser = new AppendParser(stream, headers);
    if (mode == Mode.BINARY) {
      parser.addEvent(parser.readBinaryEvent(body));
      return parser.request;
    }
    return JsonInput.readDocument("body", body, input -> parser.readEvents(input, mode));
  }

  private AppendRequest.Builder readEvents(JsonInput input, Mode mode) throws IOException {
    JsonParser json = input.getParser();
    boolean plain = mode == Mode.PLAIN;
    if (mode == Mode.STRUCTURED || (plain && !json.isExpectedStartArrayToken())) {
      addEvent(new JsonEventReader(input, stream).readEvent(plain));
      return request;
    }
    if (!json.isExpectedStartArrayToken()) {
      throw Refusals.createInvalid("body", "expected a JSON array for " + MediaTypes.BATCH);
    }
    while (json.nextToken() != JsonToken.END_ARRAY) {
      int index = request.getEventsCount();
      if (index == Limits.MAX_BATCH_EVENT_COUNT) {
        throw Refusals.createTooLarge("events", Limits.MAX_BATCH_EVENT_COUNT, "events");
      }
      try {
        addEvent(new JsonEventReader(input, stream).readEvent(plain));
      } catch (InvalidInputException e) {
        throw new InvalidInputException(e.getCode(), "events[" + index + "]." + e.getMessage());
      }
    }
    return request;
  }

  private Event.Builder readBinaryEvent(byte[] body) {
    Event.Builder event = Event.newBuilder();
    Set<String> names = new HashSet<>();
    for (Map.Entry<String, String> header : headers) {
      String headerName = header.getKey().toLowerCase(Locale.ROOT);
      if (headerName.startsWith(HEADER_PREFIX)) {
        String name = headerName.substring(HEADER_PREFIX.length());
        if (EventAttributes.isTraceAttribute(name)) {
          event.putAttributes(name, readTraceHeader(headerName));
          continue;
        }
        if (!names.add(name)) {
          throw Refusals.createInvalid(headerName, "occurs twice in the request");
        }
        String value = HeaderValues.decodeValue(headerName, header.getValue());
        EventAttributes.setAttribute(event, stream, name, value);
      }
    }
    for (String name : List.of("specversion", "source")) {
      if (!names.contains(name)) {
        throw Refusals.createInvalid(HEADER_PREFIX + name, "is required in binary mode");
      }
    }
    String contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
    if (contentType != null) {
      EventAttributes.setAttribute(event, stream, "datacontenttype", contentType);
    } else if (body.length > 0 && !names.contains("datacontenttype")) {
      event.setDataContentType(MediaTypes.OCTET_STREAM);
    }
    return event.setData(JsonEventReader.normalizeData("data", event.getDataContentType(), body));
  }

  /** Returns "" for a header that cannot be decoded. */
  private String readTraceHeader(String name) {
    try {
      return HeaderValues.decodeValue(name, String.join(",", headers.getAll(name)));
    } catch (InvalidInputException e) {
      return "";
    }
  }

  /** Drops a malformed trace context, which would become a header of a provider's request. */
  private static void removeInvalidTrace(Event.Builder event) {
    String traceparent = event.getAttributesMap().get(Traceparent.NAME);
    String tracestate = event.getAttributesMap().get(Traceparent.STATE_NAME);
    if (traceparent != null && !Traceparent.isValid(traceparent)) {
      event.removeAttributes(Traceparent.NAME).removeAttributes(Traceparent.STATE_NAME);
    } else if (tracestate != null && !EventAttributes.isTracestate(tracestate)) {
      event.removeAttributes(Traceparent.STATE_NAME);
    }
  }

  private void addEvent(Event.Builder event) {
    if (event.getAttributesCount() > 0) {
      removeInvalidTrace(event);
    }
    boolean inheritsTrace = !traceAttributes.isEmpty() && !event.containsAttributes("traceparent");
    int count = event.getAttributesCount() + (inheritsTrace ? traceAttributes.size() : 0);
    attributeCount += count;
    if (count == 0 || attributeCount <= MAX_PARSED_ATTRIBUTE_COUNT) {
      request.addEvents(inheritsTrace ? addTraceAttributes(event) : event);
      return;
    }
    InputValidator.validateAttributes(event.getAttributesMap());
    request.addEvents(
        EncodedAttributes.encodeEvent(
            event, inheritsTrace ? getEncodedTraceAttributes() : ByteString.EMPTY));
  }

  private Event.Builder addTraceAttributes(Event.Builder event) {
    traceAttributes.forEach(
        (name, value) -> event.putAttributes(name, event.getAttributesOrDefault(name, value)));
    return event;
  }

  /** All events share these bytes, which can be 25 times the size of an event in the body. */
  private ByteString getEncodedTraceAttributes() {
    if (encodedTraceAttributes == null) {
      encodedTraceAttributes = EncodedAttributes.encodeAttributes(traceAttributes);
    }
    return encodedTraceAttributes;
  }
}
