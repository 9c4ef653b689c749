package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.node.Replica;
import dev.surety.node.server.SystemClock;
import dev.surety.node.storage.StorageFiles;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.NewerFeatureException;
import dev.surety.raft.ReplicatedLog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes of the lease record, over a log that commits only when the test says so. */
class MetadataReplicaTest implements Replica.Observer {
  private record Entry(ByteBuffer data, Object attachment) {}

  private final List<Entry> uncommittedEntries = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private MetadataCopy copy;
  private MetadataReplica replica;
  private long commitIndex;

  @BeforeEach
  void startLeader(@TempDir Path directory) throws IOException {
    copy =
        new MetadataCopy(
            "a", directory.resolve("metadata"), (_, _) -> {}, (_, cause) -> failures.add(cause));
    replica = new MetadataReplica(copy, new SystemClock(), this);
    replica.attachLog(createLog());
    replica.onLeaderStart(1);
    var cluster =
        CreateCluster.newBuilder().addMembers(createMember("a")).addMembers(createMember("b"));
    proposeCommand(MetadataCommand.newBuilder().setCreateCluster(cluster));
    commitEntries();
  }

  @AfterEach
  void closeCopy() {
    copy.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void delayedReductionCommitsBeforeALaterIncrease() {
    replica.recordLease(1, 8000);
    commitEntries();
    replica.recordLease(1, 400);
    CompletableFuture<Boolean> increase = replica.recordLease(1, 8000);
    assertThat(increase).isNotDone();

    assertThat(commitEntries()).extracting(Member::getPermitLeaseMs).containsExactly(8000, 8000);
    assertThat(increase).isCompletedWithValue(true);
  }

  @Test
  void reductionOfAnEarlierTermIsNeitherRetriedNorAccepted() {
    CompletableFuture<Boolean> reduction = replica.recordLease(1, 400);
    replica.onLeaderStop();
    uncommittedEntries.clear();
    replica.onLeaderStart(3);
    replica.recordLease(3, 8000);

    assertThat(reduction).isCompletedWithValue(false);
    assertThat(replica.recordLease(1, 400)).isCompletedWithValue(false);
    assertThat(commitEntries()).extracting(Member::getPermitLeaseMs).containsExactly(8000, 8000);
  }

  @Test
  void staleAnnouncementsKeepAnUncommittedIncrease() {
    replica.recordLease(1, 8000);
    List.of("a", "b", "c").forEach(id -> announceMember(createMember(id)));

    assertThat(commitEntries())
        .extracting(Member::getPermitLeaseMs)
        .containsExactly(8000, 8000, 8000);
  }

  @Test
  void leaseWriteKeepsAnUncommittedAddressAndVersion() {
    Member.Builder moved = createMember("a").setPeerAddress("moved:1");
    Member.Builder upgraded = createMember("b").setFeatureVersion(2);
    announceMember(moved);
    announceMember(upgraded);
    replica.recordLease(1, 8000);

    assertThat(commitEntries())
        .containsExactly(
            moved.setPermitLeaseMs(8000).build(), upgraded.setPermitLeaseMs(8000).build());
  }

  @Test
  void leaseWriteDoesNotRepeatALostAnnouncement() {
    announceMember(createMember("c"));
    replica.onLeaderStop();
    uncommittedEntries.clear();
    replica.onLeaderStart(3);
    replica.recordLease(3, 8000);

    assertThat(commitEntries()).extracting(Member::getId).containsExactly("a", "b");
  }

  @Test
  void adoptsNoNewerMetadataFromAPeerOrASnapshot(@TempDir Path snapshot) throws IOException {
    ClusterMetadata before = copy.getNewest();
    ClusterMetadata.Builder newer = before.toBuilder().setVersion(before.getVersion() + 1);
    newer.getConfigurationBuilder().setFeatureVersion(FeatureVersions.LATEST + 1);
    StorageFiles.writeMessage(
        snapshot.resolve("metadata"), MetadataResponse.newBuilder().setMetadata(newer).build());

    assertThat(copy.offerPeerMetadata(newer.build())).isCompletedExceptionally();
    assertThatThrownBy(() -> replica.loadSnapshot(snapshot, 9))
        .isInstanceOf(NewerFeatureException.class);

    assertThat(copy.getNewest()).isEqualTo(before);
    assertThat(replica.getStatus().getAppliedIndex()).isEqualTo(commitIndex);
    assertThat(failures).hasSize(2).hasOnlyElementsOfType(NewerFeatureException.class);
    failures.clear();
  }

  @Test
  void appliesAFileOnAnotherThreadThanTheLogs() {
    var file = ApplyConfigurationFile.newBuilder();
    file.addProvidersBuilder().setName("p");
    CompletableFuture<Thread> applyingThread =
        replica
            .proposeCommand(MetadataCommand.newBuilder().setApplyConfigurationFile(file).build())
            .thenApply(_ -> Thread.currentThread());

    commitEntries();

    while (!replica.canAcceptEntries()) {
      Thread.onSpinWait();
    }
    assertThat(applyingThread.getNow(null)).isNotNull().isNotSameAs(Thread.currentThread());
    assertThat(copy.getNewest().getConfiguration().getProvidersCount()).isOne();
  }

  @Override
  public void onStatusChange() {}

  @Override
  public void onReplicaFailure(Throwable cause) {
    failures.add(cause);
  }

  private static Member.Builder createMember(String id) {
    return Member.newBuilder().setId(id).setPermitLeaseMs(400);
  }

  private ReplicatedLog createLog() {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) -> {
              assertThat(method.getName()).isEqualTo("propose");
              uncommittedEntries.add(
                  new Entry(ByteBuffer.wrap((byte[]) arguments[1]), arguments[2]));
              return null;
            });
  }

  private void announceMember(Member.Builder member) {
    proposeCommand(MetadataCommand.newBuilder().setAnnounceMember(member));
  }

  private void proposeCommand(MetadataCommand.Builder command) {
    replica.proposeCommand(command.build());
  }

  /** Returns the members after the commit. */
  private List<Member> commitEntries() {
    for (Entry entry : uncommittedEntries) {
      replica.onCommitted(++commitIndex, entry.data(), entry.attachment());
    }
    uncommittedEntries.clear();
    return copy.getNewest().getMembersList();
  }
}
