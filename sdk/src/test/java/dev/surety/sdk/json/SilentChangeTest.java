package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.io.IOException;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.Period;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collections;
import java.util.Date;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Class shapes that Jackson binds only in part are refused, or bound exactly. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "FieldCanBeLocal"}) // Jackson uses them.
class SilentChangeTest {
  record Box<T>(T content) {}

  static final class Discounted {
    public final long cents;
    private final long discountCents;

    Discounted(long cents, long discountCents) {
      this.cents = cents;
      this.discountCents = discountCents;
    }
  }

  record Order(Discounted price, int quantity) {}

  static final class CompleteWriteOnly {
    private final Object lock = new Object();
    @JsonIgnore private final long amount;
    private final String currency;
    private final Map<String, Object> extras = Map.of("note", "a");
    private final Code code = new Code("X", 0);

    CompleteWriteOnly(long amount, String currency) {
      this.amount = amount;
      this.currency = currency;
    }

    public long getCents() {
      return amount;
    }

    @JsonProperty
    String currency() {
      return currency;
    }

    public Code getCode() {
      return code;
    }

    @JsonAnyGetter
    Map<String, Object> listExtras() {
      return extras;
    }
  }

  static final class Code {
    private final String text;

    Code(String text, int unused) {
      this.text = text;
    }

    @JsonValue
    String format() {
      return "code-" + text;
    }
  }

  static final class PackagePrivate {
    long cents;
  }

  static final class Partial {
    public long cents;
    boolean charged;
  }

  static final class Flag {
    private boolean isRefund;

    public boolean isRefund() {
      return isRefund;
    }
  }

  static final class Fluent {
    private String customerId;
    private int quantity = 1;

    public String customerId() {
      return customerId;
    }
  }

  static final class Derived {
    final long total;
    private int cachedHash;
    @JsonIgnore int ignored;

    @JsonCreator
    Derived(@JsonProperty("units") int units) {
      total = 2L * units;
    }
  }

  @JsonDeserialize(builder = Built.Builder.class)
  static final class Built {
    private final long cents;
    private final int quantity;

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    private final boolean gift;

    private Built(Builder builder) {
      cents = builder.cents;
      quantity = builder.quantity;
      gift = builder.gift;
    }

    static final class Builder {
      private long cents;
      private int quantity = 1;
      private boolean gift;

      Builder withCents(long cents) {
        this.cents = cents;
        return this;
      }

      Builder withQuantity(int quantity) {
        this.quantity = quantity;
        return this;
      }

      Builder withGift(boolean gift) {
        this.gift = gift;
        return this;
      }

      Built build() {
        return new Built(this);
      }
    }
  }

  static final class SetterOnly {
    private long cents;

    public void setCents(long cents) {
      this.cents = cents;
    }
  }

  static final class Cached {
    public Map<Integer, Long> cents;
    private int cachedHash;
  }

  static final class Ledger {
    public long cents;

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public int legacyCount;

    public void settle(long amount) {
      cents -= amount;
    }
  }

  static final class Refund {
    private final boolean refund;

    Refund(int sign, int unused) {
      refund = sign < 0;
    }

    public boolean isValid() {
      return true;
    }
  }

  static final class Extensible {
    private final Map<String, Object> metadata = new TreeMap<>();

    @JsonAnySetter
    void putOther(String key, Object value) {
      metadata.put(key, value);
    }
  }

  static class KeyCollector {
    final List<String> extras = new ArrayList<>();

    @JsonAnySetter
    void addOther(String key, Object value) {
      extras.add(key + "=" + value);
    }
  }

  static final class KeyCollectorWithItems extends KeyCollector {
    private final List<String> items = new ArrayList<>();
  }

  static final class RenamedSetter {
    private long cents;

    public void setAmount(long amount) {
      cents = amount;
    }
  }

  record Webhook(String vendor, @JsonRawValue String body) {}

  record Custom(@JsonSerialize(using = UnquotedSerializer.class) String text) {}

  static final class UnquotedSerializer extends JsonSerializer<String> {
    @Override
    public void serialize(String text, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeNumber(text);
    }
  }

  record Times(
      Timestamp timestamp,
      java.sql.Date day,
      Calendar calendar,
      TimeZone zone,
      Date date,
      LocalDate localDate) {}

  record Scalars(Duration duration, Period period, ZoneId zone, UUID id) {}

  @Test
  void refusesAPrivateFieldOfAWriteOnlyClassAtAnyDepth() {
    assertDataIsRefused(new Discounted(4200, 700), "\"discountCents\"");
    assertDataIsRefused(new Order(new Discounted(4200, 700), 1), "\"price.discountCents\"");
    assertDataIsRefused(new Box<>(List.of(new Discounted(1, 1))), "\"content.0.discountCents\"");
  }

