package dev.surety.node.http.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Event;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The attributes of an append that has too many to keep them parsed. */
class AppendParserTest {
  private static final String TRACEPARENT = "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01";
  private static final String OWN_TRACEPARENT = TRACEPARENT.replace('1', '3');

  private final HttpHeaders headers = new DefaultHttpHeaders();

  @Test
  void keepsAtMostEightAttributesParsed() {
    List<Event> events = parseEvents(100, "\"a\":1,\"subject\":\"s\"");

    assertThat(events.stream().mapToInt(Event::getAttributesCount).sum()).isEqualTo(8);
    assertAttributes(events, Map.of("a", "1", "subject", "s"));
  }

  @Test
  void malformedTraceContextIsDroppedAndRefusesNoEvent() {
    for (String traceparent :
        List.of(
            "\"\"", "\"00-" + "0".repeat(32) + "-" + "0".repeat(16) + "-00\"", "\"x\\r\\ny: z\"")) {
      assertThat(parseAttributes("\"tracestate\":\"a=1\",\"traceparent\":" + traceparent))
          .isEmpty();
    }
    for (String tracestate :
        List.of("\"\"", "\"" + "a".repeat(513) + "\"", "\"a\\nb\"", "{\"a\":[1]}", "1.5")) {
      assertThat(
              parseAttributes(
                  "\"tracestate\":" + tracestate + ",\"traceparent\":\"" + TRACEPARENT + "\""))
          .isEqualTo(Map.of("traceparent", TRACEPARENT));
    }
    headers
        .add("ce-specversion", "1.0")
        .add("ce-source", "s")
        .add("ce-id", "a")
        .add("ce-type", "t")
        .add("ce-traceparent", "%ff")
        .add("ce-tracestate", "")
        .add("ce-tracestate", "");
    assertThat(
            AppendParser.parseAppend("s", AppendParser.Mode.BINARY, headers, new byte[0])
                .getEvents(0)
                .getAttributesMap())
        .isEmpty();
  }

  @Test
  void traceHeadersDoNotCountTowardTheLimitOfAttributes() {
    headers.add("traceparent", TRACEPARENT);

    assertThat(parseAttributes("\"a\":\"" + "x".repeat(Limits.MAX_ATTRIBUTE_BYTES - 1) + "\""))
        .containsOnlyKeys("a", "traceparent");
  }

  @Test
  void timeCanBeALeapSecondOrFinerThanANanosecond() {
    assertThat(parseAttributes("\"time\":\"2016-12-31T23:59:60Z\""))
        .containsEntry("time", "2016-12-31T23:59:60Z");
    assertThat(parseAttributes("\"time\":\"2027-01-01T00:00:00.123456789012Z\""))
        .containsEntry("time", "2027-01-01T00:00:00.123456789Z");
  }

  private Map<String, String> parseAttributes(String fields) {
    byte[] body = ("{\"id\":\"a\",\"type\":\"t\"," + fields + "}").getBytes(UTF_8);
    AppendRequest append =
        AppendParser.parseAppend("s", AppendParser.Mode.PLAIN, headers, body).build();
    InputValidator.validateAppend("s", append);
    return append.getEvents(0).getAttributesMap();
  }

  @Test
  void traceHeadersApplyAlikeToParsedAndEncodedAttributes() {
    headers.add("traceparent", TRACEPARENT).add("tracestate", "header=1");

    assertAttributes(
        parseEvents(10, "\"a\":1"),
        Map.of("a", "1", "traceparent", TRACEPARENT, "tracestate", "header=1"));
    assertAttributes(
        parseEvents(10, "\"tracestate\":\"own=1\""),
        Map.of("traceparent", TRACEPARENT, "tracestate", "own=1"));
    assertAttributes(
        parseEvents(10, "\"traceparent\":\"" + OWN_TRACEPARENT + "\""),
        Map.of("traceparent", OWN_TRACEPARENT));
  }

  @Test
  void validatesAttributesBeforeItEncodesThem() {
    String others = "\"a\":1,\"b\":1,\"c\":1,\"d\":1,\"e\":1,\"f\":1,\"g\":1,\"h\":1,\"i\":";
    assertThatThrownBy(() -> parseEvents(1, others + "\"\\ud800\""))
        .hasMessageContaining("unpaired surrogate");

    String atLimit = others + '"' + "x".repeat(Limits.MAX_ATTRIBUTE_BYTES - 17) + '"';
    assertThat(parseEvents(1, atLimit)).hasSize(1);
    headers.add("traceparent", TRACEPARENT);
    assertThat(parseEvents(1, atLimit)).hasSize(1);
    assertThatThrownBy(() -> parseEvents(1, atLimit + ",\"j\":1"))
        .hasMessageContaining("attributes: the limit is 16384 bytes");
  }

  private static void assertAttributes(List<Event> events, Map<String, String> expected) {
    assertThat(events)
        .extracting(event -> EncodedAttributes.decodeEvent(event).getAttributesMap())
        .containsOnly(expected);
  }

  private List<Event> parseEvents(int eventCount, String attributesJson) {
    String event = "{\"id\":\"1\",\"type\":\"t\"," + attributesJson + "}";
    byte[] body = Collections.nCopies(eventCount, event).toString().getBytes(UTF_8);
    return AppendParser.parseAppend("s", AppendParser.Mode.PLAIN, headers, body).getEventsList();
  }
}
