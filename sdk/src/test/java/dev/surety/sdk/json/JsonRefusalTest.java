package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Values that JSON would change are refused with their field's name, and similar ones are not. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "FieldCanBeLocal"}) // Jackson uses them.
class JsonRefusalTest {
  record Box<T>(T content) {}

  static class Account {
    private long cents;
    private boolean charged;

    public long getCents() {
      return cents;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Account account && account.cents == cents;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(cents);
    }
  }

  static final class PremiumAccount extends Account {
    public int discount = 50;
  }

  record Customer(Account account) {}

  record Price(long cents) {
    Price {
      cents *= 100;
    }
  }

  static final class WriteOnly {
    public final long cents;

    WriteOnly(int units, int factor) {
      cents = (long) units * factor;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Formatted(
      @JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime time, List<String> notes) {}

  @JsonIgnoreProperties("cached_total")
  static final class Cart {
    private final Object lock = new Object();
    private final String constant = "constant";
    private transient int cachedHash;
    private int cachedTotal;
    @JsonIgnore private int ignoredField;
    private int ignoredProperty;
    private int internalName;
    public final AtomicLong counter = new AtomicLong();
    public Optional<String> coupon;
    public JsonNode details;
    @JsonManagedReference public List<Line> lines = new ArrayList<>();

    @JsonIgnore
    public int getIgnoredProperty() {
      return ignoredProperty;
    }

    public int getCount() {
      return internalName;
    }

    public void setCount(int count) {
      internalName = count;
    }
  }

  static final class Line {
    public int quantity;
    @JsonBackReference public Cart cart;
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonTypeName("card")
  record Card(String type, long cents) {}

  @Test
  void refusesAPrivateFieldThatIsNoPropertyAtAnyDepth() {
    var account = new Account();
    account.charged = true;

    assertStateIsRefused(new TypeReference<Account>() {}, account, "charged");
    assertStateIsRefused(new TypeReference<Set<Account>>() {}, Set.of(account), "charged");
    assertStateIsRefused(new TypeReference<Account[]>() {}, new Account[] {account}, "0.charged");
    assertStateIsRefused(
        new TypeReference<Map<String, List<Customer>>>() {},
        Map.of("eu", List.of(new Customer(account))),
        "eu.0.account.charged");
    assertDataIsRefused(account, "charged");
    assertDataIsRefused(Map.of("eu", new Box<>(List.of(account))), "eu.content.0.charged");
    assertThat(Json.encode("payload", account)).asString(UTF_8).isEqualTo("{\"cents\":0}");
  }

  @Test
  void refusesASubclassUnderItsSupertype() {
    assertStateIsRefused(
        new TypeReference<Customer>() {}, new Customer(new PremiumAccount()), "account");
    assertDataIsRefused(new Customer(new PremiumAccount()), "account");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("account", Account.class).encodeValue(new PremiumAccount()))
        .withMessageContainingAll("state key \"account\"", "PremiumAccount", "@JsonTypeInfo");
  }

  @Test
  void refusesAKeyWithAnUnpairedSurrogateBeforeItIsStored() {
    var value = new Box<>(Map.of("\ud800", 1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("key", Box.class).encodeValue(value))
        .withMessageContainingAll("field \"content\"", "surrogate");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", value))
        .withMessageContainingAll("field \"content\"", "surrogate");
  }

  @Test
  void refusesStateWhoseBehaviorWouldChange() {
    var descending = new TreeSet<Integer>(Comparator.reverseOrder());
    assertStateIsRefused(
        new TypeReference<Box<SortedSet<Integer>>>() {}, new Box<>(descending), "content");
    assertStateIsRefused(
        new TypeReference<Box<SortedMap<Integer, Integer>>>() {},
        new Box<>(new TreeMap<>(Map.of(1, 1, 2, 2)).descendingMap()),
        "content");
    assertStateIsRefused(
        new TypeReference<Box<Collection<Integer>>>() {}, new Box<>(Set.of(1)), "content");
    assertStateIsRefused(new TypeReference<Box<Object>>() {}, new Box<>(Map.of(1, 1)), "content");
    assertStateIsRefused(new TypeReference<Price>() {}, new Price(5), "cents");
    assertStateIsRefused(
        new TypeReference<Box<Timestamp>>() {},
        new Box<>(Timestamp.from(Instant.ofEpochSecond(1, 1))),
        "content");
    assertStateIsRefused(
        new TypeReference<Formatted>() {},
        new Formatted(LocalDateTime.of(2027, 1, 1, 0, 0, 59), null),
        "time");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("price", WriteOnly.class).encodeValue(new WriteOnly(1, 2)))
        .withMessageContaining("state key \"price\"");
  }

  @Test
  void storesABeanWithIgnoredFieldsAndBackReferences() {
    var cart = new Cart();
    cart.cachedHash = 1;
    cart.cachedTotal = 2;
    cart.ignoredField = 3;
    cart.ignoredProperty = 4;
    cart.setCount(5);
    cart.counter.set(6);
    cart.lines.add(new Line());
    cart.lines.getFirst().cart = cart;
    Cart copy = copyState(new TypeReference<Cart>() {}, cart);
    assertThat(copy.getCount()).isEqualTo(5);
    assertThat(copy.counter).hasValue(6);
    assertThat(copy.coupon).isNull();
    assertThat(copy.details).isNull();

    cart.details = JsonNodeFactory.instance.objectNode().put("cents", 7L).put("rate", 0.1);
    assertThat(copyState(new TypeReference<Cart>() {}, cart).details)
        .hasToString(cart.details.toString());
  }

  @Test
  void keepsTheOrderOfASetAndElementsWithoutEquals() {
    var names = new LinkedHashSet<>(List.of("c", "a", "b"));
    assertThat(copyState(new TypeReference<Set<String>>() {}, names))
        .containsExactly("c", "a", "b");
    var lines = new HashSet<Line>();
    for (int quantity = 0; quantity < 20; quantity++) {
      var line = new Line();
      line.quantity = quantity;
      lines.add(line);
    }
    assertThat(copyState(new TypeReference<HashSet<Line>>() {}, lines)).hasSize(20);
  }

  @Test
  void writesDataAsPlainJsonInTheFormatThatItsClassChooses() {
    List<Object> data =
        List.of(
            new Box<>(Map.of(1, List.of(5L, 0.5, Instant.EPOCH, Set.of("a")))),
            new WriteOnly(2, 3),
            new Formatted(LocalDateTime.of(2027, 1, 1, 0, 0, 59), List.of()));
    assertThat(Json.encodeData("data", data))
        .asString(UTF_8)
        .isEqualTo(
            """
            [{"content":{"1":[5,0.5,"1970-01-01T00:00:00Z",["a"]]}},{"cents":6},{"time":"2027-01-01 00:00","notes":[]}]""");
  }

  @Test
  void readsATypeIdThatJacksonWritesTwice() {
    var card = new Card("card", 5);
    byte[] json = Json.encodeData("data", card);
    assertThat(json).asString(UTF_8).startsWith("{\"type\":\"card\",\"type\":\"card\"");
    assertThat(Json.decode("data", json, Card.class)).isEqualTo(card);
    assertThat(copyState(new TypeReference<Card>() {}, card)).isEqualTo(card);
  }

  private static <T> T copyState(TypeReference<T> type, T value) {
    StateKey<T> key = StateKey.of("key", type);
    return key.decodeValue(key.encodeValue(value));
  }

  private static <T> void assertStateIsRefused(TypeReference<T> type, T value, String field) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> StateKey.of("key", type).encodeValue(value))
        .withMessageStartingWith("state key \"key\", field \"" + field + "\": would be changed");
  }

  private static void assertDataIsRefused(Object value, String field) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", value))
        .withMessageStartingWith("data, field \"" + field + "\": would be changed");
  }
}
