package dev.surety.worker.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.ProcessorState;
import dev.surety.sdk.StateKey;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs the cases that all SDKs share. */
class ValueCasesTest {
  record Item(String id, int count) {}

  record Address(String city) {}

  record Invoice(int id, Address address) {}

  record Ledger(List<Item> open, List<Item> overdue) {}

  record Amount(int cents) {}

  record Renamed(@JsonAlias("cents") int total) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "status")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Open.class, name = "open"),
    @JsonSubTypes.Type(value = Overdue.class, name = "overdue")
  })
  sealed interface Variant {}

  record Open() implements Variant {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Overdue(@Nullable Boolean reminded) implements Variant {}

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The name of each key is that of its type. */
  private static final Map<String, StateKey<?>> TYPES =
      Stream.<StateKey<?>>of(
              StateKey.of("item", Item.class),
              StateKey.of("invoice", Invoice.class),
              StateKey.of("ledger", Ledger.class),
              StateKey.of("amount", Amount.class),
              StateKey.of("renamed", Renamed.class),
              StateKey.of("variant", Variant.class),
              StateKey.of("list", new TypeReference<List<Item>>() {}),
              StateKey.of("set", new TypeReference<HashSet<Item>>() {}),
              StateKey.of("map", new TypeReference<Map<String, Item>>() {}),
              StateKey.of("times", new TypeReference<Map<Instant, Long>>() {}),
              StateKey.of("string", String.class),
              StateKey.of("boolean", Boolean.class),
              StateKey.of("integer", Long.class),
              StateKey.of("decimal", BigDecimal.class),
              StateKey.of("double", Double.class),
              StateKey.of("time", Instant.class),
              StateKey.of("offset_time", OffsetDateTime.class),
              StateKey.of("day", LocalDate.class),
              StateKey.of("duration", Duration.class),
              StateKey.of("bytes", byte[].class),
              StateKey.of("undeclared_bytes", byte[].class))
          .collect(Collectors.toMap(StateKey::name, Function.identity()));

  @TestFactory
  Stream<DynamicTest> readsAValueOfAnySdkExactlyOrRefusesIt() throws IOException {
    return readCases("values")
        .map(
            each ->
                dynamicTest(
                    each.toString(), () -> checkValue(each, TYPES.get(each.get("type").asText()))));
  }

  @TestFactory
  Stream<DynamicTest> keepsDropsOrRefusesUnknownFields() throws IOException {
    return readCases("unknown_fields")
        .map(each -> dynamicTest(each.get("name").asText(), () -> checkUnknownFields(each)));
  }

  private static Stream<JsonNode> readCases(String name) throws IOException {
    return MAPPER.readTree(new File("../sdks/value-cases.json")).get(name).valueStream();
  }

  private static <T> void checkValue(JsonNode valueCase, StateKey<T> key) {
    for (JsonNode text : valueCase.get("written")) {
      byte[] json = text.asText().getBytes(UTF_8);
      if (List.of(toTexts(valueCase.path("refused_by"))).contains("java")) {
        assertThatThrownBy(() -> key.decodeValue(json), valueCase.toString())
            .hasMessageStartingWith("state key");
      } else {
        assertThat(new String(key.encodeValue(key.decodeValue(json)), UTF_8))
            .isEqualTo(valueCase.at("/written/java").asText());
      }
    }
  }

  private static void checkUnknownFields(JsonNode fieldCase) throws IOException {
    DeliveryResult result = runDelivery(fieldCase);
    String name = fieldCase.get("name").asText();
    if (fieldCase.has("failed_field")) {
      assertThat(result.getError())
          .as(name)
          .containsPattern("field \"([^\"]*\\.)?" + fieldCase.get("failed_field").asText() + '"');
      return;
    }
    assertThat(result.getError()).as(name).isEmpty();
    ObjectNode state = fieldCase.get("stored").deepCopy();
    for (StateEntry change : result.getStateChangesList()) {
      if (change.getValueJson().isEmpty()) {
        state.remove(change.getKey());
      } else {
        state.set(change.getKey(), MAPPER.readTree(change.getValueJson().toByteArray()));
      }
    }
    assertThat(sortSets(fieldCase, state))
        .as(name)
        .isEqualTo(sortSets(fieldCase, fieldCase.get("expected")));
  }

  private static DeliveryResult runDelivery(JsonNode fieldCase) {
    Delivery.Builder delivery = Deliveries.createDelivery("s", 1, "e");
    for (Map.Entry<String, JsonNode> stored : fieldCase.get("stored").properties()) {
      StateEntry.Builder entry = delivery.addStateBuilder().setKey(stored.getKey());
      entry.setValueJson(ByteString.copyFromUtf8(stored.getValue().toString()));
      if (fieldCase.has("writer_version")) {
        entry.setWriterVersion(fieldCase.get("writer_version").asInt());
      }
    }
    boolean isMigration = fieldCase.has("is_migration");
    if (isMigration) {
      delivery.setMigrateFromStateVersion(1);
    }
    var processor =
        new Processor() {
          @Override
          public void migrateState(MigrationContext context) {
            runSteps(fieldCase, context);
          }

          @Override
          public void process(Event event, ProcessorContext context) {
            if (!isMigration) {
              runSteps(fieldCase, context);
            }
          }
        };
    var definition = ProcessorDefinition.newBuilder().setId("test").setVersion(2).build();
    return new HostRunner(List.of(new LoadedProcessor(definition, processor)), new StateCache(0))
        .runDelivery(delivery.build());
  }

  private static void runSteps(JsonNode fieldCase, ProcessorState state) {
    Map<String, Object> results = new HashMap<>();
    for (JsonNode step : fieldCase.get("steps")) {
      String name =
          step.path(step.has("get") ? "get" : step.has("set") ? "set" : "remove").asText();
      StateKey<Object> key = createKey(name, fieldCase.get("keys").get(name));
      if (step.has("get")) {
        results.put(name, state.get(key).orElseThrow());
      } else if (step.has("set")) {
        try {
          state.set(key, createValue(step.get("value"), MAPPER.constructType(key.type()), results));
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(name, e);
        }
      } else {
        state.remove(key);
      }
    }
  }

  private static StateKey<Object> createKey(String name, JsonNode declarations) {
    StateKey<Object> key =
        StateKey.of(
            name,
            new TypeReference<Object>() {
              @Override
              public java.lang.reflect.Type getType() {
                return TYPES.get(declarations.get("type").asText()).type();
              }
            });
    if (declarations.has("stable_identity")) {
      key = key.withStableIdentity(toTexts(declarations.get("stable_identity")));
    }
    return declarations.has("removed_fields")
        ? key.withRemovedFields(toTexts(declarations.get("removed_fields")))
        : key;
  }

  private static Object createValue(JsonNode json, JavaType type, Map<String, Object> results)
      throws ReflectiveOperationException {
    if (json.asText().startsWith("$")) {
      return resolveReference(json.asText().substring(1), results);
    }
    List<Object> parts = new ArrayList<>();
    if (json.isArray()) {
      for (JsonNode element : json) {
        parts.add(createValue(element, type.getContentType(), results));
      }
      return type.hasRawClass(List.class) ? parts : new HashSet<>(parts);
    }
    if (type.isMapLikeType()) {
      Map<String, Object> entries = new HashMap<>();
      for (Map.Entry<String, JsonNode> entry : json.properties()) {
        entries.put(entry.getKey(), createValue(entry.getValue(), type.getContentType(), results));
      }
      return entries;
    }
    if (!type.isRecordType()) {
      return MAPPER.convertValue(json, type);
    }
    for (RecordComponent component : type.getRawClass().getRecordComponents()) {
      JavaType componentType = MAPPER.constructType(component.getGenericType());
      parts.add(createValue(json.get(component.getName()), componentType, results));
    }
    return type.getRawClass().getDeclaredConstructors()[0].newInstance(parts.toArray());
  }

  private static Object resolveReference(String path, Map<String, Object> results)
      throws ReflectiveOperationException {
    Object part = results;
    for (String step : path.split("\\.", -1)) {
      part =
          switch (part) {
            case Map<?, ?> map -> map.get(step);
            case List<?> list -> list.get(Integer.parseInt(step));
            default -> part.getClass().getMethod(step).invoke(part);
          };
    }
    return part;
  }

  private static JsonNode sortSets(JsonNode fieldCase, JsonNode state) {
    ObjectNode sorted = state.deepCopy();
    Comparator<JsonNode> byId = Comparator.comparing(item -> item.get("id").asText());
    state.forEachEntry(
        (name, value) -> {
          if (fieldCase.get("keys").get(name).get("type").asText().equals("set")) {
            sorted.putArray(name).addAll(value.valueStream().sorted(byId).toList());
          }
        });
    return sorted;
  }

  private static String[] toTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toArray(String[]::new);
  }
}
