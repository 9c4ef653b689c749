package dev.surety.sdk.json;

import static dev.surety.sdk.json.RoundTrips.assertReadsBackEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.ser.std.NullSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.surety.sdk.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Data may lose only what its annotations choose to lose. */
class LostValueTest {
  @JsonDeserialize(builder = InvoiceBuilder.class)
  static final class Invoice {
    private final Long limit;

    Invoice(Long limit) {
      this.limit = limit;
    }

    public Long getLimit() {
      return limit;
    }
  }

  /** Jackson calls only methods with the prefix "with". */
  static final class InvoiceBuilder {
    private Long value;

    public InvoiceBuilder limit(Long limit) {
      value = limit;
      return this;
    }

    public Invoice build() {
      return new Invoice(value);
    }
  }

  static final class Order {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String id = null;

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public String password;

    @JsonIgnoreProperties("parent_order")
    public List<Line> lines = new ArrayList<>();

    @JsonManagedReference public Note note;
  }

  static final class Line {
    public String sku = "a";

    @JsonProperty("parent_order")
    public Order order;
  }

  static final class Note {
    public String text = "a";
    @JsonBackReference public Order order;
  }

  static final class Name {
    private final String text;
    private Integer length;

    @JsonCreator
    Name(String text) {
      this.text = text;
    }

    @JsonValue
    public String getText() {
      return text;
    }

    public Integer getLength() {
      if (length == null) {
        length = text.length();
      }
      return length;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Blank(String text, Map<String, Long> totals, JsonNode tree, Name name) {}

  @JsonSerialize
  static final class Discounted {
    public long cents = 500;
    private long discount;

    long computeTotal() {
      return cents - discount;
    }
  }

  static final class Fee {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    @JsonFormat(shape = JsonFormat.Shape.STRING)
    public Long cents = 100L;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    @JsonSerialize(using = ToStringSerializer.class)
    public int count = 1;
  }

  /** Its constructor changes its own result. */
  record Limit(Long cents) {
    Limit {
      cents++;
    }
  }

  record Limits(
      @JsonSerialize(as = Limit.class) Limit exact,
      @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Limit> list,
      @JsonProperty(access = JsonProperty.Access.READ_WRITE) Limit settable) {}

  record Minute(@JsonValue LocalDateTime time) {}

  static class Customer {
    public String id = "c";
  }

  static final class Reseller extends Customer {
    public int margin = 5;
  }

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  enum Tier {
    GOLD(3);

    private final int weight;

    Tier(int weight) {
      this.weight = weight;
    }

    public boolean isPremium() {
      return weight > 1;
    }
  }

  record Report(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") List<LocalDateTime> times,
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") Minute minute,
      @JsonSerialize(as = Customer.class) Customer customer) {}

  @Test
  void refusesAValueThatItsClassReadsBackAsNull() {
    assertRefused(new Invoice(100L), "limit");
    assertRefused(List.of(new Invoice(0L)), "0.limit");
    assertAccepted(new Invoice(null));
  }

  @Test
  void acceptsANullThatAnAnnotationChooses() {
    var order = new Order();
    order.id = "1";
    order.password = "secret";
    order.lines.add(new Line());
    order.lines.getFirst().order = order;
    order.note = new Note();
    order.note.order = order;
    assertAccepted(order);
    assertAccepted(order.note);
    var name = new Name("ada");
    assertThat(name.getLength()).isEqualTo(3);
    assertAccepted(name);
    assertReadsBackEqual(new Blank("", Map.of(), JsonNodeFactory.instance.objectNode(), null));
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type")
  @JsonTypeName("card")
  record Card(String type, int number) {}

  @JsonTypeName("cash")
  record Cash(String type, int cents) {}

  static final class Payment {
    @JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXISTING_PROPERTY,
        property = "type")
    public Cash cash = new Cash("cash", 1);

    public String kind = "cash";

    @JsonTypeInfo(
        use = JsonTypeInfo.Id.NAME,
        include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
        property = "kind")
    @JsonSubTypes(@JsonSubTypes.Type(Cash.class))
    public Object change = new Cash("coins", 2);
  }

  @Test
  void acceptsATypeIdThatIsNotVisible() {
    assertAccepted(new Card("card", 1));
    assertAccepted(new Payment());
  }

  @Test
  void checksAClassWhoseAnnotationChoosesNoFormat() {
    var invoice = new Discounted();
    invoice.discount = 100;
    assertThat(invoice.computeTotal()).isEqualTo(400);
    assertRefused(invoice, "discount");
  }

  @Test
  void keepsAFormattedFieldThatItsInclusionWouldOmit() {
    var fee = new Fee();
    assertReadsBackEqual(fee);
    fee.count = 0;
    fee.cents = null;
    assertReadsBackEqual(fee);
    fee.cents = 0L;
    assertReadsBackEqual(fee);
  }

  @Test
  void checksObjectsBelowAnAnnotationThatDoesNotFormatThem() {
    var zero = new Limit(0L);
    assertRefused(new Limits(zero, null, null), "exact.cents");
    assertRefused(new Limits(null, List.of(zero), null), "list.0.cents");
    assertRefused(new Limits(null, null, zero), "settable.cents");
  }

  record Login(@JsonSerialize(using = NullSerializer.class) String password) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY)
  @JsonTypeName("voucher")
  record Voucher(@JsonProperty("@type") String type, int cents) {}

