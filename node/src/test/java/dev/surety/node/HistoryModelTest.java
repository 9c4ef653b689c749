package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.AdminClient;
import dev.surety.client.SuretyClient;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes a real node through a random sequence of an operator's procedures. A restore from the
 * archive must report a loss exactly if the model has one, and must otherwise have every event and
 * erasure. The system properties {@code firstSeed} and {@code seedCount} select the sequences.
 */
class HistoryModelTest {
  private enum Step {
    ERASE,
    DISABLE_OR_ENABLE,
    TAKE_OR_RESTORE_BACKUP,
    RESTORE,
    RESTORE_UNTIL,
    CONFIRM
  }

  private static final int STEP_COUNT = 14;
  private static final List<String> STREAMS = List.of("a", "b", "c", "d", "e", "f");
  private static final int ERASED = -1;

  @TempDir Path directory;
  private final List<TestCluster> clusters = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private TestCluster cluster;
  private String url;

  /** The event count of each stream, or {@link #ERASED}. */
  private Map<String, Integer> expectedCounts;

  private Map<String, Integer> backupCounts;
  private boolean isEnabled;
  private boolean awaitsConfirmation;
  private boolean hasUnconfirmedLoss;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 3));
  }

  @AfterEach
  void closeClusters() {
    clusters.forEach(TestCluster::stopAll);
    clusters.forEach(TestCluster::close);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoreIsExactUnlessItReportsALoss(long seed) throws Exception {
    var random = new Random(new Random(seed).nextLong());
    url = directory.resolve("archive").toString();
    addCluster();
    startNode();
    enableArchive();
    expectedCounts = readCounts();
    for (int index = 0; index < STEP_COUNT; index++) {
      String stream = STREAMS.get(random.nextInt(STREAMS.size()));
      appendEvent(stream, "event-" + index);
      steps.add(Step.values()[random.nextInt(Step.values().length)]);
      runStep(steps.getLast(), stream);
      assertThat(readCounts()).as("after %s", steps).isEqualTo(expectedCounts);
    }
    restoreArchive(false);
  }

  private void runStep(Step step, String stream) throws Exception {
    switch (step) {
      case ERASE -> eraseStream(stream);
      case DISABLE_OR_ENABLE -> {
        if (isEnabled) {
          disableArchive();
        } else {
          enableArchive();
        }
      }
      case TAKE_OR_RESTORE_BACKUP -> {
        if (backupCounts == null) {
          takeBackup();
        } else {
          restoreBackup();
        }
      }
      case RESTORE, RESTORE_UNTIL -> restoreArchive(step == Step.RESTORE_UNTIL);
      case CONFIRM -> confirmRestore();
    }
  }

  private void appendEvent(String stream, String id) {
    if (expectedCounts.get(stream) != ERASED) {
      var append = AppendRequest.newBuilder().addEvents(Event.newBuilder().setId(id).setType("t"));
      cluster.runRequest("a", PartitionRequest.newBuilder().setStream(stream).setAppend(append));
      expectedCounts.merge(stream, 1, Integer::sum);
    }
  }

  private void eraseStream(String stream) {
    if (expectedCounts.get(stream) != ERASED) {
      confirmRestore();
      var erase = EraseRequest.newBuilder().setOperator("root").setForce(true);
      cluster.runRequest("a", PartitionRequest.newBuilder().setStream(stream).setErase(erase));
      expectedCounts.put(stream, ERASED);
    }
  }

  private void enableArchive() {
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
  }

  private void disableArchive() {
    callAdmin(AdminClient::disableArchive);
    cluster.waitUntil("the archive is marked", () -> getMetadata().getUnmarkedArchivesCount() == 0);
    isEnabled = false;
  }

  private void takeBackup() throws Exception {
    cluster.stopAll();
    cluster.runScript("cp -a a copy");
    backupCounts = new TreeMap<>(expectedCounts);
    startNode();
  }

  /** The operator keeps the streams that the backup has revived. */
  private void restoreBackup() throws Exception {
    cluster.stopAll();
    cluster.runScript("rm -r a && mv copy a");
    startNode("--restore");
    enableArchive();
    expectedCounts = backupCounts;
    backupCounts = null;
    awaitsConfirmation = false;
    hasUnconfirmedLoss = false;
  }

  /** A restore that is not confirmed before the next one is abandoned. */
  private void restoreArchive(boolean hasTime) throws IOException {
    cluster.stopAll();
    TestCluster old = cluster;
    boolean wasEnabled = isEnabled;
    addCluster();
    if (hasTime) {
      startNode("--restore-from=" + url, "--restore-until=" + Instant.now());
    } else {
      startNode("--restore-from=" + url);
    }
    waitUntilActive();
    backupCounts = null;
    awaitsConfirmation = true;
    hasUnconfirmedLoss |= hasTime || !wasEnabled;
    assertThat(!getMetadata().getArchiveRestore().getLossReason().isEmpty())
        .as("a loss after %s", steps)
        .isEqualTo(hasUnconfirmedLoss);
    if (wasEnabled) {
      assertThat(readCounts()).as("after %s", steps).isEqualTo(expectedCounts);
      old.startNode("a");
      old.waitUntil("the old node is fenced", () -> !old.failures.isEmpty());
      old.stopAll();
      assertThat(old.failures).allMatch(failure -> failure.contains("fenced"));
      old.failures.clear();
    } else {
      expectedCounts = readCounts();
    }
  }

  private void confirmRestore() {
    if (awaitsConfirmation) {
      callAdmin(
          hasUnconfirmedLoss
              ? AdminClient::confirmHistoryLost
              : AdminClient::confirmArchiveComplete);
      long version = getMetadata().getConfiguration().getVersion();
      cluster.waitUntil(
          "the partitions know it",
          () ->
              cluster.getNode("a").status().getLocalStatus().getReplicasList().stream()
                  .allMatch(replica -> replica.getConfigurationVersion() >= version));
    }
    awaitsConfirmation = false;
    hasUnconfirmedLoss = false;
  }

  private Map<String, Integer> readCounts() {
    Map<String, Integer> counts = new TreeMap<>();
    for (String stream : STREAMS) {
      PartitionRequest read =
          PartitionRequest.newBuilder()
              .setStream(stream)
              .setRead(ReadRequest.newBuilder().setLimit(100))
              .build();
      cluster.waitUntil(
          "the stream is read",
          () -> {
            PartitionResponse response = cluster.getNode("a").router().routeRequest(read).join();
            boolean isErased = response.getError().getCode() == ErrorCode.ERROR_CODE_ERASED;
            counts.put(stream, isErased ? ERASED : response.getRead().getRecordsCount());
            return isErased || response.hasRead();
          });
    }
    return counts;
  }

  private void addCluster() throws IOException {
    cluster =
        new TestCluster(Files.createDirectories(directory.resolve("cluster-" + clusters.size())));
    clusters.add(cluster);
  }

  private void startNode(String... options) throws IOException {
    cluster.startNode("a", options);
    cluster.waitUntilReady();
  }

  private void waitUntilActive() {
    cluster.waitUntil(
        "the archive is active", () -> getMetadata().getArchive().getExactFromMs() > 0);
    isEnabled = true;
  }

  private ClusterMetadata getMetadata() {
    return cluster.getNode("a").metadata().getMetadata();
  }

  private void callAdmin(Function<AdminClient, JsonNode> call) {
    try (SuretyClient client =
        SuretyClient.builder("http://127.0.0.1:" + cluster.apiPorts.get("a"))
            .token("test-token")
            .build()) {
      var _ = call.apply(client.getAdmin());
    }
  }
}
