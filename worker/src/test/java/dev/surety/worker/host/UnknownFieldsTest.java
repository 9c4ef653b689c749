package dev.surety.worker.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.worker.fields.FieldOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code changes a state with a field that its classes lack. JSON has single quotes here. */
class UnknownFieldsTest {
  record Item(String id, int count) {}

  record Address(String city) {}

  record Invoice(int id, Address address) {}

  record Cart(List<Item> items) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Open.class, name = "open"),
    @JsonSubTypes.Type(value = Paid.class, name = "paid")
  })
  sealed interface Order {}

  record Open(int id) implements Order {}

  record Paid(int id, int cents) implements Order {}

  private static final StateKey<Item> ITEM = StateKey.of("k", Item.class);
  private static final StateKey<Invoice> INVOICE = StateKey.of("k", Invoice.class);
  private static final StateKey<Cart> CART = StateKey.of("k", Cart.class);
  private static final StateKey<List<Item>> LIST = StateKey.of("k", new TypeReference<>() {});
  private static final StateKey<Set<Item>> SET = StateKey.of("k", new TypeReference<>() {});
  private static final StateKey<Map<String, Item>> MAP = StateKey.of("k", new TypeReference<>() {});
  private static final StateKey<List<Order>> ORDERS = StateKey.of("k", new TypeReference<>() {});
  private static final String A = "{'id':'a','count':1,'x':1}";
  private static final String B = "{'id':'b','count':1,'x':2}";

  private final Map<String, StateEntry> state = new TreeMap<>();
  private final List<FieldOption> options = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"true", "false", "0", "''", "[]", "{}"})
  void failsForAChangedObjectAndNamesBothRemedies(String value) {
    storeJson("k", "{'id':'a','count':1,'x':" + value + "}");

    assertThat(updateValue(ITEM, item -> new Item("a", 2)))
        .contains("\"k\", field \"x\"", "withRemovedFields(\"x\")", "withStableIdentity(\"\")")
        .contains("--removed-fields 'test:k:x'", "--stable-identity 'test:k:'");
    assertThat(runEvent(context -> context.set(ITEM, new Item("a", 2)))).contains("field \"x\"");
  }

  @Test
  void dropsANullFromAChangedObject() {
    storeJson("k", "{'id':'a','count':1,'x':null}");

    assertUpdate(ITEM, item -> new Item("b", 2), "{'id':'b','count':2}");
  }

  @Test
  void keepsTheFieldsOfAnUnchangedObjectWithTheirSpelling() {
    String json = "{'id':'a','count':1,'x':[5e0,1.50,{'y':null}]}";
    storeJson("k", json);

    assertUpdate(ITEM, item -> item, json);
  }

  @Test
  void givesNoFieldToANewInstanceWithEqualKnownFields() {
    storeJson("k", A);

    assertThat(updateValue(ITEM, item -> new Item("a", 1))).contains("\"x\"", "a new instance");
    assertThat(
            runEvent(
                context -> {
                  context.remove(ITEM);
                  context.set(ITEM, new Item("a", 1));
                }))
        .contains("field \"x\"");
    assertUpdate(ITEM.withStableIdentity(), item -> new Item("a", 1), A);
    assertUpdate(ITEM.withRemovedFields("x"), item -> new Item("a", 1), "{'id':'a','count':1}");
  }

  @Test
  void givesTheNewTailOfAQueueNoFieldOfAnEqualHead() {
    storeJson("k", "[" + A + "," + B + "]");

    assertThat(updateValue(LIST, old -> List.of(old.get(1), new Item("a", 1)))).contains("[].x");
  }

  @Test
  void keepsAFieldAtItsStableIndexIfAnotherElementChangesToEqualKnownFields() {
    storeJson("k", "[{'id':'a','count':0}," + A + "]");

    assertUpdate(
        LIST.withStableIdentity("[]"),
        old -> List.of(new Item("a", 1), new Item("a", 2)),
        "[{'id':'a','count':1},{'id':'a','count':2,'x':1}]");
  }

  @Test
  void losesNoFieldOfAnElementThatChangesToTheKnownFieldsOfARemovedOne() {
    storeJson("k", "[" + A + ",{'id':'a','count':2}]");

    assertThat(updateValue(LIST, old -> List.of(new Item("a", 2)))).contains("[].x");
  }

  @Test
  void dropsARemovedFieldAndStillRefusesAnother() {
    storeJson("k", "{'id':'a','count':1,'x':1,'y':2}");

    assertThat(updateValue(ITEM.withRemovedFields("x"), item -> new Item("a", 2)))
        .contains("\"y\"");
    assertUpdate(
        ITEM.withRemovedFields("x").withStableIdentity(),
        item -> new Item("a", 2),
        "{'id':'a','count':2,'y':2}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "x", "[id]", "**"})
  void keepsTheFieldOfAStableObject(String path) {
    storeJson("k", A);

    assertUpdate(
        ITEM.withStableIdentity(path), item -> new Item("a", 2), "{'id':'a','count':2,'x':1}");
  }

  @Test
  void givesAnotherIdentityNoField() {
    storeJson("k", A);

    assertUpdate(ITEM.withStableIdentity("[id]"), item -> new Item("b", 1), "{'id':'b','count':1}");
  }

  @Test
  void keepsANestedFieldOnlyIfTheCodePassesItsObjectOn() {
    storeJson("k", "{'id':7,'address':{'city':'c','x':1}}");

    assertThat(updateValue(INVOICE, old -> new Invoice(8, new Address("c")))).contains("address.x");
    assertUpdate(
        INVOICE, old -> new Invoice(8, old.address), "{'id':8,'address':{'city':'c','x':1}}");
    assertThat(updateValue(INVOICE.withStableIdentity(), old -> new Invoice(9, new Address("c"))))
        .contains("address.x");
    assertUpdate(
        INVOICE.withStableIdentity("address"),
        old -> new Invoice(9, new Address("c")),
        "{'id':9,'address':{'city':'c','x':1}}");
    assertThat(updateValue(INVOICE.withStableIdentity(), old -> new Invoice(9, new Address("d"))))
        .contains("withStableIdentity(\"address\")");
  }

  @Test
  void followsAnObjectThroughSeveralReadsAndWrites() {
    storeJson("k", "{'id':7,'address':{'city':'c','x':1}}");

    String error =
        runEvent(
            context -> {
              for (int count = 0; count < 3; count++) {
                int id = context.get(INVOICE).orElseThrow().id;
                context.set(
                    INVOICE, new Invoice(id + 1, context.get(INVOICE).orElseThrow().address));
              }
            });

    assertThat(error).isEmpty();
    assertThat(getJson("k")).isEqualTo("{'id':10,'address':{'city':'c','x':1}}");
  }

  @Test
  void keepsTheFieldsOfElementsAtOtherIndexes() {
    storeJson("k", "{'items':[" + A + "," + B + "]}");

    assertUpdate(
        CART,
        old -> new Cart(List.of(new Item("c", 1), old.items.get(1), old.items.get(0))),
        "{'items':[{'id':'c','count':1}," + B + "," + A + "]}");
    assertUpdate(CART, old -> new Cart(List.of(old.items.getLast())), "{'items':[" + A + "]}");
  }

  @Test
  void keepsTheFieldsOfAReorderedSetFromWhichAnElementIsRemoved() {
    StateKey<HashSet<Item>> key = StateKey.of("k", new TypeReference<>() {});
    List<String> elements = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      elements.add("{'id':'a%d','count':1,'x':%d}".formatted(index, index));
    }
    storeJson("k", "[" + String.join(",", elements) + "]");
    UnaryOperator<HashSet<Item>> removeLast =
        items -> {
          items.remove(new Item("a29", 1));
          return items;
        };

    assertThat(updateValue(key, removeLast)).isEmpty();
    assertThat(getJson("k")).contains(elements.subList(0, 29)).doesNotContain("a29");
  }

  @Test
  void editsAnElementOnlyWithADeclaration() {
    storeJson("k", "[" + A + "," + B + "]");
    UnaryOperator<List<Item>> moveAndEdit = old -> List.of(old.get(1), new Item("a", 3));

    assertThat(updateValue(LIST, old -> List.of(new Item("a", 2), old.get(1))))
        .contains("field \"[].x\"", "withStableIdentity(\"[ID_FIELD]\")");
    assertUpdate(
        LIST.withStableIdentity("[]"),
        old -> List.of(new Item("a", 2), old.get(1)),
        "[{'id':'a','count':2,'x':1}," + B + "]");
    assertThat(updateValue(LIST.withStableIdentity("[]"), moveAndEdit)).contains("\"[].x\"");
    assertUpdate(
        LIST.withStableIdentity("[id]"), moveAndEdit, "[" + B + ",{'id':'a','count':3,'x':1}]");
  }

  @Test
  void refusesToChooseBetweenEqualElements() {
    storeJson("k", "[" + A + ",{'id':'a','count':1,'x':2}]");

    assertThat(updateValue(LIST, old -> List.of(new Item("a", 1)))).contains("\"[].x\"");
    assertThat(updateValue(SET, old -> old)).contains("merges its elements");
    assertUpdate(LIST, old -> old.subList(1, 2), "[{'id':'a','count':1,'x':2}]");
  }

  @Test
  void tellsSetElementsApartThatOmitANull() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Tag(int id, @Nullable String note) {}
    StateKey<HashSet<Tag>> key = StateKey.of("k", new TypeReference<>() {});
    List<String> elements = new ArrayList<>();
    for (int id = 0; id < 20; id++) {
      elements.add("{'id':%d,'x':%d}".formatted(id, id));
      elements.add("{'id':%d,'note':'n','x':%d}".formatted(id, id + 100));
    }
    storeJson("k", "[" + String.join(",", elements) + "]");

    assertThat(updateValue(key, HashSet::new)).isEmpty();
    assertThat(getJson("k")).contains(elements);
  }

  @Test
  void identifiesMapValuesByKeyOnlyWithADeclaration() {
    storeJson("k", "{'a.1':" + A + ",'b':" + B + "}");
    UnaryOperator<Map<String, Item>> edit = old -> Map.of("a.1", new Item("a", 2));

    assertThat(updateValue(MAP, edit)).contains("field \"*.x\"", "withStableIdentity(\"*\")");
    assertUpdate(MAP.withStableIdentity("a\\.1"), edit, "{'a.1':{'id':'a','count':2,'x':1}}");
  }

  @Test
  void movesAFieldToAnotherKeyOnlyWithItsObjectOrIdentity() {
    storeJson("k/1", A);

    assertThat(runEvent(context -> moveItem(context, ITEM, 1, item -> new Item("a", 1))))
        .contains("removes its object", "--removed-fields 'test:k/*:x'");
    assertThat(runEvent(context -> moveItem(context, ITEM, 1, item -> item))).isEmpty();
    StateKey<Item> byId = ITEM.withStableIdentity("[id]");
    assertThat(runEvent(context -> moveItem(context, byId, 2, item -> new Item("a", 2)))).isEmpty();
    assertThat(state).containsOnlyKeys("k/3");
    assertThat(getJson("k/3")).isEqualTo("{'id':'a','count':2,'x':1}");
    assertThat(runEvent(context -> moveItem(context, byId, 3, item -> new Item("b", 2)))).isEmpty();
    assertThat(getJson("k/4")).isEqualTo("{'id':'b','count':2}");
  }

  @Test
  void keepsTheFieldsOfAnInstanceThatIsAlsoSetAtAnotherPosition() {
    StateKey<Item> previous = StateKey.of("previous", Item.class);
    StateKey<Cart> archive = StateKey.of("archive", Cart.class);
    storeJson("k", "[" + A + "]");
    storeJson("previous", "{'id':'b','count':1,'x':null}");

    String error =
        runEvent(
            context -> {
              List<Item> items = context.get(LIST).orElseThrow();
              context.set(previous, items.getFirst());
              context.set(archive, new Cart(items));
              context.set(archive.forId("1").withRemovedFields("items[].x"), new Cart(items));
            });

    assertThat(error).isEmpty();
    assertThat(getJson("previous")).isEqualTo(A);
    assertThat(getJson("archive")).isEqualTo("{'items':[" + A + "]}");
    assertThat(getJson("archive/1")).isEqualTo("{'items':[{'id':'a','count':1}]}");
    assertUpdate(LIST, old -> List.of(old.getFirst(), old.getFirst()), "[" + A + "," + A + "]");
  }

  @Test
  void removesOneKeyAndAddsAnotherIfTheKeyIsTheIdentity() {
    UnaryOperator<Map<String, Item>> slide =
        old -> Map.of("2", new Item("b", 2), "3", new Item("a", 1));
    storeJson("k", "{'1':" + A + ",'2':" + B + "}");

    assertThat(updateValue(MAP.withStableIdentity("*"), slide)).contains("(\"*[@key]\")");
    assertThat(updateValue(MAP.withStableIdentity("*[@key]"), slide)).isEmpty();
    assertThat(getJson("k")).contains("'2':{'id':'b','count':2,'x':2}", "'3':{'id':'a','count':1}");
  }

  @Test
  void keepsAMapSortedWhileItKeepsAField() {
    storeJson("k", "{'b':" + B + "}");

    assertThat(updateValue(MAP, TreeMap::new)).isEmpty();
    assertUpdate(
        MAP,
        old -> {
          old.put("a", new Item("a", 1));
          return old;
        },
        "{\t'a':{'id':'a','count':1},'b':" + B + "}");
  }

  @Test
  void keepsTheSortMarksInAnUnknownField() {
    String stored = "{'b':{'id':'b','count':2,'open':{\t'x':[\t1],'y':[2],'z':{}}}";
    storeJson("k", stored + "}");

    assertUpdate(
        MAP,
        old -> {
          old.put("a", new Item("a", 1));
          return old;
        },
        stored + ",'a':{'id':'a','count':1}}");
  }

  @Test
  void refusesToDropAFurtherElementOfAnArrayShapedClass() {
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Point(int x, int y) {}
    StateKey<Point> key = StateKey.of("k", Point.class);
    storeJson("k", "[1,2,3]");

    assertThat(updateValue(key, old -> new Point(1, 5))).contains("withRemovedFields(\"[].2\")");
    assertUpdate(key.withRemovedFields("[].2"), old -> new Point(1, 5), "[1,5]");
  }

  static final class ReadOnlyView {
    private final int count;

    @JsonCreator
    ReadOnlyView(@JsonProperty("count") int count) {
      this.count = count;
    }

    public int getRatio() {
      return 1 / (count - 1);
    }
  }

  @Test
  void readsWithAClassThatCannotBeWritten() {
    storeJson("k", A);

    assertThat(
            runEvent(
                context ->
                    assertThat(context.get(StateKey.of("k", ReadOnlyView.class))).isPresent()))
        .isEmpty();
  }

  @Test
  void suggestsAnOptionThatSelectsAFieldWithSpecialCharacters() {
    storeJson("k", "{'id':'a','count':1,'a.b:c':1}");
    String option = "test:k:a\\.b\\:c";
    assertThat(updateValue(ITEM, item -> new Item("a", 2)))
        .contains("--removed-fields '" + option + "'");

    options.add(FieldOption.parseOption("--removed-fields", option, List.of("test")));

    assertUpdate(ITEM, item -> new Item("a", 2), "{'id':'a','count':2}");
  }

  @Test
  void removesAnObjectWithItsFieldsUnlessItIsSetAgain() {
    storeJson("k", A);

    assertThat(
            runEvent(
                context -> {
                  context.remove(ITEM);
                  context.set(ITEM, new Item("b", 1));
                }))
        .contains("field \"x\"");
    assertThat(
            runEvent(
                context -> {
                  context.remove(ITEM);
                  context.set(StateKey.of("address", Address.class), new Address("c"));
                }))
        .isEmpty();
    assertThat(state).containsOnlyKeys("address");
  }

  @Test
  void countsAllSubtypesAsOneClass() {
    storeJson("k", "[{'type':'open','id':1,'cents':5},{'type':'paid','id':2,'cents':6}]");

    assertThat(updateValue(ORDERS, old -> List.of(new Paid(3, 1), old.get(1))))
        .contains("[].cents");
    assertUpdate(
        ORDERS,
        List::reversed,
        "[{'type':'paid','id':2,'cents':6},{'type':'open','id':1,'cents':5}]");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonTypeName("w")
  record Wrapped(int id) {}

  @Test
  void followsInstancesInWrappersAndNestedLists() {
    StateKey<List<List<Wrapped>>> key = StateKey.of("k", new TypeReference<>() {});
    storeJson("k", "[[{'w':{'id':1,'x':1}},{'w':{'id':2,'x':2}}]]");

    assertUpdate(
        key,
        old -> List.of(List.of(new Wrapped(1)), old.getFirst().reversed()),
        "[[{'w':{'id':1}}],[{'w':{'id':2,'x':2}},{'w':{'id':1,'x':1}}]]");
  }

  @Test
  void ignoreUnknownAndIgnoredNamesDeclareNothing() {
    @JsonIgnoreProperties(value = "y", ignoreUnknown = true)
    record Lenient(int count) {}
    StateKey<Lenient> key = StateKey.of("k", Lenient.class);

    for (String name : List.of("x", "y")) {
      storeJson("k", "{'count':1,'" + name + "':1}");
      assertThat(updateValue(key, old -> new Lenient(2))).contains("field \"" + name + '"');
    }
  }

  @Test
  void renamesAFieldOnlyWithAnAlias() {
    record Renamed(@Nullable Address billing) {}
    record Aliased(@JsonAlias("address") Address billing) {}
    storeJson("k", "{'address':{'city':'c','x':1}}");

    assertThat(updateValue(StateKey.of("k", Renamed.class), old -> new Renamed(new Address("d"))))
        .contains("field \"address\"");
    assertUpdate(StateKey.of("k", Aliased.class), old -> old, "{'billing':{'city':'c','x':1}}");
  }

  static final class Bean {
    public int count;
    @JsonUnwrapped public Address address = new Address("c");
  }

  @Test
  void findsTheFieldOfAMutatedBeanWithAnUnwrappedProperty() {
    StateKey<Bean> key = StateKey.of("k", Bean.class);
    UnaryOperator<Bean> increment =
        bean -> {
          bean.count++;
          return bean;
        };
    storeJson("k", "{'count':1,'city':'c','x':1}");

    assertThat(updateValue(key, increment)).contains("field \"x\"");
    assertUpdate(key.withStableIdentity(), increment, "{'count':2,'city':'c','x':1}");
  }

  @Test
  void refusesToDropTheFieldOfAMutatedBeanThatMovesToAnotherEntity() {
    record Bill(int id, List<Bean> lines) {}
    storeJson("k", "{'id':7,'lines':[{'count':1,'city':'c','x':1}]}");

    String error =
        updateValue(
            StateKey.of("k", Bill.class).withStableIdentity("[id]"),
            old -> {
              old.lines.getFirst().count++;
              return new Bill(8, old.lines);
            });

    assertThat(error).contains("field \"lines[].x\"");
  }

  @Test
  void keepsTheFieldOfAnEditedCopyThatStaysInItsEntity() {
    assertThat(copyLineToBill(7)).isEmpty();
    assertThat(getJson("k")).isEqualTo("{'id':7,'lines':[{'id':'a','count':2,'x':1}]}");
  }

  @Test
  void keepsOrRefusesToDropTheFieldOfAnEditedCopyThatMovesToAnotherEntity() {
    copyLineToBill(8);

    // A failed event leaves the stored value unchanged.
    assertThat(getJson("k")).contains("'x':1");
  }

  /** Sets a bill with an edited copy of the line of bill 7, and returns the event's error. */
  private String copyLineToBill(int billId) {
    record Bill(int id, List<Item> lines) {}
    storeJson("k", "{'id':7,'lines':[" + A + "]}");
    return updateValue(
        StateKey.of("k", Bill.class).withStableIdentity("[id]", "lines[id]"),
        old -> new Bill(billId, List.of(new Item(old.lines.getFirst().id, 2))));
  }

  static final class OpenBean {
    @JsonAnyGetter @JsonAnySetter final Map<String, Object> values = new HashMap<>();
  }

  @Test
  void leavesFieldsThatTheCodeCanSeeToTheCode() {
    StateKey<Map<String, Object>> untyped = StateKey.of("k", new TypeReference<>() {});
    storeJson("k", A);

    assertUpdate(
        StateKey.of("k", JsonNode.class),
        old -> ((ObjectNode) old).without("id"),
        "{'count':1,'x':1}");
    assertUpdate(untyped, old -> Map.of("x", 1), "{'x':1}");
    assertUpdate(StateKey.of("k", OpenBean.class), old -> new OpenBean(), "{}");
  }

  @Test
  void findsAFieldInsideAnOptionalOrAGenericRecord() {
    record Box<T>(Optional<T> value) {}
    StateKey<Box<Item>> key = StateKey.of("k", new TypeReference<>() {});
    storeJson("k", "{'value':" + A + "}");

    assertThat(updateValue(key, old -> new Box<>(Optional.of(new Item("a", 2)))))
        .contains("value.x");
  }

  @Test
  void comparesWithTheWritingClassWhateverHasReadTheValue() {
    storeJson("k", A);

    String error =
        runEvent(
            context -> {
              int count = context.get(StateKey.of("k", JsonNode.class)).orElseThrow().size();
              context.set(ITEM, new Item("a", count));
            });

    assertThat(error).contains("field \"x\"");
  }

  @Test
  void overwritesAValueThatItCannotReadUnlessThatLosesAField() {
    storeJson("k", "{'id':'a','x':1}");
    assertThat(runEvent(context -> context.set(ITEM, new Item("a", 2)))).contains("field \"x\"");

    for (String json : List.of("{'id':'a'}", "5", "[1]")) {
      storeJson("k", json);
      assertThat(runEvent(context -> context.set(ITEM, new Item("a", 2)))).isEmpty();
      assertThat(getJson("k")).isEqualTo("{'id':'a','count':2}");
    }
  }

  @Test
  void dropsTheFieldsOfAnEntryThatALowerVersionHasMarked() {
    storeJson("k", A);
    StateEntry.Builder marked = state.get("k").toBuilder();

    state.put("k", marked.setWriterVersion(2).build());
    assertThat(updateValue(ITEM, item -> new Item("a", 2))).contains("field \"x\"");
    state.put("k", marked.setWriterVersion(1).build());
    assertUpdate(ITEM, item -> new Item("a", 2), "{'id':'a','count':2}");
  }

  @Test
  void addsTheOperatorsDeclarationsForMatchingKeys() {
    storeJson("k/1", "{'id':'a','count':1,'x':1,'y':2}");
    storeJson("k", A);
    options.add(FieldOption.parseOption("--removed-fields", "test:k/*:x", List.of("test")));
    options.add(FieldOption.parseOption("--stable-identity", "test:k/*:", List.of("test")));

    assertUpdate(ITEM.forId("1"), item -> new Item("a", 2), "{'id':'a','count':2,'y':2}");
    assertThat(updateValue(ITEM, item -> new Item("a", 2))).contains("field \"x\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a.", "a..b", ".a", "a[", "a[0].b", "a[id]", "a*", "a\\"})
  void refusesAMalformedFieldPath(String path) {
    assertThatThrownBy(() -> ITEM.withRemovedFields(path)).hasMessageStartingWith("path: expected");
  }

  private static void moveItem(
      ProcessorContext context, StateKey<Item> key, int number, UnaryOperator<Item> change) {
    Item item = context.get(key.forId("" + number)).orElseThrow();
    context.remove(key.forId("" + number));
    context.set(key.forId("" + (number + 1)), change.apply(item));
  }

  private <T> void assertUpdate(StateKey<T> key, UnaryOperator<T> change, String expectedJson) {
    assertThat(updateValue(key, change)).isEmpty();
    assertThat(getJson(key.name())).isEqualTo(expectedJson);
  }

  private <T> String updateValue(StateKey<T> key, UnaryOperator<T> change) {
    return runEvent(context -> context.set(key, change.apply(context.get(key).orElseThrow())));
  }

  /** Runs one event of version 2, commits its changes, and returns its error. */
  private String runEvent(Consumer<ProcessorContext> code) {
    var definition = ProcessorDefinition.newBuilder().setId("test").setVersion(2).build();
    var loaded = new LoadedProcessor(definition, (event, context) -> code.accept(context));
    DeliveryResult result =
        new HostRunner(List.of(loaded.withFieldOptions(options)), new StateCache(0))
            .runDelivery(
                Deliveries.createDelivery("s", 1, "e").addAllState(state.values()).build());
    result.getStateChangesList().forEach(change -> state.put(change.getKey(), change));
    state.values().removeIf(entry -> entry.getValueJson().isEmpty());
    return result.getError();
  }

  private void storeJson(String name, String json) {
    ByteString value = ByteString.copyFromUtf8(json.replace('\'', '"'));
    state.put(name, StateEntry.newBuilder().setKey(name).setValueJson(value).build());
  }

  private String getJson(String name) {
    return state.get(name).getValueJson().toStringUtf8().replace('"', '\'');
  }
}
