package dev.surety.harness.conformance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A host that only the suite knows. It stands in for a node where a check needs a delivery that a
 * node sends only after a race, or has to see the result itself.
 */
final class InjectedHost {
  /** The results of a delivery and of its continuations, up to the first error. */
  record Run(int processedCount, List<EventOutput> outputs, String error) {}

  static final long EVENT_TIME_MS = 1_800_000_000_123L;

  /** Odd and above 2^53, so that no double holds an epoch. */
  private static final AtomicLong LAST_EPOCH = new AtomicLong((1L << 60) + 1);

  private final Session session;
  private final String stream;
  private final Map<String, StateEntry> state = new TreeMap<>();
  private long epoch = createEpoch();
  private long nextOffset;
  private boolean omitsState;

  InjectedHost(Session session, String stream) {
    this.session = session;
    this.stream = stream;
  }

  static long createEpoch() {
    return LAST_EPOCH.addAndGet(2);
  }

  String getStream() {
    return stream;
  }

  /** Changes the state as another worker would. */
  InjectedHost putState(String key, String literal) {
    return putState(
        StateEntry.newBuilder().setKey(key).setValueJson(JsonValues.encodeLiteral(literal)));
  }

  InjectedHost putState(StateEntry.Builder entry) {
    state.put(entry.getKey(), entry.build());
    epoch = createEpoch();
    return this;
  }

  /** Makes {@link #runDelivery} include the state only after {@code state_needed}. */
  void omitState() {
    omitsState = true;
  }

  ObjectNode getState() {
    ObjectNode object = JsonValues.createObject();
    state.forEach((key, entry) -> object.set(key, JsonValues.parseValue(entry.getValueJson())));
    return object;
  }

  void requireState(Rule rule, String expectedLiteral) {
    rule.requireEqual("state", JsonValues.parseLiteral(expectedLiteral), getState());
  }

  void requireValue(Rule rule, String key, String expectedLiteral) {
    StateEntry entry = state.get(key);
    JsonNode expected = JsonValues.parseLiteral(expectedLiteral);
    rule.requireEqual(
        "state key " + key,
        expected,
        entry == null ? "none" : JsonValues.parseValue(entry.getValueJson()));
  }

  /** Each of {@code events} is a list of operations. Offsets start at 0. */
  Delivery.Builder createDelivery(String... events) {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setPartition(Link.FIRST_INJECTED_PARTITION)
            .setEpoch(createEpoch())
            .setBaseEpoch(epoch)
            .setStream(stream)
            .setProcessorId(Operations.PROCESSOR_ID)
            .setStateIncluded(true)
            .addAllState(state.values());
    for (String operations : events) {
      long offset = nextOffset++;
      delivery
          .addEventsBuilder()
          .setOffset(offset)
          .setTimeMs(EVENT_TIME_MS)
          .setEvent(
              Event.newBuilder()
                  .setId("event-" + offset)
                  .setType(Operations.EVENT_TYPE)
                  .setData(JsonValues.encodeLiteral("[" + operations + "]")));
    }
    return delivery;
  }

  /** Sends one event on the connection to one node, and does not wait. */
  Exchange sendEvent(int nodeIndex, Isolation isolation, String operations) {
    return session
        .getLink(nodeIndex)
        .injectDelivery(createDelivery(operations).setIsolation(isolation));
  }

  Exchange sendEvent(String operations) {
    return sendEvent(0, Isolation.ISOLATION_UNSPECIFIED, operations);
  }

  /** Runs events that have to succeed, and returns their outputs. */
  List<EventOutput> runEvents(Rule rule, String... events) {
    return requireSuccess(rule, createDelivery(events));
  }

  List<EventOutput> requireSuccess(Rule rule, Delivery.Builder delivery) {
    Run run = runDelivery(rule, delivery);
    rule.require(
        run.error.isEmpty(),
        "event %d of a delivery failed: %s"
            .formatted(run.processedCount, Rule.abridgeText(run.error)));
    return run.outputs;
  }

  /** Runs a delivery whose event at {@code failedIndex} has to fail. */
  Run requireFailure(Rule rule, int failedIndex, Delivery.Builder delivery) {
    Run run = runDelivery(rule, delivery);
    rule.require(
        !run.error.isEmpty(),
        "expected an error for the event "
            + Rule.abridgeText(
                delivery.getEvents(failedIndex).getEvent().getData().toStringUtf8()));
    rule.requireEqual(
        "processed_count before the error " + Rule.abridgeText(run.error),
        failedIndex,
        run.processedCount);
    return run;
  }

  /** Commits each result and delivers the remaining events again, as a node does. */
  Run runDelivery(Rule rule, Delivery.Builder template) {
    List<DeliveredEvent> events = template.getEventsList();
    List<EventOutput> outputs = new ArrayList<>();
    int processedCount = 0;
    String error = "";
    while (processedCount < events.size() && error.isEmpty()) {
      Delivery.Builder delivery = template.clone().setBaseEpoch(epoch).clearEvents();
      delivery.addAllEvents(events.subList(processedCount, events.size()));
      if (processedCount > 0) {
        delivery.clearMigrateFromStateVersion();
      }
      DeliveryResult result = exchangeDelivery(rule, delivery);
      commitResult(result);
      outputs.addAll(result.getOutputsList());
      processedCount += result.getProcessedCount();
      error = result.getError();
    }
    return new Run(processedCount, outputs, error);
  }

  private DeliveryResult exchangeDelivery(Rule rule, Delivery.Builder delivery) {
    boolean includesState = !omitsState || delivery.hasMigrateFromStateVersion();
    while (true) {
      delivery.setEpoch(createEpoch()).setStateIncluded(includesState).clearState();
      if (includesState) {
        delivery.addAllState(state.values());
      }
      DeliveryResult result =
          session.awaitResult(rule, session.getLink(0).injectDelivery(delivery));
      Rule.QUEUEING.require(!result.getDeclined(), "a delivery was declined while no other ran");
      if (!result.getStateNeeded()) {
        return result;
      }
      includesState = true;
    }
  }

  private void commitResult(DeliveryResult result) {
    for (StateEntry change : result.getStateChangesList()) {
      if (change.getValueJson().isEmpty()) {
        state.remove(change.getKey());
      } else {
        state.put(change.getKey(), change);
      }
    }
    if (result.getProcessedCount() > 0) {
      epoch = result.getEpoch();
    }
  }
}
