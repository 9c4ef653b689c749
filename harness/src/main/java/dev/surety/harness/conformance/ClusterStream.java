package dev.surety.harness.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import java.util.ArrayList;
import java.util.List;

/** A stream of the real cluster, through its HTTP API. */
final class ClusterStream {
  private final Session session;
  private final ClusterClient client;
  private final String path;
  private int eventCount;

  ClusterStream(Session session, String name) {
    this.session = session;
    client = session.getCluster().getClient();
    path = ClusterClient.getStreamPath(name);
  }

  /** Appends one batch. Each of {@code events} is a list of operations. */
  ClusterStream appendEvents(String... events) {
    List<String> literals = new ArrayList<>();
    for (String operations : events) {
      literals.add(
          "{'id':'event-%d','type':'%s','data':[%s]}"
              .formatted(eventCount++, Operations.EVENT_TYPE, operations));
    }
    String body = JsonValues.parseLiteral(literals.toString()).toString();
    client.sendJson("POST", path + "/events", body.getBytes(UTF_8));
    return this;
  }

  boolean hasFailure() {
    return getCheckpoint().hasNonNull("failure");
  }

  boolean isProcessed() {
    return isProcessed(getCheckpoint());
  }

  /** Waits until the processor has passed every event. A failed event violates {@code rule}. */
  void awaitProcessed(Rule rule) {
    awaitCursor(rule, Long.MAX_VALUE);
  }

  /** Likewise for the events of the only append, whatever happens to the records after them. */
  void awaitFirstAppend(Rule rule) {
    awaitCursor(rule, eventCount);
  }

  /** Waits until every event is processed, and compares the whole state. */
  void awaitState(Rule rule, String expectedLiteral) {
    awaitProcessed(rule);
    requireState(rule, expectedLiteral);
  }

  void requireState(Rule rule, String expectedLiteral) {
    rule.requireEqual("committed state", JsonValues.parseLiteral(expectedLiteral), getState());
  }

  JsonNode getState() {
    String statePath = path + "/processors/" + Operations.PROCESSOR_ID + "/state";
    return JsonValues.normalizeTree(client.getJson(statePath).path("state"));
  }

  /** Returns the data of the stream's records of {@code type}. */
  List<JsonNode> readData(String type) {
    return client
        .getJson(path + "/events")
        .path("records")
        .valueStream()
        .filter(record -> record.at("/event/type").asText().equals(type))
        .map(record -> JsonValues.normalizeTree(record.at("/event/data")))
        .toList();
  }

  private void awaitCursor(Rule rule, long endOffset) {
    session.waitUntil(
        rule,
        "commit of every event",
        () -> {
          JsonNode checkpoint = getCheckpoint();
          if (checkpoint.path("cursor").asLong() >= endOffset) {
            return true;
          }
          JsonNode failure = checkpoint.path("failure");
          rule.require(
              !failure.isObject(),
              "the event at offset %s failed: %s"
                  .formatted(
                      failure.path("event_offset"),
                      Rule.abridgeText(failure.path("error").asText())));
          return isProcessed(checkpoint);
        });
  }

  private JsonNode getCheckpoint() {
    return client.getJson(path).at("/processors/0");
  }

  private static boolean isProcessed(JsonNode checkpoint) {
    return checkpoint.path("cursor").asLong() > 0 && !checkpoint.path("behind").asBoolean();
  }
}