  @Test
  void writesAWriteOnlyClassThatLosesNothing() {
    assertThat(Json.encodeData("data", new Discounted(4200, 0)))
        .asString(UTF_8)
        .isEqualTo("{\"cents\":4200}");
    assertThat(Json.encodeData("data", new CompleteWriteOnly(5, "usd")))
        .asString(UTF_8)
        .contains("\"cents\":5", "\"currency\":\"usd\"", "\"note\":\"a\"", "\"code\":\"code-X\"");
  }

  @Test
  void refusesTwoMapKeysWithOneText() {
    assertDataIsRefused(Map.of(1, "a", "1", "b"), "occurs twice");
  }

  static final class Book {
    public String title = "a";
    private String isbn;

    public String isbn() {
      return isbn;
    }
  }

  static class Sku {}

  static final class NamedSku extends Sku {
    @JsonKey public String name = "boot";
  }

  record Stock(Map<Sku, Integer> quantities) {}

  @Test
  void refusesAPrivateFieldWhoseAccessorOnlyLooksLikeAGetter() {
    var book = new Book();
    book.isbn = "978";
    assertDataIsRefused(book, "not a JSON property");
  }

  @Test
  void refusesAMapKeyThatIsWrittenAsItsHashCode() {
    assertDataIsRefused(new Stock(Map.of(new Sku(), 1)), "@JsonKey");
    assertDataIsRefused(Map.of(new Sku(), 1), "@JsonKey");
    assertThat(Json.encodeData("data", Map.of(new NamedSku(), 1))).asString(UTF_8).contains("boot");
  }

  @Test
  void refusesAValueForAFieldThatJacksonCannotSet() {
    assertInputIsRefused("{'cents':4200}", PackagePrivate.class, "cents");
    assertInputIsRefused("{}", PackagePrivate.class, "cents");
    assertInputIsRefused("{'cents':1,'paid':true}", Partial.class, "charged");
    assertInputIsRefused("{'isRefund':true}", Flag.class, "isRefund");
    assertInputIsRefused("{'refund':true}", Flag.class, "isRefund");
    assertInputIsRefused("{'customerId':'c'}", Fluent.class, "customerId");
    assertInputIsRefused("{'quantity':5}", Fluent.class, "quantity");
    assertInputIsRefused("{'units':2,'total':5}", Derived.class, "total");
  }

  @Test
  void acceptsAFieldThatHasTheStatedValueWithoutASetter() {
    assertThat(decodeData("{'units':2,'total':4,'ignored':1}", Derived.class).total).isEqualTo(4);
    assertThat(Json.decode("data", Json.encodeData("data", new Partial()), Partial.class).charged)
        .isFalse();
    assertThat(decodeData("{'units':0}", Derived.class).total).isZero();
    assertThat(decodeData("{'refund':false}", Flag.class).isRefund()).isFalse();
  }

  @Test
  void readsThroughBuildersAndSettersAndRefusesTheirMissingPrimitives() {
    Built built = decodeData("{'cents':4200}", Built.class);
    assertThat(built.cents).isEqualTo(4200);
    assertThat(built.quantity).isOne();
    assertThat(decodeData("{'cents':0}", Built.class).cents).isZero();
    assertThat(decodeData("{'cents':4200}", SetterOnly.class).cents).isEqualTo(4200);
    assertInputIsRefused("{'quantity':2}", Built.class, "cents");
    assertInputIsRefused("{}", SetterOnly.class, "cents");
  }

  @Test
  void refusesAContainerThatLosesItsOrderUnderItsInterface() {
    var users = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    users.add("Ann");
    Map<String, Long> credits = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    assertStateIsRefused(new TypeReference<Set<String>>() {}, users);
    assertStateIsRefused(new TypeReference<Set<String>>() {}, Collections.unmodifiableSet(users));
    assertStateIsRefused(new TypeReference<List<Set<String>>>() {}, List.of(users));
    assertStateIsRefused(new TypeReference<Map<String, Long>>() {}, credits);
    assertStateIsRefused(
        new TypeReference<Map<String, Long>>() {}, Collections.unmodifiableMap(credits));
    assertStateIsRefused(
        new TypeReference<Queue<Long>>() {}, new PriorityQueue<>(List.of(1L, 5L, 3L)));
    assertStateIsRefused(
        new TypeReference<Map<String, Long>>() {}, new LinkedHashMap<>(16, 0.75f, true));
    assertStateIsRefused(new TypeReference<Queue<Long>>() {}, new LinkedBlockingQueue<>(2));
  }

