package dev.surety.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.WorkerLink;
import dev.surety.node.WorkerRegistry;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.ProcessorDefinition;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A real gateway on a real HTTP server, in front of a registry that records its calls. */
final class FakeNode implements WorkerRegistry {
  static final String TOKEN = "test-token";

  record Added(WorkerLink worker) {}

  record Draining(CompletableFuture<Void> completion) {}

  record Removed(WorkerLink worker) {}

  final WorkerGateway gateway;
  final int port;
  final Queue<RuntimeException> registrationErrors = new ConcurrentLinkedQueue<>();
  final BlockingQueue<Object> calls = new LinkedBlockingQueue<>();

  FakeNode(String id, Vertx vertx, HttpServerOptions options) {
    gateway = new WorkerGateway(id, vertx, this);
    port =
        vertx
            .createHttpServer(options)
            .requestHandler(
                request -> {
                  if (("Bearer " + TOKEN).equals(request.getHeader("Authorization"))) {
                    gateway.handle(request);
                  } else {
                    request.response().setStatusCode(401).end();
                  }
                })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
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
  }

  @Override
  public void handleDeliveryResults(WorkerLink worker, List<DeliveryResult> results) {
    calls.addAll(results);
  }
}
