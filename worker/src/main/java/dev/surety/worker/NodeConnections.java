package dev.surety.worker;

import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Keeps one connection to each node. One thread dials each configured URL, and one each node that
 * the cluster lists. Two URLs may reach the same node, so sessions are kept by node id.
 */
final class NodeConnections {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(50);
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  private static final Duration FEATURE_VERSION_DELAY = Duration.ofMillis(200);

  /** While a listed node has no session, any URL that has none is dialed at this interval. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final List<URI> configuredUrls;
  private final Credentials credentials;
  private final CompletableFuture<WorkerHello> hello;
  private final DeliveryExecutor executor;
  private final Consumer<String> onRefused;

  // Guarded by this.
  private final Map<URI, Dialer> dialers = new HashMap<>();
  private final Map<String, NodeSession> sessions = new HashMap<>();
  private final Set<URI> refusingUrls = new HashSet<>();
  private Set<String> listedNodeIds = Set.of();
  private boolean stopping;

  private volatile boolean everAccepted;

  /**
   * @param onRefused called with the reason if a node refuses the worker's hello, or if every
   *     configured URL refuses its token before any node has accepted it
   */
  NodeConnections(
      List<URI> configuredUrls,
      Credentials credentials,
      CompletableFuture<WorkerHello> hello,
      DeliveryExecutor executor,
      Consumer<String> onRefused) {
    this.configuredUrls = configuredUrls;
    this.credentials = credentials;
    this.hello = hello;
    this.executor = executor;
    this.onRefused = onRefused;
  }

  synchronized void start() {
    configuredUrls.forEach(url -> addDialer(url, ""));
  }

  /** Lets each node drain this worker, for at most {@code timeout}, and closes the connections. */
  synchronized void drainAndClose(Duration timeout) throws InterruptedException {
    stopping = true;
    notifyAll();
    sessions.values().forEach(NodeSession::startDraining);
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    try {
      while (!sessions.isEmpty() && deadlineNs - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
      }
    } finally {
      sessions.values().forEach(NodeSession::close);
    }
  }

  /** Whether a connected node has accepted the worker, and the worker is not draining. */
  synchronized boolean isReady() {
    return !stopping && sessions.values().stream().anyMatch(NodeSession::isAccepted);
  }

  private void addDialer(URI url, String nodeId) {
    if (!stopping && !dialers.containsKey(url)) {
      var dialer = new Dialer(url, nodeId);
      dialers.put(url, dialer);
      dialer.start();
    }
  }

  private synchronized void followNodeUrls(Map<String, String> nodeUrls, URI sourceUrl) {
    List<URI> listedUrls = new ArrayList<>(configuredUrls);
    nodeUrls.forEach(
        (nodeId, text) -> {
          try {
            URI url = WorkerOptions.parseNodeUrl(text);
            if (Credentials.usesTls(sourceUrl) && !Credentials.usesTls(url)) {
              throw new IllegalArgumentException("expected https, actual " + url);
            }
            listedUrls.add(url);
            addDialer(url, nodeId);
          } catch (IllegalArgumentException e) {
            Log.logWarning("Ignoring the URL of " + nodeId + ": " + e.getMessage());
          }
        });
    dialers.keySet().retainAll(listedUrls);
    listedNodeIds = Set.copyOf(nodeUrls.keySet());
    notifyAll();
  }

  /**
   * Blocks while another dialer is connected to the node that the URL last reached. The URL may
   * since belong to a node that has no session, which ends the wait too. Returns whether to dial.
   */
  private synchronized boolean awaitTurn(Dialer dialer) throws InterruptedException {
    long probeNs = System.nanoTime() + PROBE_INTERVAL.toNanos();
    while (isNeeded(dialer) && sessions.containsKey(dialer.nodeId)) {
      long remainingNs = probeNs - System.nanoTime();
      if (sessions.keySet().containsAll(listedNodeIds)) {
        wait();
      } else if (remainingNs > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      } else {
        break;
      }
    }
    return isNeeded(dialer);
  }

