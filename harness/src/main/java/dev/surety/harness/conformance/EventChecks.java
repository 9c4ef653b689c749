package dev.surety.harness.conformance;

import static dev.surety.harness.conformance.Operations.EVENT_TYPE;
import static dev.surety.harness.conformance.Operations.FAIL;
import static dev.surety.harness.conformance.Operations.INCREMENT;
import static dev.surety.harness.conformance.Operations.formatCancel;
import static dev.surety.harness.conformance.Operations.formatCancelTimer;
import static dev.surety.harness.conformance.Operations.formatCopy;
import static dev.surety.harness.conformance.Operations.formatEmit;
import static dev.surety.harness.conformance.Operations.formatRecord;
import static dev.surety.harness.conformance.Operations.formatRemove;
import static dev.surety.harness.conformance.Operations.formatSet;
import static dev.surety.harness.conformance.Operations.formatSetTimer;
import static dev.surety.harness.conformance.Operations.joinOperations;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.TimerChange;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The checks of what a processor sees and produces. */
final class EventChecks {
  private static final long TIME_MS = InjectedHost.EVENT_TIME_MS;

  /** Has an escape, a character beyond 16 bits, empty containers and a special JavaScript key. */
  private static final String NESTED_VALUE =
      "{'text':'a\\\"\\n\\u00e9\\ud83d\\ude00','list':[true,null,[],{}],'none':null,'__proto__':1}";

  private EventChecks() {}

  static void checkEvents(Session session) {
    session.startWorker();
    String[] events =
        IntStream.range(0, 200)
            .mapToObj(
                index -> joinOperations(INCREMENT, formatSet("last", Integer.toString(index))))
            .toArray(String[]::new);
    List<ClusterStream> streams =
        IntStream.range(0, 12).mapToObj(_ -> session.createStream().appendEvents(events)).toList();
    streams.forEach(stream -> stream.awaitState(Rule.EVENTS, "{'count':200,'last':199}"));

    InjectedHost host = session.createHost();
    Delivery.Builder delivery = host.createDelivery("{'op':'describe','key':'event'}");
    delivery
        .getEventsBuilder(0)
        .setOffset(5_000_000_000L)
        .getEventBuilder()
        .setSource("/shop")
        .putAttributes("subject", "order 7");
    host.requireSuccess(Rule.EVENTS, delivery);
    host.requireValue(
        Rule.EVENTS,
        "event",
        ("{'stream':'%s','offset':5000000000,'time_ms':%d,'id':'event-0','source':'/shop',"
                + "'type':'%s','attributes':{'subject':'order 7'},'rebuilding':false}")
            .formatted(host.getStream(), TIME_MS, EVENT_TYPE));
  }

  static void checkStateChanges(Session session) {
    session.startWorker();
    InjectedHost host =
        session.createHost().putState("stored", NESTED_VALUE).putState("obsolete", "1");
    host.runEvents(
        Rule.STATE_CHANGES,
        joinOperations(formatSet("a", "1"), formatSet("temporary", "2"), formatCopy("a", "b")),
        joinOperations(
            formatCopy("stored", "__proto__"), formatRemove("obsolete"), formatRemove("absent")),
        joinOperations(formatRemove("temporary"), formatRemove("a"), formatSet("a", "''")),
        joinOperations(
            formatSet("zero", "0"), formatCopy("zero", "c"), formatSet("d\\u00e9", "false")));
    host.requireState(
        Rule.STATE_CHANGES,
        "{'stored':%s,'__proto__':%s,'a':'','b':1,'zero':0,'c':0,'d\\u00e9':false}"
            .formatted(NESTED_VALUE, NESTED_VALUE));
  }

