package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.check.MergedProviders.PagedLog;
import dev.surety.harness.check.Verdict;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.load.LoadGenerator;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code surety bench scale}. It listens on no port and starts no process. */
@Command(
    name = "scale",
    showDefaultValues = true,
    sortOptions = false,
    description = {
      "Run one of several load generators against an existing, otherwise idle cluster.",
      "Start each with the same options except --index, then run `bench scale-merge`."
    })
final class ScaleCommand implements Callable<Integer> {
  private static final Duration MOCK_TIMEOUT = Duration.ofSeconds(5);

  @Spec CommandSpec command;

  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "Every node, by the URL that it advertises.")
  List<URI> nodeUrls;

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's token.")
  Path tokenFile;

  @Option(names = "--ca-file", paramLabel = "FILE", description = "The authority of https nodes.")
  @Nullable Path caFile;

  @Option(
      names = "--mocks",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "Every `surety mock-providers` that the cluster calls.")
  List<URI> mockUrls;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "TIME",
      description = "When all generators start, such as 2027-01-31T09:30:00Z.")
  Instant startAt;

  @Option(names = "--generators", paramLabel = "COUNT", description = "Generator count.")
  int generatorCount = 1;

  @Option(names = "--index", paramLabel = "INDEX", description = "This generator's index, from 0.")
  int generatorIndex;

  @Option(
      names = "--rates",
      split = ",",
      defaultValue = "max",
      paramLabel = "RATE",
      description =
          "The cluster's rate in each hold: max, events/s, or a percentage of the last max.")
  List<String> rateTexts;

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "Length of each hold.")
  int holdSeconds = 180;

  @Option(names = "--streams", paramLabel = "COUNT", description = "Streams of all generators.")
  int streamCount = 6_000_000;

  @Option(
      names = "--connections",
      paramLabel = "COUNT",
      description = "Limit on connections to a node, from all generators.")
  int connectionsPerNode = 3072;

  @Option(names = "--data", paramLabel = "DIR", description = "Where the checker keeps its files.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description = "Write this generator's report to this file.")
  Path reportFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateOptions();
    List<HoldRate> rates = HoldRate.parseRates(rateTexts);
    ClusterClient client =
        BenchRunner.createClient(nodeUrls, BenchRunner.readToken(tokenFile), caFile);
    List<PagedLog> mockLogs = new ArrayList<>();
    for (URI mockUrl : mockUrls.stream().distinct().toList()) {
      var mocks = new MockProviders(mockUrl);
      mocks.waitUntilReady(MOCK_TIMEOUT);
      mockLogs.add(mocks::readLogPage);
    }
    ScalePart.Run run = describeRun(client.getJson("/v1/cluster"));
    var progress = new Progress(command.commandLine().getOut());
    int threadCount = new CoreLayout(null, null).getLoadThreadCount();
    try (var directory = new RunDirectory(parentDirectory, false, progress);
        var outcomes = new OutcomeCounter(client);
        var load =
            new LoadGenerator(
                client, threadCount, Math.ceilDiv(connectionsPerNode, generatorCount))) {
      var generator = new ScaleGenerator(run, client, load, outcomes, progress);
      Waits.sleep(getStartDelay());
      List<ScaleHold> holds = generator.runHolds(rates);
      Verdict verdict = generator.checkPromises(mockLogs, directory.getPath());
      progress.printLine("%s", verdict.describe());
      new ScalePart(
              run, generatorIndex, holds.stream().map(ScaleHold::computeFigures).toList(), verdict)
          .writeFile(reportFile);
      return verdict.getViolationCount() == 0 ? 0 : 1;
    }
  }

  private void validateOptions() {
    BenchCommand.rejectParentArguments(command);
    BenchOptions.requirePositive("--generators", generatorCount);
    BenchOptions.requirePositive("--seconds", holdSeconds);
    BenchOptions.requirePositive("--streams", streamCount);
    BenchOptions.requirePositive("--connections", connectionsPerNode);
    if (generatorIndex < 0 || generatorIndex >= generatorCount) {
      throw new IllegalArgumentException(
          "--index: expected 0 to %d, actual %d".formatted(generatorCount - 1, generatorIndex));
    }
    Reports.requireWritable(reportFile);
  }

  private Duration getStartDelay() {
    Instant now = Instant.now();
    if (startAt.isBefore(now)) {
      throw new IllegalArgumentException(
          "--start-at: expected a time after %s, actual %s".formatted(now, startAt));
    }
    return Duration.between(now, startAt);
  }

  private ScalePart.Run describeRun(JsonNode clusterStatus) {
    return new ScalePart.Run(
        clusterStatus.path("cluster_id").asText(),
        startAt.toString(),
        clusterStatus.path("nodes").size(),
        generatorCount,
        streamCount,
        holdSeconds,
        rateTexts);
  }
}
