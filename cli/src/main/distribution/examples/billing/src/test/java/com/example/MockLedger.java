package com.example;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An in-memory ledger. Its main method takes the port. */
final class MockLedger {
  final Set<String> keys = ConcurrentHashMap.newKeySet();
  final HttpServer server;

  MockLedger(int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    server.createContext("/", exchange -> {
      boolean isSend = exchange.getRequestMethod().equals("POST");
      String key = isSend
          ? exchange.getRequestHeaders().getFirst("Idempotency-Key")
          : exchange.getRequestURI().getPath().substring("/entries/".length());
      if (isSend) {
        keys.add(key);
      }
      String body = keys.contains(key) ? "{\"entry\":{\"id\":\"" + key + "\"}}" : "{\"entry\":null}";
      exchange.sendResponseHeaders(isSend ? 201 : 200, body.length());
      exchange.getResponseBody().write(body.getBytes());
      exchange.close();
    });
    server.start();
  }

  public static void main(String[] arguments) throws IOException {
    new MockLedger(Integer.parseInt(arguments[0]));
  }
}
