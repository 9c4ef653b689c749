package dev.surety.cli.format;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.cli.format.MockLedger.Effect;
import dev.surety.cli.format.ReleaseCluster.Append;
import dev.surety.cli.format.ReleaseCluster.Observations;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.PortRange;
import dev.surety.raft.wal.FixtureMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this build on the directories of three nodes of a release that were killed under load, or
 * on their archive, with a processor jar and a connector jar of that release. See
 * docs/internals/storage-format.md.
 */
class ReleaseUpgradeIT {
  private static final Path FIXTURES = Path.of("src/test/resources/releases");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"f51b94a", "c278b74", "a5a306fe", "2db8089e"})
  void keepsAllDataAndSettlesOpenWorkExactlyOnce(String release) throws IOException {
    Observations expected = unpackFixture(release, ReleaseCluster.ARCHIVE_NAME);
    try (var ledger = new MockLedger(expected.ledger(), false);
        var cluster = createCluster(release)) {
      for (int index = 0; index < cluster.processes.getNodes().size(); index++) {
        FixtureMarkers.updateFileId(cluster.processes.getDataDirectory(index));
      }
      cluster.processes.start();
      assertDataIsComplete(cluster, expected);
      // The fixture has no witness, so these directories could be images of any age.
      ClusterClient client = cluster.processes.getClient();
      assertThat(client.getJson("/v1/cluster").required("awaits_disk_confirmation").asBoolean())
          .isTrue();
      assertThat(ledger.getContent()).isEqualTo(expected.ledger());
      for (JsonNode provider : client.getJson("/v1/providers").required("providers")) {
        String name = provider.required("name").asText();
        client.sendJson("POST", "/v1/providers/" + name + "/resume", new byte[0]);
      }

      assertWorkSettlesExactlyOnce(cluster, ledger, expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "2db8089e")
  void restoresTheArchiveAndSettlesOpenWorkExactlyOnce(String release) throws IOException {
    Observations expected = unpackFixture(release, ReleaseCluster.STORE_FILE_NAME);
    try (var ledger = new MockLedger(expected.ledger(), false);
        var cluster = createCluster(release)) {
      Path store = directory.resolve(ReleaseCluster.STORE_DIRECTORY_NAME);
      cluster
          .processes
          .getNodes()
          .forEach(node -> node.getSpec().setOption("--restore-from", store));
      cluster.processes.start();
      assertRecordsAreComplete(cluster, expected);
      // The archive may lack the last acknowledged appends, which their producers repeat.
      for (Append append : expected.appends()) {
        cluster.appendEvent(append.stream(), append.id(), append.type(), append.dataJson());
      }
      assertThat(ledger.getContent()).isEqualTo(expected.ledger());
      cluster.processes.confirmRestore();

      assertWorkSettlesExactlyOnce(cluster, ledger, expected);
    }
  }

  private Observations unpackFixture(String release, String fileName) throws IOException {
    Path file = FIXTURES.resolve(release).resolve(fileName);
    Commands.run("tar", "-xzf", file.toString(), "-C", directory.toString());
    return MockLedger.MAPPER.readValue(
        directory.resolve(FixtureCluster.EXPECTED_FILE_NAME).toFile(), Observations.class);
  }

  private ReleaseCluster createCluster(String release) throws IOException {
    Path fixture = FIXTURES.resolve(release);
    return new ReleaseCluster(
        fixture, upgradeProvidersFile(fixture, directory), directory, PortRange.findFreeRange());
  }

  private static void assertWorkSettlesExactlyOnce(
      ReleaseCluster cluster, MockLedger ledger, Observations expected) {
    cluster.postJson("parked", "/processors/billing/skip", "{\"event_offset\":0}");
    cluster.appendEvent("scheduled", "cancel", "charge.cancelled", "{}");
    cluster.appendProfileEvents("verify-again", "profile.verified");
    cluster.requestCharge("load-0", "after-upgrade", "keyless", "customer");
    cluster.waitUntil("timers", () -> !cluster.readData("timers", "surety.timer.fired").isEmpty());
    List<String> streams = expected.appends().stream().map(Append::stream).distinct().toList();
    streams.forEach(cluster::waitUntilIdle);

    var effectsByStream =
        ledger.getContent().effects().stream().collect(groupingBy(Effect::stream));
    for (String stream : streams) {
      List<Effect> effects = effectsByStream.getOrDefault(stream, List.of());
      if (stream.equals("scheduled")) {
        assertThat(effects).isEmpty();
        assertThat(getAuditCount(cluster, stream, "CANCELLED")).isOne();
        continue;
      }
      assertFulfilledOnceInOrder(cluster, stream, effects);
      if (ReleaseCluster.HISTORY_SIZES_BY_STREAM.containsKey(stream)) {
        // The release sent the first payload, and this build the second.
        assertThat(effects).hasSize(2);
        assertThat(effects.getLast().payloadJson()).isEqualTo(effects.getFirst().payloadJson());
        assertThat(getAuditCount(cluster, stream, "profile")).isEqualTo(2);
      } else {
        assertOneChargePerRequest(cluster, stream, effects);
      }
    }
    assertThat(effectsByStream.get("timers")).extracting(Effect::target).containsExactly("due");
  }

  private static void assertRecordsAreComplete(ReleaseCluster cluster, Observations expected) {
    // As text, because the client's parser and the fixture's represent decimals differently.
    expected
        .recordsByStream()
        .forEach(
            (stream, records) ->
                assertThat(cluster.readRecords(stream).stream().map(JsonNode::toString))
                    .startsWith(records.stream().map(JsonNode::toString).toArray(String[]::new)));
  }

  private static void assertDataIsComplete(ReleaseCluster cluster, Observations expected) {
    assertRecordsAreComplete(cluster, expected);
    expected.appends().stream()
        .collect(groupingBy(Append::stream))
        .forEach(
            (stream, appends) -> {
              List<JsonNode> records = cluster.readRecords(stream);
              for (Append append : appends) {
                assertThat(records.get((int) append.offset()).at("/event/id").asText())
                    .isEqualTo(append.id());
                assertThat(
                        cluster.appendEvent(stream, append.id(), append.type(), append.dataJson()))
                    .isEqualTo(append);
              }
            });
    assertThat(cluster.processes.getClient().getJson("/v1/failures").findValuesAsText("stream"))
        .containsExactly("parked");
    assertThat(cluster.readData("parked", "surety.obligation.recorded")).isEmpty();
  }

  private static void assertFulfilledOnceInOrder(
      ReleaseCluster cluster, String stream, List<Effect> effects) {
    List<JsonNode> obligations = cluster.readData(stream, "surety.obligation.recorded");
    List<String> effectKeys = effects.stream().map(Effect::key).toList();
    assertThat(effectKeys).as(stream).containsExactlyInAnyOrderElementsOf(getKeys(obligations));
    obligations.stream()
        .collect(groupingBy(data -> List.of(data.required("provider"), data.required("target"))))
        .values()
        .forEach(lane -> assertThat(effectKeys).as(stream).containsSubsequence(getKeys(lane)));
    List<JsonNode> outcomes = cluster.readData(stream, "surety.obligation.settled");
    assertThat(getKeys(outcomes)).as(stream).containsExactlyInAnyOrderElementsOf(effectKeys);
    assertThat(outcomes).allMatch(data -> data.required("outcome").asText().equals("fulfilled"));
    assertThat(getAuditCount(cluster, stream, "fulfilled")).as(stream).isEqualTo(effects.size());
  }

  private static void assertOneChargePerRequest(
      ReleaseCluster cluster, String stream, List<Effect> effects) {
    int requestCount =
        cluster.readData(stream, "charge.requested").size()
            + cluster.readData(stream, "surety.timer.fired").size();
    assertThat(effects)
        .as(stream)
        .extracting(Effect::payloadJson)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, requestCount)
                .mapToObj("{\"sequence\":%d}"::formatted)
                .toList());
  }

  private static List<String> getKeys(List<JsonNode> records) {
    return records.stream().map(data -> data.required("idempotency_key").asText()).toList();
  }

  private static int getAuditCount(ReleaseCluster cluster, String stream, String kind) {
    return cluster
        .getJson(stream, "/processors/audit/state")
        .path("state")
        .path("count/" + kind)
        .asInt();
  }

  /** Performs the upgrade step of 0.4.0 on a copy of the release's file. */
  private static Path upgradeProvidersFile(Path fixture, Path directory) throws IOException {
    String released = Files.readString(fixture.resolve("providers.yaml"));
    if (released.contains("success:")) {
      return fixture.resolve("providers.yaml");
    }
    String yaml =
        released
            .replaceAll("(?m)^( +)connector: http$", "$0\n$1success: protocol")
            .replace("lookup_lag: 0s", "lookup_lag: 0s, lookup_retention: 3650d");
    return Files.writeString(directory.resolve("upgraded-providers.yaml"), yaml);
  }
}
