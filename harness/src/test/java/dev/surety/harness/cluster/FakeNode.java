package dev.surety.harness.cluster;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.util.List;
import java.util.function.Function;

/** One node with one partition, whose replies for streams a test computes. */
public final class FakeNode implements AutoCloseable {
  private final Vertx vertx = Vertx.vertx();
  private final ClusterClient client;

  /** Acknowledges every append at offset 0. {@code readHandler} returns the JSON of a GET. */
  public FakeNode(Runnable appendListener, Function<HttpServerRequest, String> readHandler) {
    int port =
        vertx
            .createHttpServer()
            .requestHandler(
                request -> {
                  if (request.path().equals("/v1/cluster/leaders")) {
                    request.response().end("{\"leaders\":[\"node\"]}");
                  } else if (request.method().name().equals("POST")) {
                    appendListener.run();
                    request.response().end("{\"offsets\":[0]}");
                  } else {
                    request.response().end(readHandler.apply(request));
                  }
                })
            .listen(0, PortRange.HOST)
            .await()
            .actualPort();
    client =
        new ClusterClient(List.of(URI.create("http://" + PortRange.HOST + ":" + port)), "token");
  }

  public ClusterClient getClient() {
    return client;
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