  @Test
  void keepsASortedMapOrSetSortedUnderItsInterface() {
    record Index(Map<String, Set<Long>> sorted, Set<String> names, Map<String, Index> unsorted) {}
    StateKey<Index> key = StateKey.of("key", Index.class);
    var sorted = new TreeMap<String, Set<Long>>(Map.of("é", new TreeSet<>(), "f", Set.of(1L)));
    var inner = new Index(new TreeMap<>(), Set.of("a"), Map.of());

    Index copy =
        key.decodeValue(
            key.encodeValue(new Index(sorted, new TreeSet<>(Set.of("a")), Map.of("i", inner))));

    assertThat(copy.sorted).isEqualTo(sorted).isInstanceOf(TreeMap.class);
    assertThat(copy.sorted.get("é")).isInstanceOf(TreeSet.class);
    assertThat(copy.sorted.get("f")).isInstanceOf(LinkedHashSet.class);
    assertThat(copy.names).isInstanceOf(TreeSet.class);
    assertThat(copy.unsorted).isInstanceOf(LinkedHashMap.class);
    assertThat(copy.unsorted.get("i").sorted).isInstanceOf(TreeMap.class);
  }

  @Test
  void keepsTheOrderOfEnumContainersAndSynchronizedViews() {
    record Week(
        Set<DayOfWeek> days, Map<DayOfWeek, Long> hours, Set<Long> ids, Map<String, Long> totals) {}
    StateKey<Week> key = StateKey.of("key", Week.class);
    var week =
        new Week(
            EnumSet.of(DayOfWeek.FRIDAY),
            new EnumMap<>(Map.of(DayOfWeek.FRIDAY, 1L)),
            Collections.synchronizedSet(new TreeSet<>(Set.of(2L))),
            Collections.synchronizedMap(new TreeMap<>(Map.of("b", 1L))));

    Week copy = key.decodeValue(key.encodeValue(week));
    copy.days.add(DayOfWeek.MONDAY);
    copy.hours.put(DayOfWeek.MONDAY, 1L);
    copy.ids.add(1L);
    copy.totals.put("a", 1L);

    assertThat(copy.days).containsExactly(DayOfWeek.MONDAY, DayOfWeek.FRIDAY);
    assertThat(copy.hours.keySet()).containsExactly(DayOfWeek.MONDAY, DayOfWeek.FRIDAY);
    assertThat(copy.ids).containsExactly(1L, 2L);
    assertThat(copy.totals.keySet()).containsExactly("a", "b");
  }

