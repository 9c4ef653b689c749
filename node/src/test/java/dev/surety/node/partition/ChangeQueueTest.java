package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.node.storage.SpoolFile;
import dev.surety.protocol.FlushedChanges;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeQueueTest {
  @TempDir private Path directory;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<FlushedChanges> offered = new ArrayList<>();
  private long minFreeBytes;
  private int fileCount;
  private final ChangeQueue queue = new ChangeQueue(tasks::add, this::createFile, offered::add);

  @Test
  void offersEveryChangeSetInOrderAsTheReplicaAdvances() {
    List<FlushedChanges> sent = addChangeSets(1, 6);
    advanceTo(0);
    assertThat(offered).isEqualTo(sent.subList(0, 2));
    assertThat(directory).isEmptyDirectory();

    IntStream.rangeClosed(1, 6).forEach(this::advanceTo);

    assertThat(offered).isEqualTo(sent);
  }

  @Test
  void needsNoFileForAReplicaThatKeepsUp() {
    for (int index = 1; index < 10; index++) {
      addChangeSets(index, index);
      advanceTo(index - 1);
    }

    assertThat(offered).hasSize(9);
    assertThat(fileCount).isZero();
  }

  @Test
  void offersTheChangesAfterASnapshotAgain() {
    List<FlushedChanges> sent = addChangeSets(1, 6);
    advanceTo(0);
    offered.clear();

    queue.repeatOffers();
    advanceTo(1);

    assertThat(offered).containsSubsequence(sent.get(1), sent.get(2)).doesNotContain(sent.get(3));
  }

  @Test
  void offersOnlyTheIndexesOfChangesThatTheDiskHasNoSpaceFor() {
    minFreeBytes = Long.MAX_VALUE;
    List<FlushedChanges> sent = addChangeSets(1, 3);

    IntStream.rangeClosed(0, 2).forEach(this::advanceTo);

    assertThat(offered)
        .containsExactly(sent.get(0), sent.get(1), sent.get(2).toBuilder().clearChanges().build());
  }

  @Test
  void dropsTheChangesOfALogWithHigherIndexes() {
    addChangeSets(100, 105);
    List<FlushedChanges> sent = addChangeSets(1, 1);

    advanceTo(0);

    assertThat(offered).isEqualTo(sent);
  }

  @Test
  void offersTheFirstMessageOfALeaderToAReplicaThatHasReachedIt() {
    FlushedChanges first = FlushedChanges.newBuilder().setAppliedIndex(7).build();
    var _ = queue.addChanges(first, 0);

    advanceTo(7);

    assertThat(offered).containsExactly(first);
  }

  @Test
  void dropsEverythingForAReplicaThatDoesNotAdvance() {
    addChangeSets(1, 6);
    var _ =
        queue.addChanges(
            FlushedChanges.newBuilder().setAppliedIndex(7).build(), ChangeQueue.EXPIRY_NS);

    queue.offerNextChanges(0, ChangeQueue.EXPIRY_NS + 1);
    advanceTo(0);

    assertThat(offered).isEmpty();
  }

  private SpoolFile createFile() {
    fileCount++;
    return new SpoolFile(directory.resolve("spool"), tasks::add, minFreeBytes);
  }

  private List<FlushedChanges> addChangeSets(int firstIndex, int lastIndex) {
    List<FlushedChanges> sent = new ArrayList<>();
    for (int index = firstIndex; index <= lastIndex; index++) {
      byte[] bytes = new byte[600_000 + index];
      new SplittableRandom(index).nextBytes(bytes);
      sent.add(
          FlushedChanges.newBuilder()
              .setBaseIndex(index - 1)
              .setAppliedIndex(index)
              .setChanges(ByteString.copyFrom(bytes))
              .build());
      var _ = queue.addChanges(sent.getLast(), 0);
    }
    return sent;
  }

  private void advanceTo(int appliedIndex) {
    queue.offerNextChanges(appliedIndex, 0);
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
      queue.offerNextChanges(appliedIndex, 0);
    }
  }
}
