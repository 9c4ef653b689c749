package dev.surety.harness.demo;

import dev.surety.harness.bench.Progress;
import dev.surety.harness.bench.Testbed;
import dev.surety.harness.check.CheckOptions;
import dev.surety.harness.check.Checker;
import dev.surety.harness.check.Findings;
import dev.surety.harness.check.SendLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.load.AppendHistory;
import dev.surety.harness.load.LoadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The demo's last fault: every disk is lost with calls in flight. Follows docs/guides/archive.md.
 */
record DemoDisaster(Testbed testbed, LoadGenerator generator, String archiveUrl) {
  private static final long SHORTEST_TTL_MS = 5_000;

  Verdict restoreAndCheck() throws IOException {
    LocalCluster cluster = testbed.getCluster();
    Progress progress = testbed.getProgress();
    progress.printLine("Disaster: SIGKILL every node, and delete every data directory");
    // No obligation can meet a TTL that is running when every node is lost.
    long outageStartMs = System.currentTimeMillis() - SHORTEST_TTL_MS;
    CheckOptions options =
        CheckOptions.DEFAULT
            .withShortTtl(Duration.ofMillis(SHORTEST_TTL_MS))
            .withExpiryScope((_, _, recordedAtMs) -> recordedAtMs < outageStartMs);
    ManagedProcess.killAll(cluster.getNodes());
    generator.close();
    var findings = new Findings();
    generator.getRuns().forEach(run -> run.reportRejections(findings));
    Path sendLogFile = cluster.getOptions().directory().resolve("sent-events.log");
    try (var sendLog = new SendLog(sendLogFile)) {
      var appends = new AppendHistory(sendLog, findings);
      appends.addRuns(generator.getRuns());
      restoreCluster(cluster, appends, progress);
      appends.flushAppends();
      progress.printLine("Waiting for the last outcomes, then checking every promise");
      Verdict verdict =
          Checker.check(cluster.getClient(), sendLog, testbed.getProviders(), options, findings);
      testbed.requireHealthy();
      return verdict;
    }
  }

  private void restoreCluster(LocalCluster cluster, AppendHistory appends, Progress progress)
      throws IOException {
    ClusterClient client = cluster.getClient();
    progress.printLine("Restore: start 3 empty nodes with --restore-from");
    cluster.startRestore(archiveUrl);
    cluster.waitUntilReady();
    appends.findLostEvents(client::getJson, cluster.getArchiveEndTime(), Long.MAX_VALUE);
    testbed.getProviders().readLog(0, appends::checkProviderEntry);
    progress.printLine(
        "  The archive lacked the last %,d acknowledged appends", appends.getLostEventCount());
    progress.printLine("Repeat the recent appends, confirm the restore, and resume the providers");
    appends.repeatAppends(client);
    cluster.declareArchiveComplete();
    cluster.confirmDeploys();
    testbed.waitForProcessors(/* maxBehindHostCount= */ 0);
    cluster.resumeProviders();
  }
}