  static void checkFailedEvents(Session session) {
    session.startWorker();
    InjectedHost host = session.createHost();
    String failing =
        joinOperations(INCREMENT, formatSet("partial", "1"), formatEmit("note", "2"), FAIL);
    InjectedHost.Run run =
        host.requireFailure(
            Rule.FAILED_EVENT,
            1,
            host.createDelivery(
                joinOperations(INCREMENT, formatEmit("note", "1")), failing, INCREMENT));
    Rule.FAILED_EVENT.require(
        run.error().contains("requested failure"),
        "error lacks the processor's message: " + Rule.abridgeText(run.error()));
    host.requireState(Rule.FAILED_EVENT, "{'count':1}");
    requireOutputs(
        Rule.FAILED_EVENT,
        run.outputs(),
        createOutput(0).addEmittedEvents(createEvent("note", "1")));

    String longFailure = "{'op':'fail','message':'" + "x".repeat(10_000) + "'}";
    host.requireFailure(Rule.FAILED_EVENT, 0, host.createDelivery(longFailure));
    host.runEvents(Rule.FAILED_EVENT, INCREMENT);
    host.requireState(Rule.FAILED_EVENT, "{'count':2}");
  }

  static void checkObligations(Session session) {
    session.startWorker();
    String options =
        ",'ttl_ms':0,'not_before_ms':" + TIME_MS + ",'supersede_key':'k','account':'acme'";
    List<EventOutput> outputs =
        session
            .createHost()
            .runEvents(
                Rule.OUTPUTS,
                joinOperations(
                    formatRecord("a", NESTED_VALUE, ""), formatRecord("b", "2", options)),
                INCREMENT,
                joinOperations(
                    INCREMENT, formatRecord("c", "3", ",'supersede_key':'k'"), formatCancel("k")),
                joinOperations(formatCancel("k"), formatRecord("d", "4", ",'supersede_key':'k'")));
    requireOutputs(
        Rule.OUTPUTS,
        outputs,
        createOutput(0)
            .addObligations(createObligation("a", NESTED_VALUE))
            .addObligations(
                createObligation("b", "2")
                    .setTtlMs(0)
                    .setNotBeforeMs(TIME_MS)
                    .setSupersedeKey("k")
                    .setAccount("acme")),
        createOutput(2).addCancelledSupersedeKeys("k"),
        createOutput(3)
            .addCancelledSupersedeKeys("k")
            .addObligations(createObligation("d", "4").setSupersedeKey("k")));
    Rule.IGNORES_STATE.require(
        outputs.stream()
            .noneMatch(output -> output.getSourceOffset() == 2 && output.getIgnoresState()),
        "ignores_state for an event that read a key");
  }

  static void checkOutcomes(Session session) {
    session.startWorker();
    ClusterStream stream =
        session
            .createStream()
            .appendEvents(
                formatRecord("a", "{'cents':1}", ""),
                formatRecord("b", "2", ",'supersede_key':'k','not_before_ms':4000000000000"),
                formatCancel("k"));
    stream.awaitFirstAppend(Rule.OUTPUTS);
    Rule.OUTPUTS.requireEqual(
        "number of obligations", 2, stream.readData("surety.obligation.recorded").size());
    String type = "surety.obligation.settled";
    session.waitUntil(
        Rule.OUTPUTS, "outcome of both obligations", () -> stream.readData(type).size() == 2);
    JsonNode result =
        stream.readData(type).stream()
            .filter(data -> data.path("tag").asText().equals("a"))
            .map(data -> data.path("result"))
            .findAny()
            .orElseThrow(() -> new RuleViolation(Rule.OUTPUTS, "no outcome has the tag a"));
    stream.awaitState(
        Rule.RUNTIME_EVENTS,
        "{'outcome/a':{'kind':'fulfilled','result':%s},'outcome/b':{'kind':'expired'}}"
            .formatted(result));
  }

