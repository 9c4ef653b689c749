package dev.surety.harness.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Waits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Follows a live tail, and resumes it on the next node whenever its connection ends. */
final class TailReader {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** An idle tail sends a comment every 5 s. */
  private static final int READ_TIMEOUT_MS = 8_000;

  private final ClusterClient client;
  private final ReadHistory history;
  private volatile long nextOffset;
  private String lastEventId = "";

  TailReader(ClusterClient client, ReadHistory history) {
    this.client = client;
    this.history = history;
  }

  long getNextOffset() {
    return nextOffset;
  }

  ReadHistory getHistory() {
    return history;
  }

  void followTail(int firstNodeIndex, BooleanSupplier running) {
    for (int index = firstNodeIndex; running.getAsBoolean(); index++) {
      try {
        readConnection(client.getNodeUrls().get(index % client.getNodeUrls().size()), running);
      } catch (IOException e) {
        Waits.sleep(Duration.ofMillis(100));
      }
    }
  }

  private void readConnection(URI nodeUrl, BooleanSupplier running) throws IOException {
    URI url = nodeUrl.resolve(ClusterClient.getStreamPath(history.getStream()) + "/events?from=0");
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(READ_TIMEOUT_MS);
    connection.setReadTimeout(READ_TIMEOUT_MS);
    connection.setRequestProperty("Authorization", "Bearer " + client.getToken());
    connection.setRequestProperty("Accept", "text/event-stream");
    if (!lastEventId.isEmpty()) {
      connection.setRequestProperty("Last-Event-ID", lastEventId);
    }
    try {
      var reader = new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
      String id = "";
      String data = "";
      for (String line; running.getAsBoolean() && (line = reader.readLine()) != null; ) {
        if (line.startsWith("id:")) {
          id = line.substring("id:".length()).strip();
        } else if (line.startsWith("data:")) {
          data = line.substring("data:".length());
        } else if (line.isEmpty() && !data.isEmpty()) {
          nextOffset = history.checkRecord("tail on " + nodeUrl, nextOffset, JSON.readTree(data));
          lastEventId = id;
          data = "";
        }
      }
    } finally {
      connection.disconnect();
    }
  }
}
