package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.ConnectedBuild;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.WorkerHello;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The configuration lists the latest builds, for the partitions that have missed their workers. */
class BuildRecordTest {
  private record IdleWorker(long buildId) implements WorkerLink {
    @Override
    public WorkerHello getHello() {
      return WorkerHello.newBuilder()
          .setWorkerId("worker")
          .setStartedAtMs(buildId)
          .putBuildIds("idle", buildId)
          .addProcessors(
              ProcessorDefinition.newBuilder()
                  .setId("idle")
                  .setStartPosition(StartPosition.START_POSITION_EARLIEST)
                  .addEventTypes("test"))
          .build();
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {}
  }

  @TempDir Path directory;

  @Test
  void recordsTheLatestBuildsInOrderAlthoughTheirWorkersHaveLeft() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startNode("a");
      cluster.waitUntilReady();
      NodeContext node = cluster.getNode("a");
      for (long buildId = 0; buildId <= 10; buildId++) {
        var worker = new IdleWorker(buildId);
        node.workers().registerProcessors(worker.getHello().getProcessorsList()).join();
        node.workers().addWorker(worker);
        node.workers().removeWorker(worker);
      }

      cluster.waitUntil("build 10 is recorded", () -> listBuildIds(node).contains(10L));

      assertThat(listBuildIds(node)).containsExactly(3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
      assertThat(node.metadata().getMetadata().getConfiguration().getBuildsList())
          .allMatch(build -> build.getStartedAtMs() == build.getBuildId());
    }
  }

  private static List<Long> listBuildIds(NodeContext node) {
    return node.metadata().getMetadata().getConfiguration().getBuildsList().stream()
        .map(ConnectedBuild::getBuildId)
        .toList();
  }
}
