package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SpaceReclaimTest {
  private static final int EVENT_COUNT = 12;
  private static final int EVENT_BYTES = 1_000_000;

  @Test
  void trimmedBytesLeaveTheDatabaseAndTheSnapshotOfAnIdleNode(@TempDir Path directory)
      throws Exception {
    try (var node = new TestNode(directory)) {
      var random = new Random(1);
      byte[] bytes = new byte[EVENT_BYTES * 3 / 4];
      for (int index = 0; index < EVENT_COUNT; index++) {
        random.nextBytes(bytes);
        String data = '"' + Base64.getEncoder().encodeToString(bytes) + '"';
        node.api.append("large", NodeTestBase.createEvent("id-" + index, data)).json();
      }
      File snapshots = directory.resolve("data/raft/snapshots").toFile();
      TestNode.waitUntil("a snapshot", () -> sumTableBytes(snapshots) > 4 * EVENT_BYTES);

      node.api
          .send("PUT", "/v1/retention", BodyPublishers.ofString("{\"retention_seconds\":1}"))
          .json();

      TestNode.waitUntil(
          "the space has returned", () -> sumTableBytes(directory.toFile()) < 2 * EVENT_BYTES);
      assertThat(node.api.get("/v1/streams/large").json().get("first_offset").asInt())
          .isGreaterThanOrEqualTo(EVENT_COUNT - 1);
    }
  }

  private static long sumTableBytes(File file) {
    File[] children = file.listFiles();
    if (children != null) {
      return Arrays.stream(children).mapToLong(SpaceReclaimTest::sumTableBytes).sum();
    }
    return file.getName().endsWith(".sst") ? file.length() : 0;
  }
}
