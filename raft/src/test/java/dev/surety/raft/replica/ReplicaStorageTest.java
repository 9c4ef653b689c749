package dev.surety.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.CorruptLogException;
import dev.surety.raft.DiskOptions;
import dev.surety.raft.consensus.LogPositions;
import dev.surety.raft.proto.DiskCondition;
import dev.surety.raft.proto.SnapshotRequest;
import dev.surety.raft.proto.Voters;
import dev.surety.raft.snapshot.SnapshotStore;
import dev.surety.raft.snapshot.Throttle;
import dev.surety.raft.wal.DurableFiles;
import dev.surety.raft.wal.GroupLog;
import dev.surety.raft.wal.LogRecord;
import dev.surety.raft.wal.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaStorageTest {
  private static final int SEGMENT_BYTES = 1 << 10;

  @TempDir Path directory;
  private Path snapshotDirectory;
  private LogStore store;

  @BeforeEach
  void writeTenEntriesAndASnapshotOfFive() throws IOException {
    snapshotDirectory = directory.resolve("snapshots");
    store = new LogStore(directory, SEGMENT_BYTES);
    getLog().updateState(state -> state.setTerm(1).setCheckedDamageId("none"));
    for (int index = 1; index <= 10; index++) {
      getLog()
          .appendRecords(
              List.of(new LogRecord(LogRecord.Type.DATA, "g", index, 1, ByteBuffer.allocate(8))));
    }
    saveSnapshot(new SnapshotStore(snapshotDirectory), 1, 5);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"files/state", "manifest"})
  void unreadableSnapshotCostsNoEntryOfALogThatHasAll(String name) throws IOException {
    makeUnreadable(snapshotDirectory.resolve("5").resolve(name));

    ReplicaStorage storage = openStorage(true);

    assertThat(storage.readLastPosition().getIndex()).isEqualTo(10);
    assertThat(getCondition()).isEqualTo(DiskCondition.INTACT);
  }

  @Test
  void unreadableSnapshotOfReleasedEntriesChangesNothingUnlessItMayBeDiscarded()
      throws IOException {
    getLog().releaseEntries(5);
    Path file = snapshotDirectory.resolve("5/files/state");
    makeUnreadable(file);

    assertThatThrownBy(() -> openStorage(false))
        .isInstanceOfSatisfying(
            CorruptLogException.class, e -> assertThat(e.isReadFailure()).isTrue());

    Files.delete(file);
    Files.writeString(file, "state");
    assertThat(openStorage(false).readLastPosition().getIndex()).isEqualTo(10);
    assertThat(getCondition()).isEqualTo(DiskCondition.INTACT);
  }

  @Test
  void missingSnapshotOfAnIdleGroupIsDamage() throws IOException {
    saveSnapshot(new SnapshotStore(snapshotDirectory), 1, 10);
    reopenStore(DiskOptions.NONE);
    getLog().releaseEntries(10);
    while (store.tryDeleteFirstSegment()) {}
    reopenStore(DiskOptions.NONE);
    assertThat(openStorage(false).readLastPosition().getIndex()).isEqualTo(10);

    DurableFiles.deleteRecursively(snapshotDirectory);
    openStorage(true);

    assertThat(getCondition()).isEqualTo(DiskCondition.DAMAGED);
  }

  @ParameterizedTest
  @ValueSource(longs = {8, 500})
  void copyIgnoresTheSnapshotOfTheDirectoryThatItOverwrote(long leftoverIndex) throws IOException {
    saveSnapshot(new SnapshotStore(snapshotDirectory), 7, leftoverIndex);
    reopenStore(new DiskOptions(null, true));

    ReplicaStorage storage = openStorage(false);

    assertThat(storage.snapshots().getNewestPosition()).isEqualTo(LogPositions.of(1, 5));
    assertThat(storage.readLastPosition()).isEqualTo(LogPositions.of(1, 10));
  }

  @Test
  void savesASnapshotAfterAFileOfThePreviousOneWasDeleted() throws IOException {
    var snapshots = new SnapshotStore(snapshotDirectory);
    Files.delete(snapshotDirectory.resolve("5/files/state"));

    saveSnapshot(snapshots, 1, 9);

    assertThat(openStorage(false).snapshots().getNewestPosition().getIndex()).isEqualTo(9);
  }

  @Test
  void snapshotHoldsTheLogOnlyWhileAFollowerReadsIt() throws IOException {
    var snapshots = new SnapshotStore(snapshotDirectory);
    snapshots.acquireNewest();
    assertThat(snapshots.takeOldestServedIndex()).isEqualTo(Long.MAX_VALUE);

    snapshots.serveRequest(
        SnapshotRequest.newBuilder().setIndex(5).setFileName("state").build(),
        new Throttle(1 << 20));

    assertThat(snapshots.takeOldestServedIndex()).isEqualTo(5);
    assertThat(snapshots.takeOldestServedIndex()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void compactionKeepsTheUnreadableEntriesOfAClosedReplica() throws IOException {
    DurableFiles.deleteRecursively(snapshotDirectory);
    List<Path> segments = DurableFiles.listDirectory(directory.resolve("wal"));
    reopenStore(DiskOptions.NONE);
    reopenStore(DiskOptions.NONE);
    for (Path segment : segments) {
      Files.write(segment, new byte[0]);
    }

    new LogCompactor(store, Map.of(), directory, 1, SEGMENT_BYTES).runPass();

    assertThat(getLog().getLastIndex()).isEqualTo(10);
  }

  private GroupLog getLog() {
    return store.getGroup("g");
  }

  private DiskCondition getCondition() {
    return store.describeDisk().getCondition(getLog().getState(), true);
  }

  private ReplicaStorage openStorage(boolean mayDiscard) throws IOException {
    return ReplicaStorage.open(store, "g", snapshotDirectory, _ -> mayDiscard);
  }

  private void reopenStore(DiskOptions options) throws IOException {
    store.close();
    store = new LogStore(directory, SEGMENT_BYTES, options);
  }

  private static void saveSnapshot(SnapshotStore snapshots, long term, long index)
      throws IOException {
    Files.writeString(snapshots.beginSave().resolve("state"), "state");
    snapshots.finishSave(LogPositions.of(term, index), Voters.getDefaultInstance());
  }

  /** A directory can be opened, and every read of it fails. */
  private void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createSymbolicLink(file, Files.createDirectories(directory.resolve("empty")));
  }
}
