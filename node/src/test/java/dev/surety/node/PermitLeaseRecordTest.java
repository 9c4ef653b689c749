package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PermitLeaseRecordTest {
  @Test
  void restartedNodeKeepsItsRecordUntilThePreviousLeaseHasEnded(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestCluster(directory)) {
      long startNs = System.nanoTime();
      cluster.startCluster("a");
      assertThat(getMember(cluster).getPermitLeaseMs()).isEqualTo(400);
      Member extended = getMember(cluster).toBuilder().setPermitLeaseMs(8000).build();
      MetadataCommand command = MetadataCommand.newBuilder().setAnnounceMember(extended).build();
      assertThat(cluster.getNode("a").metadata().submitCommand(command).join().hasMetadata())
          .isTrue();
      cluster.stopNode("a");
      long stopNs = System.nanoTime();
      // From an age of 10 s, the first process may have reduced the record itself.
      assumeThat(Duration.ofNanos(stopNs - startNs)).isLessThan(Duration.ofSeconds(10));

      cluster.startNode("a");
      cluster.waitUntil(
          "permit_lease_ms is 400", () -> getMember(cluster).getPermitLeaseMs() == 400);

      assertThat(Duration.ofNanos(System.nanoTime() - stopNs)).isGreaterThan(Duration.ofSeconds(8));
    }
  }

  private static Member getMember(TestCluster cluster) {
    return cluster.getNode("a").metadata().getMetadata().getMembers(0);
  }
}
