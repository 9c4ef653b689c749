package dev.surety.harness.conformance;

import static dev.surety.harness.conformance.Operations.CRASH;
import static dev.surety.harness.conformance.Operations.INCREMENT;
import static dev.surety.harness.conformance.Operations.MAX_CONCURRENCY;
import static dev.surety.harness.conformance.Operations.formatCompute;
import static dev.surety.harness.conformance.Operations.joinOperations;
import static dev.surety.protocol.Isolation.ISOLATION_EXCLUSIVE;
import static dev.surety.protocol.Isolation.ISOLATION_SERIAL;
import static dev.surety.protocol.Isolation.ISOLATION_UNSPECIFIED;

import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Isolation;
import dev.surety.protocol.NodeMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The checks of when a delivery starts and ends: queueing, timeouts, isolation and draining. */
final class SchedulingChecks {
  private static final Duration SHORT_EVENT_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_CRASH_COUNT = 20;

  /** A delivery of a new host, whose event stops at a gate. */
  private record Call(Exchange exchange, Gate gate) {
    boolean hasStarted() {
      return gate.getCallCount() > 0;
    }
  }

  private SchedulingChecks() {}

  static void checkQueueing(Session session) {
    session.startWorker();
    List<Call> running = fillWorker(session);
    Call first = sendCall(session, 0, ISOLATION_UNSPECIFIED);
    Call second = sendCall(session, 0, ISOLATION_UNSPECIFIED);
    session.requireAbsent(
        Rule.QUEUEING,
        "more calls than max_concurrency ran at once",
        () -> first.hasStarted() || second.hasStarted());

    Gate gate = session.createGate();
    gate.open();
    Exchange expiring =
        session
            .getLink(0)
            .injectDelivery(
                session.createHost().createDelivery(gate.formatCall()).setStartTimeoutMs(100));
    session.awaitDecline(Rule.START_TIMEOUT, "a waiting delivery", expiring);

    running.getFirst().gate.open();
    session.waitUntil(
        Rule.QUEUEING,
        "start of a waiting delivery",
        () -> first.hasStarted() || second.hasStarted());
    Rule.QUEUEING.require(
        !second.hasStarted(), "the later of two waiting deliveries started first");
    finishCalls(session, Rule.QUEUEING, running);
    finishCalls(session, Rule.QUEUEING, List.of(first, second));
    session.requireAbsent(
        Rule.START_TIMEOUT, "a declined delivery has run", () -> gate.getCallCount() > 0);
  }

  /** Returns whether the worker fails an event without a call, once a few of its host hang. */
  private static boolean boundsTimedOutCalls(Session session) {
    InjectedHost host = session.createHost();
    Gate gate = session.createGate();
    boolean isBounded = false;
    for (int count = 0; count < 20 && !isBounded && gate.getCallCount() <= 4; count++) {
      long callCount = gate.getCallCount();
      long startNanos = System.nanoTime();
      awaitTimeout(session, host.sendEvent(gate.formatCall()));
      // On busy cores, a call can time out before it has reached the gate.
      isBounded =
          gate.getCallCount() == callCount
              && System.nanoTime() - startNanos < SHORT_EVENT_TIMEOUT.toNanos() / 2;
    }
    gate.open(INCREMENT);
    return isBounded;
  }

  static void checkHangs(Session session) {
    session.startWorker(1, SHORT_EVENT_TIMEOUT);
    InjectedHost host = session.createHost().putState("padding", "'" + "x".repeat(100_000) + "'");
    host.omitState();
    Gate gate = session.createGate();
    long startNanos = System.nanoTime();
    DeliveryResult first =
        awaitTimeout(session, host.sendEvent(joinOperations(INCREMENT, gate.formatCall())));
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    Rule.EVENT_TIMEOUT.require(
        elapsed.compareTo(SHORT_EVENT_TIMEOUT.dividedBy(2)) > 0,
        "with a timeout of 1 s, an event failed after %d ms: %s"
            .formatted(elapsed.toMillis(), Rule.abridgeText(first.getError())));
    Rule.ENDANGERS_WORKER.require(
        !first.getEndangersWorker(), "it is set for a host's first timeout");

    // On busy cores, a call can time out before it has reached the gate.
    session.waitUntil(
        Rule.EVENT_TIMEOUT,
        "call of the processor",
        () -> {
          if (gate.getCallCount() == 0) {
            awaitTimeout(session, host.sendEvent(gate.formatCall()));
          }
          return gate.getCallCount() > 0;
        });
    DeliveryResult second = awaitTimeout(session, host.sendEvent(gate.formatCall()));
    Rule.ENDANGERS_WORKER.require(
        second.getEndangersWorker() || boundsTimedOutCalls(session),
        "it is not set, although the host's earlier call still runs, and further calls start");

    incrementCount(session, host);
    gate.open(INCREMENT);
    session.pauseCheck(Rule.EVENT_TIMEOUT);
    incrementCount(session, host);
    host.requireValue(Rule.EVENT_TIMEOUT, "count", "2");

    Exchange computing =
        session.createHost().sendEvent(formatCompute(Duration.ofHours(1).toMillis()));
    session.allowExit(); // Some runtimes cannot stop a loop in any other way.
    awaitTimeout(session, computing);
  }

