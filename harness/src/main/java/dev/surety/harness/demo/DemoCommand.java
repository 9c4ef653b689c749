package dev.surety.harness.demo;

import dev.surety.harness.bench.Progress;
import dev.surety.harness.bench.Reports;
import dev.surety.harness.bench.RunDirectory;
import dev.surety.harness.bench.Testbed;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.load.BalsaWorkload;
import dev.surety.harness.load.LoadGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code surety demo}. */
@Command(
    name = "demo",
    showDefaultValues = true,
    description = {
      "Run a real cluster through evictions, a deploy, a node kill and the loss of every disk, then check every promise.",
      "The exit status is 0 only if there is no violation."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final int CONNECTIONS_PER_NODE = 256;
  private static final int MIN_SECONDS = 10;
  private static final int MAX_EVENTS_PER_SECOND = 600;
  private static final int MAX_SECONDS = 86_400;

  /** With the default, the keyless calls that the restore leaves in doubt would wait 10 minutes. */
  private static final Duration MAX_SENDER_PAUSE = Duration.ofSeconds(10);

  @Spec CommandSpec command;

  @Option(names = "--seconds", description = "How long the workload runs.")
  int seconds = 40;

  @Option(names = "--rate", description = "Events per second.")
  int eventsPerSecond = (int) BalsaWorkload.EVENTS_PER_SECOND;

  @Option(names = "--port", description = "The first of 100 ports. Default: a free range.")
  @Nullable Integer port;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Where to create the run's directory.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the run's data and logs.")
  boolean keepData;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the verdict as JSON.")
  @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    if (seconds < MIN_SECONDS || seconds > MAX_SECONDS) {
      throw new IllegalArgumentException(
          "--seconds: expected %d to %d, actual %d".formatted(MIN_SECONDS, MAX_SECONDS, seconds));
    }
    if (eventsPerSecond < 1 || eventsPerSecond > MAX_EVENTS_PER_SECOND) {
      throw new IllegalArgumentException(
          "--rate: expected 1 to %d, which the providers' limits allow, actual %d"
              .formatted(MAX_EVENTS_PER_SECOND, eventsPerSecond));
    }
    Reports.requireWritable(reportFile);
    PrintWriter out = command.commandLine().getOut();
    var progress = new Progress(out);
    Verdict verdict;
    try (var directory = new RunDirectory(parentDirectory, keepData, progress)) {
      verdict = runDemo(directory, progress);
      if (verdict.getViolationCount() == 0) {
        directory.discardLogs();
      }
    }
    Reports.writeReport(reportFile, verdict.toReport());
    boolean passed = verdict.getViolationCount() == 0;
    out.println();
    out.println(verdict.describe());
    out.println(
        passed
            ? "PASS: no event was lost, and each fulfilled effect happened exactly once and in order."
            : "FAIL: a promise was broken.");
    return passed ? 0 : 1;
  }

  private Verdict runDemo(RunDirectory directory, Progress progress) throws IOException {
    PortRange ports = port == null ? PortRange.findFreeRange() : new PortRange(port);
    var cluster = new LocalCluster(ClusterOptions.of(directory.getPath(), ports, null));
    directory.setCluster(cluster);
    for (ManagedProcess worker : cluster.getWorkers()) {
      worker.getSpec().setOption("--idle-timeout", "2s").setOption("--memory-budget", "256KiB");
    }
    progress.printLine("Starting 3 nodes, 2 workers and the mock providers");
    cluster.limitCompilersOnFewCores();
    cluster.getMocks().setMaxSenderPause(MAX_SENDER_PAUSE);
    String archiveUrl = directory.getPath().resolve("archive").toAbsolutePath().toString();
    cluster.start(archiveUrl);
    progress.printLine("Archive: %s", archiveUrl);
    progress.printLine(
        "Console: %s/console (token in %s)", cluster.getNodeUrl(0), cluster.getTokenFile());
    var generator = new LoadGenerator(cluster.getClient(), 1, CONNECTIONS_PER_NODE);
    try (var testbed =
        new Testbed(
            cluster.getClient(),
            cluster.getMocks().getProviders(),
            cluster,
            generator,
            directory.getPath(),
            progress)) {
      new DemoScript(testbed).run(eventsPerSecond, seconds);
      return new DemoDisaster(testbed, generator, archiveUrl).restoreAndCheck();
    }
  }
}
