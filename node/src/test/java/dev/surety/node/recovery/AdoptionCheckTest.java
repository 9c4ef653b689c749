package dev.surety.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RecoveryProposals;
import dev.surety.node.cluster.ClusterOptions;
import dev.surety.node.cluster.ClusterView;
import dev.surety.node.server.NodeCommand;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.RecordRecovery;
import dev.surety.protocol.SurvivorDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Which forced recoveries node a joins, when it runs with --force-recovery=a,b. */
class AdoptionCheckTest {
  private static final long DISK_ID = 7;
  private static final List<String> SURVIVOR_IDS = List.of("a", "b");

  @TempDir Path directory;
  private final ClusterView view = new ClusterView("a", _ -> true);
  private RecoveryMarker marker;
  private AdoptionCheck check;
  private ClusterMetadata created;

  @BeforeEach
  void startSurvivor() throws IOException {
    ClusterOptions options =
        CommandLine.populateCommand(
                new NodeCommand(),
                "--id=a",
                "--peers=a=127.0.0.1:1,b=127.0.0.1:2",
                "--force-recovery=a,b",
                "--data=" + directory.resolve("a"),
                "--token-file=" + Files.writeString(directory.resolve("token"), "test-token"))
            .createOptions()
            .cluster();
    marker = new RecoveryMarker(directory.resolve("recovery"), true);
    check =
        new AdoptionCheck(
            options, directory.resolve("metadata"), marker, view, id -> id == DISK_ID, _ -> true);
    var cluster = CreateCluster.newBuilder().addMembers(Member.newBuilder().setId("a"));
    created =
        MetadataRules.applyCommand(
                ClusterMetadata.getDefaultInstance(),
                MetadataCommand.newBuilder().setCreateCluster(cluster).build())
            .getMetadata();
    recordStatus("a", 0);
  }

  @Test
  void refusesAMissedRecoveryBeforeAnyPeerHasSentItsStatus() {
    assertRefused(created, recover(created, Map.of("b", 1L), true));
    assertRefused(created, recover(created, Map.of("b", 1L), false));
  }

  @Test
  void refusesARecoveryWithAnotherDiskOfThisNode() {
    recordStatus("b", 0);

    assertRefused(created, recover(created, Map.of("a", DISK_ID + 1, "b", 1L), true));
  }

  @Test
  void refusesItsOwnRecoveryAfterAMissedOne() {
    ClusterMetadata missed = recover(created, Map.of("b", 1L), true);

    assertRefused(created, recover(missed, Map.of("a", DISK_ID, "b", 1L), true));
  }

  @Test
  void survivorJoinsNoSecondRecoveryWithoutItInTheSameProcess() throws IOException {
    recordStatus("b", 0);
    ClusterMetadata first = recover(created, Map.of("a", DISK_ID, "b", 1L), false);
    check.checkAdoption(created, first);
    marker.recordFinish();

    assertRefused(first, recover(first, Map.of("b", 1L), true));
    assertRefused(first, recover(first, Map.of("b", 1L), false));
  }

  @Test
  void resumesAnAdoptedRecoveryOnlyWithItsSurvivors() throws IOException {
    ClusterMetadata recovered = recover(created, Map.of("a", DISK_ID, "b", 1L), true);
    check.checkAdoption(created, recovered);

    var restarted = new RecoveryMarker(directory.resolve("recovery"), true);
    restarted.loadStartCount(recovered, SURVIVOR_IDS, 0);
    assertThat(restarted.getStartCount()).isZero();
    restarted.loadStartCount(recovered, List.of("a"), 0);
    assertThat(restarted.getStartCount()).isEqualTo(1);
    assertThatThrownBy(() -> new RecoveryMarker(directory.resolve("recovery"), false))
        .hasMessageContaining("interrupted");
  }

  private void recordStatus(String id, int fromCount) {
    view.recordStatus(
        NodeStatus.newBuilder().setNodeId(id).setRecoveringFromCount(fromCount).build());
  }

  private void assertRefused(ClusterMetadata own, ClusterMetadata next) {
    assertThatThrownBy(() -> check.checkAdoption(own, next))
        .hasMessageContaining("forced recovery without");
  }

  /** Without {@code listed}, the recovery is that of a release without recovery ids. */
  private static ClusterMetadata recover(
      ClusterMetadata state, Map<String, Long> diskIds, boolean listed) {
    RecordRecovery.Builder recovery =
        RecordRecovery.newBuilder()
            .setRecoveryCount(state.getConfiguration().getRecoveryCount() + 1);
    diskIds.forEach(
        (id, diskId) ->
            recovery
                .addSurvivorIds(id)
                .putSurvivorDisks(id, SurvivorDisk.newBuilder().setDiskId(diskId).build()));
    MetadataCommand.Builder command = MetadataCommand.newBuilder().setRecordRecovery(recovery);
    if (listed) {
      RecoveryProposals.completeCommand(command, state, state, state::getVersion, /* nowMs= */ 1);
    }
    return MetadataRules.applyCommand(state, command.build()).getMetadata();
  }
}
