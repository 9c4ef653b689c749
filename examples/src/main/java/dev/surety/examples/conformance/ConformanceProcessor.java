package dev.surety.examples.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.sdk.Event;
import dev.surety.sdk.Json;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.sdk.Timer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;

/**
 * The processor that docs/reference/worker-conformance.md specifies. Its subclasses declare the
 * versions.
 */
abstract class ConformanceProcessor implements Processor {
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public record Invoice(long number, long cents) {}

  @Override
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      Timer timer = event.timer().get();
      ObjectNode value = createObject().put("due_at_ms", timer.dueAt().toEpochMilli());
      context.set(createJsonKey("timer/" + timer.name()), value.set("data", timer.data()));
    } else if (event.outcome().isPresent()) {
      Outcome outcome = event.outcome().get();
      context.set(createJsonKey("outcome/" + outcome.obligation().tag()), describeOutcome(outcome));
    } else {
      runOperations(event.data(), event, context);
    }
  }

  @Override
  public void migrateState(MigrationContext context) {
    context.set(StateKey.of("migrated_from", Integer.class), context.storedStateVersion());
    context.remove(createJsonKey("legacy"));
  }

  private static void runOperations(JsonNode operations, Event event, ProcessorContext context) {
    for (JsonNode operation : operations) {
      runOperation(operation, event, context);
    }
  }

  private static void runOperation(JsonNode operation, Event event, ProcessorContext context) {
    String key = operation.path("key").asText();
    String name = operation.path("name").asText();
    switch (operation.path("op").asText()) {
      case "set" -> context.set(createJsonKey(key), operation.required("value"));
      case "remove" -> context.remove(createJsonKey(key));
      case "copy" -> {
        JsonNode value = context.get(createJsonKey(operation.path("from").asText())).orElseThrow();
        context.set(createJsonKey(key), value);
      }
      case "add" -> {
        StateKey<Long> counter = StateKey.of(key, Long.class);
        long amount = operation.path("amount").asLong();
        context.set(counter, Math.addExact(context.get(counter).orElse(0L), amount));
      }
      case "describe" -> context.set(createJsonKey(key), describeEvent(event, context));
      case "set_invoice" ->
          context.set(
              createInvoiceKey(key),
              new Invoice(operation.path("number").asLong(), operation.path("cents").asLong()));
      case "keep_invoice" ->
          context.set(createInvoiceKey(key), context.get(createInvoiceKey(key)).orElseThrow());
      case "record" -> context.recordObligation(createObligation(operation));
      case "cancel" -> context.cancelObligation(operation.path("supersede_key").asText());
      case "emit" -> context.emitEvent(operation.path("type").asText(), operation.path("data"));
      case "set_timer" ->
          context.setTimer(
              name,
              Instant.ofEpochMilli(operation.path("due_at_ms").asLong()),
              operation.path("data"));
      case "cancel_timer" -> context.cancelTimer(name);
      case "fail" -> throw new IllegalStateException(operation.path("message").asText());
      case "call" -> runOperations(fetchOperations(operation.path("url").asText()), event, context);
      case "compute" -> spinFor(Duration.ofMillis(operation.path("duration_ms").asLong()));
      case "crash" -> Runtime.getRuntime().halt(1);
      default -> throw new IllegalArgumentException("op: unknown value " + operation.path("op"));
    }
  }

  private static StateKey<JsonNode> createJsonKey(String name) {
    return StateKey.of(name, JsonNode.class);
  }

  private static StateKey<Invoice> createInvoiceKey(String name) {
    StateKey<Invoice> key = StateKey.of(name, Invoice.class);
    return switch (name) {
      case "stable" -> key.withStableIdentity();
      case "numbered" -> key.withStableIdentity("[number]");
      case "removed" -> key.withRemovedFields("paid");
      default -> key;
    };
  }

  private static Obligation createObligation(JsonNode operation) {
    Obligation obligation =
        Obligation.of(
                operation.path("provider").asText(),
                operation.path("target").asText(),
                operation.path("payload"))
            .withTag(operation.path("tag").asText());
    if (operation.has("ttl_ms")) {
      obligation = obligation.withTtl(Duration.ofMillis(operation.path("ttl_ms").asLong()));
    }
    if (operation.has("not_before_ms")) {
      long notBeforeMs = operation.path("not_before_ms").asLong();
      obligation = obligation.withNotBefore(Instant.ofEpochMilli(notBeforeMs));
    }
    if (operation.has("supersede_key")) {
      obligation = obligation.withSupersedeKey(operation.path("supersede_key").asText());
    }
    if (operation.has("account")) {
      obligation = obligation.withAccount(operation.path("account").asText());
    }
    return obligation;
  }

  private static JsonNode describeEvent(Event event, ProcessorContext context) {
    ObjectNode value =
        createObject()
            .put("stream", event.stream())
            .put("offset", event.offset())
            .put("time_ms", event.time().toEpochMilli())
            .put("id", event.id())
            .put("source", event.source())
            .put("type", event.type())
            .put("rebuilding", context.isRebuilding());
    ObjectNode attributes = value.putObject("attributes");
    event.attributes().forEach(attributes::put);
    return value;
  }

  private static JsonNode describeOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Fulfilled fulfilled ->
          createObject().put("kind", "fulfilled").set("result", fulfilled.result());
      case Outcome.Expired expired -> createObject().put("kind", "expired");
      case Outcome.Failed failed -> createObject().put("kind", "failed");
      case Outcome.Unknown unknown -> createObject().put("kind", "unknown");
    };
  }

  /** Unlike {@code send}, {@code join} ignores the interrupt of an event timeout. */
  private static JsonNode fetchOperations(String url) {
    HttpRequest request = HttpRequest.newBuilder(URI.create(url)).build();
    byte[] body =
        HTTP_CLIENT.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join().body();
    return Json.decodeTree("response of " + url, body);
  }

  private static void spinFor(Duration duration) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < duration.toNanos()) {
      Thread.onSpinWait();
    }
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