  static void checkEmittedEvents(Session session) {
    session.startWorker();
    requireOutputs(
        Rule.OUTPUTS,
        session
            .createHost()
            .runEvents(
                Rule.OUTPUTS,
                joinOperations(formatEmit("b", NESTED_VALUE), formatEmit("a", "'text'"))),
        createOutput(0)
            .addEmittedEvents(createEvent("b", NESTED_VALUE))
            .addEmittedEvents(createEvent("a", "'text'")));
    String emit = formatEmit(EVENT_TYPE, "[" + INCREMENT + "]");
    session
        .createStream()
        .appendEvents(joinOperations(emit, emit))
        .awaitState(Rule.OUTPUTS, "{'count':2}");
  }

  static void checkTimers(Session session) {
    session.startWorker();
    requireOutputs(
        Rule.OUTPUTS,
        session
            .createHost()
            .runEvents(
                Rule.OUTPUTS,
                formatSetTimer("reminder/a", TIME_MS, NESTED_VALUE),
                formatCancelTimer("reminder/a")),
        createOutput(0)
            .addTimerChanges(
                TimerChange.newBuilder()
                    .setName("reminder/a")
                    .setDueAtMs(TIME_MS)
                    .setDataJson(JsonValues.encodeLiteral(NESTED_VALUE))),
        createOutput(1).addTimerChanges(TimerChange.newBuilder().setName("reminder/a")));

    long dueAtMs = System.currentTimeMillis();
    ClusterStream stream =
        session
            .createStream()
            .appendEvents(
                joinOperations(
                    formatSetTimer("reminder/cancelled", dueAtMs - 1, "1"),
                    formatCancelTimer("reminder/cancelled"),
                    formatSetTimer("reminder/a", dueAtMs - 1, "2"),
                    formatSetTimer("reminder/a", dueAtMs, "{'n':3}")));
    stream.awaitFirstAppend(Rule.OUTPUTS);
    session.waitUntil(
        Rule.OUTPUTS,
        "fired timer",
        () ->
            stream.readData("surety.timer.fired").stream()
                .anyMatch(data -> data.path("name").asText().equals("reminder/a")));
    stream.awaitState(
        Rule.RUNTIME_EVENTS,
        "{'timer/reminder/a':{'due_at_ms':%d,'data':{'n':3}}}".formatted(dueAtMs));
  }

  static void checkNumbers(Session session) {
    session.startWorker();
    requireExactNumber(session, "[9007199254740991,-42,0.5,19.99]", /* mayFail= */ false);
    for (String number :
        List.of(
            "9007199254740993",
            "-9223372036854775807",
            "123456789012345678901234567890",
            "1234567890123456.78",
            "0.1000000000000000000000000001")) {
      requireExactNumber(session, "{'amount':" + number + "}", /* mayFail= */ true);
    }
    InjectedHost host = session.createHost().putState("count", "9007199254740992");
    if (host.runDelivery(Rule.EXACT_NUMBERS, host.createDelivery(INCREMENT)).error().isEmpty()) {
      host.requireValue(Rule.EXACT_NUMBERS, "count", "9007199254740993");
    }
  }

