package dev.surety.raft;

import static dev.surety.raft.TestCluster.VOTER_IDS;
import static dev.surety.raft.TestCluster.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crashes, disk faults and transfers under load, with a log so small that compaction is constant.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomFaultTest {
  private static final int FAULT_COUNT = 25;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("raft.seedCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedEntryIsLost(long seed, @TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.policy = TestCluster.SMALL_LOG;
      cluster.startNodes("a", "b", "c");
      var isLoadRunning = new AtomicBoolean(true);
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                while (isLoadRunning.get()) {
                  cluster.commitEntries(3, 300);
                  LockSupport.parkNanos(2_000_000);
                }
              },
              task -> new Thread(task).start());
      try {
        var random = new Random(seed);
        for (int i = 0; i < FAULT_COUNT; i++) {
          injectFault(cluster, random);
          Thread.sleep(random.nextInt(600));
        }
      } finally {
        isLoadRunning.set(false);
      }
      load.join();
      cluster.verifyReplicas("a", "b", "c");
    }
  }

  private static void injectFault(TestCluster cluster, Random random) throws Exception {
    String nodeId = VOTER_IDS.get(random.nextInt(3));
    int kind = random.nextInt(6);
    if (kind == 0) {
      cluster.moveLeadership(nodeId);
      return;
    }
    boolean isDiskFault = kind <= 2;
    if (isDiskFault) {
      // The promise covers one faulty disk at a time.
      waitUntil(
          "every replica has caught up",
          () -> VOTER_IDS.stream().allMatch(id -> cluster.getQuarantineReason(id).isEmpty()));
    }
    String[] crashedIds =
        random.nextInt(3) == 0 ? VOTER_IDS.toArray(String[]::new) : new String[] {nodeId};
    for (String crashedId : crashedIds) {
      cluster.crashNode(crashedId);
    }
    String copy = "copy-" + nodeId;
    if (kind == 1 || (kind == 2 && !Files.exists(cluster.getDirectory(copy)))) {
      cluster.wipeDisk(nodeId);
    } else if (kind == 2) {
      cluster.copyDisk(copy, nodeId);
    } else {
      cluster.copyDisk(nodeId, copy);
    }
    Thread.sleep(random.nextInt(400));
    cluster.startNodes(crashedIds);
  }
}
