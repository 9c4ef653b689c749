package dev.surety.sdk.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;

/** Assertions that hold for a value both as data and as state. */
final class RoundTrips {
  private RoundTrips() {}

  static void assertReadsBackEqual(Object... values) {
    for (Object value : values) {
      assertThat(Json.decode("data", Json.encodeData("data", value), value.getClass()))
          .usingRecursiveComparison()
          .isEqualTo(value);
      StateKey<Object> key = createKey(value.getClass());
      assertThat(key.decodeValue(key.encodeValue(value)))
          .usingRecursiveComparison()
          .isEqualTo(value);
    }
  }

  static void assertWriteIsRefused(Object value, String... expectedTexts) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", value))
        .withMessageContainingAll(expectedTexts);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createKey(value.getClass()).encodeValue(value))
        .withMessageContainingAll(expectedTexts);
  }

  @SuppressWarnings("unchecked")
  static StateKey<Object> createKey(Class<?> type) {
    return StateKey.of("key", (Class<Object>) type);
  }
}
