package dev.surety.cli.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One node and one worker on a fixture's data directory. {@link #main} writes a new fixture. */
final class FixtureCluster implements AutoCloseable {
  static final List<String> STREAMS = List.of("project-1", "project-2", "project-3");
  static final String EXPECTED_FILE_NAME = "expected.json";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  final LocalCluster processes;

  FixtureCluster(Path directory, PortRange ports) {
    processes = new LocalCluster(new ClusterOptions(directory, ports, 1, 1, null, null));
  }

  /**
   * Takes the path of the archive to write, and the first of 100 ports. Each stream gets one
   * fulfilled obligation before a restart, and one open obligation that only the log has.
   */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("surety-fixture");
    try (var cluster =
        new FixtureCluster(directory, new PortRange(Integer.parseInt(arguments[1])))) {
      cluster.processes.start();
      STREAMS.forEach(stream -> cluster.appendEvent(stream, "first"));
      cluster.waitForRecordCount(3);
      cluster.postToProvider("pause");
      cluster.processes.getNodes().getFirst().terminate(TIMEOUT);
      cluster.processes.getNodes().getFirst().start();
      cluster.processes.waitUntilReady();
      STREAMS.forEach(stream -> cluster.appendEvent(stream, "second"));
      cluster.waitForRecordCount(5);
      Files.writeString(
          directory.resolve(EXPECTED_FILE_NAME), cluster.readContent().toPrettyString());
      cluster.processes.getNodes().getFirst().kill();
    }
    archiveDirectory(directory, 1, Path.of(arguments[0]));
  }

  /** Archives the nodes' directories and the expected content, and deletes {@code directory}. */
  static void archiveDirectory(Path directory, int nodeCount, Path archive) {
    archiveDirectory(
        directory,
        IntStream.range(0, nodeCount).mapToObj(LocalCluster::getNodeId).toList(),
        archive);
  }

  static void archiveDirectory(Path directory, List<String> childNames, Path archive) {
    // RocksDB's LOG files are diagnostics, with the paths of this machine.
    var command = new ArrayList<>(List.of("tar", "-czf", archive.toString(), "--exclude=LOG*"));
    command.add("--exclude=reserve");
    command.addAll(List.of("-C", directory.toString(), EXPECTED_FILE_NAME));
    command.addAll(childNames);
    Commands.run(command.toArray(String[]::new));
    Directories.deleteRecursively(directory);
  }

  /** Returns each stream's records and processor state. */
  ObjectNode readContent() {
    ObjectNode content = JsonNodeFactory.instance.objectNode();
    for (String stream : STREAMS) {
      ObjectNode entry = content.putObject(stream);
      entry.set("records", getJson(stream, "/events").required("records"));
      entry.set("state", getJson(stream, "/processors/relay/state").required("state"));
    }
    return content;
  }

  JsonNode getJson(String stream, String path) {
    return processes.getClient().getJson("/v1/streams/" + stream + path);
  }

  /** Appends an event that requests one effect, and returns its offset. */
  long appendEvent(String stream, String id) {
    String event =
        """
        {"id":"%s","type":"effect.requested",
         "data":{"effects":[{"provider":"%s","target":"customer","payload":{"text":"é"}}]}}
        """
            .formatted(id, StandardMocks.INSTANT);
    return post("/v1/streams/" + stream + "/events", event).requiredAt("/offsets/0").asLong();
  }

  void postToProvider(String action) {
    post("/v1/providers/" + StandardMocks.INSTANT + "/" + action, "");
  }

  void waitForRecordCount(int expectedCount) {
    for (String stream : STREAMS) {
      if (!Waits.waitUntil(
          TIMEOUT, () -> getJson(stream, "").path("next_offset").asInt() == expectedCount)) {
        throw new AssertionError(
            "%s: expected %d records, actual %s"
                .formatted(stream, expectedCount, getJson(stream, "/events")));
      }
    }
  }

  @Override
  public void close() {
    processes.close();
  }

  private JsonNode post(String path, String body) {
    return processes.getClient().sendJson("POST", path, body.getBytes(UTF_8));
  }
}
