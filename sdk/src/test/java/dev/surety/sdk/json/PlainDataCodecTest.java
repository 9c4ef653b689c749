package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.surety.sdk.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** Event data and payloads of plain records are converted exactly as Jackson converts them. */
class PlainDataCodecTest {
  private static final List<String> NAMES =
      List.of("id", "ttl_ms", "ttlMs", "tree", "trees", "item", "ratio", "amount", "flag", "time");
  private static final List<String> SCALARS =
      List.of(
          ("0 1 -0 -1 01 1.0 1.50 1e2 1.0E10 1E+2 -0.0 NaN Infinity -2147483649 9223372036854775807 9223372036854775808 0.1234567890123456789 true false null"
                  + " \"\" \"a\" \"1\" \"true\" \"null\" \"\\n\" \"\u00e4\ud83d\ude00\" \"\\ud83d\" \"2000-01-01T00:00:00Z\" nul -")
              .split(" "));

  record Item(@JsonProperty(required = true) String id, int ratio) {}

  record Order(
      String id,
      @JsonProperty("ttl_ms") Long ttlMs,
      JsonNode tree,
      List<JsonNode> trees,
      Item item,
      Double ratio,
      BigDecimal amount,
      Boolean flag,
      Instant time) {}

  record Wrapper(JsonNode tree) {}

  record Doubling(int value) {
    Doubling {
      value = Math.multiplyExact(value, 2);
    }
  }

  private final Random random = new Random(1);

  @Test
  void readsAndWritesWhatJacksonDoes() throws IOException {
    PlainCodec reader = PlainCodecs.createDataCodec(Order.class, DataCodec.getMapper());
    PlainCodec writer = PlainCodecs.createDataCodec(Order.class, DataCodec.getPayloadMapper());
    ObjectReader jackson =
        DataCodec.getMapper()
            .readerFor(Order.class)
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);
    int readCount = 0;
    int writtenCount = 0;
    for (int count = 0; count < 50_000; count++) {
      String json = createObject(0);

      Object value = reader.tryDecodeValue(json.getBytes(UTF_8));

      if (value != null) {
        readCount++;
        Object expected = jackson.readValue(json.getBytes(UTF_8));
        assertThat(value).as(json).isEqualTo(expected).hasToString(expected.toString());
        byte[] written = writer.tryEncodeValue(value);
        if (written != null) {
          writtenCount++;
          assertThat(written).isEqualTo(DataCodec.getPayloadMapper().writeValueAsBytes(value));
        }
      }
    }
    assertThat(readCount).isGreaterThan(10_000);
    assertThat(writtenCount).isGreaterThan(10_000);
  }

  @Test
  void payloadIsNotConstructedAgain() {
    assertThat(Json.encode("payload", new Doubling(1_000_000_000)))
        .asString(UTF_8)
        .isEqualTo("{\"value\":2000000000}");
  }

  @Test
  void refusesAMalformedRawValueInATree() {
    var payload = new Wrapper(JsonNodeFactory.instance.rawValueNode(new RawValue("{")));

    assertThatThrownBy(() -> Json.encode("payload", payload))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void refusesDataBeyondJacksonsNestingLimit() {
    byte[] json = ("{\"tree\":" + "[".repeat(5_000) + "]".repeat(5_000) + "}").getBytes(UTF_8);

    assertThatThrownBy(() -> Json.decode("data", json, Wrapper.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private String createObject(int depth) {
    var object = new StringJoiner(",", "{", random.nextInt(50) == 0 ? ",}" : "}");
    for (int count = random.nextInt(4); count > 0; count--) {
      object.add('"' + NAMES.get(random.nextInt(NAMES.size())) + "\":" + createValue(depth + 1));
    }
    return object.toString();
  }

  private String createValue(int depth) {
    return switch (random.nextInt(depth < 3 ? 8 : 1)) {
      case 1 -> createObject(depth);
      case 2 -> "[" + createValue(depth + 1) + "," + createValue(depth + 1) + "]";
      case 3 -> "{\"ratio\":" + createValue(depth + 1) + ",\"id\":" + createValue(depth + 1) + "}";
      default -> (random.nextInt(50) == 0 ? " " : "") + SCALARS.get(random.nextInt(SCALARS.size()));
    };
  }
}
