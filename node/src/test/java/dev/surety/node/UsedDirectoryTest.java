package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.RestoreRules;
import dev.surety.protocol.ClusterMetadata;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that is copied over a directory with the traces of a later recovery. */
class UsedDirectoryTest {
  @Test
  void forcedRecoveryGetsAnUnusedCountAndCountsAsOne(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startNodes("a");
      cluster.appendEvents("a", 12);
      cluster.stopAll();
      cluster.runScript("cp -a a copy && rm -r a && cp -a copy a");
      cluster.startNodes("a");
      cluster.stopAll();

      cluster.runScript("rm -r a/raft a/state && cp -a copy/. a");
      cluster.startNode("a", "--force-recovery=a");
      cluster.waitUntilReady();

      ClusterMetadata metadata = cluster.getNode("a").metadata().getMetadata();
      assertThat(metadata.getConfiguration().getRecoveryCount()).isEqualTo(2);
      assertThat(RestoreRules.countForcedRecoveries(metadata)).isOne();
      cluster.checkEvents("a");
    }
  }
}
