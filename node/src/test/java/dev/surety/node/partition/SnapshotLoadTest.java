package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.LanePriority;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.state.StateObserver;
import dev.surety.node.Replica;
import dev.surety.node.server.SystemClock;
import dev.surety.node.storage.CorruptStateException;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.storage.RocksStore;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.NewerFeatureException;
import io.vertx.core.Vertx;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotLoadTest implements Replica.Observer {
  @AutoClose private final Vertx vertx = Vertx.vertx();
  @AutoClose private final RocksResources resources = new RocksResources(16 << 20);
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void refusesASnapshotOfANewerVersionBeforeItReplacesTheState(@TempDir Path directory) {
    Path snapshot = directory.resolve("snapshot");
    try (var source = new RocksStore(directory.resolve("source"), resources, failures::add)) {
      source.saveSnapshot(snapshot, 17, FeatureVersions.LATEST + 1).join();
    }
    PartitionReplica replica = createReplica(directory);

    assertThatThrownBy(() -> replica.loadSnapshot(snapshot, 17))
        .isInstanceOf(NewerFeatureException.class);

    assertThat(failures).singleElement().isInstanceOf(NewerFeatureException.class);
    assertThat(directory.resolve("state")).doesNotExist();
  }

  /** Releases up to 0.3.0 could save such a snapshot. */
  @Test
  void refusesASnapshotThatLacksItsLastEntries(@TempDir Path directory) {
    Path snapshot = directory.resolve("snapshot");
    try (var source = new RocksStore(directory.resolve("source"), resources, failures::add)) {
      var machine = new StateMachine(source, 1);
      machine.applyBatch(16, CommandBatch.getDefaultInstance(), StateObserver.NONE);
      machine.flushChanges();
      source.saveSnapshot(snapshot, 17, FeatureVersions.LATEST).join();
    }
    PartitionReplica replica = createReplica(directory);

    assertThatThrownBy(() -> replica.loadSnapshot(snapshot, 17))
        .hasMessageContaining("expected applied index 17, actual 16");

    assertThat(failures).singleElement().isInstanceOf(CorruptStateException.class);
    replica.closeState();
  }

  @Test
  void replicasOfOneNodeReplayOneLargeEntryAtATime(@TempDir Path directory) throws Exception {
    var memory = new PartitionMemory(256 << 20);
    memory.setReplicaCount(24);
    PartitionSettings settings = PartitionSettings.DEFAULT.withMemory(memory);
    PartitionReplica first =
        createReplica(Files.createDirectory(directory.resolve("first")), settings);
    PartitionReplica second =
        createReplica(Files.createDirectory(directory.resolve("second")), settings);
    first.openState();
    second.openState();

    List<Boolean> admissions =
        first
            .getThread()
            .submit(
                () ->
                    List.of(
                        first.tryAdmitEntry(15 << 20),
                        second.tryAdmitEntry(15 << 20),
                        second.tryAdmitEntry(1000)))
            .get();

    assertThat(admissions).containsExactly(true, false, true);
    while (!second.getThread().submit(() -> second.tryAdmitEntry(15 << 20)).get()) {
      Thread.sleep(1);
    }
    first.closeState();
    second.closeState();
    assertThat(memory.replayedEntries.getUsed()).isZero();
  }

  private PartitionReplica createReplica(Path directory) {
    return createReplica(directory, PartitionSettings.DEFAULT);
  }

  private PartitionReplica createReplica(Path directory, PartitionSettings settings) {
    var clock = new SystemClock();
    var ports =
        new PartitionPorts(
            "a", new LocalProcess(1, _ -> false), clock, null, null, (_, _) -> {}, null);
    var runtime =
        new PartitionRuntime(
            0,
            vertx.getOrCreateContext(),
            clock,
            settings,
            _ -> ports,
            _ -> {},
            (_, cause) -> failures.add(cause));
    return new PartitionReplica(
        runtime,
        directory.resolve("state"),
        resources,
        settings.memory(),
        null,
        new LanePriority(),
        this);
  }

  @Override
  public void onStatusChange() {}

  @Override
  public void onReplicaFailure(Throwable cause) {
    failures.add(cause);
  }
}