  private boolean isNeeded(Dialer dialer) {
    return !stopping && dialer.equals(dialers.get(dialer.url));
  }

  private synchronized boolean addSession(String nodeId, NodeSession session) {
    return !stopping && sessions.putIfAbsent(nodeId, session) == null;
  }

  private synchronized void removeSession(String nodeId) {
    sessions.remove(nodeId);
    notifyAll();
  }

  /** Returns whether every configured URL has now refused the token. */
  private synchronized boolean recordTokenRefusal(URI url) {
    refusingUrls.add(url);
    return refusingUrls.containsAll(configuredUrls);
  }

  private synchronized boolean isStopping() {
    return stopping;
  }

  private final class Dialer extends Thread {
    private final URI url;

    /** The node that this URL last reached, or that the cluster lists for it, or empty. */
    private String nodeId;

    private String lastError = "";
    private boolean helloRefused;

    Dialer(URI url, String nodeId) {
      super("surety-reader-" + url.getAuthority());
      setDaemon(true);
      this.url = url;
      this.nodeId = nodeId;
    }

    @Override
    public void run() {
      try {
        while (awaitTurn(this)) {
          try {
            executor.awaitFreeHeap();
            LockSupport.parkNanos(connectOnce().toNanos());
          } catch (OutOfMemoryError e) {
            // A processor has exhausted the heap, and the thread of its event handles that.
            LockSupport.parkNanos(RECONNECT_DELAY.toNanos());
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    /** Runs one connection to its end, and returns the delay before the next. */
    private Duration connectOnce() {
      try (NodeSocket socket = credentials.openSocket(url)) {
        nodeId = socket.getNodeId();
        if (socket.getFeatureVersion() < WorkerProtocol.FEATURE_VERSION) {
          // A node of release 0.3.0 would rebuild a state that the processor wants to migrate.
          logError(
              ("Waiting for feature version %d at %s. The cluster raises it once every node runs"
                      + " this worker's release")
                  .formatted(WorkerProtocol.FEATURE_VERSION, url));
          return FEATURE_VERSION_DELAY;
        }
        WorkerHello message = hello.join();
        var session = new NodeSession(socket, executor);
        if (addSession(nodeId, session)) {
          try {
            session.runReader(message, this::handleControlMessage);
          } finally {
            removeSession(nodeId);
          }
        }
      } catch (RefusedException e) {
        String message = url + " refused this worker: " + e.getMessage();
        if (helloRefused || (!everAccepted && recordTokenRefusal(url))) {
          onRefused.accept(message);
        } else {
          logError(message); // The token may be in rotation, or the URL may be another cluster's.
        }
        return REFUSAL_DELAY;
      } catch (IOException | RuntimeException e) {
        String cause = e instanceof EOFException ? "closed by the node" : describeError(e);
        logError("No connection to " + url + ", retrying: " + cause);
      } catch (LinkageError e) {
        onRefused.accept("Cannot load a library for " + url + ": " + e + ", " + e.getCause());
      }
      return RECONNECT_DELAY;
    }

    /** The reason for a certificate's rejection is only in the innermost cause. */
    private static String describeError(Exception error) {
      Throwable cause = error;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      return error.getCause() == null ? error.toString() : error + ", caused by " + cause;
    }

    private void handleControlMessage(NodeMessage message) {
      if (message.getNodeUrlsCount() > 0) {
        followNodeUrls(message.getNodeUrlsMap(), url);
      }
      if (message.getAccepted()) {
        everAccepted = true;
        lastError = "";
        Log.logInfo("Connected to " + nodeId + " at " + url);
      }
      helloRefused = !message.getRefusal().isEmpty();
      if (!message.getStandbyReason().isEmpty()) {
        Log.logWarning("On standby at " + nodeId + ": " + message.getStandbyReason());
      } else if (message.hasStandbyReason()) {
        Log.logInfo("No longer on standby at " + nodeId);
      }
    }

    private void logError(String message) {
      if (!message.equals(lastError) && !isStopping()) {
        Log.logWarning(message);
      }
      lastError = message;
    }
  }
}
