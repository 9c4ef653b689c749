package dev.surety.node.http.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.StreamRecord;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;

class ParserFuzzTest {
  private static final ObjectMapper STRICT =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Marks the positions in generated JSON where whitespace is allowed. */
  private static final String GAP = "~";

  private static final List<String> SAMPLES =
      List.of(
          "{\"id\":\"a\",\"type\":\"t\",\"data\":{\"k\":[1.5e3,true,null,\"é\\n\\u00e9\\\\\"]}}",
          "[{\"id\":\"a\",\"type\":\"t\",\"source\":\"/s\",\"specversion\":\"1.0\",\"data\":-1},{\"id\":\"b\",\"type\":\"t\"}]",
          "{\"id\":\"a\",\"type\":\"t\",\"time\":\"2027-01-31T09:30:00Z\",\"n\":7,\"data_base64\":\"e30=\",\"datacontenttype\":\"a/json\"}",
          "{\"data\":\"<a b='c'/>\",\"datacontenttype\":\"text/xml\",\"id\":\"a\",\"type\":\"t\"}");

  @Provide
  Arbitrary<String> generateJson() {
    Arbitrary<String> strings =
        Arbitraries.of(" ", "\\\"", "\\\\", "é", "😀", "\\ud83d\\ude00", "\\n", "{", "]", ",", "a")
            .list()
            .ofMaxSize(6)
            .map(parts -> '"' + String.join("", parts) + '"');
    Arbitrary<String> scalars =
        Arbitraries.oneOf(
            strings,
            Arbitraries.of("true", "false", "null", "-0.0", "1E+400", "0.10"),
            Arbitraries.bigIntegers().map(Object::toString));
    return Arbitraries.recursive(
        () -> scalars,
        values ->
            Arbitraries.oneOf(
                values.list().ofMaxSize(3).map(items -> "[~" + String.join("~,~", items) + "~]"),
                strings.flatMap(key -> values.map(value -> "{~" + key + "~:~" + value + "~}"))),
        0,
        4);
  }

  @Property(tries = 3000)
  void removesOnlyWhitespaceFromData(@ForAll("generateJson") String json, @ForAll Random random) {
    var body = new StringBuilder();
    for (String part :
        ("~{~\"id\":\"a\",\"data\"~:~" + json + "~,\"type\":\"t\"}~").split(GAP, -1)) {
      body.append(part).append(List.of("", "", " ", "\r\n", "\t \n").get(random.nextInt(5)));
    }
    Event event = parseBody(body.toString().getBytes(UTF_8)).orElseThrow().getEvents(0);
    assertThat(event.getData().toStringUtf8()).isEqualTo(json.replace(GAP, ""));
  }

  /**
   * Any other exception fails the property. What is accepted is JSON, and survives a round trip.
   */
  @Property(tries = 50_000)
  void refusesOrRoundTripsAMutatedBody(@ForAll Random random) throws IOException {
    byte[] body = SAMPLES.get(random.nextInt(SAMPLES.size())).getBytes(UTF_8);
    for (int count = random.nextInt(3); count >= 0; count--) {
      body = mutateBytes(body, random);
    }
    Optional<AppendRequest> request = parseBody(body);
    Statistics.label("accepted")
        .collect(request.isPresent())
        .coverage(cases -> cases.check(true).percentage(p -> p > 3));
    if (request.isPresent()) {
      JsonNode original = STRICT.readTree(body);
      assertThat(request.get().getEventsCount())
          .isEqualTo(original.isArray() ? original.size() : 1);
      for (Event event : request.get().getEventsList()) {
        assertThat(parseBody(renderEvent(event)).orElseThrow().getEventsList())
            .containsExactly(event);
      }
    }
  }

  @Property
  void decodesWhatWasEncoded(@ForAll String text) {
    String wellFormed = new String(text.getBytes(UTF_8), UTF_8);
    assertThat(PercentEncoding.decodeText("name", PercentEncoding.encodeText(wellFormed)))
        .isEqualTo(wellFormed);
  }

  @Property(tries = 10_000)
  void neverDecodesToAReplacementCharacter(@ForAll Random random) {
    var octets = new StringBuilder();
    random
        .ints(random.nextInt(10), 0, 9)
        .forEach(index -> octets.append("%%%C3A9+é".charAt(index)));
    String decoded;
    try {
      decoded = PercentEncoding.decodeText("name", octets.toString());
    } catch (InvalidInputException e) {
      assertThat(e).hasMessageStartingWith("name: ");
      return;
    }
    assertThat(decoded).doesNotContain("\uFFFD", "%");
  }

  private static byte[] mutateBytes(byte[] bytes, Random random) {
    String syntax = "{}[]\",:\\ \n0-eu";
    int start = random.nextInt(bytes.length);
    int end = Math.min(bytes.length, start + random.nextInt(3));
    var result = new ByteArrayOutputStream();
    result.write(bytes, 0, start);
    switch (random.nextInt(4)) {
      case 0 -> result.write(random.nextInt(256));
      case 1 -> result.write(syntax.charAt(random.nextInt(syntax.length())));
      case 2 -> result.write(bytes, random.nextInt(bytes.length - 12), random.nextInt(12));
      default -> {}
    }
    result.write(bytes, end, bytes.length - end);
    return result.toByteArray();
  }

  private static Optional<AppendRequest> parseBody(byte[] body) {
    try {
      AppendRequest request =
          AppendParser.parseAppend("s", AppendParser.Mode.PLAIN, EmptyHttpHeaders.INSTANCE, body)
              .build();
      InputValidator.validateAppend("s", request);
      return Optional.of(request);
    } catch (InvalidInputException e) {
      return Optional.empty();
    }
  }

  private static byte[] renderEvent(Event event) throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = STRICT.createGenerator(output)) {
      new RecordWriter("s").writeRecord(json, 0, StreamRecord.newBuilder().setEvent(event).build());
    }
    String record = output.toString(UTF_8);
    return record.substring(record.indexOf("{", 1), record.length() - 1).getBytes(UTF_8);
  }
}