  static void checkSerialIsolation(Session session) {
    session.startWorker();
    Call first = startCall(session, Rule.SERIAL, 0, ISOLATION_SERIAL);
    session.waitUntil(Rule.STARTED, "started for a running delivery", first.exchange::isStarted);
    Call second = sendCall(session, 1, ISOLATION_SERIAL);
    Call third = sendCall(session, 1, ISOLATION_SERIAL);
    finishCalls(
        session, Rule.SERIAL, List.of(startCall(session, Rule.SERIAL, 1, ISOLATION_UNSPECIFIED)));
    session.requireAbsent(
        Rule.SERIAL,
        "two isolated deliveries ran at once",
        () -> second.hasStarted() || third.hasStarted());
    Rule.STARTED.require(
        !second.exchange.isStarted() && !third.exchange.isStarted(),
        "started for a delivery that still waits");

    finishCalls(session, Rule.SERIAL, List.of(first));
    session.waitUntil(
        Rule.SERIAL,
        "start of the next isolated delivery",
        () -> second.hasStarted() || third.hasStarted());
    Rule.SERIAL.require(!third.hasStarted(), "the later of two isolated deliveries started first");
    finishCalls(session, Rule.SERIAL, List.of(second, third));
  }

  static void checkExclusiveIsolation(Session session) {
    session.startWorker();
    Rule rule = Rule.EXCLUSIVE;
    Call running = startCall(session, Rule.EVENTS, 0, ISOLATION_UNSPECIFIED);
    Call exclusive = sendCall(session, 1, ISOLATION_EXCLUSIVE);
    session.requireAbsent(
        rule,
        "an exclusive delivery started beside another",
        () -> exclusive.hasStarted() || exclusive.exchange.isStarted());
    session.awaitDecline(
        rule,
        "a delivery behind a waiting exclusive one",
        session.createHost().sendEvent(1, ISOLATION_UNSPECIFIED, INCREMENT));

    finishCalls(session, rule, List.of(running));
    session.awaitCall(rule, exclusive.exchange, exclusive.gate);
    session.waitUntil(
        Rule.STARTED, "started for a running delivery", exclusive.exchange::isStarted);
    session.awaitDecline(
        rule,
        "a delivery beside a running exclusive one",
        session.createHost().sendEvent(2, ISOLATION_UNSPECIFIED, INCREMENT));
    finishCalls(session, rule, List.of(exclusive));
    // The worker may write the result before it admits other deliveries again.
    session.waitUntil(
        rule,
        "start of a delivery after the exclusive one",
        () -> !session.awaitResult(rule, session.createHost().sendEvent(INCREMENT)).getDeclined());
  }

  /** A message that is still in the worker's buffers is lost with the process. */
  static void checkWritesBeforeCrash(Session session) {
    session.startWorker();
    Call first = startCall(session, Rule.SERIAL, 0, ISOLATION_SERIAL);
    Exchange crashing = session.createHost().sendEvent(1, ISOLATION_EXCLUSIVE, CRASH);
    session.pauseCheck(Rule.EXCLUSIVE);
    List<Link> links = session.allowExit();
    first.gate.open();
    session.awaitExit(Rule.CRASH);
    session.waitUntil(
        Rule.CRASH, "end of the connections", () -> links.stream().noneMatch(Link::isOpen));
    Rule.STARTED.require(
        crashing.isStarted(),
        "an isolated delivery ended the process, and its started has not arrived");
    Rule.CRASH.require(
        first.exchange.hasResult(),
        "an isolated delivery's result was not written before the next one ended the process");
  }

