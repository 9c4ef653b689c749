package dev.surety.sdk.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.sdk.StateKey;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainCodecTest {
  private static final ObjectMapper MAPPER = JsonMappers.createStateMapper();

  record Scalars(
      String text,
      @JsonProperty("renamed_number") long number,
      Integer count,
      boolean flag,
      double ratio,
      char letter,
      BigDecimal amount,
      Instant time,
      LocalDate date,
      UUID id,
      List<List<Long>> rows) {}

  record Sorting(List<Long> values) {
    Sorting {
      values.sort(null);
    }
  }

  record Item(String name, @JsonProperty("size_bytes") long sizeBytes, Instant time) {}

  record Doubling(int value) {
    Doubling {
      value *= 2;
    }
  }

  record Masking(String value) {
    @Override
    public String value() {
      return "***";
    }
  }

  record Parent(List<Item> items, Doubling doubling, Masking masking) {}

  record Formatted(@JsonFormat(pattern = "yyyy", timezone = "UTC") Instant time) {}

  record WriteOnly(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String value) {}

  record Colliding(@JsonProperty("second") String first, String second) {}

  record Reordered(String first, @JsonProperty(index = 0) String second) {}

  record EscapedName(@JsonProperty("n\u00e4me\"") long number) {}

  record Untyped(Object value) {}

  record Recursive(List<Recursive> children) {}

  record WithGetter(int value) {
    public int getValue() {
      return 0;
    }
  }

  @Test
  void copyEqualsTheParsedValue() throws Throwable {
    var value =
        new Parent(
            Arrays.asList(new Item("a", 1, Instant.ofEpochSecond(1, 1)), null),
            new Doubling(1),
            new Masking("secret"));

    assertThat(
            PlainCodecs.createStateCodec(Parent.class, MAPPER)
                .writeValue(value, new JsonCursor(new byte[0])))
        .isEqualTo(MAPPER.readValue(MAPPER.writeValueAsBytes(value), Parent.class))
        .isNotEqualTo(value);
  }

  @Test
  void refusesAValueThatItsConstructorOrAccessorChanges() {
    StateKey<Parent> key = StateKey.of("key", Parent.class);

    assertThatThrownBy(() -> key.encodeValue(new Parent(null, new Doubling(1), null)))
        .hasMessageContaining("doubling.value");
    assertThatThrownBy(() -> key.encodeValue(new Parent(null, null, new Masking("secret"))))
        .hasMessageContaining("masking.value");
  }

  @Test
  void refusesAListThatTheConstructorChangesInPlace() {
    var value = new Sorting(new ArrayList<>(List.of(2L)));
    value.values().add(1L);

    assertThatThrownBy(() -> StateKey.of("key", Sorting.class).encodeValue(value))
        .hasMessageContaining("values.0");
    assertThat(value.values()).containsExactly(2L, 1L);
  }

  @Test
  void writesAndReadsTheSameBytesAsJackson() throws Throwable {
    PlainCodec codec = PlainCodecs.createStateCodec(Scalars.class, MAPPER);
    var random = new Random(1);
    for (int count = 0; count < 2000; count++) {
      Scalars value = createScalars(random);
      var output = new JsonCursor(new byte[0]);

      assertThat(codec.areEqual(value, codec.writeValue(value, output))).isTrue();
      assertThat(output.copyWrittenBytes()).isEqualTo(MAPPER.writeValueAsBytes(value));
      assertThat(codec.readValue(new JsonCursor(output.copyWrittenBytes()))).isEqualTo(value);
    }
  }

  @Test
  void readsDamagedJsonAsJacksonDoes() throws IOException {
    StateKey<Scalars> key = StateKey.of("key", Scalars.class);
    byte[] replacements = "\"\\,:[]{}0-9.ent \n\u00ff".getBytes(StandardCharsets.ISO_8859_1);
    var random = new Random(2);
    for (int count = 0; count < 10_000; count++) {
      byte[] json = MAPPER.writeValueAsBytes(createScalars(random));
      json[random.nextInt(json.length)] = replacements[random.nextInt(replacements.length)];

      assertThat(callOrReturnNull(() -> key.decodeValue(json)))
          .as(() -> new String(json, StandardCharsets.ISO_8859_1))
          .isEqualTo(callOrReturnNull(() -> MAPPER.readValue(json, Scalars.class)));
    }
  }

  @Test
  void valueWithAnUnknownFieldIsNotComplete() {
    StateCodec codec = StateCodec.forType(Item.class);
    String json = "{\"name\":\"a\",\"size_bytes\":1,\"time\":null%s}";

    assertThat(codec.decodeCompleteValue(json.formatted("").getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(new Item("a", 1, null));
    assertThat(
            codec.decodeCompleteValue(json.formatted(",\"x\":1").getBytes(StandardCharsets.UTF_8)))
        .isNull();
  }

  private static Object callOrReturnNull(Callable<?> call) {
    try {
      return call.call();
    } catch (Exception e) {
      return null;
    }
  }

  private static Scalars createScalars(Random random) {
    String text = "ab, ]}/\u001f\t\u20ac\u007f\"\\\n\u00e4\ud83d\ude00\ud83d";
    int start = random.nextInt(text.length());
    return new Scalars(
        start == 1 ? null : text.substring(start, random.nextInt(start, text.length() + 1)),
        random.nextLong() >> random.nextInt(64),
        random.nextBoolean() ? null : random.nextInt() >> random.nextInt(32),
        random.nextBoolean(),
        new double[] {Double.NaN, -0.0, 1e300, random.nextDouble()}[random.nextInt(4)],
        text.charAt(start),
        BigDecimal.valueOf(random.nextInt(1000), random.nextInt(-3, 4)),
        Instant.ofEpochSecond(random.nextLong() >> random.nextInt(10, 64), random.nextInt(2)),
        LocalDate.ofEpochDay(random.nextInt() >> random.nextInt(32)),
        new UUID(random.nextLong(), random.nextLong()),
        Arrays.asList(List.of(), null, Arrays.asList(Long.MIN_VALUE, null, 0L)));
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        Formatted.class,
        WriteOnly.class,
        Colliding.class,
        Reordered.class,
        EscapedName.class,
        Untyped.class,
        Recursive.class,
        WithGetter.class
      })
  void leavesACustomizedTypeToTheParser(Class<?> type) {
    assertThat(PlainCodecs.createStateCodec(type, MAPPER)).isNull();
  }
}
