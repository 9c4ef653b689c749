package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import dev.surety.harness.cluster.ClusterOptions;
import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.ManagedProcess;
import dev.surety.harness.cluster.PortRange;
import dev.surety.harness.cluster.Waits;
import dev.surety.harness.provider.Behavior;
import dev.surety.harness.provider.MockProviders;
import dev.surety.harness.provider.StandardMocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Effects stay exactly once through the loss of every disk. Work is identified by its payload. */
@Timeout(600)
class ArchiveRestoreIT {
  private static final long SEED = Long.parseLong(System.getenv().getOrDefault("SURETY_SEED", "1"));
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int STREAM_COUNT_PER_PROVIDER = 10;
  private static final Duration APPEND_INTERVAL = Duration.ofMillis(250);
  private static final List<String> PROVIDERS =
      List.of(
          StandardMocks.PAYMENTS,
          StandardMocks.SANDBOXES,
          StandardMocks.CHAT,
          StandardMocks.CHAT_NO_DEADLINE,
          StandardMocks.REVIEWS);

  /** Appends events with the ids 0, 1, 2 and so on, each of which requests one effect. */
  private static final class Producer {
    final String provider;
    final String stream;
    int sentCount;

    Producer(String provider, int index) {
      this.provider = provider;
      stream = provider + "-" + index;
    }

    /** A sandbox takes about 2 s, and its lane's next one waits for it. */
    Duration getInterval() {
      return APPEND_INTERVAL.multipliedBy(provider.equals(StandardMocks.SANDBOXES) ? 4 : 1);
    }

    void appendEvent(ClusterClient client, int id) {
      sentCount = Math.max(sentCount, id + 1);
      String event =
          """
          {"id":"%d","type":"effect.requested",
           "data":{"effects":[{"provider":"%s","target":"customer","payload":{}}]}}
          """
              .formatted(id, provider);
      client.sendJson("POST", "/v1/streams/" + stream + "/events", event.getBytes(UTF_8));
    }
  }

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<Producer> producers = new ArrayList<>();
  private final List<LocalCluster> clusters = new ArrayList<>();
  private final List<Thread> producerThreads = new ArrayList<>();
  private volatile boolean isLoading;
  private MockProviders mocks;
  private String url;

  @AfterEach
  void stopClusters() throws InterruptedException {
    stopLoad();
    clusters.reversed().forEach(LocalCluster::close);
  }

  @Test
  void repeatsNoEffectAfterTheLossOfEveryDiskOrBesideAnOldCluster() throws Exception {
    LocalCluster first = startFirstCluster();
    startLoad(first);
    waitForRandomTime();
    ManagedProcess.killAll(first.getNodes());
    for (int index = 0; index < 3; index++) {
      Directories.deleteRecursively(first.getDataDirectory(index));
    }
    stopLoad();
    first.getNodes().forEach(node -> node.getSpec().setOption("--restore-from", url));
    first.getNodes().forEach(ManagedProcess::start);
    first.waitUntilReady();
    assertThat(Files.readString(first.getNodes().getFirst().getLogFile())).contains("end_time");
    assertThat(LocalCommands.runCommand(first, "archive", "status")).contains("RESTORED UNTIL");
    continueWork(first);

    startLoad(first);
    waitForRandomTime();
    LocalCluster second = startRestoredCluster();
    for (ManagedProcess node : first.getNodes()) {
      assertThat(node.waitForExit(TIMEOUT)).as("%s has exited", node.getName()).isTrue();
      assertThat(Files.readString(node.getLogFile())).contains("the archive is fenced");
    }
    stopLoad();
    continueWork(second);

    checkEffects(second);
    assertThat(LocalCommands.runCommand(second, "archive", "verify")).contains("be exact");
    JsonNode status = second.getClient().getJson("/v1/cluster");
    assertThat(status.required("recovery_count").asInt()).isEqualTo(2);
    assertThat(status.path("lossy_recovery_count").asInt()).isZero();
  }

  private LocalCluster startFirstCluster() throws Exception {
    url = directory.resolve("archive").toString();
    LocalCluster cluster = addCluster(3, null);
    cluster.getMocks().setConfigurationEditor(ArchiveRestoreIT::shortenSenderPauses);
    cluster.start();
    mocks = cluster.getMocks().getProviders();
    for (String provider : PROVIDERS) {
      mocks.updateBehavior(
          provider,
          it -> it.withAmbiguity(0.02, Behavior.Ending.AMBIGUOUS).withDeclinedShare(0.05));
      for (int index = 0; index < STREAM_COUNT_PER_PROVIDER; index++) {
        producers.add(new Producer(provider, index));
      }
    }
    LocalCommands.runCommand(cluster, "archive", "enable", url);
    cluster.enableArchive(url);
    return cluster;
  }