  @JsonIgnoreProperties(value = "total", allowGetters = true)
  static final class Receipt {
    @JsonProperty("total")
    public Long sum;
  }

  record Update(
      @JsonInclude(value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.NON_NULL)
          Map<String, String> labels) {}

  @Test
  void acceptsATypeIdWithTheDefaultName() {
    assertAccepted(new Voucher("voucher", 1));
  }

  @Test
  void acceptsARenamedPropertyThatIsOnlyWritten() {
    var receipt = new Receipt();
    receipt.sum = 5L;
    assertAccepted(receipt);
  }

  @Test
  void keepsAMapThatItsContentInclusionWouldEmpty() {
    Map<String, String> labels = Collections.singletonMap("note", null);
    assertReadsBackEqual(new Update(labels), new WrappedUpdate(labels), new SparseUpdate(labels));
  }

  @Test
  void acceptsANullThatASerializerWrites() {
    assertAccepted(new Login("secret"));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  record WrappedPlan(Map<String, Long> limits) {
    WrappedPlan {
      limits = limits instanceof LinkedHashMap ? null : limits;
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record ArrayPlan(Map<String, Long> limits) {
    ArrayPlan {
      limits = limits instanceof LinkedHashMap ? null : limits;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  record WrappedUpdate(
      @JsonInclude(value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.NON_NULL)
          Map<String, String> labels) {}

  @JsonInclude(value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.NON_NULL)
  record SparseUpdate(Map<String, String> labels) {}

  static final class Extensions {
    @JsonAnyGetter public Map<String, Long> values;
  }

  /** Both constructors drop the LinkedHashMap that Jackson passes. */
  @Test
  void refusesALostMapInAWrappedClassOrAnArray() {
    assertRefused(new WrappedPlan(Map.of("daily", 100L)), "limits");
    assertRefused(new ArrayPlan(Map.of("daily", 100L)), "limits");
  }

  @Test
  void refusesTheMapOfAnAnyGetterWithoutAnAnySetter() {
    var extensions = new Extensions();
    extensions.values = Map.of("daily", 100L);
    assertRefused(extensions, "values");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  record WrappedLogin(@JsonSerialize(using = NullSerializer.class) String password) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  record WrappedQuota(
      @JsonInclude(content = JsonInclude.Include.NON_NULL) Map<String, Long> limits) {
    WrappedQuota {
      limits = limits instanceof LinkedHashMap ? null : limits;
    }
  }

  @Test
  void tellsAChosenNullFromALostMapInAWrappedClass() {
    assertAccepted(new WrappedLogin("secret"));
    assertRefused(new WrappedQuota(Map.of("daily", 100L)), "limits");
  }

  record Sequence(@JsonProperty(access = JsonProperty.Access.READ_ONLY) long number) {}

  record Secret(String name, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) int pin) {}

  record Webhook(@JsonRawValue String body) {}

  record Month(@JsonFormat(pattern = "yyyy-MM") LocalDate start) {}

  @Test
  void refusesDataThatItsOwnClassFailsToRead() {
    for (Object data :
        List.of(
            new Sequence(1), new Secret("a", 1), new Webhook("{}"), new Month(LocalDate.EPOCH))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Json.encodeData("data", Map.of("nested", data)))
          .withMessageContainingAll("cannot read its own JSON", "pass a Map or JsonNode");
    }
  }

  static final class NonceSerializer extends JsonSerializer<String> {
    private static final AtomicLong NONCE = new AtomicLong();

    @Override
    public void serialize(String text, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeString(NONCE.incrementAndGet() + ":" + text);
    }
  }

  static final class NonceRemover extends StdConverter<String, String> {
    @Override
    public String convert(String text) {
      return text.substring(text.indexOf(':') + 1);
    }
  }

  record Token(
      @JsonSerialize(using = NonceSerializer.class) @JsonDeserialize(converter = NonceRemover.class)
          String text) {}

  record OneWayToken(@JsonSerialize(using = NonceSerializer.class) String text) {}

  @Test
  void acceptsAFormatThatVariesOnlyIfItIsReadBackEqual() {
    assertReadsBackEqual(new Token("a"));
    assertRefused(new OneWayToken("a"), "text");
  }

  record Sku(String prefix, int number) {}

  record Stock(Map<Sku, Integer> quantities) {}

  static final class Point {
    @JsonValue
    List<Integer> listCoordinates() {
      return List.of(1, 2);
    }
  }

  record Route(Point start, Tier tier) {}

  @Test
  void acceptsDataForWhichJacksonHasNoCreator() {
    assertAccepted(new Stock(Map.of(new Sku("a", 1), 2)));
    assertAccepted(new Route(new Point(), null));
    assertAccepted(new Route(null, Tier.GOLD));
    assertAccepted(Path.of("/invoices"));
    assertAccepted(
        new Customer() {
          @SuppressWarnings({"unused", "EffectivelyPrivate"}) // Jackson uses it.
          public final int margin = 5;
        });
  }

  record Contact(String id, String email) {}

  static final class Shipment {
    private Contact _contact;

    @JsonIgnoreProperties("email")
    public Contact getContact() {
      return _contact;
    }

    public void setContact(Contact contact) {
      _contact = contact;
    }
  }

  @Test
  void acceptsAPropertyThatTheGetterOfAFieldWithAnotherNameIgnores() {
    var shipment = new Shipment();
    shipment.setContact(new Contact("1", "a@example.invalid"));
    assertAccepted(shipment);
  }

  static final class TwoDecimalsSerializer extends JsonSerializer<BigDecimal> {
    @Override
    public void serialize(BigDecimal value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      generator.writeString(value.setScale(2).toPlainString());
    }
  }

  static final class Balance {
    @JsonSerialize(using = TwoDecimalsSerializer.class)
    public BigDecimal amount = BigDecimal.ZERO;

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String status = "new";
  }

  @Test
  void acceptsAFormattedZeroThatIsWritten() {
    var balance = new Balance();
    balance.status = null;
    assertAccepted(balance);
  }

  /** Jackson cannot construct it. */
  static final class Product {
    private final String name_;
    private final long _cents;
    private final int mCount;
    private String note_;

    Product(String name, long cents, int count) {
      name_ = name;
      _cents = cents;
      mCount = count;
    }

    public String getName() {
      return name_;
    }

    public long getCents() {
      return _cents;
    }

    public int getCount() {
      return mCount;
    }

    boolean hasNote() {
      return note_ != null;
    }
  }

  @Test
  void findsTheGetterOfAFieldWithAPrefixOrSuffix() {
    var product = new Product("boot", 500, 2);
    assertAccepted(product);
    product.note_ = product.getName();
    assertThat(product.hasNote()).isTrue();
    assertRefused(product, "note_");
  }

  @Test
  void acceptsWhatAFormatDrops() {
    var time = LocalDateTime.of(2027, 1, 1, 0, 0, 59);
    assertAccepted(new Report(List.of(time), null, new Reseller()));
    // The pattern applies to writing a Minute, but not to reading it.
    assertRefused(new Report(null, new Minute(time), null), "minute");
    assertAccepted(Tier.GOLD);
  }

  private static void assertAccepted(Object data) {
    assertThat(Json.encodeData("data", data)).isEqualTo(Json.encode("payload", data));
  }

  private static void assertRefused(Object data, String path) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", data))
        .withMessageStartingWith("data, field \"" + path + "\": would be changed");
  }
}
