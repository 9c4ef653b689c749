package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.surety.sdk.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.URI;
import java.time.DayOfWeek;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Currency;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Equal data has the same JSON in every JVM, so that a restarted producer can repeat it. */
class SetOrderTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Seat.class))
  interface Item {}

  @JsonTypeName("seat")
  record Seat(int row) implements Item {}

  record Order(Set<Item> items, @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> tags) {}

  @JsonTypeName("credit")
  record Credit(long cents) {}

  record Invoice(@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind") Set<Credit> lines) {}

  static final class Label {
    private final String text;

    Label(String text) {
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  record Price(String sku, Map<Currency, Long> cents) {}

  record Task(String name, Set<Task> subtasks) {}

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static final class Cart {
    public String id = "cart";
    public Set<Line> lines = new HashSet<>();
  }

  record Line(Cart cart, String sku) {}

  record Labels(@JsonSerialize(contentUsing = ToStringSerializer.class) Set<Label> labels) {}

  @Test
  void sortsASetWhoseOrderDiffersBetweenJvms() {
    assertThat(encodeData(Set.of("h", "c", "a", "g", "e", "b", "f", "d", "aa", "zz", "q1")))
        .isEqualTo("['a','aa','b','c','d','e','f','g','h','q1','zz']");
    assertThat(encodeData(new Order(Set.of(), Set.of("h", "c", "a", "g", "e", "b", "aa", "zz"))))
        .endsWith("['a','aa','b','c','e','g','h','zz']}");
    assertThat(encodeData(new HashSet<>(List.of(DayOfWeek.values()))))
        .isEqualTo(encodeData(EnumSet.allOf(DayOfWeek.class)))
        .startsWith("['MONDAY','TUESDAY'");
    assertThat(encodeData(new Order(Set.of(new Seat(2), new Seat(1)), Set.of())))
        .isEqualTo("{'items':[{'@type':'seat','row':1},{'@type':'seat','row':2}],'tags':[]}");
  }

  @Test
  void keepsAnOrderThatIsChosenOrWasAlwaysRepeatable() {
    assertThat(encodeData(Collections.unmodifiableSet(new LinkedHashSet<>(List.of("b", "a")))))
        .isEqualTo("['b','a']");
    assertThat(encodePayload(new HashSet<>(List.of("p", "a")))).isEqualTo("['p','a']");
  }

  @Test
  void sortsEveryHashTableInData() {
    // Both strings have one hash code, so a HashSet iterates in the order of insertion.
    for (var names : List.of(List.of("Aa", "BB"), List.of("BB", "Aa"))) {
      var map = new HashMap<String, Integer>();
      names.forEach(name -> map.put(name, 1));
      assertThat(encodeData(new HashSet<>(names))).isEqualTo("['Aa','BB']");
      assertThat(encodeData(map.keySet())).isEqualTo("['Aa','BB']");
      assertThat(encodeData(new Order(null, new HashSet<>(names)))).endsWith("['Aa','BB']}");
    }
  }

  @Test
  void sortsPayloadsAndDataEachWithTheirOwnInclusions() {
    var orders = Set.of(new Order(null, Set.of()), new Order(null, Set.of("a")));
    assertThat(encodeData(orders)).contains("'tags':[]");
    assertThat(encodePayload(orders)).isEqualTo("[{'items':null,'tags':['a']},{'items':null}]");
  }

  @Test
  void keepsTheTypeIdsThatAPropertyDeclaresAndTheOrderOfACopyOnWriteSet() {
    assertThat(encodeData(new Invoice(Set.of(new Credit(2), new Credit(1)))))
        .isEqualTo("{'lines':[{'kind':'credit','cents':1},{'kind':'credit','cents':2}]}");
    assertThat(encodeData(new CopyOnWriteArraySet<>(List.of("b", "a")))).isEqualTo("['b','a']");
  }

  @Test
  void sortsBySerializersThatOnlyThePropertyDeclares() {
    assertThat(encodeData(new Labels(Set.of(new Label("b"), new Label("a"), new Label("c")))))
        .isEqualTo("{'labels':['a','b','c']}");
  }

  @Test
  void sortsElementsWithMapsWhoseKeysAreNotComparable() {
    var cents = Map.of(Currency.getInstance("USD"), 5L);
    assertThat(encodeData(Set.of(new Price("b", cents), new Price("a", cents))))
        .isEqualTo("[{'sku':'a','cents':{'USD':5}},{'sku':'b','cents':{'USD':5}}]");
  }

  @Test
  void writesElementsThatReferToTheirOwnerByItsId() {
    var cart = new Cart();
    List.of("c", "a", "b").forEach(sku -> cart.lines.add(new Line(cart, sku)));
    assertThat(new String(Json.encode("payload", cart), UTF_8).replace('"', '\''))
        .startsWith("{'id':'cart','lines':[")
        .contains(
            "{'cart':'cart','sku':'a'}", "{'cart':'cart','sku':'b'}", "{'cart':'cart','sku':'c'}");
  }

  @Test
  void writesAnElementOnceForEachSetAroundIt() {
    var writeCount = new AtomicInteger();
    Object nested =
        new Object() {
          @JsonValue
          public int incrementCount() {
            return writeCount.incrementAndGet();
          }
        };
    for (int depth = 0; depth < 12; depth++) {
      nested = Set.of(nested, depth);
    }
    Json.encode("payload", nested);
    // One sort key for each of the 12 sets, and the unsorted and the sorted document.
    assertThat(writeCount).hasValue(12 + 2);
  }

  @Test
  void sortsElementsThatDifferOnlyAfterALongPrefixOrInANestedSet() {
    String name = "x".repeat(1000);
    List<Task> tasks =
        Stream.of("a", "b", "c", "d")
            .map(leaf -> new Task(name, Set.of(new Task(leaf, Set.of()), new Task("z", Set.of()))))
            .toList();
    // Both sets iterate in the order of insertion, without declaring it.
    assertThat(encodeData(createUnorderedView(tasks)))
        .isEqualTo(
            encodeData(
                createUnorderedView(
                    List.of(tasks.get(3), tasks.get(1), tasks.get(2), tasks.get(0)))));
  }

  @Test
  void keepsInAPayloadTheOrderOfViewsThatAreTheSameInEveryJvm() {
    var map = new HashMap<>(Map.of("p", 1, "a", 2));
    assertThat(encodePayload(map.keySet())).isEqualTo("['p','a']");
    assertThat(encodePayload(new ConcurrentHashMap<>(map).keySet())).isEqualTo("['p','a']");
    assertThat(encodePayload(new HashSet<>(List.of(List.of("q"), List.of("b")))))
        .isEqualTo("[['q'],['b']]");
    assertThat(Json.encode("payload", new TreeMap<>(map).descendingMap().entrySet()))
        .asString(UTF_8)
        .isEqualTo("[{\"p\":1},{\"a\":2}]");
  }

  static final class Entity {
    @JsonBackReference public Object owner;
    public Date time;

    @SuppressWarnings("UnusedVariable") // It stands for an ORM's lazy collection.
    private final List<Object> lazyItems =
        new AbstractList<>() {
          @Override
          public Object get(int index) {
            throw new IllegalStateException("The session is closed");
          }

          @Override
          public int size() {
            return 1;
          }
        };
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void sortsByWrittenPropertiesAlone() {
    List<Entity> entities = List.of(new Entity(), new Entity(), new Entity());
    for (int index = 0; index < entities.size(); index++) {
      entities.get(index).owner = entities;
      entities.get(index).time = new Date(3 - index);
    }
    assertThat(Json.encode("payload", createUnorderedView(entities)))
        .asString(UTF_8)
        .containsSubsequence("00.001", "00.002", "00.003");
  }

  @Test
  void keepsInAPayloadTheOrderOfAHashSetOfOtherStableValues() {
    List<Function<String, Object>> factories =
        List.of(URI::create, Optional::of, Set::of, text -> Map.of("key", text));
    for (var factory : factories) {
      var set = Stream.of("p", "a", "q", "b").map(factory).collect(Collectors.toSet());
      assertThat(encodePayload(set)).isEqualTo(encodePayload(List.copyOf(set)));
    }
  }

  @JsonSerialize(using = TicketSerializer.class)
  record Ticket(Seat seat, Set<Ticket> upgrades) {}

  static final class TicketSerializer extends JsonSerializer<Ticket> {
    static final AtomicInteger WRITE_COUNT = new AtomicInteger();

    @Override
    public void serialize(Ticket ticket, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      WRITE_COUNT.incrementAndGet();
      json.writeStartObject();
      json.writeObjectField("row", ticket.seat());
      json.writeObjectField("upgrades", ticket.upgrades());
      json.writeEndObject();
    }
  }

  @Test
  void sortsElementsWhoseSerializerWritesThroughTheGenerator() {
    Set<Ticket> tickets = Set.of();
    for (int depth = 0; depth < 12; depth++) {
      tickets = Set.of(new Ticket(new Seat(2), tickets), new Ticket(new Seat(1), Set.of()));
    }
    assertThat(Json.encode("payload", tickets)).asString(UTF_8).contains("\"row\":1", "\"row\":2");
    assertThat(TicketSerializer.WRITE_COUNT).hasValueLessThanOrEqualTo(24 * 13);
  }

  record Cursor(Iterator<String> items) {}

  @Test
  void doesNotConsumeAnIterator() {
    var cursors = Set.of(new Cursor(List.of("a").iterator()), new Cursor(List.of("b").iterator()));
    assertThat(Json.encode("payload", cursors)).asString(UTF_8).contains("[\"a\"]", "[\"b\"]");
  }

  record Attachment(@JsonSerialize(using = ContentSerializer.class) InputStream content) {}

  static final class ContentSerializer extends JsonSerializer<InputStream> {
    @Override
    public void serialize(InputStream content, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeString(new String(content.readAllBytes(), UTF_8));
    }
  }

  @Test
  void keepsContentThatASerializerCanReadOnlyOnce() {
    var attachments =
        Set.of(
            new Attachment(new ByteArrayInputStream("first".getBytes(UTF_8))),
            new Attachment(new ByteArrayInputStream("second".getBytes(UTF_8))));
    assertThat(Json.encode("payload", attachments)).asString(UTF_8).contains("first", "second");
  }

  record Export(Stream<String> rows) {}

  @Test
  void writesElementsWithAStream() {
    var exports = Set.of(new Export(Stream.of("a")), new Export(Stream.of("b")));
    assertThat(Json.encode("payload", exports)).asString(UTF_8).contains("[\"a\"]", "[\"b\"]");
  }

  record Bucket(
      String prefix, @JsonSerialize(contentUsing = PathSerializer.class) Set<String> keys) {}

  static final class PathSerializer extends JsonSerializer<String> {
    @Override
    public void serialize(String key, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      var bucket = (Bucket) json.getOutputContext().getParent().getCurrentValue();
      json.writeString(bucket.prefix() + key);
    }
  }

  @Test
  void writesElementsWhoseSerializerReadsTheEnclosingObject() {
    assertThat(encodePayload(new Bucket("x/", Set.of("a", "b")))).contains("'x/a'", "'x/b'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encodeData(new Bucket("x/", Set.of("a", "b"))))
        .withMessageContainingAll("field \"keys\"", "a deserializer for its format");
  }

  @Test
  void writesAPayloadWithANumberOfAnyLength() {
    var number = new BigInteger("9".repeat(1500));
    assertThat(Json.encode("payload", List.of(number, 1)))
        .asString(UTF_8)
        .isEqualTo("[" + number + ",1]");
    assertThat(Json.encode("payload", Set.of(number, 1)))
        .asString(UTF_8)
        .isEqualTo("[1," + number + "]");
    // No processor could read such data.
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encodeData(Set.of(number, 1)))
        .withMessageStartingWith("data, field \"1\"");
  }

  private static <T> Set<T> createUnorderedView(List<T> elements) {
    var map =
        new AbstractMap<T, T>() {
          @Override
          public Set<Entry<T, T>> entrySet() {
            return elements.stream()
                .map(element -> Map.entry(element, element))
                .collect(Collectors.toCollection(LinkedHashSet::new));
          }
        };
    return map.keySet();
  }

  private static String encodePayload(Object value) {
    return new String(Json.encode("payload", value), UTF_8).replace('"', '\'');
  }

  private static String encodeData(Object value) {
    return new String(Json.encodeData("data", value), UTF_8).replace('"', '\'');
  }
}
