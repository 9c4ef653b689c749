package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.wal.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copies of data directories start as a restore, and which add no doubt. */
class RestoreTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "tar cf copy.tar a, rm -r a && tar xf copy.tar",
    "tar cf copy.tar a, tar xf copy.tar",
    "cp -a a copy, cp -a copy/. a",
    "cp -a a copy && ln -f a/raft/marker copy/raft, rm -r a && mv copy a",
    "cp -a a copy, rm -r a copy/raft/marker && mv copy a"
  })
  void detectsACopyOfASingleNodeWithoutAWitness(String backupScript, String restoreScript)
      throws Exception {
    cluster.startNodes("a");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript(backupScript);
    cluster.startNodes("a");
    assertThat(getRecoveryCount("a")).isZero();
    // Otherwise the segments that the copy leaves in place would complete its log.
    Path segment = listSegments().getLast();
    cluster.waitUntil(
        segment + " is deleted",
        () -> {
          cluster.appendEvents("a", 1);
          return !Files.exists(segment);
        });
    cluster.stopAll();

    cluster.runScript(restoreScript + " && rm -r witnesses");
    cluster.startNodes("a");
    assertThat(getRecoveryCount("a")).isEqualTo(1);
  }

  @Test
  void takesNoRenameOrChangeOfModeForARestoreUnlessTheOperatorSaysSo() throws Exception {
    cluster.startNodes("a");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("mv a moved && mkdir a && mv moved/* a && chmod -R g+w a && rm -r witnesses");
    cluster.startNodes("a");
    assertThat(getRecoveryCount("a")).isZero();

    cluster.stopAll();
    cluster.startNode("a", "--restore");
    cluster.waitUntilReady();
    cluster.stopAll();
    cluster.startNodes("a");
    assertThat(getRecoveryCount("a")).isEqualTo(1);
    cluster.checkEvents("a");
  }

  @Test
  void restoresOnlyIfMostDirectoriesAreCopiesAtOnce() throws Exception {
    cluster.startCluster("a", "b", "c");
    for (String id : List.of("a", "b")) {
      cluster.appendEvents("c", 12);
      cluster.stopNode(id);
      replaceWithCopy(id);
      cluster.startNodes(id);
      assertThat(getRecoveryCount(id)).isZero();
    }

    // In this order, a leaves seals with b, whose own directory is then a copy too.
    for (String id : List.of("c", "a", "b")) {
      cluster.stopNode(id);
    }
    replaceWithCopy("a");
    replaceWithCopy("b");
    cluster.startNodes("a", "b", "c");
    assertThat(getRecoveryCount("c")).isEqualTo(1);
    cluster.checkEvents("a");
  }

  @Test
  void restoresFromCopiesOfAllNodesAndThenRefusesAnOriginal() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    cluster.startNodes("a", "b", "c");
    assertThat(getRecoveryCount("a")).isZero();
    cluster.appendEvents("a", 24);
    cluster.stopAll();

    cluster.runScript("mkdir original && mv a b c original && mv copy/* . && rm -r witnesses");
    forgetLaterEvents.run();
    cluster.startNodes("a", "b", "c");
    assertThat(getRecoveryCount("a")).isEqualTo(1);
    cluster.appendEvents("b", 12);

    cluster.stopNode("c");
    cluster.runScript("rm -r c && mv original/c . && rm -r witnesses");
    cluster.startNode("c");
    cluster.waitUntil("the original fails", () -> !cluster.failures.isEmpty());
    cluster.stopNode("c");
    assertThat(cluster.failures).allMatch(failure -> failure.contains("restore without the data"));
    cluster.failures.clear();
    cluster.checkEvents("a");
  }

  /** Each node's groups report other disks, so the count used to depend on which one was first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fiveNodesCountOneRestoreOnce(boolean isOneCopyLost) throws Exception {
    String[] ids = {"a", "b", "c", "d", "e"};
    cluster.startCluster(ids);
    cluster.appendEvents("a", 12);
    for (int count = 1; count <= 3; count++) {
      cluster.stopAll();
      for (String id : ids) {
        replaceWithCopy(id);
      }
      if (isOneCopyLost) {
        cluster.runScript("rm -r e");
      }

      cluster.startNodes(ids);
      cluster.checkEvents("a");

      assertThat(getRecoveryCount("a")).isEqualTo(count);
    }
  }

  private List<Path> listSegments() throws IOException {
    return DurableFiles.listDirectory(directory.resolve("a/raft/wal")).stream()
        .filter(file -> file.toString().endsWith(".wal"))
        .toList();
  }

  private int getRecoveryCount(String id) {
    return cluster.getNode(id).metadata().getMetadata().getConfiguration().getRecoveryCount();
  }

  private void replaceWithCopy(String id) throws Exception {
    cluster.runScript("cp -a %1$s new && rm -r %1$s && mv new %1$s".formatted(id));
  }
}
