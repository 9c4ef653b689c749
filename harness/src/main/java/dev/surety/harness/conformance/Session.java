package dev.surety.harness.conformance;

import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.Waits;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.WorkerHello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One attempt of a check: its worker, streams and gates. Only the check's thread calls it. */
final class Session implements AutoCloseable {
  /** A stall of 3 s ends a connection whatever the worker does, so the check is repeated. */
  static final class ConnectionLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** The rule that the check was testing. */
    final Rule rule;

    ConnectionLostException(Rule rule) {
      this.rule = rule;
    }
  }

  /** No call that waits at a gate reaches it. */
  private static final Duration LONG_EVENT_TIMEOUT = Duration.ofHours(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final LocalCluster cluster;
  private final List<String> command;
  private final Timing timing;
  private final String name;
  private final List<Gate> gates = new ArrayList<>();
  private @Nullable WorkerProxy proxy;
  private @Nullable WorkerProcess process;
  private List<Link> links = List.of();
  private boolean exitAllowed;
  private boolean hasSeenHello;
  private int startCount;
  private int streamCount;

  /** {@code name} is unique in the cluster. */
  Session(LocalCluster cluster, List<String> command, Timing timing, String name) {
    this.cluster = cluster;
    this.command = command;
    this.timing = timing;
    this.name = name;
  }

  LocalCluster getCluster() {
    return cluster;
  }

  WorkerProxy getProxy() {
    return Objects.requireNonNull(proxy, "proxy");
  }

  WorkerProcess getProcess() {
    return Objects.requireNonNull(process, "process");
  }

  /** Returns a connection to each node. */
  List<Link> getLinks() {
    return links;
  }

  Link getLink(int nodeIndex) {
    return links.get(nodeIndex);
  }

  WorkerHello getHello() {
    return getLink(0).getHello();
  }

  boolean hasSeenHello() {
    return hasSeenHello;
  }

  Gate createGate() {
    gates.add(new Gate());
    return gates.getLast();
  }

  InjectedHost createHost() {
    return new InjectedHost(this, createStreamName());
  }

  ClusterStream createStream() {
    return new ClusterStream(this, createStreamName());
  }

  /** Replaces the worker with one of version 1, and waits until each node has accepted it. */
  void startWorker() {
    startWorker(1);
  }

  void startWorker(int version) {
    startWorker(version, LONG_EVENT_TIMEOUT);
  }

  void startWorker(int version, Duration eventTimeout) {
    launchWorker(version, eventTimeout, /* hasValidToken= */ true);
    try {
      waitUntil(Rule.CONNECT, "hello from COMMAND", getProxy()::hasHello);
    } catch (RuleViolation violation) {
      getProxy().throwViolation();
      String log = getProcess().isAlive() ? "\n" + getProcess().describeLog() : "";
      String detail =
          violation.getMessage() + log + "\nLast handshake: " + getProxy().getLastHandshake();
      throw new RuleViolation(violation.getRule(), detail);
    }
    hasSeenHello = true;
    awaitConnections(Rule.NODE_URLS);
  }

  void launchUnauthorizedWorker() {
    launchWorker(1, LONG_EVENT_TIMEOUT, /* hasValidToken= */ false);
  }

  /** Makes the nodes refuse the token that the worker has read, and replaces it in its file. */
  void rotateToken() {
    getProxy().setToken(writeToken());
  }

  /** Until {@link #awaitConnections}, the connections may end. Returns them. */
  List<Link> allowDisconnect() {
    List<Link> current = links;
    links = List.of();
    return current;
  }

  /** Until the next start, the connections and the process may end. Returns the connections. */
  List<Link> allowExit() {
    exitAllowed = true;
    return allowDisconnect();
  }

  void awaitConnections(Rule rule) {
    waitUntil(
        rule,
        "accepted connection to each node",
        () -> {
          int nodeCount = cluster.getNodes().size();
          List<Link> found =
              IntStream.range(0, nodeCount)
                  .mapToObj(getProxy()::findLink)
                  .flatMap(Optional::stream)
                  .toList();
          links = found.size() == nodeCount ? found : List.of();
          return !links.isEmpty();
        });
    getProcess().recordDescendants();
  }

  /** Returns the exit status. */
  int awaitExit(Rule rule) {
    waitUntil(rule, "exit of COMMAND", () -> !getProcess().isAlive());
    return getProcess().getExitStatus();
  }

  DeliveryResult awaitResult(Rule rule, Exchange exchange) {
    waitUntil(rule, "result of a delivery", exchange::hasResult);
    return exchange.getResult();
  }

  /** Waits for the result of a delivery with one event, which has to succeed. */
  void awaitSuccess(Rule rule, Exchange exchange) {
    DeliveryResult result = awaitResult(rule, exchange);
    rule.require(
        result.getProcessedCount() == 1,
        "expected a processed event, actual " + Rule.abridgeText(result));
  }

  void awaitDecline(Rule rule, String subject, Exchange exchange) {
    waitUntil(rule, "decline of " + subject, exchange::hasResult);
    rule.require(
        exchange.getResult().getDeclined(), subject + " has run instead of being declined");
  }

  /** Waits until the event of {@code exchange} has reached {@code gate}. */
  void awaitCall(Rule rule, Exchange exchange, Gate gate) {
    waitUntil(rule, "call of the processor", () -> gate.getCallCount() > 0 || exchange.hasResult());
    if (gate.getCallCount() == 0) {
      throw new RuleViolation(
          rule,
          "expected a call of the processor, actual the result "
              + Rule.abridgeText(exchange.getResult()));
    }
  }

  /** Throws a violation of {@code rule} if {@code condition} becomes true in a short time. */
  void requireAbsent(Rule rule, String detail, BooleanSupplier condition) {
    Waits.waitUntil(timing.observationTimes().apply(rule), condition);
    checkWorker(rule);
    rule.require(!condition.getAsBoolean(), detail);
  }

  /** Gives the worker time to do something wrong. */
  void pauseCheck(Rule rule) {
    Waits.sleep(Timing.OBSERVATION_TIME);
    checkWorker(rule);
  }

  /** Throws a violation of {@code rule} at the timeout, or if the worker exits first. */
  void waitUntil(Rule rule, String subject, BooleanSupplier condition) {
    Duration timeout = timing.timeouts().apply(rule);
    long startNanos = System.nanoTime();
    while (true) {
      boolean timedOut = System.nanoTime() - startNanos > timeout.toNanos();
      checkWorker(rule);
      if (condition.getAsBoolean()) {
        getProxy().throwViolation();
        return;
      }
      rule.require(!timedOut, "no %s within %d s".formatted(subject, timeout.toSeconds()));
      Waits.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    stopWorker();
    gates.forEach(Gate::close);
  }

  private void checkWorker(Rule rule) {
    boolean disconnected = !links.stream().allMatch(Link::isOpen);
    getProxy().throwViolation();
    if (disconnected) {
      Waits.waitUntil(Timing.OBSERVATION_TIME, () -> !getProcess().isAlive());
    }
    if (!exitAllowed && !getProcess().isAlive()) {
      throw new RuleViolation(
          rule,
          "COMMAND exited with status %d. %s"
              .formatted(getProcess().getExitStatus(), getProcess().describeLog()));
    }
    if (disconnected) {
      throw new ConnectionLostException(rule);
    }
  }

  private void launchWorker(int version, Duration eventTimeout, boolean hasValidToken) {
    stopWorker();
    String token = writeToken();
    proxy =
        new WorkerProxy(cluster.getClient(), name + "/", hasValidToken ? token : "other-" + token);
    Map<String, String> environment =
        Map.of(
            "SURETY_NODES", proxy.getUrl(0).toString(),
            "SURETY_TOKEN_FILE", getTokenFile().toString(),
            "SURETY_EVENT_TIMEOUT_MS", Long.toString(eventTimeout.toMillis()),
            "SURETY_CONFORMANCE_VERSION", Integer.toString(version));
    startCount++;
    Path logFile =
        cluster.getOptions().directory().resolve("logs/" + name + "." + startCount + ".log");
    process = new WorkerProcess(command, environment, logFile);
    exitAllowed = !hasValidToken;
  }

  private void stopWorker() {
    links = List.of();
    if (process != null) {
      process.close();
    }
    if (proxy != null) {
      proxy.close();
    }
  }

  private String writeToken() {
    String token = UUID.randomUUID().toString();
    try {
      Path newFile =
          Files.writeString(getTokenFile().resolveSibling("worker-token.new"), token + "\n");
      Files.move(newFile, getTokenFile(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new ClusterException("Cannot write " + getTokenFile() + ": " + e, e);
    }
    return token;
  }

  private Path getTokenFile() {
    return cluster.getOptions().directory().resolve("worker-token");
  }

  private String createStreamName() {
    streamCount++;
    return name + "/stream-" + streamCount;
  }
}
