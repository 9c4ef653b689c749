package dev.surety.worker.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.Json;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares random changes with a model in which each entity owns its unknown field, so that the
 * model compares no values. The runtime must commit the model's state, or fail the event.
 */
class UnknownFieldsPropertyTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  record Detail(int size) {}

  record Item(int id, int count, Detail detail) {}

  record Account(int id, int count, List<Item> list, Set<Item> set, Map<String, Item> map) {}

  /** Its annotation selects the other way in which the runtime finds unknown fields. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record LenientAccount(int id, int count, List<Item> list, Set<Item> set, Map<String, Item> map) {}

  enum Declaration {
    NONE,
    REMOVED,
    IDENTITY
  }

  @ParameterizedTest
  @EnumSource
  void commitsTheModelsStateOrFails(Declaration declaration) throws Exception {
    int failureCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      failureCount += new Model(seed, declaration).checkEvent() ? 0 : 1;
    }
    if (declaration == Declaration.NONE) {
      assertThat(failureCount).isBetween(300, 2700);
    }
  }

  /** An account, an item or a detail. {@code extra} is its unknown field, or 0 if it has none. */
  private static final class Entity {
    int id;
    int count;
    int extra;
    Entity detail;
    boolean isChanged;
  }

  private static final class Model {
    private final int seed;
    private final Declaration declaration;
    private final Random random;
    private final List<List<Entity>> collections =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    private final List<Entity> storedEntities = new ArrayList<>();
    private final Entity account;
    private int lastId;
    private boolean hasRemoval;
    private boolean hasAddition;

    Model(int seed, Declaration declaration) {
      this.seed = seed;
      this.declaration = declaration;
      random = new Random(seed * 7919L);
      account = createItem();
      for (List<Entity> collection : collections) {
        Stream.generate(this::createItem).limit(random.nextInt(4)).forEach(collection::add);
        collection.forEach(item -> storedEntities.addAll(List.of(item, item.detail)));
      }
      storedEntities.add(account);
      storedEntities.forEach(each -> each.extra = random.nextInt(3) == 0 ? ++lastId : 0);
    }

    /** Returns whether the event succeeded. */
    boolean checkEvent() throws Exception {
      String storedJson = encodeAccount(true).toString();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        applyChange();
      }
      boolean passesObjectsOn = random.nextBoolean();
      DeliveryResult result = runEvent(storedJson, passesObjectsOn);
      JsonNode expected = encodeAccount(declaration != Declaration.REMOVED);
      String description = "seed %d: %s to %s".formatted(seed, storedJson, expected);
      boolean changesUnknownData =
          listLiveEntities().anyMatch(each -> each.isChanged && each.extra != 0);
      if (!result.getError().isEmpty()) {
        assertThat(result.getError()).as(description).contains("withRemovedFields");
        assertThat(result.getStateChangesList()).isEmpty();
        assertThat(declaration).as(description + result.getError()).isEqualTo(Declaration.NONE);
        assertThat(changesUnknownData || (hasRemoval && hasAddition) || !passesObjectsOn)
            .as(description + result.getError())
            .isTrue();
        return false;
      }
      assertThat(declaration == Declaration.NONE && changesUnknownData).as(description).isFalse();
      JsonNode actual =
          MAPPER.readTree(
              result.getStateChangesCount() == 0
                  ? storedJson
                  : result.getStateChanges(0).getValueJson().toStringUtf8());
      assertThat(sortSet(actual)).as(description).isEqualTo(sortSet(expected));
      return true;
    }

    private void applyChange() {
      List<Entity> source = collections.get(random.nextInt(3));
      int operation = source.isEmpty() ? random.nextInt(2) : random.nextInt(7);
      int index = source.isEmpty() ? 0 : random.nextInt(source.size());
      switch (operation) {
        case 0 -> account.count++;
        case 1 -> source.add(index, createItem());
        case 2 -> source.remove(index);
        case 3 -> source.set(index, createItem());
        case 4 -> source.get(index).count++;
        case 5 -> source.get(index).detail.count++;
        default -> Collections.shuffle(source, random);
      }
      hasAddition |= operation == 1 || operation == 3 || operation == 4 || operation == 5;
      hasRemoval |= operation >= 2 && operation <= 5;
      if (operation == 4 || operation == 5) {
        source.get(index).isChanged = true;
        source.get(index).detail.isChanged |= operation == 5;
      }
    }

    private DeliveryResult runEvent(String storedJson, boolean passesObjectsOn) {
      StateKey<Account> plainKey = declare(StateKey.of("k", Account.class));
      StateKey<LenientAccount> lenientKey = declare(StateKey.of("k", LenientAccount.class));
      boolean isLenient = random.nextBoolean();
      Processor code =
          (event, context) -> {
            List<Item> items = new ArrayList<>();
            if (passesObjectsOn && isLenient) {
              LenientAccount old = context.get(lenientKey).orElseThrow();
              Stream.of(old.list, old.set, old.map.values()).forEach(items::addAll);
            } else if (passesObjectsOn) {
              Account old = context.get(plainKey).orElseThrow();
              Stream.of(old.list, old.set, old.map.values()).forEach(items::addAll);
            }
            Account next = buildAccount(items);
            if (passesObjectsOn && !account.isChanged) {
              StateKey<?> key = isLenient ? lenientKey : plainKey;
              passValueOn(context, key);
            } else if (isLenient) {
              context.set(
                  lenientKey,
                  new LenientAccount(next.id, next.count, next.list, next.set, next.map));
            } else {
              context.set(plainKey, next);
            }
          };
      account.isChanged = !sortSet(encodeAccount(true)).equals(sortSet(parseJson(storedJson)));
      var entry =
          StateEntry.newBuilder().setKey("k").setValueJson(ByteString.copyFromUtf8(storedJson));
      return Deliveries.createRunner(code, new StateCache(0))
          .runDelivery(Deliveries.createDelivery("s", 1, "e").addState(entry).build());
    }

    private static <T> void passValueOn(ProcessorContext context, StateKey<T> key) {
      context.set(key, context.get(key).orElseThrow());
    }

    private <T> StateKey<T> declare(StateKey<T> key) {
      return switch (declaration) {
        case NONE -> key;
        case REMOVED -> key.withRemovedFields("**.extra");
        case IDENTITY -> key.withStableIdentity("**[id]", "**.detail");
      };
    }

    /** Reuses those of {@code oldItems} and their details that the model has not changed. */
    private Account buildAccount(List<Item> oldItems) {
      List<List<Item>> built = new ArrayList<>();
      for (List<Entity> collection : collections) {
        built.add(collection.stream().map(entity -> buildItem(entity, oldItems)).toList());
      }
      Map<String, Item> map = new HashMap<>();
      built.get(2).forEach(item -> map.put("k" + item.id, item));
      return new Account(account.id, account.count, built.get(0), new HashSet<>(built.get(1)), map);
    }

    private static Item buildItem(Entity entity, List<Item> oldItems) {
      Item old = oldItems.stream().filter(item -> item.id == entity.id).findAny().orElse(null);
      if (old != null && !entity.isChanged) {
        return old;
      }
      boolean keepsDetail = old != null && !entity.detail.isChanged;
      return new Item(
          entity.id, entity.count, keepsDetail ? old.detail : new Detail(entity.detail.count));
    }

    private Entity createItem() {
      var item = new Entity();
      item.id = ++lastId;
      item.detail = new Entity();
      return item;
    }

    private Stream<Entity> listLiveEntities() {
      return Stream.concat(
          Stream.of(account),
          collections.stream().flatMap(List::stream).flatMap(item -> Stream.of(item, item.detail)));
    }

    private ObjectNode encodeAccount(boolean hasExtras) {
      ObjectNode json =
          encodeEntity(account, hasExtras).put("id", account.id).put("count", account.count);
      var list = json.putArray("list");
      var set = json.putArray("set");
      var map = json.putObject("map");
      collections.get(0).forEach(item -> list.add(encodeItem(item, hasExtras)));
      collections.get(1).forEach(item -> set.add(encodeItem(item, hasExtras)));
      collections.get(2).forEach(item -> map.set("k" + item.id, encodeItem(item, hasExtras)));
      return json;
    }

    private static ObjectNode encodeItem(Entity item, boolean hasExtras) {
      ObjectNode json = encodeEntity(item, hasExtras).put("id", item.id).put("count", item.count);
      return json.set(
          "detail", encodeEntity(item.detail, hasExtras).put("size", item.detail.count));
    }

    private static ObjectNode encodeEntity(Entity entity, boolean hasExtras) {
      ObjectNode json = MAPPER.createObjectNode();
      return hasExtras && entity.extra != 0 ? json.put("extra", entity.extra) : json;
    }

    private static JsonNode sortSet(JsonNode account) {
      ObjectNode sorted = account.deepCopy();
      Comparator<JsonNode> byId = Comparator.comparingInt(item -> item.path("id").asInt());
      sorted.putArray("set").addAll(account.path("set").valueStream().sorted(byId).toList());
      return sorted;
    }

    private static JsonNode parseJson(String json) {
      return Json.decodeTree("stored", json.getBytes(UTF_8));
    }
  }
}