  static final class RecentIds extends LinkedHashMap<String, Long> {
    private static final long serialVersionUID = 1;

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, Long> eldest) {
      return size() > 2;
    }
  }

  @Test
  void refusesABoundedMapUnlessItsClassIsDeclared() {
    assertStateIsRefused(new TypeReference<Map<String, Long>>() {}, new RecentIds());
    assertThat(StateKey.of("key", RecentIds.class).encodeValue(new RecentIds())).isNotEmpty();
  }

  @Test
  void refusesASortedMapWhoseMarkIsNotRead() {
    record Renamed(@JsonAlias("title") String name, Map<String, Long> open) {}
    record Sequenced(SequencedMap<String, Long> open) {}
    record Declared(@JsonAlias("title") String name, SortedMap<String, Long> open) {}
    var open = new TreeMap<>(Map.of("a", 1L));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("key", Renamed.class).encodeValue(new Renamed("a", open)))
        .withMessageContaining("SortedMap");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("key", Sequenced.class).encodeValue(new Sequenced(open)))
        .withMessageContaining("SortedMap");
    StateKey<Declared> key = StateKey.of("key", Declared.class);
    assertThat(key.decodeValue(key.encodeValue(new Declared("a", open))).open).isEqualTo(open);
  }

  @Test
  void refusesAPatternWhoseFlagsAreNotInItsText() {
    assertStateIsRefused(
        new TypeReference<Pattern>() {}, Pattern.compile("a", Pattern.CASE_INSENSITIVE));
    assertDataIsRefused(new Box<>(Pattern.compile("a.", Pattern.LITERAL)), "would be changed");
    assertThat(StateKey.of("key", Pattern.class).encodeValue(Pattern.compile("(?i)a")))
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "text", "{", "1,\"cents\":2", "1 2"})
  void refusesRawTextThatIsNotOneJsonValue(String text) {
    var webhook = new Webhook("acme", text);
    assertDataIsRefused(webhook, "\"body\"");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encode("payload", webhook))
        .withMessageStartingWith("payload, field \"body\"");
  }

  @Test
  void checksWhatACustomSerializerWrites() {
    assertThat(Json.encode("payload", new Webhook("acme", "{\"a\": 1}")))
        .asString(UTF_8)
        .endsWith("\"body\":{\"a\": 1}}");
    assertThatIllegalArgumentException().isThrownBy(() -> Json.encode("payload", new Custom("a")));
    assertDataIsRefused(new Custom("a"), "data");
  }

  @Test
  void refusesAnOverflowingDurationAndEmptyText() {
    assertInputIsRefused("{'duration':1e30}", Scalars.class, "duration");
    assertInputIsRefused("{'duration':18446744073709551621.0}", Scalars.class, "duration");
    assertInputIsRefused("{'duration':0.0000000001}", Scalars.class, "duration");
    for (String field : List.of("duration", "period", "zone", "id")) {
      assertInputIsRefused("{'" + field + "':''}", Scalars.class, field);
    }
    for (String json : List.of("{'duration':90.5}", "{'duration':'PT90.5S'}")) {
      assertThat(decodeData(json, Scalars.class).duration()).isEqualTo(Duration.ofMillis(90_500));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          timestamp | '2027-13-02T00:00:00Z'                | '2027-12-02T00:00:00Z'
          day       | '2027-02-30'                          | '2027-02-28'
          calendar  | '2027-02-30T00:00:00Z'                | '2027-02-28T00:00:00Z'
          calendar  | '2027-02-01T00:00:00.000001Z'         | '2027-02-01T00:00:00.001Z'
          calendar  | ''                                    | null
          zone      | 'America/New York'                    | 'America/New_York'
          zone      | 'Mars'                                | 'GMT'
          date      | 'Sun, 31 Jan 2027 09:30:00 GMT or so' | 'Sun, 31 Jan 2027 09:30:00 GMT'
          localDate | []                                    | [2027,1,31]
          """)
  void refusesATimeThatALenientParserWouldChange(String field, String inexact, String exact) {
    assertInputIsRefused("{'" + field + "':" + inexact + "}", Times.class, field);
    assertThat(decodeData("{'" + field + "':" + exact + "}", Times.class)).isNotNull();
  }

  @Test
  void readsKeysWithOneHashCodeFromTextAndBytes() throws IOException {
    String json =
        IntStream.range(512, 1024)
            .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Ab").replace("1", "BA"))
            .collect(Collectors.joining("\":0,\"", "{\"", "\":0}"));

    assertThat(JsonMappers.createDataMapper().readTree(json)).hasSize(512);
    assertThat(Json.decodeTree("data", json.getBytes(UTF_8))).hasSize(512);
  }

  @Test
  void refusesTwoSpellingsOfAKeyInBufferedInput() {
    assertInputIsRefused("{'cents':{'7':4000,'007':200}}", Cached.class, "cents");
    assertThat(decodeData("{'cents':{'7':1,'8':2}}", Cached.class).cents).hasSize(2);
  }

  @Test
  void requiresNoPrimitiveThatTheClassDoesNotStore() {
    StateKey<Ledger> key = StateKey.of("key", Ledger.class);
    assertThat(key.decodeValue(key.encodeValue(new Ledger())).cents).isZero();
    assertThat(decodeData("{'cents':5,'legacyCount':0}", Ledger.class).cents).isEqualTo(5);
  }

  @Test
  void refusesAPrivateFlagThatAnotherGetterEqualsByChance() {
    assertDataIsRefused(new Refund(-1, 0), "\"refund\"");
  }

  @Test
  void passesAKeyWithTheNameOfItsMapToAnAnySetter() {
    assertThat(decodeData("{'metadata':1}", Extensible.class).metadata).containsKey("metadata");
  }

  @Test
  void passesAKeyWithTheNameOfItsListToAnAnySetter() {
    assertThat(decodeData("{'extras':1}", KeyCollector.class).extras).containsExactly("extras=1");
    assertThat(decodeData("{}", KeyCollectorWithItems.class).items).isEmpty();
    assertInputIsRefused("{'items':['a']}", KeyCollectorWithItems.class, "items");
  }

  @Test
  void refusesAMissingPrimitiveWhoseSetterHasAnotherNameThanItsField() {
    assertInputIsRefused("{}", RenamedSetter.class, "amount");
    assertThat(decodeData("{'amount':5}", RenamedSetter.class).cents).isEqualTo(5);
  }

  private static <T> T decodeData(String json, Class<T> type) {
    return Json.decode("data", json.replace('\'', '"').getBytes(UTF_8), type);
  }

  private static void assertInputIsRefused(String json, Class<?> type, String field) {
    assertThatIllegalArgumentException()
        .as(json)
        .isThrownBy(() -> decodeData(json, type))
        .withMessageStartingWith("data, field \"" + field + "\"");
  }

  private static void assertDataIsRefused(Object value, String expectedText) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", value))
        .withMessageContaining(expectedText);
  }

  private static <T> void assertStateIsRefused(TypeReference<T> type, T value) {
    assertThatIllegalArgumentException()
        .as(type.getType().getTypeName())
        .isThrownBy(() -> StateKey.of("key", type).encodeValue(value))
        .withMessageContaining("would be changed");
  }
}
