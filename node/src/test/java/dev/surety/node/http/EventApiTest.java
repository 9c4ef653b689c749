package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.node.http.transport.HttpPort;
import dev.surety.protocol.Limits;
import dev.surety.protocol.RequestChecksum;
import io.cloudevents.CloudEvent;
import io.cloudevents.core.builder.CloudEventBuilder;
import io.cloudevents.http.HttpMessageFactory;
import io.cloudevents.jackson.JsonFormat;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventApiTest extends NodeTestBase {
  private static final String TRACEPARENT =
      "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  @Test
  void deduplicatesByIdAndSource() throws Exception {
    assertThat(api.append("repeat", createEvent("a", "{\"n\":[1,\" x \"]}")).body())
        .isEqualTo("{\"offsets\":[0]}");
    String repeat =
        "[ "
            + createEvent("a", "{\r\n\t\"n\" : [ 1 , \" x \" ] }")
            + ","
            + createEvent("b", "2")
            + "]";
    assertThat(api.append("repeat", repeat).body()).isEqualTo("{\"offsets\":[0,1]}");
    assertThat(api.append("repeat", "{\"id\":\"a\",\"source\":\"/other\",\"type\":\"t\"}").body())
        .isEqualTo("{\"offsets\":[2]}");

    String conflict =
        "[" + createEvent("c", "3") + "," + createEvent("a", "{\"n\":[1,\"x\"]}") + "]";
    assertThat(api.append("repeat", conflict).problem(409).get("field").asText()).isEqualTo("id");
    assertThat(readEvents("repeat")).hasSize(3);
  }

  @Test
  void ignoresKeyOrderAndEscapesInARepeat() throws Exception {
    // "Aa" and "BB" have the same hash code.
    String data = "{\"Aa\":[1,{\"x\":1.0,\"y\":\"é\"}],\"BB\":2,\"BB\":2}";
    api.append("order", createEvent("a", data)).json();
    String reordered = "{\"BB\":2,\"Aa\":[1,{\"y\":\"\\u00e9\",\"x\":1.0}]}";
    assertThat(api.append("order", createEvent("a", reordered)).body())
        .isEqualTo("{\"offsets\":[0]}");
    for (String otherValue : List.of("1.00", "\"1.0\"", "1.0,\"z\":null")) {
      api.append("order", createEvent("a", reordered.replace("1.0", otherValue))).problem(409);
    }
    assertThat(api.get("/v1/streams/order/events").body()).contains(data);

    String text =
        "{\"id\":\"b\",\"type\":\"t\",\"datacontenttype\":\"text/plain\",\"data\":\"%s\"}";
    api.append("order", text.formatted("[1]")).json();
    api.append("order", text.formatted("[ 1]")).problem(409);
  }

  @Test
  void acceptsAnEmptyBatch() throws Exception {
    String path = "/v1/streams/empty/events";
    assertThat(
            api.send(
                    "POST",
                    path,
                    BodyPublishers.ofString("[]"),
                    "content-type",
                    "application/cloudevents-batch+json")
                .body())
        .isEqualTo("{\"offsets\":[]}");
    assertThat(api.post(path + "?expected_offset=0", "[]").body()).isEqualTo("{\"offsets\":[]}");
    api.post(path + "?expected_offset=1", "[]").problem(409);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "a b"            | a b
          "a \\"b\\" \\\\" | a "b" \\
          "%E2%82%AC%22"   | €"
          %22a%22          | "a"
          "a" or "b"       | "a" or "b"
          "                | "
          100%             | 100%
          %41 and 5%       | %41 and 5%
          50%2525          | 50%25
          """)
  void decodesTheHeadersOfBinaryMode(String header, String expected) throws Exception {
    String stream = "header " + header;
    api.send(
            "POST",
            ApiCaller.getStreamPath(stream) + "/events",
            BodyPublishers.noBody(),
            "ce-specversion",
            "\"1.0\"",
            "ce-source",
            "/a%2520b",
            "ce-type",
            "t",
            "ce-id",
            header)
        .json();
    JsonNode event = readEvents(stream).getFirst();
    assertThat(event.get("id").asText()).isEqualTo(expected);
    assertThat(event.get("source").asText()).isEqualTo("/a%20b");
  }

  @Test
  void refusesToResumeATailAfterARecordThatDoesNotExist() throws Exception {
    api.append("resume", createBatch(2)).json();
    String request = "GET /v1/streams/resume/events";
    try (Socket atEnd = api.openSocket(request, "accept: text/event-stream", "last-event-id: 1");
        Socket pastEnd = api.openSocket(request, "accept: text/event-stream", "last-event-id: 2")) {
      assertThat(ApiCaller.readUntil(atEnd, "\r\n")).startsWith("HTTP/1.1 200");
      assertThat(ApiCaller.readUntil(pastEnd, "\r\n")).startsWith("HTTP/1.1 409");
    }
  }

  @Test
  void treatsAnEventThatWasReadAsARepeat() throws Exception {
    api.append("copy/é", createEvent("a", "1")).json();
    assertThat(api.append("copy/é", readEvents("copy/é").getFirst().toString()).body())
        .isEqualTo("{\"offsets\":[0]}");
  }

  @Test
  void checksTheExpectedOffset() throws Exception {
    String path = "/v1/streams/expected/events?expected_offset=";
    api.post(path + 1, createEvent("a", "1")).problem(409);
    api.post(path + 0, createEvent("a", "1")).json();
    assertThat(api.post(path + 0, createEvent("a", "1")).body()).isEqualTo("{\"offsets\":[0]}");
    api.post(path + 0, createEvent("b", "1")).problem(409);
    api.post("/v1/streams/expected/events?expectedOffset=0", createEvent("b", "1")).problem(400);
    assertThat(readEvents("expected")).hasSize(1);
  }

  @Test
  void returnsDataByteForByte() throws Exception {
    String data =
        "{\"big\":123456789012345678901234567890,\"d\":[0.10,1E+400,-0.0],\"s\":\"\\u00e9 é 😀 \\ud800 \\\" \\\\\",\"n\":null}";
    api.append("exact", createEvent("a", data)).json();
    assertThat(api.get("/v1/streams/exact/events").body()).contains("\"data\":" + data + "}");
  }

  @Test
  void keepsEveryStreamNameApart() throws Exception {
    List<String> names =
        List.of(
            "a/b",
            "a%2Fb",
            "a b",
            "a+b",
            ".",
            "..",
            "../x",
            "%",
            "?q#f",
            "é",
            "e\u0301",
            "\u0000",
            "\n",
            "É",
            "😀".repeat(256));
    for (int index = 0; index < names.size(); index++) {
      assertThat(api.append(names.get(index), createEvent("a", "" + index)).body())
          .isEqualTo("{\"offsets\":[0]}");
    }
    for (int index = 0; index < names.size(); index++) {
      JsonNode event = readEvents(names.get(index)).getFirst();
      assertThat(event.get("data").asInt()).isEqualTo(index);
      assertThat(parseCloudEvent(event).getSource().getRawPath())
          .isEqualTo(ApiCaller.getStreamPath(names.get(index)));
    }
    assertThat(api.get("/v1/streams/a+b").json().get("stream").asText()).isEqualTo("a+b");
    api.get("/v1/streams/%FF/events").problem(400);
    assertThat(
            api.append("x".repeat(1025), createEvent("a", "1")).problem(400).get("limit").asInt())
        .isEqualTo(1024);
  }

  @Test
  void pagesThroughAStream() throws Exception {
    api.append("pages", createBatch(5)).json();
    JsonNode page = api.get("/v1/streams/pages/events?from=1&limit=2").json();
    assertThat(page.findValuesAsText("offset")).containsExactly("1", "2");
    assertThat(page.get("next_offset").asInt()).isEqualTo(3);
    assertThat(page.get("end_offset").asInt()).isEqualTo(5);
    assertThat(api.get("/v1/streams/pages/events?from=-1").json().findValuesAsText("offset"))
        .containsExactly("4");
    assertThat(api.get("/v1/streams/never/events").body())
        .isEqualTo("{\"records\":[],\"next_offset\":0,\"first_offset\":0,\"end_offset\":0}");
    assertThat(api.get("/v1/streams/pages/events?limit=10001").problem(400).get("limit").asInt())
        .isEqualTo(10_000);
    api.get("/v1/streams/pages/events?from=x").problem(400);
  }

  @Test
  void exchangesEventsWithTheCloudEventsSdk() throws Exception {
    CloudEventBuilder base =
        CloudEventBuilder.v1()
            .withSource(URI.create("https://example.com/billing%20service"))
            .withType("invoice.finalized")
            .withSubject("50% off")
            .withTime(OffsetDateTime.parse("2027-01-31T09:30:00.123+01:00"))
            .withExtension("tenant", "acme");
    List<CloudEvent> events =
        List.of(
            base.withId("none").build(),
            base.withId("json")
                .withData("application/json", "{\"cents\":100}".getBytes(UTF_8))
                .build(),
            base.withId("text").withData("text/plain", "é \n".getBytes(UTF_8)).build(),
            base.withId("bytes").withData("image/png", new byte[] {0, -1, 10}).build());
    for (CloudEvent event : events) {
      sendWithSdk("binary", event, true);
      sendWithSdk("structured", event, false);
    }
    String batch =
        events.stream()
            .map(event -> new String(new JsonFormat().serialize(event), UTF_8))
            .collect(Collectors.joining(",", "[", "]"));
    for (String stream : List.of("binary", "structured", "batch")) {
      // In the first two streams this is a repeat: the mode is not part of the content.
      var reply =
          api.send(
              "POST",
              "/v1/streams/" + stream + "/events",
              BodyPublishers.ofString(batch),
              "content-type",
              "application/cloudevents-batch+json");
      assertThat(reply.body()).isEqualTo("{\"offsets\":[0,1,2,3]}");
      assertThat(
              readEvents(stream).stream()
                  .map(EventApiTest::parseCloudEvent)
                  .map(EventApiTest::convertDataToBytes))
          .containsExactlyElementsOf(
              events.stream().map(EventApiTest::convertDataToBytes).toList());
    }
  }

  @Test
  void rendersRuntimeRecordsAsCloudEvents() throws Exception {
    node.recordObligation("runtime", "applied");
    TestNode.waitUntil("it is settled", () -> readEvents("runtime").size() == 3);
    assertThat(readEvents("runtime").stream().map(event -> parseCloudEvent(event).getType()))
        .containsExactly(
            "effect.applied", "surety.obligation.recorded", "surety.obligation.settled");
  }

  @Test
  void storesTraceHeadersAsAttributes() throws Exception {
    for (String traceparent : List.of(TRACEPARENT, TRACEPARENT.replace("b7", "c8"))) {
      api.send(
              "POST",
              "/v1/streams/trace/events",
              BodyPublishers.ofString(createEvent("a", "1")),
              "content-type",
              "application/json",
              "traceparent",
              traceparent,
              "tracestate",
              "a=1")
          .json();
    }
    assertThat(readEvents("trace"))
        .singleElement()
        .satisfies(
            event -> {
              assertThat(event.get("traceparent").asText()).isEqualTo(TRACEPARENT);
              assertThat(event.get("tracestate").asText()).isEqualTo("a=1");
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type":"t"}                                             | id
          {"id":"a"}                                               | type
          {"id":1,"type":"t"}                                      | id
          {"id":"a","type":"surety.obligation.settled"}            | type
          {"id":"a","id":"b","type":"t"}                           | id
          {"id":"a","type":"t","data":1,"data":2}                  | data
          {"id":"a","type":"t","x":"1","x":"2"}                    | x
          {"id":"\\ud800","type":"t"}                              | id
          {"id":"a","type":"t","payload":{}}                       | payload
          {"id":"a","type":"t","Data":1}                           | attribute name
          {"id":"a","type":"t","time":"31/01/2027"}                | time
          {"id":"a","type":"t","time":"2027-02-30T00:00:00Z"}      | time
          {"id":"a","type":"t","source":"a b"}                     | source
          {"id":"a","type":"t","specversion":"0.3"}                | specversion
          {"id":"a","type":"t","data":1,"data_base64":"AA=="}      | data_base64
          {"id":"a","type":"t","time":"2027-01-01T12:00:60Z"}      | time
          {"id":"a","type":"t"} x                                  | body
          {"id":"a","type":"t"}{"id":"b","type":"t"}               | body
          {"id":"a","type":"t","data":{"a":NaN}}                   | body
          {"id":"a","type":"t","data":[1,2                         | body
          {"id":"a","type":"t","data":{"cents":500,"cents":900}}   | data.cents
          {"id":"a","type":"t","data":[{"a":{},"\\u0061":[]}]}     | data.0.a
          {"id":"a","type":"t","data":{"a":1,"b":{"c":1},"a":2}}   | data.a
          7                                                        | event
          [{"id":"a","type":"t"},{"id":"b"}]                       | events[1].type
          [{"id":"a","type":"t"},null]                             | events[1].event
          """)
  void namesTheFieldOfBadInputAndStoresNothing(String body, String field) throws Exception {
    assertThat(api.append("bad", body).problem(400).get("field").asText()).isEqualTo(field);
    assertThat(readEvents("bad")).isEmpty();
  }

  @Test
  void refusesOtherEncodingsAndMediaTypes() throws Exception {
    String path = "/v1/streams/bad/events";
    String event = createEvent("a", "\"é\"");
    for (var charset : List.of("ISO-8859-1", "UTF-16", "UTF-16LE")) {
      api.send(
              "POST",
              path,
              BodyPublishers.ofByteArray(event.getBytes(charset)),
              "content-type",
              "application/json")
          .problem(400);
    }
    api.send("POST", path, BodyPublishers.ofString(event), "content-type", "text/plain")
        .problem(415);
    api.send(
            "POST",
            path,
            BodyPublishers.ofString(event),
            "content-type",
            "application/cloudevents+json")
        .problem(400);
    assertThat(api.send("PUT", path, BodyPublishers.noBody()).headers().firstValue("allow"))
        .contains("POST, GET");
    api.append("mark", "\uFEFF" + event).json();
  }

  @Test
  void acceptsEachLimitAndRefusesOneMore() throws Exception {
    int dataLength = Limits.MAX_DATA_BYTES - 2;
    int attributeLength = Limits.MAX_ATTRIBUTE_BYTES - 1;
    for (int excess = 0; excess <= 1; excess++) {
      int depth = Limits.MAX_JSON_DEPTH + excess;
      checkLimit(
          excess,
          413,
          Limits.MAX_DATA_BYTES,
          createEvent("data", '"' + "x".repeat(dataLength + excess) + '"'));
      checkLimit(
          excess,
          413,
          Limits.MAX_BATCH_EVENT_COUNT,
          createBatch(Limits.MAX_BATCH_EVENT_COUNT + excess));
      checkLimit(
          excess,
          400,
          Limits.MAX_JSON_DEPTH,
          createEvent("depth", "[".repeat(depth) + "]".repeat(depth)));
      checkLimit(
          excess,
          400,
          Limits.MAX_NAME_BYTES,
          createEvent("i".repeat(Limits.MAX_NAME_BYTES + excess), "1"));
      checkLimit(
          excess,
          413,
          Limits.MAX_ATTRIBUTE_BYTES,
          "{\"id\":\"x\",\"type\":\"t\",\"x\":\"" + "v".repeat(attributeLength + excess) + "\"}");
      String event = createEvent("body", "1");
      checkLimit(
          excess,
          413,
          Limits.MAX_BATCH_BYTES,
          event + " ".repeat(Limits.MAX_BATCH_BYTES - event.length() + excess));
    }
    api.append("limits", createEvent("number", "9".repeat(1001))).problem(400);
    api.append("limits", createEvent("deep", "[".repeat(5_000_000))).problem(400);
    byte[] chunked = new byte[Limits.MAX_BATCH_BYTES + 1];
    api.send(
            "POST",
            "/v1/streams/limits/events",
            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(chunked)),
            "content-type",
            "application/json")
        .problem(413);
    // The scrape's own request is the only one that still holds any budget.
    TestNode.waitUntil(
        "the rest is released", () -> api.getMetric("surety_http_request_bytes") == 2048);
  }

  @Test
  void storesABatchOfTheMaximumSize() throws Exception {
    String data = '"' + "x".repeat(Limits.MAX_DATA_BYTES - 100) + '"';
    String batch =
        IntStream.range(0, 16)
            .mapToObj(i -> createEvent("e" + i, data))
            .collect(Collectors.joining(",", "[", "]"));
    assertThat(api.append("large", batch).json().get("offsets")).hasSize(16);
    JsonNode page = api.get("/v1/streams/large/events").json();
    assertThat(page.get("next_offset").asInt()).isBetween(1, 15);
    assertThat(page.at("/records/0/event/data").toString()).isEqualTo(data);
  }

  @Test
  void answersMalformedHttpWithAProblem() throws Exception {
    try (Socket line = api.openSocket("GET /" + "x".repeat(HttpPort.MAX_REQUEST_LINE_BYTES));
        Socket header =
            api.openSocket("GET /health/live", "x: " + "y".repeat(HttpPort.MAX_HEADER_BYTES));
        Socket escape = api.openSocket("GET /v1/streams/a%2/events");
        Socket announced =
            api.openSocket(
                "POST /v1/streams/a/events",
                "content-type: application/json",
                "content-length: 99999999999",
                "expect: 100-continue")) {
      assertThat(ApiCaller.readUntil(line, "}")).contains("\"status\":414");
      assertThat(ApiCaller.readUntil(header, "}")).contains("\"status\":431");
      assertThat(ApiCaller.readUntil(escape, "}"))
          .contains("\"status\":400", "\"field\":\"stream\"");
      assertThat(ApiCaller.readUntil(announced, "}")).startsWith("HTTP/1.1 413");
    }
  }

  private void checkLimit(int excess, int status, int limit, String body) throws Exception {
    ApiCaller.Reply reply = api.append("limits", body);
    if (excess == 0) {
      reply.json();
    } else {
      assertThat(reply.problem(status).get("limit").asInt()).isEqualTo(limit);
    }
  }

  private void sendWithSdk(String stream, CloudEvent event, boolean binary) throws Exception {
    List<String> headers = new ArrayList<>();
    var body = new AtomicReference<byte[]>();
    var writer =
        HttpMessageFactory.createWriter(
            (name, value) -> headers.addAll(List.of(name, value)), body::set);
    if (binary) {
      writer.writeBinary(event);
    } else {
      writer.writeStructured(event, new JsonFormat());
    }
    var publisher =
        body.get() == null ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(body.get());
    api.send("POST", "/v1/streams/" + stream + "/events", publisher, headers.toArray(String[]::new))
        .json();
  }

  private List<JsonNode> readEvents(String stream) throws Exception {
    return api.get(ApiCaller.getStreamPath(stream) + "/events").json().findValues("event");
  }

  private static CloudEvent parseCloudEvent(JsonNode event) {
    return new JsonFormat().deserialize(event.toString().getBytes(UTF_8));
  }

  /** The SDK's equals tells JSON data from the same bytes. */
  private static CloudEvent convertDataToBytes(CloudEvent event) {
    return event.getData() == null
        ? event
        : CloudEventBuilder.v1(event).withData(event.getData().toBytes()).build();
  }

  private static String createBatch(int eventCount) {
    return IntStream.range(0, eventCount)
        .mapToObj(i -> createEvent("e" + i, "1"))
        .collect(Collectors.joining(",", "[", "]"));
  }

  @Test
  void storesNoAppendThatWasCorruptedInTransit() throws Exception {
    String target = "/v1/streams/checksum%201/events";
    String event = "{\"id\":\"a\",\"type\":\"t\",\"data\":1000}";
    String[] headers = {
      "content-type",
      "application/json",
      RequestChecksum.HEADER,
      RequestChecksum.computeChecksum(target, event.getBytes(UTF_8))
    };

    api.send("POST", target, BodyPublishers.ofString(event.replace("1000", "9000")), headers)
        .problem(408);
    api.send("POST", target.replace("201", "203"), BodyPublishers.ofString(event), headers)
        .problem(408);
    String reencodedTarget = target.replace("/c", "/%63");
    api.send("POST", reencodedTarget, BodyPublishers.ofString(event), headers).json();

    assertThat(api.get(target).json().findValuesAsText("data")).containsExactly("1000");
  }
}
