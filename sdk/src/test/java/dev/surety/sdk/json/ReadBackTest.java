package dev.surety.sdk.json;

import static dev.surety.sdk.json.RoundTrips.assertReadsBackEqual;
import static dev.surety.sdk.json.RoundTrips.assertWriteIsRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.Timer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The data of an event or timer comes back equal, or writing it throws. */
class ReadBackTest {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Invoice {
    public Long lateFeeCents = 2500L;
    public List<String> notes = new ArrayList<>();
    @JsonManagedReference public Line line = new Line();
    private String currency;

    public String getCurrency() {
      return currency == null ? "usd" : currency;
    }
  }

  static final class Line {
    public String sku = "a";
    @JsonBackReference public Invoice invoice;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Reminder(long cents, boolean urgent) {}

  record Total(long cents, @JsonInclude(JsonInclude.Include.NON_DEFAULT) int retryCount) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Discount(Long cents, Integer count, Boolean isFinal, List<Long> amounts) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Policy(int retryCount) {
    Policy() {
      this(3);
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", visible = true)
  @JsonSubTypes(@JsonSubTypes.Type(value = Cash.class, name = "cash"))
  interface Tender {}

  record Cash(String type) implements Tender {}

  record SplitPayment(Tender first, Method second) {}

  record Legend(
      @JsonProperty("text") @JsonSerialize(using = ToStringSerializer.class) Shape shape) {}

  sealed interface Shape {}

  record Circle(int radius) implements Shape {}

  record Drawing(List<Shape> shapes) {}

  record Caption(@JsonSerialize(using = ToStringSerializer.class) Shape shape) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
  interface Method {}

  record Card(String type, String number) implements Method {}

  record Wallet(List<Method> methods) {}

  @Test
  void refusesAnOmittedNullThatComesBackAsTheInitialValue() {
    var invoice = new Invoice();
    invoice.lateFeeCents = null;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", invoice))
        .withMessageStartingWith("data, field \"lateFeeCents\": would be changed");
  }

  @Test
  void acceptsANullThatItsGetterReplaces() {
    assertThat(Json.encodeData("data", new Invoice()))
        .asString(UTF_8)
        .contains("\"currency\":\"usd\"");
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Ticket {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String status = "new";

    public List<String> labels;
    public List<String> notes = new ArrayList<>();
  }

  @Test
  void refusesAnOmittedNullListOnlyIfItComesBackEmpty() {
    var ticket = new Ticket();
    ticket.status = null;
    assertThat(Json.encodeData("data", ticket)).asString(UTF_8).isEqualTo("{\"notes\":[]}");
    ticket.status = "new";
    ticket.notes = null;
    assertWriteIsRefused(ticket, "field \"notes\"", "@JsonInclude(ALWAYS)");
  }

  @Test
  void readsAnOmittedComponentWithNonDefaultAsZero() {
    var reminder = new Reminder(500, false);
    byte[] json = Json.encode("payload", reminder);
    assertThat(json).asString(UTF_8).isEqualTo("{\"cents\":500}");
    assertThat(Json.decode("data", json, Reminder.class)).isEqualTo(reminder);
    StateKey<Total> key = StateKey.of("total", Total.class);
    assertThat(key.decodeValue(json)).isEqualTo(new Total(500, 0));
    assertReadsBackEqual(reminder, new Total(500, 0));
  }

  @Test
  void stillRefusesANullOrAnotherMissingComponent() {
    for (String json : List.of("{\"retryCount\":1}", "{\"cents\":1,\"retryCount\":null}")) {
      assertThatIllegalArgumentException()
          .as(json)
          .isThrownBy(() -> Json.decode("data", json.getBytes(UTF_8), Total.class));
    }
  }

  @Test
  void readsAnOmittedBoxedComponentAsNull() {
    var discount = new Discount(null, null, null, null);
    byte[] json = Json.encodeData("data", discount);
    assertThat(Json.decode("data", json, Discount.class)).isEqualTo(discount);
    assertThat(StateKey.of("discount", Discount.class).encodeValue(discount)).isEqualTo(json);
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  interface Compact {}

  record InheritedLimit(Long cents) implements Compact {}

  record AccessorLimit(Long cents) {
    @Override
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public Long cents() {
      return cents;
    }
  }

  record FormattedLimit(@JsonFormat(shape = JsonFormat.Shape.STRING) Long cents)
      implements Compact {}

  @Test
  void keepsABoxedZeroWhereverItsInclusionIsDeclared() {
    assertReadsBackEqual(
        new InheritedLimit(0L),
        new AccessorLimit(0L),
        new FormattedLimit(0L),
        new Discount(0L, 0, false, List.of()));
  }

  @Test
  void doesNotReadAnOmittedDefaultOfAConstructorAsZero() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", "{}".getBytes(UTF_8), Policy.class));
  }

  @Test
  void readsARecordWhoseOnlyComponentIsItsVisibleTypeId() {
    var cash = new Cash("cash");
    byte[] json = Json.encodeData("data", cash);
    assertThat(Json.convert("data", Json.decodeTree("data", json), Tender.class)).isEqualTo(cash);
    assertThat(Json.decode("data", json, Tender.class)).isEqualTo(cash);
    byte[] mixed = Json.encode("data", new SplitPayment(cash, new Card("card", "4242")));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.decode("data", mixed, SplitPayment.class));
  }

  @Test
  void refusesASubtypeWithoutATypeId() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", new Drawing(List.of(new Circle(1)))))
        .withMessageStartingWith("data, field \"shapes.0\": would be changed")
        .withMessageContaining("@JsonTypeInfo");
    assertThat(Json.encodeData("data", List.<Shape>of(new Circle(1)))).isNotEmpty();
    assertThat(Json.encodeData("data", new Caption(new Circle(1)))).isNotEmpty();
    assertThat(Json.encodeData("data", new Legend(new Circle(1)))).isNotEmpty();
  }

  @Test
  void timerKeepsAPropertyThatIsAlsoTheTypeId() {
    var card = new Card("card", "4242");
    for (Object data : List.of(card, new Wallet(List.of(card)))) {
      var timer =
          new Timer("name", Instant.EPOCH, Json.decodeTree("data", Json.encodeData("data", data)));
      assertThat(timer.dataAs(data.getClass())).isEqualTo(data);
      assertThat(timer.data().toString()).containsOnlyOnce("\"type\"");
    }
  }
}
