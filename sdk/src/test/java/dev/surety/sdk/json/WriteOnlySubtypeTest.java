package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.surety.sdk.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A class that Jackson cannot construct has no copy that would show a lost subtype. */
class WriteOnlySubtypeTest {
  interface Entry {}

  record Charge(long cents) implements Entry {}

  record Code(@JsonValue String text) implements Entry {}

  enum Marker implements Entry {
    END
  }

  static class Customer {
    public String id = "c";
  }

  static final class Reseller extends Customer {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  interface Method {}

  record Card(int number) implements Method {}

  @JsonDeserialize(as = Street.class)
  interface Address {}

  record Street(String name) implements Address {}

  interface Plan {
    @JsonCreator
    static Plan createPlan(@JsonProperty("seats") int seats) {
      return new TeamPlan(seats);
    }
  }

  record TeamPlan(int seats) implements Plan {}

  static final class Statement {
    public Entry entry;
    public Customer customer;
    public Map<String, List<Entry>> entriesByDay;
    public Optional<Entry> lastEntry;
    public Entry[] corrections;
    public Object untyped;
    public Method method;
    public Address address;
    public Plan plan;

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    public List<Entry> typedEntries;

    @JsonSerialize(using = ToStringSerializer.class)
    public Entry text;

    private Entry summary;

    Statement(Consumer<Statement> initializer) {
      initializer.accept(this);
    }

    public String getSummary() {
      return String.valueOf(summary);
    }
  }

  static final class Envelope<T extends Entry> {
    public final T body;

    Envelope(T body) {
      this.body = body;
    }
  }

  private final Charge charge = new Charge(5);

  @Test
  void refusesASubtypeWithoutATypeId() {
    Map<String, Consumer<Statement>> initializers =
        Map.of(
            "entry", it -> it.entry = charge,
            "customer", it -> it.customer = new Reseller(),
            "entriesByDay", it -> it.entriesByDay = Map.of("monday", List.of(charge)),
            "lastEntry", it -> it.lastEntry = Optional.of(charge),
            "corrections", it -> it.corrections = new Entry[] {null, charge});
    initializers.forEach(
        (fieldName, initializer) ->
            assertThatIllegalArgumentException()
                .as(fieldName)
                .isThrownBy(() -> Json.encodeData("data", new Statement(initializer)))
                .withMessageStartingWith("data, field \"" + fieldName + "\": would be changed")
                .withMessageContaining("@JsonTypeInfo"));
  }

  @Test
  void acceptsASubtypeWhoseAnnotationsChooseItsClassOrFormat() {
    var statement =
        new Statement(
            it -> {
              it.entry = new Code("x");
              it.corrections = new Entry[] {Marker.END};
              it.customer = new Customer();
              it.untyped = charge;
              it.method = new Card(1);
              it.address = new Street("a");
              it.plan = new TeamPlan(2);
              it.typedEntries = List.of(charge);
              it.text = charge;
              it.summary = charge;
            });
    assertThat(Json.encodeData("data", statement)).isEqualTo(Json.encode("payload", statement));
    assertThat(Json.encodeData("data", new Envelope<>(charge)))
        .asString(UTF_8)
        .isEqualTo("{\"body\":{\"cents\":5}}");
  }
}
