package dev.surety.cli.processors;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Receives OTLP/HTTP, and decodes it by the field numbers of opentelemetry/proto/trace/v1. */
final class MockCollector implements AutoCloseable {
  record ReceivedSpan(String traceId, String id, String parentId, String name) {}

  final List<ReceivedSpan> spans = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  MockCollector() throws IOException {
    server.createContext(
        "/v1/traces",
        exchange -> {
          for (UnknownFieldSet resource :
              listMessages(UnknownFieldSet.parseFrom(exchange.getRequestBody()), 1)) {
            for (UnknownFieldSet scope : listMessages(resource, 2)) {
              for (UnknownFieldSet span : listMessages(scope, 2)) {
                spans.add(
                    new ReceivedSpan(
                        getHex(span, 1),
                        getHex(span, 2),
                        getHex(span, 4),
                        getBytes(span, 5).toStringUtf8()));
              }
            }
          }
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns the names from the topmost received ancestor down to each span of the trace. */
  List<String> listPaths(String traceId) {
    return spans.stream()
        .filter(span -> span.traceId.equals(traceId))
        .map(this::formatPath)
        .toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private String formatPath(ReceivedSpan span) {
    return spans.stream()
            .filter(
                parent -> parent.traceId.equals(span.traceId) && parent.id.equals(span.parentId))
            .findAny()
            .map(this::formatPath)
            .orElse(span.parentId)
        + "/"
        + span.name;
  }

  private static List<UnknownFieldSet> listMessages(UnknownFieldSet message, int field)
      throws IOException {
    List<UnknownFieldSet> messages = new ArrayList<>();
    for (ByteString bytes : message.getField(field).getLengthDelimitedList()) {
      messages.add(UnknownFieldSet.parseFrom(bytes));
    }
    return messages;
  }

  private static ByteString getBytes(UnknownFieldSet message, int field) {
    return ByteString.copyFrom(message.getField(field).getLengthDelimitedList());
  }

  private static String getHex(UnknownFieldSet message, int field) {
    return HexFormat.of().formatHex(getBytes(message, field).toByteArray());
  }
}
