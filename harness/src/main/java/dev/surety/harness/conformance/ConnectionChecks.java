package dev.surety.harness.conformance;

import static dev.surety.harness.conformance.Operations.EVENT_TYPE;
import static dev.surety.harness.conformance.Operations.INCREMENT;
import static dev.surety.harness.conformance.Operations.MAX_CONCURRENCY;
import static dev.surety.harness.conformance.Operations.PROCESSOR_ID;
import static dev.surety.harness.conformance.Operations.formatCompute;
import static dev.surety.harness.conformance.Operations.formatRecord;
import static dev.surety.harness.conformance.Operations.joinOperations;
import static dev.surety.protocol.Isolation.ISOLATION_UNSPECIFIED;

import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The checks of the sections Connection, Hello and Heartbeats. */
final class ConnectionChecks {
  private static final long COMPUTE_TIME_MS = 2400;

  /** Of the 12 that are due. One that falls silent while it computes sends at most 2. */
  private static final int MIN_HEARTBEAT_COUNT = 5;

  /** Busy cores can delay the heartbeats of a correct worker in one try. */
  private static final int HEARTBEAT_TRY_COUNT = 4;

  private ConnectionChecks() {}

  static void checkHello(Session session) {
    session.startWorker(2);
    WorkerHello newer = session.getHello();
    requireDeclarations(newer, 2);
    session
        .allowExit()
        .forEach(
            link ->
                link.sendMessage(
                    NodeMessage.newBuilder().setRefusal("a test of the conformance suite")));
    Rule.REFUSAL.require(session.awaitExit(Rule.REFUSAL) != 0, "COMMAND exited with status 0");

    session.startWorker();
    requireDeclarations(session.getHello(), 1);
    Rule.HELLO.require(
        !session.getHello().getWorkerId().equals(newer.getWorkerId()),
        "two starts have the worker_id " + newer.getWorkerId());
  }

  static void checkHandshake(Session session) {
    session.launchUnauthorizedWorker();
    Rule.TOKEN.require(session.awaitExit(Rule.TOKEN) != 0, "COMMAND exited with status 0");

    session.startWorker();
    session.createHost().runEvents(Rule.EVENTS, INCREMENT); // It has now read accepted.
    session.rotateToken();
    session.allowDisconnect().forEach(Link::close);
    session.awaitConnections(Rule.TOKEN);

    WorkerProxy proxy = session.getProxy();
    proxy.setOutdated(true);
    session.allowDisconnect().getFirst().close();
    session.waitUntil(
        Rule.FEATURE_VERSION,
        "second dial at feature version 2",
        () -> proxy.getOutdatedCount() >= 2);
    proxy.setOutdated(false);
    session.awaitConnections(Rule.FEATURE_VERSION);

    if (session.getLink(0).hasChecksums()) {
      Link link = session.allowDisconnect().getFirst();
      link.sendCorruptMessage();
      session.waitUntil(Rule.FRAMING, "close after a wrong checksum", () -> !link.isOpen());
    }
  }

  static void checkHeartbeats(Session session) {
    session.startWorker();
    int count = 0;
    for (int index = 0; index < HEARTBEAT_TRY_COUNT && count < MIN_HEARTBEAT_COUNT; index++) {
      count = countHeartbeats(session);
    }
    Rule.HEARTBEATS.require(
        count >= MIN_HEARTBEAT_COUNT,
        "messages on a connection while a processor computed for %d ms: expected at least %d, actual %d"
            .formatted(COMPUTE_TIME_MS, MIN_HEARTBEAT_COUNT, count));
  }

  static void checkSilence(Session session) {
    session.startWorker();
    Link link = session.allowDisconnect().getFirst();
    link.mute();
    session.waitUntil(Rule.SILENCE, "close of a silent connection", () -> !link.isOpen());
    session.awaitConnections(Rule.CONNECT);
  }

