package dev.surety.sdk.json;

import static dev.surety.sdk.json.RoundTrips.assertReadsBackEqual;
import static dev.surety.sdk.json.RoundTrips.assertWriteIsRefused;
import static dev.surety.sdk.json.RoundTrips.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerator;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.annotation.ObjectIdResolver;
import com.fasterxml.jackson.annotation.SimpleObjectIdResolver;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.surety.sdk.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A primitive that is 0 is not missing if its class's own JSON does not set it as a property. */
class ZeroInStateTest {
  static class Amount {
    public long cents;
  }

  static final class TextAmount extends Amount {
    @JsonCreator
    TextAmount(String text) {
      cents = Long.parseLong(text);
    }

    @JsonValue
    String formatText() {
      return Long.toString(cents);
    }
  }

  @JsonSerialize(using = ToStringSerializer.class)
  static final class PrintedAmount extends Amount {
    public PrintedAmount(String text) {
      cents = Long.parseLong(text);
    }

    @Override
    public String toString() {
      return Long.toString(cents);
    }
  }

  static final class MapAmount extends Amount {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    MapAmount(Map<String, Long> members) {
      cents = members.get("cents");
    }
  }

  static final class ListAmount extends Amount {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    ListAmount(List<Long> parts) {
      cents = parts.getFirst();
    }

    @JsonValue
    List<Long> listParts() {
      return List.of(cents);
    }
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static final class Customer {
    public int id;
    public boolean verified;
    public Customer referrer = this;
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "kind")
  @JsonTypeName("0")
  static final class Message {
    public int kind;
  }

  static final class ZeroFilter {
    @Override
    public boolean equals(Object value) {
      return value instanceof Long number && number == 0;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  static final class FilteredAmount {
    @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = ZeroFilter.class)
    public long cents;
  }

  @JsonIgnoreProperties(value = "cents", allowSetters = true)
  static final class InputAmount extends Amount {
    public String currency = "usd";
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  static final class ArrayAmount extends Amount {}

  static final class Referral {
    @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
    public Account account = new Account();
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static final class Account {
    public long id;
  }

  static final class StrictResolver extends SimpleObjectIdResolver {
    @Override
    public Object resolveId(ObjectIdGenerator.IdKey id) {
      return Objects.requireNonNull(super.resolveId(id), "unknown id");
    }

    @Override
    public ObjectIdResolver newForDeserialization(Object context) {
      return new StrictResolver();
    }
  }

  @JsonIdentityInfo(
      generator = ObjectIdGenerators.PropertyGenerator.class,
      property = "id",
      resolver = StrictResolver.class)
  static final class Supplier {
    public long id = 7;
  }

  static Stream<Object> listValuesOfAnyUse() {
    return Stream.of(
        new TextAmount("0"),
        new PrintedAmount("0"),
        new MapAmount(Map.of("cents", 0L)),
        new ListAmount(List.of(0L)),
        new Message());
  }

  static Stream<Object> listStateValues() {
    return Stream.concat(
        listValuesOfAnyUse(),
        Stream.of(new FilteredAmount(), new InputAmount(), new ArrayAmount()));
  }

  @ParameterizedTest
  @MethodSource("listStateValues")
  void readsItsOwnState(Object value) {
    StateCodec codec = StateCodec.forType(value.getClass());
    assertThat(codec.decodeValue("state", codec.encodeValue("state", value)))
        .usingRecursiveComparison()
        .isEqualTo(value);
  }

  @ParameterizedTest
  @MethodSource("listValuesOfAnyUse")
  void readsItsOwnData(Object value) {
    Object copy = Json.decode("data", Json.encodeData("data", value), value.getClass());
    assertThat(copy).usingRecursiveComparison().isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"verified\":true}",
        "{\"verified\":true,\"referrer\":{\"id\":1,\"verified\":true,\"referrer\":1}}"
      })
  void refusesAMissingObjectId(String json) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", json.getBytes(UTF_8), Customer.class))
        .withMessageContainingAll("field \"id\"", "the primitive is missing");
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static final class BoxedCustomer {
    public Integer id = 0;
    public BoxedCustomer referrer = this;
  }

  @Test
  void refusesToWriteAPrimitiveObjectIdButReadsAStoredOne() {
    for (Object value : List.of(new Customer(), new Referral(), new Supplier())) {
      assertWriteIsRefused(value, "property \"id\"", "Use a boxed type");
      byte[] stored = Json.encode("payload", value);
      assertThat(Json.decode("data", stored, value.getClass()))
          .usingRecursiveComparison()
          .isEqualTo(value);
      assertThat(createKey(value.getClass()).decodeValue(stored))
          .usingRecursiveComparison()
          .isEqualTo(value);
    }
    assertReadsBackEqual(new BoxedCustomer());
  }

  @JsonIgnoreProperties(value = "cachedHash", allowSetters = true)
  record Contract(Supplier supplier, int cachedHash) {}

  @Test
  void readsAStoredOwnerOfAPrimitiveObjectId() {
    byte[] stored = "{\"supplier\":{\"id\":7}}".getBytes(UTF_8);
    assertThat(Json.decode("data", stored, Contract.class).supplier().id).isEqualTo(7);
  }

  @Test
  void stillRefusesAMissingPrimitiveBesideAnIdOrInAnArray() {
    Map.of(Customer.class, "{\"id\":1}", ArrayAmount.class, "[]")
        .forEach(
            (type, json) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(
                        () -> StateCodec.forType(type).decodeValue("state", json.getBytes(UTF_8)))
                    .withMessageContaining("the primitive is missing"));
  }
}
