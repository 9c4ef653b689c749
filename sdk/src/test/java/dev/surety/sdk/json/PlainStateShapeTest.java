package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.sdk.StateKey;
import java.io.IOException;
import java.time.Month;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the plain codecs of maps, enums and whole scalar states with Jackson. */
class PlainStateShapeTest {
  private static final ObjectMapper MAPPER = JsonMappers.createStateMapper();
  private static final byte[] REPLACEMENTS = "\"\\,:[]{}01-.eabnN \t\u00ff".getBytes(ISO_8859_1);

  enum Status {
    OPEN,
    OPEn,
    N1;

    @Override
    public String toString() {
      return "text";
    }
  }

  enum Renamed {
    @JsonProperty("other")
    VALUE
  }

  enum Numbered {
    VALUE;

    @JsonValue
    int getNumber() {
      return 7;
    }
  }

  enum WithBody {
    VALUE {}
  }

  record Line(Status status, long cents) {}

  record Account(Map<String, Line> lines, Map<String, Map<String, List<Long>>> groups) {}

  record Counts(Map<String, Long> values) {}

  record Copying(Map<String, Long> values) {
    Copying {
      values = Map.copyOf(values);
    }
  }

  record Renaming(Map<String, Long> values) {
    @Override
    public Map<String, Long> values() {
      return new HashMap<>(Collections.singletonMap("other", null));
    }
  }

  private final Random random = new Random(1);

  static Stream<Class<?>> listTypes() {
    return Stream.of(
        Account.class, Status.class, String.class, Long.class, Integer.class, Boolean.class);
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void writesAndReadsWhatJacksonDoes(Class<?> type) throws IOException {
    PlainCodec codec = PlainCodecs.createStateCodec(type, MAPPER);
    for (int count = 0; count < 5000; count++) {
      Object value = createValue(type);
      byte[] json = MAPPER.writeValueAsBytes(value);

      assertThat(codec.tryEncodeValue(value)).isEqualTo(json);
      assertThat(codec.tryDecodeValue(json)).isEqualTo(value);

      json[random.nextInt(json.length)] = REPLACEMENTS[random.nextInt(REPLACEMENTS.length)];
      Object damaged = codec.tryDecodeValue(json);
      if (damaged != null) {
        assertThat(MAPPER.writeValueAsString(damaged))
            .as(() -> new String(json, ISO_8859_1))
            .isEqualTo(MAPPER.writeValueAsString(MAPPER.readValue(json, type)));
        assertThat(hasMark(json)).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\":1,\"a\":2}", "{\"a\":null,\"a\":2}", "{\t\"a\":1}", "{\"a\":1,}"})
  void leavesAnUnusualObjectToJackson(String json) {
    PlainCodec codec = PlainCodecs.createStateCodec(Counts.class, MAPPER);

    assertThat(codec.tryDecodeValue(("{\"values\":" + json + "}").getBytes(UTF_8))).isNull();
  }

  @Test
  void leavesAnUnusualMapToJackson() {
    PlainCodec codec = PlainCodecs.createStateCodec(Counts.class, MAPPER);
    List<Map<String, Long>> maps =
        List.of(
            new TreeMap<>(),
            Collections.unmodifiableMap(new TreeMap<>()),
            new LinkedHashMap<>(4, 1, /* accessOrder= */ true),
            Map.of("\u00e4", 1L),
            new HashMap<>(Collections.singletonMap(null, 1L)));

    assertThat(maps).allSatisfy(map -> assertThat(codec.tryEncodeValue(new Counts(map))).isNull());
  }

  @Test
  void acceptsACopiedMapInAnyOrder() {
    var value = new Copying(Map.of("a", 1L, "b", 2L, "c", 3L));
    PlainCodec codec = PlainCodecs.createStateCodec(Copying.class, MAPPER);

    assertThat(codec.tryDecodeValue(codec.tryEncodeValue(value))).isEqualTo(value);
  }

  @Test
  void refusesAMapWhoseKeyItsAccessorChanges() {
    var value = new Renaming(new HashMap<>(Collections.singletonMap("key", null)));

    assertThatThrownBy(() -> StateKey.of("key", Renaming.class).encodeValue(value))
        .hasMessageContaining("values");
  }

  @ParameterizedTest
  @ValueSource(classes = {Renamed.class, Numbered.class, WithBody.class, Month.class})
  void leavesACustomizedEnumToJackson(Class<?> type) {
    assertThat(PlainCodecs.createStateCodec(type, MAPPER)).isNull();
  }

  private static boolean hasMark(byte[] json) {
    return new String(json, ISO_8859_1).contains("{\t");
  }

  private Object createValue(Class<?> type) {
    long number = random.nextLong() >> random.nextInt(64);
    if (type == Account.class) {
      return new Account(
          createMap(key -> new Line((Status) createValue(Status.class), number)),
          createMap(key -> createMap(innerKey -> List.of(number))));
    }
    return Map.<Class<?>, Object>of(
            Status.class,
            Status.values()[random.nextInt(3)],
            String.class,
            "a1,\"\u00e4\n}".substring(0, random.nextInt(8)),
            Long.class,
            number,
            Integer.class,
            (int) number,
            Boolean.class,
            number > 0)
        .get(type);
  }

  private <V> Map<String, V> createMap(Function<String, V> createValue) {
    Map<String, V> map = random.nextBoolean() ? new HashMap<>() : new LinkedHashMap<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      String key = List.of("b", "a", "", "1", "a b").get(random.nextInt(5));
      map.put(key, random.nextInt(5) == 0 ? null : createValue.apply(key));
    }
    return map;
  }
}
