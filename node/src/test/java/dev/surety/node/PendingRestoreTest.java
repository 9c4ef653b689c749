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

  /** Nothing shows whether the majority or the recovered node is the stray history. */
  @Test
  void refusalByAnIsolatedRecoveryExplainsHowToKeepTheMajority() throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      cluster.stopAll();
      cluster.runScript("mv c original && cp -a original c");
      forceRecovery(cluster, "c");
      cluster.stopAll();
      cluster.runScript("mv c recovered && mv original c");
      cluster.startNodes("a", "b", "c");
      cluster.appendEvents("a", 12);
      cluster.stopNode("c");
      cluster.runScript("rm -r c && mv recovered c");

      cluster.startNode("c");
      cluster.waitUntil("a node is refused", () -> !cluster.failures.isEmpty());
      cluster.stopAll();
      assertThat(cluster.failures)
          .allMatch(failure -> failure.contains("To continue with this history"));
      cluster.failures.clear();

      cluster.runScript("mv c stray");
      cluster.startNode("a", "--restore");
      cluster.startNode("b", "--restore");
      cluster.startNodes("c");
      cluster.checkEvents("a");
    }
  }

  @Test
  void forcedRecoveryThatAStrayNodeHasEndedSucceedsWithoutIt() throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster("a", "b", "c");
      cluster.appendEvents("a", 12);
      cluster.stopAll();
      forceRecovery(cluster, "c");

      cluster.startNode("a", "--force-recovery=a,b");
      verifyRefusal(cluster, "a");
      cluster.stopAll();
      forceRecovery(cluster, "a", "b");

      cluster.checkEvents("a");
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
        .allMatch(
            failure ->
                failure.matches(
                    "(?s).*\\Q" + directory.resolve(id) + "\\E, which (now )?has another.*"));
    cluster.failures.clear();
  }
}
