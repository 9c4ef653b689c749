package dev.surety.cli.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.cluster.Commands;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data directory that release 0.1.0 wrote. See docs/internals/storage-format.md. */
class ReleasedDataDirectoryIT {
  private static final String ARCHIVE = "src/test/resources/data-directories/0.1.0.tar.gz";

  @TempDir Path directory;
  private FixtureCluster cluster;

  @BeforeEach
  void unpackFixture() {
    Commands.run("tar", "-xzf", ARCHIVE, "-C", directory.toString());
    cluster = new FixtureCluster(directory, PortRange.findFreeRange());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void servesEveryRecordAndContinuesTheOpenObligations() throws IOException {
    JsonNode expected =
        new ObjectMapper().readTree(directory.resolve(FixtureCluster.EXPECTED_FILE_NAME).toFile());
    cluster.processes.start();

    assertThat(cluster.readContent().toPrettyString()).isEqualTo(expected.toPrettyString());
    for (String stream : FixtureCluster.STREAMS) {
      assertThat(
              cluster.getJson(stream, "/obligations?state=open").findValuesAsText("obligation_id"))
          .containsExactly(
              expected.path(stream).at("/records/4/event/data/obligation_id").asText());
      assertThat(cluster.appendEvent(stream, "first")).isZero();
      assertThat(cluster.appendEvent(stream, "second")).isEqualTo(3);
      assertThat(cluster.appendEvent(stream, "third")).isEqualTo(5);
    }

    // The mocks have another port than the fixture's, and an upgrade takes no URL from a file.
    cluster
        .processes
        .getClient()
        .sendJson("PUT", "/v1/providers", Files.readAllBytes(directory.resolve("providers.yaml")));
    cluster.postToProvider("resume");
    cluster.waitForRecordCount(9);
    for (JsonNode content : cluster.readContent()) {
      assertThat(content.findValuesAsText("outcome"))
          .containsExactly("fulfilled", "fulfilled", "fulfilled");
      assertThat(content.at("/state/event_count").asInt()).isEqualTo(3);
    }
  }

  @Test
  void refusesAnUnknownFormatVersion() throws IOException {
    Path propertiesFile = directory.resolve("node-1/node.properties");
    String properties = Files.readString(propertiesFile).replaceFirst("(format\\w*)=1", "$1=99");
    Files.writeString(propertiesFile, properties);
    Files.writeString(directory.resolve("providers.yaml"), "providers: {}\n");
    ManagedProcess node = cluster.processes.getNodes().getFirst();

    node.start();

    assertThat(node.waitForExit(FixtureCluster.TIMEOUT)).isTrue();
    assertThat(node.describeExit()).contains("status 1").containsPattern("format.* 99");
    assertThat(propertiesFile).hasContent(properties);
  }
}