  static void checkRebuilding(Session session) {
    session.startWorker();
    InjectedHost host = session.createHost();
    String[] events =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    joinOperations(
                        "{'op':'describe','key':'" + index + "'}", formatEmit("note", "1")))
            .toArray(String[]::new);
    Delivery.Builder delivery = host.createDelivery(events).setRebuildUntilOffset(2);
    delivery.getEventsBuilder(1).setRerun(true);
    delivery.getEventsBuilder(3).setImported(true);
    List<EventOutput> outputs = host.requireSuccess(Rule.REBUILDING, delivery);
    Rule.REBUILDING.requireEqual(
        "rebuilding of an old event, a rerun, a new and an imported event",
        List.of("true", "false", "false", "true"),
        host.getState().findValuesAsText("rebuilding"));
    requireOutputs(
        Rule.REBUILDING,
        outputs,
        createOutput(1).addEmittedEvents(createEvent("note", "1")),
        createOutput(2).addEmittedEvents(createEvent("note", "1")));
    checkImportedTimers(session);
  }

  /** Of two imported events, only the one that is not being rebuilt reports its timer. */
  private static void checkImportedTimers(Session session) {
    InjectedHost host = session.createHost();
    String event =
        joinOperations(
            formatEmit("note", "1"), formatRecord("a", "1", ""), formatCancelTimer("reminder/a"));
    Delivery.Builder delivery = host.createDelivery(event, event).setRebuildUntilOffset(1);
    delivery.getEventsBuilderList().forEach(builder -> builder.setImported(true));
    requireOutputs(
        Rule.REBUILDING,
        host.requireSuccess(Rule.REBUILDING, delivery),
        createOutput(1).addTimerChanges(TimerChange.newBuilder().setName("reminder/a")));
  }

  /** Passes {@code value} from the state and from event data to the state and to each output. */
  private static void requireExactNumber(Session session, String value, boolean mayFail) {
    Rule rule = Rule.EXACT_NUMBERS;
    InjectedHost host = session.createHost().putState("stored", value);
    String operations =
        joinOperations(
            formatCopy("stored", "copied"),
            formatSet("set", value),
            formatRecord("a", value, ""),
            formatEmit("note", value),
            formatSetTimer("reminder/a", TIME_MS, value));
    InjectedHost.Run run = host.runDelivery(rule, host.createDelivery(operations));
    if (!run.error().isEmpty()) {
      rule.require(mayFail, "an event with " + value + " failed: " + Rule.abridgeText(run.error()));
      return;
    }
    host.requireState(rule, "{'stored':%1$s,'copied':%1$s,'set':%1$s}".formatted(value));
    requireOutputs(
        rule,
        run.outputs(),
        createOutput(0)
            .addObligations(createObligation("a", value))
            .addEmittedEvents(createEvent("note", value))
            .addTimerChanges(
                TimerChange.newBuilder()
                    .setName("reminder/a")
                    .setDueAtMs(TIME_MS)
                    .setDataJson(JsonValues.encodeLiteral(value))));
  }

  private static void requireOutputs(
      Rule rule, List<EventOutput> actual, EventOutput.Builder... expected) {
    rule.requireEqual(
        "outputs",
        Stream.of(expected).map(EventOutput.Builder::build).toList(),
        actual.stream()
            .map(EventChecks::normalizeOutput)
            .filter(output -> !output.equals(createOutput(output.getSourceOffset()).build()))
            .toList());
  }

  /** Removes the differences between correct outputs. */
  private static EventOutput normalizeOutput(EventOutput output) {
    EventOutput.Builder builder = output.toBuilder().clearIgnoresState();
    for (ObligationRequest.Builder obligation : builder.getObligationsBuilderList()) {
      obligation.setPayloadJson(normalizeJson(obligation.getPayloadJson()));
    }
    for (Event.Builder event : builder.getEmittedEventsBuilderList()) {
      event.setData(normalizeJson(event.getData()));
      if (event.getDataContentType().equals("application/json")) {
        event.clearDataContentType();
      }
    }
    for (TimerChange.Builder timer : builder.getTimerChangesBuilderList()) {
      timer.setDataJson(normalizeJson(timer.getDataJson()));
    }
    return builder.build();
  }

  private static ByteString normalizeJson(ByteString json) {
    return json.isEmpty() ? json : ByteString.copyFromUtf8(JsonValues.parseValue(json).toString());
  }

  private static EventOutput.Builder createOutput(long sourceOffset) {
    return EventOutput.newBuilder().setSourceOffset(sourceOffset);
  }

  private static Event.Builder createEvent(String type, String data) {
    return Event.newBuilder().setType(type).setData(JsonValues.encodeLiteral(data));
  }

  private static ObligationRequest.Builder createObligation(String tag, String payload) {
    return ObligationRequest.newBuilder()
        .setProvider("instant")
        .setTarget("target-" + tag)
        .setTag(tag)
        .setPayloadJson(JsonValues.encodeLiteral(payload));
  }
}