  private LocalCluster startRestoredCluster() throws IOException {
    Path providers = directory.resolve("providers.yaml");
    Files.writeString(providers, shortenSenderPauses(mocks.getConfigurationYaml()));
    LocalCluster cluster = addCluster(2, providers);
    cluster.getNodes().forEach(node -> node.getSpec().setOption("--restore-from", url));
    cluster.start();
    return cluster;
  }

  private LocalCluster addCluster(int nodeCount, @Nullable Path providers) {
    Path data = directory.resolve("cluster-" + clusters.size());
    clusters.add(
        new LocalCluster(
            new ClusterOptions(data, PortRange.findFreeRange(), nodeCount, 1, providers, null)));
    return clusters.getLast();
  }

  /** A doubt without a valid key waits that long for the lost senders. */
  private static String shortenSenderPauses(String yaml) {
    return yaml.replaceAll("( +)url: .*/effects", "$0\n$1max_sender_pause: 10s");
  }

  private void waitForRandomTime() {
    Waits.sleep(Duration.ofMillis(random.nextLong(2_000, 5_000)));
  }

  /** Follows the disaster procedure, and has every producer repeat all of its appends. */
  private void continueWork(LocalCluster cluster) throws Exception {
    LocalCommands.runCommand(cluster, "recovery", "confirm", "--archive-complete");
    for (String provider : PROVIDERS) {
      LocalCommands.runCommand(cluster, "providers", "resume", provider);
    }
    producers.parallelStream()
        .forEach(
            producer -> {
              for (int id = 0; id < producer.sentCount; id++) {
                producer.appendEvent(cluster.getClient(), id);
              }
            });
  }

  /** A producer stops at its first failure, as the cluster has been lost. */
  private void startLoad(LocalCluster cluster) {
    isLoading = true;
    for (Producer producer : producers) {
      producerThreads.add(
          Thread.startVirtualThread(
              () -> {
                try {
                  while (isLoading) {
                    producer.appendEvent(cluster.getClient(), producer.sentCount);
                    Waits.sleep(producer.getInterval());
                  }
                } catch (ClusterException _) {
                  // The append is repeated after the restore.
                }
              }));
    }
  }

  private void stopLoad() throws InterruptedException {
    isLoading = false;
    producerThreads.forEach(Thread::interrupt);
    for (Thread thread : producerThreads) {
      thread.join();
    }
    producerThreads.clear();
  }

  private void checkEffects(LocalCluster cluster) throws IOException {
    Map<Producer, List<JsonNode>> outcomes = new HashMap<>();
    for (Producer producer : producers) {
      Waits.waitUntil(TIMEOUT, () -> listSettled(cluster, producer).size() >= producer.sentCount);
      outcomes.put(producer, listSettled(cluster, producer));
      assertThat(outcomes.get(producer).size())
          .as(() -> cluster.getClient().getJson("/v1/obligations?limit=5").toString())
          .isEqualTo(producer.sentCount);
    }
    Waits.sleep(MockProviders.MAX_EFFECT_DELAY);
    Map<String, List<Integer>> appliedIds = new HashMap<>();
    mocks.readLog(
        0,
        entry -> {
          if (entry.isEffect()) {
            appliedIds
                .computeIfAbsent(entry.effect().stream(), _ -> new ArrayList<>())
                .add(Integer.parseInt(entry.effect().eventId()));
          }
        });
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    outcomes.forEach(
        (producer, settled) -> {
          List<Integer> applied = appliedIds.getOrDefault(producer.stream, List.of());
          assertThat(applied).as(producer.stream).isNotEmpty().doesNotHaveDuplicates().isSorted();
          for (int id = 0; id < settled.size(); id++) {
            JsonNode obligation = settled.get(id);
            String outcome = obligation.required("outcome").asText();
            assertThat(obligation.path("reason").asText()).isNotEqualTo("outcome_unknown");
            assertThat(applied.contains(id))
                .as("event %d had an effect: %s", id, obligation)
                .isEqualTo(outcome.equals("fulfilled"));
            outcomeCounts.merge(producer.provider + " " + outcome, 1, Integer::sum);
          }
        });
    System.out.println("Outcomes for seed " + SEED + ": " + outcomeCounts);
  }

  /** Returns the stream's settled obligations in the order of their events. */
  private static List<JsonNode> listSettled(LocalCluster cluster, Producer producer) {
    return cluster
        .getClient()
        .getJson("/v1/streams/" + producer.stream + "/obligations?state=all&limit=1000")
        .required("obligations")
        .valueStream()
        .filter(obligation -> obligation.hasNonNull("outcome"))
        .toList();
  }
}