  static void checkLostConnection(Session session) {
    session.startWorker();
    Gate gate = session.createGate();
    ClusterStream stream =
        session
            .createStream()
            .appendEvents(joinOperations(INCREMENT, gate.formatCall(), formatRecord("a", "1", "")));
    session.waitUntil(Rule.EVENTS, "call of the processor", () -> gate.getCallCount() > 0);
    InjectedHost host = session.createHost();
    Gate runningGate = session.createGate();
    Gate waitingGate = session.createGate();
    session.awaitCall(Rule.EVENTS, host.sendEvent(runningGate.formatCall()), runningGate);
    host.sendEvent(waitingGate.formatCall());
    session.requireAbsent(
        Rule.ONE_AT_A_TIME,
        "two calls of one host ran at once",
        () -> waitingGate.getCallCount() > 0);

    session.allowDisconnect().forEach(Link::close);
    session.awaitConnections(Rule.CONNECT);
    Gate nextGate = session.createGate();
    Exchange next = host.sendEvent(1, ISOLATION_UNSPECIFIED, nextGate.formatCall());
    session.requireAbsent(
        Rule.ONE_AT_A_TIME,
        "a delivery started beside a call of its host whose connection had ended",
        () -> gate.getCallCount() > 1 || nextGate.getCallCount() > 0);

    List.of(gate, runningGate, waitingGate, nextGate).forEach(Gate::open);
    session.awaitSuccess(Rule.ONE_AT_A_TIME, next);
    stream.awaitProcessed(Rule.LOST_CONNECTION);
    Rule.LOST_CONNECTION.require(
        waitingGate.getCallCount() == 0, "a delivery started after its connection had ended");
    Rule.LOST_CONNECTION.requireEqual("count", "1", stream.getState().path("count").asText());
    Rule.LOST_CONNECTION.requireEqual(
        "number of obligations", 1, stream.readData("surety.obligation.recorded").size());
  }

  /** The worker's first node ends, so the other connections must not depend on that one. */
  static void checkNodeRestart(Session session) {
    session.startWorker();
    Gate gate = session.createGate();
    List<ClusterStream> streams =
        IntStream.range(0, 12)
            .mapToObj(
                _ ->
                    session
                        .createStream()
                        .appendEvents(joinOperations(INCREMENT, gate.formatCall())))
            .toList();
    session.waitUntil(Rule.EVENTS, "call of the processor", () -> gate.getCallCount() > 0);
    session.allowDisconnect();
    ManagedProcess node = session.getCluster().getNodes().getFirst();
    node.kill();
    try {
      gate.open();
      streams.forEach(stream -> stream.appendEvents(INCREMENT));
      streams.forEach(stream -> stream.awaitState(Rule.CONNECT, "{'count':2}"));
    } finally {
      node.start();
      session.getCluster().waitUntilReady();
    }
    session.awaitConnections(Rule.CONNECT);
  }

  /** Returns the number of messages on the quietest connection. */
  private static int countHeartbeats(Session session) {
    Gate gate = session.createGate();
    Exchange exchange = session.createHost().sendEvent(gate.formatCall());
    session.awaitCall(Rule.EVENTS, exchange, gate);
    List<Link> links = session.getLinks();
    List<Integer> startCounts = links.stream().map(Link::getMessageCount).toList();
    gate.open(formatCompute(COMPUTE_TIME_MS));
    session.awaitSuccess(Rule.EVENTS, exchange);
    return IntStream.range(0, links.size())
        .map(index -> links.get(index).getMessageCount() - startCounts.get(index))
        .min()
        .orElseThrow();
  }

  private static void requireDeclarations(WorkerHello hello, int version) {
    Rule.HELLO.requireEqual(
        "feature_version", WorkerProtocol.FEATURE_VERSION, hello.getFeatureVersion());
    Rule.HELLO.requireEqual("number of processors", 1, hello.getProcessorsCount());
    ProcessorDefinition actual = hello.getProcessors(0);
    ProcessorDefinition expected =
        ProcessorDefinition.newBuilder()
            .setId(PROCESSOR_ID)
            .setVersion(version)
            .setStateVersion(2)
            .setStartPosition(StartPosition.START_POSITION_EARLIEST)
            .addAllEventTypes(List.of(EVENT_TYPE, "surety.obligation.settled"))
            .addTimerNames("reminder/*")
            .setOnStateVersionChange(StateChange.STATE_CHANGE_MIGRATE)
            .build();
    List<String> sortedTypes = actual.getEventTypesList().stream().sorted().toList();
    Rule.HELLO.requireEqual(
        "declarations",
        expected,
        actual.toBuilder().clearEventTypes().addAllEventTypes(sortedTypes).build());
    Rule.HELLO.requireEqual(
        "max_concurrency", Map.of(PROCESSOR_ID, MAX_CONCURRENCY), hello.getMaxConcurrencyMap());
    Rule.HELLO.require(
        hello.getBuildIdsOrDefault(PROCESSOR_ID, 0) != 0, "build_ids has no id for the processor");
  }
}
