package dev.surety.node.http.transport;

import io.netty.handler.codec.http.HttpRequest;

/** Answers the requests of an {@link HttpPort}, on the event loop of each connection. */
public interface RequestHandler {
  /** Called once the headers have arrived. */
  void handleRequest(HttpConnection connection, HttpRequest request);

  /** Answers a request that is not valid HTTP. The connection closes after the response. */
  default void refuseRequest(HttpConnection connection, Throwable cause) {
    connection.abort();
  }
}
