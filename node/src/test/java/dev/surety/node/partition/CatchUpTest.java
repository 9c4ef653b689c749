package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.port.LanePriority;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.state.StateObserver;
import dev.surety.node.Replica;
import dev.surety.node.server.SystemClock;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import io.vertx.core.Vertx;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No entry can be parsed, so the replica fails if it applies one. */
@Timeout(120)
class CatchUpTest implements Replica.Observer {
  private static final int SNAPSHOT_INDEX = 2;
  private static final int LAST_INDEX = 40;

  /** One append of 1 MiB, whose body is zeros. */
  private static final byte[] ENTRY =
      Arrays.copyOf(ByteString.fromHex("1284804012808040").toByteArray(), 8 + (1 << 20));

  @TempDir private Path directory;
  @AutoClose private final Vertx vertx = Vertx.vertx();
  @AutoClose private final RocksResources resources = new RocksResources(16 << 20);
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<FlushedChanges> changeSets = new ArrayList<>();
  private PartitionRuntime runtime;
  private PartitionReplica replica;

  /** The log lets a follower await its leader only while the backlog is small. */
  private boolean isWaiting;

  private long deliveredIndex = SNAPSHOT_INDEX;

  @BeforeEach
  void createReplica() {
    var clock = new SystemClock();
    var ports =
        new PartitionPorts(
            "a", new LocalProcess(1, _ -> false), clock, null, null, (_, _) -> {}, null);
    var settings = new PartitionSettings(Duration.ofHours(1), Duration.ofHours(1), () -> false);
    runtime =
        new PartitionRuntime(
            0,
            vertx.getOrCreateContext(),
            clock,
            settings,
            _ -> ports,
            _ -> {},
            (_, cause) -> failures.add(cause));
    replica =
        new PartitionReplica(
            runtime,
            directory.resolve("state"),
            resources,
            settings.memory(),
            null,
            new LanePriority(),
            this);
    replica.openState();
    runLeader();
  }

  @AfterEach
  void closeReplica() {
    replica.closeState();
    assertThat(failures).isEmpty();
  }

  @Test
  void aNewReplicaInstallsTheChangesThatArrivedDuringItsDownload() throws Exception {
    changeSets.forEach(changes -> runtime.addChanges(changes).join());
    replica.loadSnapshot(directory.resolve("snapshot"), SNAPSHOT_INDEX);

    deliverUntilCaughtUp();
  }

  @Test
  void aFollowerLeavesEntriesInTheLogUntilLateChangesArrive() throws Exception {
    isWaiting = true;
    fillDeferredEntries();
    assertThat(deliveredIndex).isLessThan(LAST_INDEX);

    changeSets.forEach(changes -> runtime.addChanges(changes).join());

    deliverUntilCaughtUp();
  }

  private void runLeader() {
    try (var source = new RocksStore(directory.resolve("source"), resources, failures::add)) {
      var machine = new StateMachine(source, 1);
      int checksum = StateMachine.computeChecksum(ByteString.copyFrom(ENTRY));
      machine.setFlushListener(
          changes -> changeSets.add(changes.toBuilder().setEntryChecksum(checksum).build()));
      for (int index = SNAPSHOT_INDEX; index <= LAST_INDEX; index += 2) {
        machine.applyBatch(index, CommandBatch.getDefaultInstance(), StateObserver.NONE);
        machine.flushChanges();
        if (index == SNAPSHOT_INDEX) {
          source.saveSnapshot(directory.resolve("snapshot"), index, FeatureVersions.LATEST).join();
        }
      }
    }
  }

  private void fillDeferredEntries() throws Exception {
    replica.loadSnapshot(directory.resolve("snapshot"), SNAPSHOT_INDEX);
    runtime.addChanges(changeSets.getFirst()).join();
    for (int attempt = 0; attempt < LAST_INDEX; attempt++) {
      deliverEntry();
    }
  }

  private void deliverUntilCaughtUp() {
    while (failures.isEmpty() && getAppliedIndex() < LAST_INDEX) {
      deliverEntry();
    }
    assertThat(getAppliedIndex()).isEqualTo(LAST_INDEX);
  }

  private void deliverEntry() {
    runtime
        .callTask(
            _ -> {
              if (deliveredIndex < LAST_INDEX
                  && replica.canAcceptEntries()
                  && !(isWaiting && replica.awaitsLeader())) {
                replica.onCommitted(++deliveredIndex, ByteBuffer.wrap(ENTRY), null);
              }
              return true;
            })
        .join();
  }

  private long getAppliedIndex() {
    return runtime.callTask(partition -> partition.getAppliedIndex()).join();
  }

  @Override
  public void onStatusChange() {}

  @Override
  public void onReplicaFailure(Throwable cause) {
    failures.add(cause);
  }
}
