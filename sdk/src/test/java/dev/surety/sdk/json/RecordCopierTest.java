package dev.surety.sdk.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.surety.sdk.StateKey;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCopierTest {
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

  record Untyped(Object value) {}

  record Recursive(List<Recursive> children) {}

  record WithGetter(int value) {
    public int getValue() {
      return 0;
    }
  }

  @Test
  void copyEqualsTheParsedValue() throws Exception {
    var value =
        new Parent(
            Arrays.asList(new Item("a", 1, Instant.ofEpochSecond(1, 1)), null),
            new Doubling(1),
            new Masking("secret"));
    var mapper = JsonMappers.createStateMapper();

    assertThat(RecordCopier.createCopier(Parent.class).copyValue(value))
        .isEqualTo(mapper.readValue(mapper.writeValueAsBytes(value), Parent.class))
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

  @ParameterizedTest
  @ValueSource(
      classes = {
        Formatted.class,
        WriteOnly.class,
        Colliding.class,
        Untyped.class,
        Recursive.class,
        WithGetter.class
      })
  void leavesACustomizedTypeToTheParser(Class<?> type) {
    assertThat(RecordCopier.createCopier(type)).isNull();
  }
}
