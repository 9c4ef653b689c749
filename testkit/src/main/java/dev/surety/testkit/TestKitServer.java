package dev.surety.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.MessageLite;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.RoundedTime;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import dev.surety.sdk.Json;
import dev.surety.sdk.SettledObligation;
import dev.surety.sdk.Timer;
import dev.surety.sdk.connector.Contract;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link ProcessorTestKit} to an SDK in another language, which runs the deliveries. So no
 * SDK has a copy of a node's rules. docs/reference/worker-protocol.md specifies the messages.
 */
public final class TestKitServer {
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private final BufferedReader input;
  private final OutputStream output;
  private final Map<Long, ProcessorTestKit> kits = new HashMap<>();

  public TestKitServer(InputStream input, OutputStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.output = output;
  }

  /** Returns at the end of the input. */
  public void serveRequests() throws IOException {
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Map<String, ?> response;
      try {
        Object value = handleRequest(MAPPER.readTree(line));
        response = value == null ? Map.of() : Map.of("value", value);
      } catch (AssertionError e) {
        response = Map.of("failure", String.valueOf(e.getMessage()));
      } catch (RuntimeException | IOException e) {
        response = Map.of("error", e.getMessage() == null ? e.toString() : e.getMessage());
      }
      writeMessage(response);
    }
  }

  private @Nullable Object handleRequest(JsonNode request) throws IOException {
    long kitId = request.required("kit").asLong();
    String method = getText(request, "method");
    if (method.equals("create")) {
      JsonNode startMs = request.get("start_time_ms");
      kits.put(
          kitId,
          new ProcessorTestKit(
              startMs == null
                  ? ProcessorTestKit.DEFAULT_START_TIME
                  : Instant.ofEpochMilli(startMs.asLong())));
      return null;
    }
    ProcessorTestKit kit = kits.get(kitId);
    if (kit == null) {
      throw new IllegalArgumentException("kit: " + kitId + " is closed, or was never created");
    }
    switch (method) {
      case "close" -> kits.remove(kitId);
      case "deploy" -> {
        WorkerHello hello = WorkerHello.parseFrom(request.required("hello").binaryValue());
        kit.deployWorker(() -> new MemoryNode.Worker(hello, this::runDelivery));
      }
      case "evict" -> kit.evict();
      case "stop_worker" -> kit.stopWorker();
      case "allow_failures" -> kit.allowFailures();
      case "advance_time" ->
          kit.advanceTime(Duration.ofMillis(request.required("duration_ms").asLong()));
      case "retry_event" -> kit.retryEvent(parseFailure(request));
      case "skip_event" -> kit.skipEvent(parseFailure(request));
      case "deliver_timer" -> kit.deliverTimer(parseFailure(request));
      case "resolve_as_fulfilled" ->
          kit.resolveAsFulfilled(parseObligation(request), parseJson(request, "result_json"));
      case "resolve_as_expired" -> kit.resolveAsExpired(parseObligation(request));
      case "resolve_as_declined" -> kit.resolveAsDeclined(parseObligation(request));
      case "add_provider" -> addProvider(kit, request);
      case "enqueue_reply" -> getProvider(kit, request).enqueueReplies(parseReply(request));
      case "pause" -> getProvider(kit, request).pause();
      case "resume" -> getProvider(kit, request).resume();
      default -> {
        return computeValue(kit, method, request);
      }
    }
    return null;
  }

  private static @Nullable Object computeValue(
      ProcessorTestKit kit, String method, JsonNode request) {
    return switch (method) {
      case "append" ->
          kit.appendJson(
              getText(request, "stream"),
              request.has("id") ? getText(request, "id") : kit.createEventId(),
              getText(request, "type"),
              getText(request, "data_json").getBytes(UTF_8));
      case "import_event" ->
          kit.importEvent(
              getText(request, "stream"),
              getText(request, "type"),
              parseJson(request, "data_json"),
              Instant.ofEpochMilli(request.required("time_ms").asLong()),
              request.path("keep_timers").asBoolean());
      case "get_timers" ->
          kit.getTimers(getText(request, "stream")).stream()
              .map(TestKitServer::formatTimer)
              .toList();
      case "find_settled_outcomes" ->
          kit.findSettledOutcomes(getText(request, "stream"), request.required("offset").asLong())
              .map(outcomes -> outcomes.stream().map(outcome -> outcome.obligation().id()).toList())
              .orElse(null);
      case "get_time" -> kit.getTime().toEpochMilli();
      case "get_state" -> {
        Map<String, String> values = new LinkedHashMap<>();
        for (StateEntry entry :
            kit.listStateEntries(getText(request, "stream"), getText(request, "processor_id"))) {
          values.put(entry.getKey(), entry.getValueJson().toStringUtf8());
        }
        yield values;
      }
      case "get_events" ->
          kit.listDeliveredEvents(getText(request, "stream")).stream()
              .map(MessageLite::toByteArray)
              .toList();
      case "get_failures" -> kit.getFailures().stream().map(TestKitServer::formatFailure).toList();
      case "get_effects" ->
          getProvider(kit, request).getEffects().stream().map(TestKitServer::formatEffect).toList();
      case "get_call_count" -> getProvider(kit, request).getCallCount();
      default -> throw new IllegalArgumentException("method: unknown value " + method);
    };
  }

  private DeliveryResult runDelivery(Delivery delivery) {
    try {
      writeMessage(Map.of("delivery", delivery.toByteArray()));
      String line = input.readLine();
      if (line == null) {
        throw new EOFException("the input has ended before the result of a delivery");
      }
      return DeliveryResult.parseFrom(MAPPER.readTree(line).required("result").binaryValue());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeMessage(Map<String, ?> message) throws IOException {
    output.write(MAPPER.writeValueAsBytes(message));
    output.write('\n');
    output.flush();
  }

  private static void addProvider(ProcessorTestKit kit, JsonNode request) {
    JsonNode fields = request.get("contract");
    if (fields == null) {
      kit.addProvider(getText(request, "provider"));
      return;
    }
    Contract.Builder contract =
        Contract.builder()
            .abort(fields.path("abort").asBoolean())
            .enforcesDeadline(fields.path("enforces_deadline").asBoolean())
            .cachesErrors(fields.path("caches_errors").asBoolean())
            .repeatable(fields.path("repeatable").asBoolean())
            .prepare(fields.path("prepare").asBoolean());
    findDuration(fields, "key_retention_ms").ifPresent(contract::keyRetention);
    findDuration(fields, "lookup_lag_ms").ifPresent(contract::lookupLag);
    findDuration(fields, "request_lifetime_ms").ifPresent(contract::requestLifetime);
    kit.addProvider(getText(request, "provider"), contract.build());
  }

  private static Reply parseReply(JsonNode request) {
    String kind = getText(request, "kind");
    Reply reply =
        switch (kind) {
          case "applied" -> Reply.applied(parseJson(request, "result_json"));
          case "declined" -> Reply.declined(getText(request, "message"));
          case "invalid" -> Reply.invalid(getText(request, "message"));
          case "never_answered" -> Reply.neverAnswered();
          default -> throw new IllegalArgumentException("kind: unknown value " + kind);
        };
    reply = request.has("code") ? reply.withCode(getText(request, "code")) : reply;
    reply = findDuration(request, "pending_ms").map(reply::afterPending).orElse(reply);
    String lost = request.path("lost").asText();
    return switch (lost) {
      case "" -> reply;
      case "request" -> reply.afterLostRequest();
      case "response" -> reply.afterLostResponse();
      default -> throw new IllegalArgumentException("lost: unknown value " + lost);
    };
  }

  private static ProcessorFailure parseFailure(JsonNode request) {
    return new ProcessorFailure(
        getText(request, "stream"),
        getText(request, "processor_id"),
        request.required("event_offset").asLong(),
        getText(request, "error"),
        request.required("parked").asBoolean());
  }

  private static Map<String, Object> formatFailure(ProcessorFailure failure) {
    return Map.of(
        "stream", failure.stream(),
        "processor_id", failure.processorId(),
        "event_offset", failure.eventOffset(),
        "error", failure.error(),
        "parked", failure.parked());
  }

  private static Map<String, Object> formatTimer(Timer timer) {
    RoundedTime dueAt = RoundedTime.roundUp(timer.dueAt());
    return Map.of(
        "name", timer.name(),
        "due_at_ms", dueAt.timeMs(),
        "due_at_rounding_ns", dueAt.roundingNs(),
        "data_json", formatJson(timer.data()));
  }

  private static String formatJson(JsonNode value) {
    return value.isMissingNode() ? "null" : new String(Json.encode("value", value), UTF_8);
  }

  private static Map<String, Object> formatEffect(Effect effect) {
    return Map.of(
        "stream", effect.stream(),
        "target", effect.target(),
        "account", effect.account(),
        "operation", effect.operation(),
        "payload_json", formatJson(effect.payload()),
        "idempotency_key", effect.idempotencyKey(),
        "time_ms", effect.time().toEpochMilli());
  }

  /** A resolution uses only the id. */
  private static SettledObligation parseObligation(JsonNode request) {
    return new SettledObligation(getText(request, "obligation_id"), "", "", "", "", "");
  }

  private static FakeProvider getProvider(ProcessorTestKit kit, JsonNode request) {
    return kit.getProvider(getText(request, "provider"));
  }

  private static Optional<Duration> findDuration(JsonNode fields, String name) {
    return Optional.ofNullable(fields.get(name)).map(value -> Duration.ofMillis(value.asLong()));
  }

  private static JsonNode parseJson(JsonNode request, String name) {
    return Json.decodeTree(name, getText(request, name).getBytes(UTF_8));
  }

  private static String getText(JsonNode request, String name) {
    JsonNode value = request.path(name);
    if (!value.isTextual()) {
      throw new IllegalArgumentException(name + ": expected a string, actual " + value);
    }
    return value.textValue();
  }
}
