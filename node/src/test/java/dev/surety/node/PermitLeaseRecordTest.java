package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.ProviderDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PermitLeaseRecordTest {
  @Test
  void recordSurvivesARestartUntilAnIssuerHasWaitedForIt(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestCluster(directory)) {
      // Without a provider there is no issuer, so nothing reduces the record.
      cluster.startCluster("a", "b", "c");
      waitUntilLeases(cluster, List.of(400, 400, 400));
      Member.Builder extended = getMembers(cluster).getFirst().toBuilder().setPermitLeaseMs(2000);
      commitCommand(cluster, MetadataCommand.newBuilder().setAnnounceMember(extended));
      cluster.stopNode("a");
      cluster.startNode("a");
      cluster.waitUntilReady();
      assertThat(getMembers(cluster).getFirst().getPermitLeaseMs()).isEqualTo(2000);
      cluster.stopNode("a");

      long startNs = System.nanoTime();
      var file =
          ApplyConfigurationFile.newBuilder()
              .addProviders(ProviderDefinition.newBuilder().setName("p"));
      commitCommand(cluster, MetadataCommand.newBuilder().setApplyConfigurationFile(file));
      waitUntilLeases(cluster, List.of(400, 400, 400));

      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofMillis(2100));
    }
  }

  private static void commitCommand(TestCluster cluster, MetadataCommand.Builder command) {
    cluster.waitUntil(
        command.getCommandCase() + " commits",
        () -> cluster.getNode("b").metadata().submitCommand(command.build()).join().hasMetadata());
  }

  private static void waitUntilLeases(TestCluster cluster, List<Integer> expectedMs) {
    cluster.waitUntil(
        "permit_lease_ms is " + expectedMs,
        () ->
            getMembers(cluster).stream().map(Member::getPermitLeaseMs).toList().equals(expectedMs));
  }

  private static List<Member> getMembers(TestCluster cluster) {
    return cluster.getNode("b").metadata().getMetadata().getMembersList();
  }
}
