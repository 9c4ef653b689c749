package dev.surety.harness.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerMessage;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * A mistake of a worker, with the check and the rule that have to report it.
 *
 * @param isOmission whether the worker omits a step, which only a timeout can show
 */
record Distortion(
    String name, Check check, Rule rule, boolean isOmission, Consumer<DistortedWorker> setUp) {
  @Override
  public String toString() {
    return name;
  }

  static List<Distortion> listConnectionDistortions() {
    return List.of(
        create(
            "has a constant worker id",
            Check.HELLO,
            Rule.HELLO,
            onHello(hello -> hello.setWorkerId("worker"))),
        createOmission(
            "ignores node_urls",
            Check.HELLO,
            Rule.NODE_URLS,
            onNodeMessage(NodeMessage.Builder::clearNodeUrls)),
        createOmission(
            "ignores a refusal",
            Check.HELLO,
            Rule.REFUSAL,
            onNodeMessage(NodeMessage.Builder::clearRefusal)),
        create(
            "sends a little-endian length",
            Check.HELLO,
            Rule.FRAMING,
            worker ->
                worker.filterWorkerMessage =
                    (connection, _) -> {
                      connection.node().writeBytes(new byte[] {100, 0, 0, 0});
                      return false;
                    }),
        createOmission(
            "retries a wrong token without end",
            Check.HANDSHAKE,
            Rule.TOKEN,
            worker -> worker.alterResponse = head -> head.replace(" 401 ", " 503 ")),
        create(
            "ignores the feature version",
            Check.HANDSHAKE,
            Rule.FEATURE_VERSION,
            worker -> worker.alterResponse = head -> head.replace("Version: 2", "Version: 3")),
        create(
            "sends no heartbeat while a processor runs",
            Check.HEARTBEATS,
            Rule.HEARTBEATS,
            worker ->
                worker.filterWorkerMessage =
                    (_, message) ->
                        message.build().getSerializedSize() > 0 || !worker.hasDeliveries()),
        createOmission(
            "keeps a silent connection",
            Check.SILENCE,
            Rule.SILENCE,
            worker ->
                worker.filterWorkerMessage =
                    (connection, _) -> {
                      connection.worker().writeMessage(NodeMessage.getDefaultInstance());
                      return true;
                    }),
        createOmission(
            "never reconnects",
            Check.LOST_CONNECTION,
            Rule.CONNECT,
            worker -> worker.acceptsRequest = _ -> !worker.hasDeliveries()),
        create(
            "runs two deliveries of one host",
            Check.LOST_CONNECTION,
            Rule.ONE_AT_A_TIME,
            onDelivery(delivery -> delivery.setStream(delivery.getStream() + delivery.getEpoch()))),
        create(
            "answers on the next connection",
            Check.LOST_CONNECTION,
            Rule.ONE_RESULT,
            Distortion::answerOnNextConnection));
  }

  static List<Distortion> listEventDistortions() {
    return List.of(
        create(
            "omits a delivery's first event",
            Check.EVENTS,
            Rule.EVENTS,
            onDelivery(
                delivery ->
                    delivery
                        .getEventsBuilder(0)
                        .getEventBuilder()
                        .setData(ByteString.copyFromUtf8("[]")))),
        create(
            "omits removals",
            Check.STATE_CHANGES,
            Rule.STATE_CHANGES,
            onResult(
                result -> {
                  List<StateEntry> kept =
                      result.getStateChangesList().stream()
                          .filter(it -> !it.getValueJson().isEmpty())
                          .toList();
                  result.clearStateChanges().addAllStateChanges(kept);
                })),
        create(
            "reports the changes of a failed event",
            Check.FAILED_EVENTS,
            Rule.FAILED_EVENT,
            onResult(
                result -> {
                  if (!result.getError().isEmpty()) {
                    result.addStateChanges(createEntry("partial", "1"));
                  }
                })),
        create(
            "does not truncate an error",
            Check.FAILED_EVENTS,
            Rule.RESULT_FORMAT,
            onResult(result -> result.setError(result.getError().repeat(2)))),
        create(
            "omits a TTL of 0",
            Check.OBLIGATIONS,
            Rule.OUTPUTS,
            onOutput(
                output ->
                    output
                        .getObligationsBuilderList()
                        .forEach(ObligationRequest.Builder::clearTtlMs))),
        create(
            "always sets ignores_state",
            Check.OBLIGATIONS,
            Rule.IGNORES_STATE,
            onOutput(output -> output.setIgnoresState(true))),
        create(
            "repeats emitted events",
            Check.EMITTED_EVENTS,
            Rule.OUTPUTS,
            onOutput(
                output -> output.addAllEmittedEvents(List.copyOf(output.getEmittedEventsList())))),
        create(
            "sends due times in seconds",
            Check.TIMERS,
            Rule.OUTPUTS,
            onOutput(
                output ->
                    output
                        .getTimerChangesBuilderList()
                        .forEach(timer -> timer.setDueAtMs(timer.getDueAtMs() / 1000)))),
        create(
            "loses a fired timer's data",
            Check.TIMERS,
            Rule.RUNTIME_EVENTS,
            onEventData(
                data -> data.contains("\"due_at\"") ? data.replace("{\"n\":3}", "null") : data)),
        create(
            "confuses outcomes",
            Check.OUTCOMES,
            Rule.RUNTIME_EVENTS,
            onEventData(
                data -> data.replace("\"outcome\":\"expired\"", "\"outcome\":\"fulfilled\""))),
        create(
            "parses numbers as doubles",
            Check.NUMBERS,
            Rule.EXACT_NUMBERS,
            onEventData(Distortion::roundNumbers)),
        create(
            "omits the timers of an imported event",
            Check.REBUILDING,
            Rule.REBUILDING,
            onOutput(EventOutput.Builder::clearTimerChanges)),
        create(
            "ignores rerun",
            Check.REBUILDING,
            Rule.REBUILDING,
            onDelivery(
                delivery ->
                    delivery.getEventsBuilderList().forEach(DeliveredEvent.Builder::clearRerun))));
  }

  static List<Distortion> listStateDistortions() {
    return List.of(
        create(
            "loses large state values",
            Check.LARGE_STATES,
            Rule.STATE_CHANGES,
            onDelivery(
                delivery ->
                    delivery.getStateBuilderList().stream()
                        .filter(entry -> entry.getValueJson().size() > 65_536)
                        .forEach(entry -> entry.setValueJson(ByteString.copyFromUtf8("\"\""))))),
        create(
            "takes an omitted state for an empty one",
            Check.STATE_CACHE,
            Rule.STATE_CACHE,
            onDelivery(delivery -> delivery.setStateIncluded(true))),
        create(
            "uses a cached state of any epoch",
            Check.STATE_CACHE,
            Rule.STATE_CACHE,
            Distortion::ignoreBaseEpoch),
        create(
            "omits migrations",
            Check.MIGRATION,
            Rule.MIGRATION,
            onDelivery(Delivery.Builder::clearMigrateFromStateVersion)),
        create(
            "carries unknown fields over to another entity",
            Check.UNKNOWN_FIELDS,
            Rule.UNKNOWN_FIELDS,
            worker -> worker.alterResult = Distortion::mergeStoredFields),
        create(
            "drops unknown fields after a rollback",
            Check.ROLLBACK,
            Rule.UNKNOWN_FIELDS,
            onDelivery(
                delivery -> {
                  if (delivery.getPartition() < Link.FIRST_INJECTED_PARTITION) {
                    delivery.clearState();
                  }
                })),
        create(
            "ignores writer_version",
            Check.ROLLBACK,
            Rule.UNKNOWN_FIELDS,
            onDelivery(
                delivery ->
                    delivery
                        .getStateBuilderList()
                        .forEach(StateEntry.Builder::clearWriterVersion))));
  }

  static List<Distortion> listSchedulingDistortions() {
    return List.of(
        createOmission(
            "ignores the start timeout",
            Check.QUEUEING,
            Rule.START_TIMEOUT,
            onDelivery(Delivery.Builder::clearStartTimeoutMs)),
        create(
            "declines a delivery that it has run",
            Check.QUEUEING,
            Rule.QUEUEING,
            worker ->
                worker.alterResult = (_, result) -> result.clearProcessedCount().setDeclined(true)),
        createOmission(
            "has no event timeout",
            Check.HANGS,
            Rule.EVENT_TIMEOUT,
            worker -> worker.shellPrefix = "export SURETY_EVENT_TIMEOUT_MS=3600000;"),
        create(
            "never sets endangers_worker",
            Check.HANGS,
            Rule.ENDANGERS_WORKER,
            onResult(DeliveryResult.Builder::clearEndangersWorker)),
        create(
            "runs isolated deliveries at once",
            Check.SERIAL_ISOLATION,
            Rule.SERIAL,
            Distortion::ignoreIsolation),
        create(
            "runs an exclusive delivery like a serial one",
            Check.EXCLUSIVE_ISOLATION,
            Rule.EXCLUSIVE,
            onDelivery(
                delivery -> {
                  if (delivery.getIsolation() == Isolation.ISOLATION_EXCLUSIVE) {
                    delivery.setIsolation(Isolation.ISOLATION_SERIAL);
                  }
                })),
        create(
            "buffers started until the result",
            Check.WRITES_BEFORE_CRASH,
            Rule.STARTED,
            onWorkerMessage(
                (_, message) -> {
                  message.clearStarted();
                  message
                      .getResultsList()
                      .forEach(
                          result ->
                              message
                                  .getStartedBuilder()
                                  .setPartition(result.getPartition())
                                  .setEpoch(result.getEpoch()));
                })),
        create(
            "loses a result in the next delivery's crash",
            Check.WRITES_BEFORE_CRASH,
            Rule.CRASH,
            onWorkerMessage((_, message) -> message.clearResults())),
        create(
            "exits at once on SIGTERM",
            Check.DRAINING,
            Rule.DRAINING,
            worker -> worker.shellPrefix = "\"$3\" & trap 'kill -KILL $!; exit' TERM; wait; exit;"),
        create(
            "exits without the last results",
            Check.DRAINING,
            Rule.DRAINING,
            worker ->
                worker.filterWorkerMessage =
                    (_, message) ->
                        message.getResultsList().stream().allMatch(DeliveryResult::getDeclined)));
  }

  private static Distortion create(
      String name, Check check, Rule rule, Consumer<DistortedWorker> setUp) {
    return new Distortion(name, check, rule, /* isOmission= */ false, setUp);
  }

  private static Distortion createOmission(
      String name, Check check, Rule rule, Consumer<DistortedWorker> setUp) {
    return new Distortion(name, check, rule, /* isOmission= */ true, setUp);
  }

  private static Consumer<DistortedWorker> onWorkerMessage(
      BiConsumer<DistortedWorker.Connection, WorkerMessage.Builder> change) {
    return worker ->
        worker.filterWorkerMessage =
            (connection, message) -> {
              change.accept(connection, message);
              return true;
            };
  }

  private static Consumer<DistortedWorker> onHello(Consumer<WorkerHello.Builder> change) {
    return onWorkerMessage(
        (_, message) -> {
          if (message.hasHello()) {
            change.accept(message.getHelloBuilder());
          }
        });
  }

  private static Consumer<DistortedWorker> onNodeMessage(Consumer<NodeMessage.Builder> change) {
    return worker -> worker.alterNodeMessage = change;
  }

  private static Consumer<DistortedWorker> onDelivery(Consumer<Delivery.Builder> change) {
    return worker -> worker.alterDelivery = change;
  }

  private static Consumer<DistortedWorker> onEventData(UnaryOperator<String> change) {
    return onDelivery(
        delivery -> {
          for (DeliveredEvent.Builder event : delivery.getEventsBuilderList()) {
            String data = event.getEvent().getData().toStringUtf8();
            event.getEventBuilder().setData(ByteString.copyFromUtf8(change.apply(data)));
          }
        });
  }

  private static Consumer<DistortedWorker> onResult(Consumer<DeliveryResult.Builder> change) {
    return worker -> worker.alterResult = (_, result) -> change.accept(result);
  }

  private static Consumer<DistortedWorker> onOutput(Consumer<EventOutput.Builder> change) {
    return onResult(result -> result.getOutputsBuilderList().forEach(change));
  }

  private static StateEntry createEntry(String key, String json) {
    return StateEntry.newBuilder().setKey(key).setValueJson(ByteString.copyFromUtf8(json)).build();
  }

  private static String roundNumbers(String json) {
    return Pattern.compile("\\d+(\\.\\d+)?")
        .matcher(json)
        .replaceAll(
            match ->
                BigDecimal.valueOf(Double.parseDouble(match.group()))
                    .stripTrailingZeros()
                    .toPlainString());
  }

  /** Like {@code {...stored, ...changed}}. */
  private static void mergeStoredFields(Delivery delivery, DeliveryResult.Builder result) {
    for (StateEntry stored : delivery.getStateList()) {
      for (StateEntry.Builder change : result.getStateChangesBuilderList()) {
        if (change.getKey().equals(stored.getKey())) {
          JsonNode merged =
              ((ObjectNode) JsonValues.parseValue(stored.getValueJson()))
                  .setAll((ObjectNode) JsonValues.parseValue(change.getValueJson()));
          change.setValueJson(ByteString.copyFromUtf8(merged.toString()));
        }
      }
    }
  }

  private static void ignoreBaseEpoch(DistortedWorker worker) {
    Map<String, Long> cachedEpochs = new ConcurrentHashMap<>();
    worker.alterResult =
        (delivery, result) -> {
          if (result.getProcessedCount() > 0) {
            cachedEpochs.put(delivery.getStream(), delivery.getEpoch());
          }
        };
    worker.alterDelivery =
        delivery ->
            delivery.setBaseEpoch(
                cachedEpochs.getOrDefault(delivery.getStream(), delivery.getBaseEpoch()));
  }

  /** Sends the result of the last delivery after each later hello. */
  private static void answerOnNextConnection(DistortedWorker worker) {
    var lastResult = new AtomicReference<DeliveryResult>();
    worker.alterDelivery =
        delivery ->
            lastResult.set(
                DeliveryResult.newBuilder()
                    .setPartition(delivery.getPartition())
                    .setEpoch(delivery.getEpoch())
                    .setProcessedCount(1)
                    .build());
    onWorkerMessage(
            (_, message) -> {
              if (message.hasHello() && lastResult.get() != null) {
                message.addResults(lastResult.get());
              }
            })
        .accept(worker);
  }

  /** Follows the isolation of only the first delivery. */
  private static void ignoreIsolation(DistortedWorker worker) {
    var firstDelivery = new AtomicReference<Delivery>();
    worker.alterDelivery =
        delivery -> {
          if (!firstDelivery.compareAndSet(null, delivery.build())) {
            delivery.clearIsolation();
          }
        };
  }
}
