package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restored nodes whose restore is not recorded yet, and so has no time. */
class PendingRestoreTest {
  @TempDir Path directory;

  @Test
  void oneDirectoryOfALaterRestoreDoesNotEndARestoredNode() throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      cluster.stopAll();
      cluster.runScript("mkdir first second && mv a b c first && cp -a first/* .");
      cluster.startNodes("a", "b", "c");
      cluster.appendEvents("a", 12);
      cluster.stopAll();
      cluster.runScript("mv a b c second && cp -a first/* .");
      cluster.startNodes("a", "b", "c");
      cluster.stopAll();
      cluster.runScript("rm -r a b && cp -a second/a second/b .");

      cluster.startNode("c");
      cluster.startNode("a");
      cluster.waitUntil(
          "a waits for b",
          () ->
              String.valueOf(cluster.getNode("a").status().getNotReadyReason())
                  .contains("The restore waits for node 'b'"));
      cluster.startNode("b");

      verifyRefusal(cluster, "c");
      cluster.runScript("rm -r c");
      cluster.startNodes("c");
      cluster.checkEvents("a");
    }
  }

  @Test
  void copyOfAnEarlierRecoveryIsRefusedBesideARunningCluster() throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      cluster.stopAll();
      forceRecovery(cluster, "c");
      cluster.stopAll();
      cluster.runScript("mv c original && cp -a original c");
      forceRecovery(cluster, "a", "b");

      cluster.startNode("c");

      verifyRefusal(cluster, "c");
    }
  }

  private static void forceRecovery(TestCluster cluster, String... survivorIds) throws IOException {
    for (String id : survivorIds) {
      cluster.startNode(id, "--force-recovery=" + String.join(",", survivorIds));
    }
    cluster.waitUntilReady();
  }

  private void verifyRefusal(TestCluster cluster, String id) {
    cluster.waitUntil("a node is refused", () -> !cluster.failures.isEmpty());
    cluster.stopNode(id);
    assertThat(cluster.failures)
        .allMatch(failure -> failure.contains(directory.resolve(id) + ", which has another"));
    cluster.failures.clear();
  }
}
