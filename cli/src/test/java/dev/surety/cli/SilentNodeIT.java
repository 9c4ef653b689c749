package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.client.NewEvent;
import dev.surety.client.StreamRecord;
import dev.surety.client.SuretyClient;
import dev.surety.client.Tail;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.ProcessSpec;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients leave a stopped node, with settings under which no request timeout could move them. */
@Timeout(240)
class SilentNodeIT {
  private static final int STREAM_COUNT = 400;

  @Test
  void appendsReadsAndTailsWhileTheFirstNodeIsStopped(@TempDir Path directory) throws Exception {
    try (var cluster =
        new LocalCluster(
            new ClusterOptions(directory, PortRange.findFreeRange(), 3, 1, null, null))) {
      cluster.start();
      try (SuretyClient direct = createClient(cluster, true);
          SuretyClient forwarded = createClient(cluster, false);
          SuretyClient reader = createClient(cluster, false);
          SuretyClient follower = createClient(cluster, false)) {
        appendToAllStreams(direct, 0);
        try (Tail tail = follower.tail("s0", 0)) {
          assertThat(tail.readNext().id()).isEqualTo("e0");
          cluster.getNodes().getFirst().pause();

          appendToAllStreams(direct, 1);
          appendToAllStreams(forwarded, 2);
          assertThat(reader.read("s0", 0, 10).records()).hasSize(3);
          assertThat(tail.readNext().id()).isEqualTo("e1");
          assertThat(tail.readNext().id()).isEqualTo("e2");
          // No attempt starts after 9 s, and the request timeout is 10 s.
          Process command =
              new ProcessBuilder(
                      ProcessSpec.getHome().resolve("bin/surety").toString(),
                      "tokens",
                      "create",
                      "reader",
                      "--scopes",
                      "read",
                      "--timeout",
                      "9s",
                      "--cluster",
                      directory.toString())
                  .redirectErrorStream(true)
                  .start();
          String output = new String(command.getInputStream().readAllBytes(), UTF_8);
          assertThat(command.waitFor()).as(output).isZero();

          // The node now forwards the copies that waited in its sockets.
          cluster.getNodes().getFirst().resume();
          cluster.waitUntilReady();
          appendToAllStreams(direct, 3);
          assertThat(tail.readNext().id()).isEqualTo("e3");
        }
        for (int index = 0; index < STREAM_COUNT; index++) {
          assertThat(reader.read("s" + index, 0, 10).records())
              .map(StreamRecord::id)
              .containsExactly("e0", "e1", "e2", "e3");
        }
      }
    }
  }

  private static void appendToAllStreams(SuretyClient client, long expectedOffset) {
    NewEvent event = NewEvent.of("e" + expectedOffset, "t", expectedOffset);
    var offsets =
        IntStream.range(0, STREAM_COUNT).mapToObj(i -> client.appendAsync("s" + i, event)).toList();
    offsets.forEach(
        offset ->
            assertThat(offset).succeedsWithin(Duration.ofMinutes(3)).isEqualTo(expectedOffset));
  }

  private static SuretyClient createClient(LocalCluster cluster, boolean discoverLeaders) {
    return SuretyClient.builder(
            cluster.getClient().getNodeUrls().stream().map(URI::toString).toArray(String[]::new))
        .tokenFile(cluster.getTokenFile())
        .requestTimeout(Duration.ofMinutes(5))
        .discoverLeaders(discoverLeaders)
        .build();
  }
}
