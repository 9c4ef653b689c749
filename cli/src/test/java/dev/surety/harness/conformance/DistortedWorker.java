package dev.surety.harness.conformance;

import dev.surety.harness.cluster.ProcessSpec;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerMessage;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The Java worker behind a proxy that alters its frames, so that the pair breaks one rule. */
final class DistortedWorker implements AutoCloseable {
  /** The two ends of a relayed connection. */
  record Connection(FrameSocket worker, FrameSocket node) {}

  /** Shell commands that run before the worker. */
  String shellPrefix = "";

  /** Whether to relay a connection, by its HTTP request. */
  Predicate<String> acceptsRequest = _ -> true;

  UnaryOperator<String> alterResponse = UnaryOperator.identity();
  Consumer<NodeMessage.Builder> alterNodeMessage = _ -> {};
  Consumer<Delivery.Builder> alterDelivery = _ -> {};

  /** Gets the delivery as the node has sent it. */
  BiConsumer<Delivery, DeliveryResult.Builder> alterResult = (_, _) -> {};

  /** May alter the message. Returns whether to relay it. */
  BiPredicate<Connection, WorkerMessage.Builder> filterWorkerMessage = (_, _) -> true;

  /** Each delivery so far, by its partition and epoch. */
  private final Map<List<Long>, Delivery> deliveries = new ConcurrentHashMap<>();

  private final Map<String, Listener> listenersByUrl = new ConcurrentHashMap<>();
  private final Path urlFile;
  private final Listener firstListener;

  DistortedWorker(Path urlFile) {
    this.urlFile = urlFile;
    firstListener = new Listener(worker -> relayConnection(worker, Files.readString(urlFile)));
  }

  static String getJavaWorker() {
    return ProcessSpec.getHome().resolve("examples/conformance/worker").toString();
  }

  List<String> buildCommand() {
    String script =
        "printf %s \"$SURETY_NODES\" >\"$1\"; export SURETY_NODES=$2; "
            + shellPrefix
            + " exec \"$3\"";
    return List.of(
        "bash",
        "-c",
        script,
        "bash",
        urlFile.toString(),
        firstListener.getUrl().toString(),
        getJavaWorker());
  }

  boolean hasDeliveries() {
    return !deliveries.isEmpty();
  }

  private Delivery getDelivery(int partition, long epoch) {
    return deliveries.get(List.of((long) partition, epoch));
  }

  @Override
  public void close() {
    firstListener.close();
    listenersByUrl.values().forEach(Listener::close);
  }

  private void relayConnection(FrameSocket worker, String url) throws IOException {
    String request = worker.readHead();
    if (!acceptsRequest.test(request)) {
      return;
    }
    URI nodeUrl = URI.create(url);
    try (var node = new FrameSocket(new Socket(nodeUrl.getHost(), nodeUrl.getPort()))) {
      node.writeHead(request);
      worker.writeHead(alterResponse.apply(node.readHead()));
      Thread.ofPlatform().daemon().start(() -> relayWorkerMessages(new Connection(worker, node)));
      while (true) {
        worker.writeMessage(distortMessage(node.readMessage(NodeMessage.parser())));
      }
    }
  }

  private NodeMessage distortMessage(NodeMessage original) {
    NodeMessage.Builder message = original.toBuilder();
    original
        .getNodeUrlsMap()
        .forEach((nodeId, url) -> message.putNodeUrls(nodeId, getProxyUrl(url)));
    for (Delivery.Builder delivery : message.getDeliveriesBuilderList()) {
      deliveries.put(
          List.of((long) delivery.getPartition(), delivery.getEpoch()), delivery.build());
      alterDelivery.accept(delivery);
    }
    alterNodeMessage.accept(message);
    return message.build();
  }

  private String getProxyUrl(String url) {
    return listenersByUrl
        .computeIfAbsent(url, _ -> new Listener(worker -> relayConnection(worker, url)))
        .getUrl()
        .toString();
  }

  private void relayWorkerMessages(Connection connection) {
    try {
      while (true) {
        WorkerMessage.Builder message =
            connection.worker.readMessage(WorkerMessage.parser()).toBuilder();
        for (DeliveryResult.Builder result : message.getResultsBuilderList()) {
          alterResult.accept(getDelivery(result.getPartition(), result.getEpoch()), result);
        }
        if (filterWorkerMessage.test(connection, message)) {
          connection.node.writeMessage(message.build());
        }
      }
    } catch (IOException _) {
      connection.node.shutDownOutput();
    }
  }
}
