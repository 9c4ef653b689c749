package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.load.CounterWorkload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What an example processor is documented to record for an event.
 *
 * @param provider empty if the events name their providers
 * @param fields the fields that it copies into the payload
 * @param counterIndex its index among the counter processors, or -1
 */
record ProcessorModel(String id, String provider, List<String> fields, int counterIndex) {
  static final ProcessorModel RELAY = new ProcessorModel("relay", "", List.of("payload"));

  static final ProcessorModel WORKSPACE = new ProcessorModel("workspace", "", List.of("payload"));
  private static final List<ProcessorModel> COUNTERS =
      IntStream.range(0, CounterWorkload.PROCESSOR_COUNT)
          .mapToObj(index -> new ProcessorModel("counters-" + index, "", List.of("payload"), index))
          .toList();
  private static final Map<String, ProcessorModel> BY_EVENT_TYPE =
      Map.of(
          "effect.requested",
          RELAY,
          "workspace.changed",
          WORKSPACE,
          "message.requested",
          new ProcessorModel("chat", "chat", List.of("text")),
          "charge.requested",
          new ProcessorModel("charge", "payments", List.of("amount_cents", "currency")),
          "review.requested",
          new ProcessorModel("review", "reviews", List.of("title", "branch")),
          "sandbox.requested",
          new ProcessorModel("sandbox", "sandboxes", List.of("image")));

  static final long NO_TTL = -1;

  /** An obligation that the processor has to record. */
  record Expected(String provider, String target, JsonNode payload, long ttlMs) {}

  ProcessorModel(String id, String provider, List<String> fields) {
    this(id, provider, fields, -1);
  }

  /** Returns the processors that follow {@code eventType}. */
  static List<ProcessorModel> listModels(String eventType) {
    if (eventType.equals(CounterWorkload.EVENT_TYPE)) {
      return COUNTERS;
    }
    ProcessorModel model = BY_EVENT_TYPE.get(eventType);
    return model == null ? List.of() : List.of(model);
  }

  /** Returns the value that an event stores in the state, or a missing node. */
  JsonNode getEventContent(JsonNode data) {
    if (counterIndex >= 0) {
      return data.path("counters");
    }
    JsonNode content = data.path(equals(WORKSPACE) ? "files" : "state");
    boolean stored = equals(WORKSPACE) ? content.isArray() : equals(RELAY) && content.isTextual();
    return stored ? content : JsonNodeFactory.instance.missingNode();
  }

  boolean rewritesContent(JsonNode data) {
    return equals(WORKSPACE) && data.path("rewrite").asBoolean();
  }

  JsonNode getStateContent(JsonNode state) {
    if (counterIndex >= 0) {
      ArrayNode counters = JsonNodeFactory.instance.arrayNode();
      while (counters.size() < state.size() - 1) { // Every key but event_count.
        counters.add(state.get("n/" + counters.size()));
      }
      return counters;
    }
    return state.at(equals(WORKSPACE) ? "/workspace/files" : "/padding");
  }

  long getEventCount(JsonNode state) {
    return state.at(equals(WORKSPACE) ? "/workspace/revision" : "/event_count").asLong();
  }

  List<Expected> listObligations(String eventId, long eventCount, JsonNode data) {
    List<Expected> obligations = new ArrayList<>(1);
    int index = 0;
    for (JsonNode request : provider.isEmpty() ? data.path("effects") : List.of(data)) {
      if (counterIndex >= 0 && index++ % COUNTERS.size() != counterIndex) {
        continue;
      }
      ObjectNode payload = JsonNodeFactory.instance.objectNode();
      payload.put("event_id", eventId).put("event_count", eventCount);
      fields.forEach(field -> payload.set(field, request.get(field)));
      obligations.add(
          new Expected(
              provider.isEmpty() ? request.path("provider").asText() : provider,
              request.path("target").asText(),
              payload,
              request.path("ttl_ms").asLong(NO_TTL)));
    }
    return obligations;
  }
}
