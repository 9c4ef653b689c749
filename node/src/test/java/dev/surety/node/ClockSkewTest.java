package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockSkewTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Exceeds the longest round trip of a status exchange. */
  private static final long TOLERANCE_MS = 3_000;

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;
  private int streamCount;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory);
    cluster.wallOffsetsMs.put("a", 3 * DAY_MS);
    cluster.startCluster("a", "b", "c");
  }

  @Test
  void ignoresOneWrongClockAlsoWithAnotherNodeDown() {
    assertEventDates(0);
    stepFirstClock();
    cluster.stopNode("c");
    stepFirstClock();
  }

  @Test
  void followsAStepOfAllClocksAndItsCorrection() {
    for (long offsetMs : new long[] {DAY_MS, 0}) {
      List<String> ids = List.of("a", "b", "c");
      ids.forEach(id -> cluster.wallOffsetsMs.put(id, offsetMs));
      for (String id : ids) {
        cluster.waitUntil(
            id + " follows the step",
            () ->
                Math.abs(
                        cluster.getNode(id).clock().getWallMs()
                            - System.currentTimeMillis()
                            - offsetMs)
                    < TOLERANCE_MS);
      }
      assertEventDates(offsetMs);
    }
  }

  private void stepFirstClock() {
    for (long offsetMs : new long[] {-30_000, 30_000, -DAY_MS / 8, DAY_MS / 8, -3 * DAY_MS}) {
      cluster.wallOffsetsMs.put("a", offsetMs);
      assertEventDates(0);
      cluster.waitUntil(
          "a reports an offset of " + offsetMs,
          () -> {
            NodeStatus status = cluster.getNode("a").status().getLocalStatus();
            return status.getClockOutlier()
                && Math.abs(status.getClockOffsetMs() - offsetMs) < TOLERANCE_MS;
          });
      assertEventDates(0);
    }
  }

  private void assertEventDates(long expectedOffsetMs) {
    for (int index = 0; index < 4 * TestCluster.PARTITION_COUNT; index++) {
      PartitionRequest.Builder request =
          PartitionRequest.newBuilder().setStream("s" + streamCount++);
      Event event = Event.newBuilder().setId("e").setType("t").build();
      long startMs = System.currentTimeMillis();
      cluster.runRequest("a", request.setAppend(AppendRequest.newBuilder().addEvents(event)));
      request.setRead(ReadRequest.newBuilder().setLimit(1));
      long dateMs = cluster.runRequest("a", request).getRead().getRecords(0).getTimeMs();

      assertThat(dateMs - expectedOffsetMs)
          .isBetween(startMs - TOLERANCE_MS, System.currentTimeMillis() + TOLERANCE_MS);
    }
  }
}
