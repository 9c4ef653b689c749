package dev.surety.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A blocking client of the public HTTP API, for control requests. Thread-safe. */
public final class ClusterClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  private final List<URI> nodeUrls;
  private final String token;
  private final AtomicInteger nextNodeIndex = new AtomicInteger();

  public ClusterClient(List<URI> nodeUrls, String token) {
    this.nodeUrls = List.copyOf(nodeUrls);
    this.token = token;
  }

  public List<URI> getNodeUrls() {
    return nodeUrls;
  }

  public String getToken() {
    return token;
  }

  /** Returns {@code /v1/streams/STREAM} with the name percent-encoded. */
  public static String getStreamPath(String stream) {
    return "/v1/streams/" + URLEncoder.encode(stream, UTF_8).replace("+", "%20");
  }

  /** Sends one GET request to one node, without a retry. */
  public JsonNode getJson(URI nodeUrl, String path, Duration timeout) throws IOException {
    return parseReply(exchange(nodeUrl, "GET", path, new byte[0], timeout));
  }

  public JsonNode getJson(String path) {
    return sendJson("GET", path, new byte[0]);
  }

  /** Sends an idempotent request, and repeats it on other nodes while they are unavailable. */
  public JsonNode sendJson(String method, String path, byte[] body) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      URI nodeUrl = nodeUrls.get(Math.floorMod(nextNodeIndex.getAndIncrement(), nodeUrls.size()));
      boolean retryable = true;
      try {
        HttpResponse<byte[]> response = exchange(nodeUrl, method, path, body, REQUEST_TIMEOUT);
        retryable = response.statusCode() == 429 || response.statusCode() >= 500;
        return parseReply(response);
      } catch (IOException e) {
        if (!retryable || System.nanoTime() - deadlineNanos > 0) {
          throw new ClusterException(method + " " + nodeUrl + path + " failed: " + e, e);
        }
      }
      Waits.sleep(Duration.ofMillis(50));
    }
  }

  private HttpResponse<byte[]> exchange(
      URI nodeUrl, String method, String path, byte[] body, Duration timeout) throws IOException {
    var request =
        HttpRequest.newBuilder(nodeUrl.resolve(path))
            .timeout(timeout)
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofByteArray(body));
    try {
      return HTTP.send(request.build(), BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("Interrupted during " + method + " " + path, e);
    }
  }

  private static JsonNode parseReply(HttpResponse<byte[]> response) throws IOException {
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "status " + response.statusCode() + ": " + new String(response.body(), UTF_8));
    }
    return JSON.readTree(response.body());
  }
}
