package dev.surety.harness.conformance;

import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A listener in front of each node, for one start of the worker. Thread-safe. */
final class WorkerProxy implements AutoCloseable {
  private final ClusterClient client;
  private final String streamPrefix;
  private final List<Listener> listeners = new ArrayList<>();
  private final List<List<Link>> linksByNode = new ArrayList<>();
  private final AtomicReference<@Nullable RuleViolation> violation = new AtomicReference<>();
  private final AtomicReference<@Nullable WorkerHello> firstHello = new AtomicReference<>();
  private final AtomicInteger unauthorizedCount = new AtomicInteger();
  private final AtomicInteger outdatedCount = new AtomicInteger();
  private volatile String token;
  private volatile boolean outdated;
  private volatile String lastHandshake = "no request has arrived";

  /**
   * @param streamPrefix the worker gets only the deliveries of streams with this prefix
   * @param token the token that the worker has to send, which stands for that of the cluster
   */
  WorkerProxy(ClusterClient client, String streamPrefix, String token) {
    this.client = client;
    this.streamPrefix = streamPrefix;
    this.token = token;
    for (URI nodeUrl : client.getNodeUrls()) {
      List<Link> links = new CopyOnWriteArrayList<>();
      linksByNode.add(links);
      listeners.add(new Listener(worker -> relayConnection(worker, nodeUrl, links)));
    }
  }

  URI getUrl(int nodeIndex) {
    return listeners.get(nodeIndex).getUrl();
  }

  /** Returns the node's open connection that the node has accepted. */
  Optional<Link> findLink(int nodeIndex) {
    return linksByNode.get(nodeIndex).reversed().stream()
        .filter(link -> link.isOpen() && link.hasHello() && link.isAccepted())
        .findFirst();
  }

  boolean hasHello() {
    return firstHello.get() != null;
  }

  String getLastHandshake() {
    return lastHandshake;
  }

  void setToken(String newToken) {
    token = newToken;
  }

  int getUnauthorizedCount() {
    return unauthorizedCount.get();
  }

  /** Makes the responses to new connections report feature version 2. */
  void setOutdated(boolean isOutdated) {
    outdated = isOutdated;
  }

  /** Returns how many connections of feature version 2 the worker has closed. */
  int getOutdatedCount() {
    return outdatedCount.get();
  }

  /** Throws the first violation that a connection has shown. */
  void throwViolation() {
    RuleViolation first = violation.get();
    if (first != null) {
      throw first;
    }
  }

  void recordViolation(RuleViolation found) {
    violation.compareAndSet(null, found);
  }

  void recordHello(WorkerHello hello) {
    WorkerHello first = firstHello.compareAndExchange(null, hello);
    if (first != null) {
      Rule.HELLO.requireEqual("hello on another connection", first, hello);
    }
  }

  boolean ownsStream(String stream) {
    return stream.startsWith(streamPrefix);
  }

  /** Returns the listeners' URLs for the nodes in {@code nodeUrls}. */
  Map<String, String> replaceNodeUrls(Map<String, String> nodeUrls) {
    Map<String, String> urls = new HashMap<>();
    for (int index = 0; index < listeners.size(); index++) {
      urls.put(LocalCluster.getNodeId(index), getUrl(index).toString());
    }
    urls.keySet().retainAll(nodeUrls.keySet());
    return urls;
  }

  @Override
  public void close() {
    listeners.forEach(Listener::close);
    linksByNode.forEach(links -> links.forEach(Link::close));
  }

  private void relayConnection(FrameSocket worker, URI nodeUrl, List<Link> links)
      throws IOException {
    String request = worker.readHead();
    String requestLine = request.lines().findFirst().orElse("");
    String credentials = "Bearer " + token + "\r\n";
    if (!request.contains(credentials)) {
      lastHandshake = requestLine + " got 401, because it lacks the token in SURETY_TOKEN_FILE";
      unauthorizedCount.incrementAndGet();
      worker.writeHead(
          "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
      return;
    }
    try (var node = new FrameSocket(client.openSocket(nodeUrl))) {
      node.writeHead(request.replace(credentials, "Bearer " + client.getToken() + "\r\n"));
      String response = node.readHead();
      lastHandshake = requestLine + " got " + response.lines().findFirst().orElse("");
      if (!response.startsWith("HTTP/1.1 101")) {
        worker.writeHead(response);
      } else if (outdated) {
        String header = WorkerProtocol.FEATURE_VERSION_HEADER;
        worker.writeHead(response.replaceFirst("(?i)" + header + ": *\\d+", header + ": 2"));
        requireClose(worker);
      } else {
        var link = new Link(this, worker, node);
        links.add(link);
        worker.writeHead(response);
        link.relayMessages();
      }
    }
  }

  private void requireClose(FrameSocket worker) {
    if (worker.awaitByte()) {
      recordViolation(
          new RuleViolation(Rule.FEATURE_VERSION, "a message after Surety-Feature-Version: 2"));
    } else {
      outdatedCount.incrementAndGet();
    }
  }
}
