package dev.surety.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.WorkerLink;
import dev.surety.node.WorkerRegistry;
import dev.surety.node.http.transport.HttpPort;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerProtocol;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContext;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A real gateway on a real HTTP server, in front of a registry that records its calls. */
final class FakeNode implements WorkerRegistry, AutoCloseable {
  static final String TOKEN = "test-token";

  record Added(WorkerLink worker) {}

  record Draining(CompletableFuture<Void> completion) {}

  record Removed(WorkerLink worker) {}

  final WorkerGateway gateway;
  final int port;
  private final HttpPort server;
  final Queue<RuntimeException> registrationErrors = new ConcurrentLinkedQueue<>();
  final BlockingQueue<Object> calls = new LinkedBlockingQueue<>();

  final Semaphore refusals = new Semaphore(0);

  /** Has a permit for each request that the gateway has answered. */
  final Semaphore upgrades = new Semaphore(0);

  /** Runs on the socket's event loop. */
  volatile Consumer<WorkerLink> startedListener = worker -> {};

  /** If positive, the status of the response to every request. */
  volatile int refusalStatus;

  FakeNode(String id, Vertx vertx, SslContext tls) {
    this(id, vertx, tls, 0);
  }

  FakeNode(String id, Vertx vertx, SslContext tls, int requestedPort) {
    gateway = new WorkerGateway(id, this);
    setFeatureVersion(WorkerProtocol.FEATURE_VERSION);
    try {
      server =
          new HttpPort(
              List.of(vertx.getOrCreateContext()),
              new InetSocketAddress(InetAddress.getLoopbackAddress(), requestedPort),
              tls == null ? null : () -> tls,
              (connection, request) -> {
                int status = refusalStatus;
                if (status > 0) {
                  connection.sendResponse(status, "text/plain", Unpooled.EMPTY_BUFFER);
                  refusals.release();
                } else if (("Bearer " + TOKEN).equals(request.headers().get("Authorization"))) {
                  gateway.handleRequest(connection, request);
                  upgrades.release();
                } else {
                  connection.sendResponse(401, "text/plain", Unpooled.EMPTY_BUFFER);
                }
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    port = server.getPort();
  }

  void setFeatureVersion(int version) {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    metadata.getConfigurationBuilder().setFeatureVersion(version);
    gateway.updateRegistrations(metadata.build());
  }

  @Override
  public void close() {
    server.close();
  }

  String getUrl() {
    return "http://127.0.0.1:" + port;
  }

  <T> T takeCall(Class<T> type) throws InterruptedException {
    Object call = calls.poll(60, TimeUnit.SECONDS);
    assertThat(call).isInstanceOf(type);
    return type.cast(call);
  }

  @Override
  public CompletableFuture<Void> registerProcessors(List<ProcessorDefinition> processors) {
    RuntimeException error = registrationErrors.poll();
    return error == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(error);
  }

  @Override
  public PartitionMemory getMemory() {
    return PartitionSettings.DEFAULT.memory();
  }

  @Override
  public void addWorker(WorkerLink worker) {
    calls.add(new Added(worker));
  }

  @Override
  public CompletableFuture<Void> drainWorker(WorkerLink worker) {
    var completion = new CompletableFuture<Void>();
    calls.add(new Draining(completion));
    return completion;
  }

  @Override
  public void removeWorker(WorkerLink worker) {
    calls.add(new Removed(worker));
  }

  @Override
  public void notifySilenceChanged() {}

  @Override
  public void handleDeliveryStarted(WorkerLink worker, DeliveryStarted started) {
    calls.add(started);
    startedListener.accept(worker);
  }

  @Override
  public void handleDeliveryResults(WorkerLink worker, List<DeliveryResult> results) {
    calls.addAll(results);
  }
}