  /** Restarts the worker until the node has found the event that ends it. */
  static void checkCrashes(Session session) {
    session.startWorker();
    Gate healthyGate = session.createGate();
    ClusterStream healthy =
        session.createStream().appendEvents(joinOperations(INCREMENT, healthyGate.formatCall()));
    session.waitUntil(Rule.EVENTS, "call of the processor", () -> healthyGate.getCallCount() > 0);
    Gate gate = session.createGate();
    ClusterStream crashing =
        session.createStream().appendEvents(joinOperations(INCREMENT, gate.formatCall()));
    for (int crashCount = 0; ; crashCount++) {
      session.waitUntil(
          Rule.CRASH,
          "call for the event that ends the worker",
          () -> gate.getCallCount() > 0 || crashing.hasFailure());
      if (crashing.hasFailure()) {
        break;
      }
      Rule.CRASH.require(
          crashCount < MAX_CRASH_COUNT,
          "the event has not failed after " + crashCount + " crashes");
      session.allowExit();
      gate.open(CRASH);
      session.awaitExit(Rule.CRASH);
      gate.reset();
      healthyGate.open();
      session.startWorker();
    }
    gate.open();
    healthy.awaitState(Rule.CRASH, "{'count':1}");
    session.waitUntil(
        Rule.CRASH, "commit of the event once it no longer crashes", crashing::isProcessed);
    crashing.requireState(Rule.CRASH, "{'count':1}");
  }

  static void checkDraining(Session session) {
    session.startWorker();
    Rule rule = Rule.DRAINING;
    Gate gate = session.createGate();
    ClusterStream stream =
        session.createStream().appendEvents(joinOperations(INCREMENT, gate.formatCall()));
    session.waitUntil(Rule.EVENTS, "call of the processor", () -> gate.getCallCount() > 0);
    List<Link> links = session.getLinks();
    session.getProcess().sendTerminate();
    session.waitUntil(
        rule,
        "draining on each connection after SIGTERM",
        () -> links.stream().allMatch(Link::isDraining));

    List<Call> running =
        IntStream.range(1, MAX_CONCURRENCY)
            .mapToObj(_ -> startCall(session, rule, 0, ISOLATION_UNSPECIFIED))
            .toList();
    session.awaitDecline(
        rule, "a delivery that has to wait", session.createHost().sendEvent(INCREMENT));
    session.waitUntil(
        rule, "drained from each node", () -> links.stream().allMatch(Link::isDrained));
    session
        .allowExit()
        .forEach(link -> link.sendMessage(NodeMessage.newBuilder().setDrained(true)));
    session.requireAbsent(
        rule,
        "COMMAND exited while deliveries were running",
        () -> !session.getProcess().isAlive());

    gate.open();
    running.forEach(call -> call.gate.open());
    session.waitUntil(rule, "end of the connections", () -> links.stream().noneMatch(Link::isOpen));
    rule.require(
        running.stream().allMatch(call -> call.exchange.hasResult()),
        "a connection ended before its results");
    session.awaitExit(rule);
    // After a change of leader, the event has to run again.
    session.startWorker();
    stream.awaitState(rule, "{'count':1}");
  }

  private static Call sendCall(Session session, int nodeIndex, Isolation isolation) {
    Gate gate = session.createGate();
    return new Call(session.createHost().sendEvent(nodeIndex, isolation, gate.formatCall()), gate);
  }

  private static Call startCall(Session session, Rule rule, int nodeIndex, Isolation isolation) {
    Call call = sendCall(session, nodeIndex, isolation);
    session.awaitCall(rule, call.exchange, call.gate);
    return call;
  }

  /** Starts {@code max_concurrency} calls, on all connections. */
  private static List<Call> fillWorker(Session session) {
    int nodeCount = session.getLinks().size();
    return IntStream.range(0, MAX_CONCURRENCY)
        .mapToObj(
            index -> startCall(session, Rule.QUEUEING, index % nodeCount, ISOLATION_UNSPECIFIED))
        .toList();
  }

  private static void finishCalls(Session session, Rule rule, List<Call> calls) {
    calls.forEach(call -> call.gate.open());
    calls.forEach(call -> session.awaitSuccess(rule, call.exchange));
  }

  private static DeliveryResult awaitTimeout(Session session, Exchange exchange) {
    session.waitUntil(
        Rule.EVENT_TIMEOUT, "result of a hung event with a timeout of 1 s", exchange::hasResult);
    DeliveryResult result = exchange.getResult();
    Rule.EVENT_TIMEOUT.require(
        !result.getError().isEmpty(),
        "a hung event: expected an error, actual " + Rule.abridgeText(result));
    return result;
  }

  /** On busy cores any event can time out, so this repeats it as a node would. */
  private static void incrementCount(Session session, InjectedHost host) {
    session.waitUntil(
        Rule.EVENT_TIMEOUT,
        "success of an event after its host's timeout",
        () ->
            host.runDelivery(Rule.EVENT_TIMEOUT, host.createDelivery(INCREMENT)).error().isEmpty());
  }
}
