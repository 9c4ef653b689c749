package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.node.Replica;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.node.RaftNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only replica of one partition, whose state reports errors when a test says so. */
class ReplicaSetTest {
  private static final ClusterMetadata METADATA =
      ClusterMetadata.newBuilder().addPartitions(Placement.newBuilder().addReplicaIds("a")).build();

  private final ClusterView view = new ClusterView("a", _ -> true);
  private RaftNode raft;
  private ReplicaSet replicas;
  private Replica.Observer observer;
  private long appliedIndex = 10;

  @BeforeEach
  void openReplica(@TempDir Path directory) throws IOException {
    raft = RaftNode.open(RaftNodeOptions.of("a", directory, null, Map.of(), "secret"));
    replicas =
        new ReplicaSet(
            "a",
            raft,
            (_, newObserver) -> {
              observer = newObserver;
              return new EmptyReplica();
            },
            () -> {},
            new RebuildCheck("a", view, Set::of),
            (reason, cause) -> {
              throw new AssertionError(reason, cause);
            });
    reconcileReplicas();
  }

  @AfterEach
  void closeReplica() {
    replicas.close();
    raft.close();
  }

  @Test
  void rebuildsFromTheLogAfterEachIndependentError() throws IOException {
    for (String cause : List.of("first file", "second file", "third file")) {
      failAndRebuild(cause);
    }

    assertThat(replicas.getRebuildCount()).isEqualTo(3);
    assertThat(replicas.getLog(0)).isNotNull();
  }

  @Test
  void givesUpIfTheRebuildMeetsTheSameError() throws IOException {
    failAndRebuild("first file");

    assertThatThrownBy(() -> failAndRebuild("first file")).hasMessageContaining("only replica");
  }

  @Test
  void givesUpIfTheRebuildFailsBeforeItHasCaughtUp() throws IOException {
    failAndRebuild("first file");
    appliedIndex--;

    assertThatThrownBy(() -> failAndRebuild("second file")).hasMessageContaining("only replica");
  }

  @Test
  void reportsAReplicaThatIsClosedForItsRebuild() throws IOException {
    observer.onReplicaFailure(new CorruptStateException("first file", null));
    reconcileReplicas();
    assertThat(replicas.findNotReadyReason(METADATA)).contains("partition-0");

    reconcileReplicas();
    assertThat(replicas.findNotReadyReason(METADATA)).isNull();
  }

  private void failAndRebuild(String cause) throws IOException {
    observer.onReplicaFailure(new CorruptStateException(cause, null));
    reconcileReplicas();
    reconcileReplicas();
  }

  private void reconcileReplicas() throws IOException {
    replicas.reconcileReplicas(METADATA, List.of(0), view);
  }

  private final class EmptyReplica implements Replica {
    @Override
    public boolean openState() {
      return false;
    }

    @Override
    public ReplicaStatus.Builder getStatus() {
      return ReplicaStatus.newBuilder().setAppliedIndex(appliedIndex);
    }

    @Override
    public CompletableFuture<Long> saveSnapshot(Path directory, long deliveredIndex) {
      return CompletableFuture.completedFuture(deliveredIndex);
    }

    @Override
    public void verifyState() {}

    @Override
    public void attachLog(ReplicatedLog log) {}

    @Override
    public void closeState() {}

    @Override
    public void removeState(boolean corrupt) {}

    @Override
    public void loadSnapshot(Path directory, long index) {}

    @Override
    public void onFailure(Throwable cause) {}

    @Override
    public void onCommitted(long index, ByteBuffer data, Object attachment) {}

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}
  }
}
