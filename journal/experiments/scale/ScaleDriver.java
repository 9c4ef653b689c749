package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.load.*;
import dev.surety.harness.provider.*;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.io.IOException;
import java.net.URI;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.function.Consumer;

/**
 * One of several load generators of a cluster whose nodes each call a mock provider on their own
 * machine, on port 9001. Arguments: URLS TOKEN_FILE STREAM_COUNT STEP... A step is RATExSECONDS, or
 * "check" for the checker. A rate above the capacity saturates the cluster until all is sent.
 */
public final class ScaleDriver {
  private static final int WINDOW_MS = 5000;

  public static void main(String[] args) throws Exception {
    List<URI> urls = Arrays.stream(args[0].split(",")).map(URI::create).toList();
    var client = new ClusterClient(urls, Files.readString(Path.of(args[1])).strip());
    var generator = new LoadGenerator(client, 4, Integer.getInteger("connections", 1024));
    var seeds = new SplittableRandom();
    String prefix = HexFormat.of().toHexDigits(seeds.nextInt());
    StreamSet streams = StreamSet.createUniform(prefix + "-project", Integer.parseInt(args[2]));
    Thread.ofPlatform().daemon().start(() -> printOutcomeRates(client));
    for (String step : List.of(args).subList(3, args.length)) {
      if (step.equals("check")) {
        checkPromises(client, generator, prefix);
        continue;
      }
      String[] parts = step.split("x");
      int rate = Integer.parseInt(parts[0]);
      waitForWindow();
      System.out.printf("%n%tT start %s%n", System.currentTimeMillis(), step);
      Workload workload = RelayWorkload.createSampled(seeds.nextLong(), streams, "instant", 1);
      LoadRun run = generator.startRun(workload, rate, Duration.ofSeconds(Long.parseLong(parts[1])));
      run.waitForCompletion(Duration.ofMinutes(20));
      printAppendLatencies(run, rate * WINDOW_MS / 1000);
    }
    System.out.println("END");
    System.exit(0);
  }

  private static void waitForWindow() throws InterruptedException {
    Thread.sleep(WINDOW_MS - System.currentTimeMillis() % WINDOW_MS);
  }

  /** Prints the cluster's recorded outcomes a second, and its open obligations. */
  private static void printOutcomeRates(ClusterClient client) {
    long previousCount = 0;
    long previousMs = 0;
    while (true) {
      try {
        waitForWindow();
        for (JsonNode provider : client.getJson("/v1/providers").path("providers")) {
          if (provider.path("name").asText().equals("instant")) {
            long count = provider.path("fulfilled_count").asLong();
            long nowMs = System.currentTimeMillis();
            if (count != previousCount && previousMs > 0) {
              long rate = (count - previousCount) * 1000 / (nowMs - previousMs);
              System.out.printf("%1$tM:%1$tS %2$d(%3$s) ", nowMs, rate, provider.path("open_count"));
            }
            previousCount = count;
            previousMs = nowMs;
          }
        }
      } catch (InterruptedException | RuntimeException e) {
        System.out.println(e);
      }
    }
  }

  private static void printAppendLatencies(LoadRun run, int windowSize) {
    var line = new StringBuilder("\nappend p50/p99 ms:");
    for (int first = 0; first < run.getSentCount(); first += windowSize) {
      int firstIndex = first;
      long[] micros = new long[Math.min(windowSize, run.getSentCount() - first)];
      Arrays.setAll(micros, index ->
          run.getAcknowledgedMicros(firstIndex + index) - run.getScheduledMicros(firstIndex + index));
      Arrays.sort(micros);
      line.append(" " + micros[micros.length / 2] / 1000 + "/" + micros[micros.length * 99 / 100] / 1000);
    }
    System.out.printf("%s acknowledged %d of %d, refusals %s%n",
        line, run.getAcknowledgedCount(), run.getSentCount(), run.getRefusalCounts());
  }

  private static void checkPromises(ClusterClient client, LoadGenerator generator, String prefix)
      throws IOException {
    generator.close();
    var sendLog = new SendLog(Files.createTempDirectory("scale").resolve("sent-events.bin"));
    generator.getRuns().forEach(run -> run.writeTo(sendLog));
    CheckOptions options =
        CheckOptions.DEFAULT.withStreamPrefix(prefix).withSettleTimeout(Duration.ofMinutes(10));
    var providers = new MergedProviders(client.getNodeUrls(), prefix);
    Verdict verdict = Checker.check(client::getJson, sendLog, providers, options, new Findings());
    System.out.println(verdict.describe() + " " + verdict.counts());
  }

  /** Merges the mocks' logs by time, as those of one provider with one table of keys. */
  private record MergedProviders(List<URI> nodeUrls, String prefix) implements Checker.Providers {
    @Override
    public Map<String, Double> getLimits() {
      return Map.of();
    }

    @Override
    public void readLog(Consumer<ProviderLogEntry> consumer) throws IOException {
      List<ProviderLogEntry> entries = new ArrayList<>();
      for (URI url : nodeUrls) {
        new MockProviders(URI.create("http://" + url.getHost() + ":9001")).readLog(0, entry -> {
          if (entry.effect().stream().startsWith(prefix)) {
            entries.add(entry);
          }
        });
      }
      entries.sort(Comparator.comparingLong(ProviderLogEntry::timeMicros));
      Set<String> appliedKeys = new HashSet<>();
      int repeatCount = 0;
      for (ProviderLogEntry entry : entries) {
        boolean repeated = entry.isEffect() && !appliedKeys.add(entry.effect().key());
        repeatCount += repeated ? 1 : 0;
        consumer.accept(repeated
            ? new ProviderLogEntry(entry.timeMicros(), entry.provider(), entry.call(), Result.RECEIVED, entry.effect())
            : entry);
      }
      System.out.println("keys repeated at another mock: " + repeatCount);
    }
  }
}
