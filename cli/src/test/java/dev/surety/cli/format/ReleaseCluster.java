package dev.surety.cli.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Three nodes and a worker, with the jars and the configuration of a release fixture. */
final class ReleaseCluster implements AutoCloseable {
  static final String ARCHIVE_NAME = "data.tar.gz";

  /**
   * Has the directory {@link #STORE_DIRECTORY_NAME} of a run with the archive, and no node's disk.
   */
  static final String STORE_FILE_NAME = "archive.tar.gz";

  static final String STORE_DIRECTORY_NAME = "archive";

  /** State with a history of this size fits into the checkpoint, or does not. */
  static final Map<String, Integer> HISTORY_SIZES_BY_STREAM = Map.of("inline", 3, "spilled", 2000);

  /**
   * What clients and providers had observed when the release was killed.
   *
   * @param recordsByStream the records that were read before the load started
   */
  record Observations(
      Map<String, List<JsonNode>> recordsByStream,
      List<Append> appends,
      MockLedger.Content ledger) {}

  /** An acknowledged append. */
  record Append(String stream, String id, String type, String dataJson, long offset) {}

  final LocalCluster processes;

  ReleaseCluster(Path fixture, Path providersFile, Path directory, PortRange ports) {
    processes =
        new LocalCluster(
            new ClusterOptions(
                directory, ports, 3, 1, providersFile, fixture.resolve("processors.jar")));
    for (ManagedProcess node : processes.getNodes()) {
      node.getSpec()
          .setOption("--partitions", 3)
          .setOption("--connectors", fixture.resolve("connector.jar").toAbsolutePath())
          .setOption("--witness-directory", directory.toAbsolutePath())
          .setEnvironment("LEDGER_TOKEN", "ledger-test-token");
    }
    processes.limitCompilersOnFewCores();
  }

  Append appendEvent(String stream, String id, String type, String dataJson) {
    String event = "{\"id\":\"%s\",\"type\":\"%s\",\"data\":%s}".formatted(id, type, dataJson);
    long offset = postJson(stream, "/events", event).requiredAt("/offsets/0").asLong();
    return new Append(stream, id, type, dataJson, offset);
  }

  Append requestCharge(String stream, String id, String provider, String target) {
    String data = "{\"provider\":\"%s\",\"target\":\"%s\"}".formatted(provider, target);
    return appendEvent(stream, id, "charge.requested", data);
  }

  List<Append> appendProfileEvents(String id, String type) {
    return HISTORY_SIZES_BY_STREAM.entrySet().stream()
        .map(it -> appendEvent(it.getKey(), id, type, "{\"history_size\":" + it.getValue() + "}"))
        .toList();
  }

  JsonNode postJson(String stream, String path, String body) {
    return processes
        .getClient()
        .sendJson("POST", "/v1/streams/" + stream + path, body.getBytes(UTF_8));
  }

  JsonNode getJson(String stream, String path) {
    return processes.getClient().getJson("/v1/streams/" + stream + path);
  }

  List<JsonNode> readRecords(String stream) {
    return getJson(stream, "/events?limit=10000").required("records").valueStream().toList();
  }

  /** Returns the data of the stream's events of {@code type}. */
  List<JsonNode> readData(String stream, String type) {
    return readRecords(stream).stream()
        .filter(record -> record.at("/event/type").asText().equals(type))
        .map(record -> record.at("/event/data"))
        .toList();
  }

  /** Waits until every event of the stream is processed and every obligation is settled. */
  void waitUntilIdle(String stream) {
    waitUntil(
        stream,
        () -> {
          JsonNode status = getJson(stream, "");
          return status.findValues("lag").stream().allMatch(lag -> lag.asLong() == 0)
              && getJson(stream, "/obligations").findValues("obligation_id").isEmpty()
              && getJson(stream, "").required("next_offset").equals(status.required("next_offset"));
        });
  }

  void waitUntil(String stream, BooleanSupplier condition) {
    if (!Waits.waitUntil(FixtureCluster.TIMEOUT, condition)) {
      throw new AssertionError(
          "stream %s: timeout with status %s and open obligations %s"
              .formatted(stream, getJson(stream, ""), getJson(stream, "/obligations")));
    }
  }

  @Override
  public void close() {
    processes.close();
  }
}
