package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.ArchiveWriter;
import dev.surety.archive.Upload;
import dev.surety.archive.proto.Batch;
import dev.surety.archive.proto.Entry;
import dev.surety.archive.proto.History;
import dev.surety.client.AdminClient;
import dev.surety.client.SuretyClient;
import dev.surety.core.apply.ConfigurationApplier;
import dev.surety.core.metadata.ArchiveRules;
import dev.surety.core.metadata.Groups;
import dev.surety.node.archive.ArchiveStatus;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes archive to a directory, and are restored from it. */
class ArchiveRestoreTest {
  private static final String PROVIDERS =
      """
      providers:
        payments:
          connector: http
          success: {statuses: [200]}
          url: http://127.0.0.1:1/effects
          contract: {request_lifetime: 1s}
      """;

  @TempDir Path directory;
  private final List<TestCluster> clusters = new ArrayList<>();
  private TestCluster cluster;
  private String url;

  @BeforeEach
  void createCluster() throws IOException {
    url = directory.resolve("archive").toString();
    Files.writeString(directory.resolve("providers.yaml"), PROVIDERS);
    cluster = addCluster();
  }

  @AfterEach
  void closeClusters() {
    clusters.forEach(TestCluster::stopAll);
    clusters.forEach(TestCluster::close);
  }

  @ParameterizedTest
  @CsvSource({"a b c,a b c", "a b c,a", "a,a b c d e"})
  void restoresEveryEventAndTokenTwiceOnAnyNumberOfNodes(String oldIds, String newIds)
      throws Exception {
    startArchived(oldIds.split(" ", -1));
    callAdmin(admin -> admin.createToken("reader", List.of("read"), null, null));
    for (int round = 1; round <= 2; round++) {
      appendArchivedEvents();
      cluster.stopAll();
      restoreCluster(newIds.split(" ", -1));

      cluster.checkEvents("a");
      assertThat(getMetadata().getTokensList()).singleElement().matches(it -> !it.getUnconfirmed());
      assertThat(getMetadata().getConfiguration().getRecoveryCount()).isEqualTo(round);
      assertThat(getMetadata().getConfiguration().getUnprovedStartCount()).isZero();
      assertThat(callAdmin(AdminClient::getArchive).at("/restore/paused_providers"))
          .hasSize(round - 1);
      assertThatThrownBy(() -> callAdmin(admin -> admin.setProviderPaused("payments", null, false)))
          .hasMessageContaining("surety recovery confirm");
      callAdmin(AdminClient::confirmArchiveComplete);
      callAdmin(admin -> admin.setProviderPaused("payments", null, false));
      assertThat(getMetadata().getConfiguration().getLossyRecoveryCount()).isZero();
      assertThatThrownBy(() -> callAdmin(AdminClient::confirmHistoryLost))
          .hasMessageContaining("already declared complete");
      callAdmin(admin -> admin.setProviderPaused("payments", null, true));
    }
    waitUntilActive();
    assertThat(callAdmin(AdminClient::verifyArchive).hasNonNull("loss_reason")).isFalse();
  }

  /** The restored cluster's metadata group has an index offset, which each new leader must use. */
  @Test
  void continuesTheArchiveThroughRestartsAndReplacedDisksOfARestoredCluster() throws Exception {
    String[] ids = {"a", "b", "c"};
    startArchived("a");
    cluster.stopAll();
    restoreCluster(ids);
    callAdmin(AdminClient::confirmArchiveComplete);
    cluster.waitUntil("the partitions have started", () -> getMetadata().getPartitionsStarted());
    for (boolean losesDisk : List.of(false, true)) {
      for (String id : ids) {
        cluster.stopNode(id);
        cluster.appendEvents(id.equals("a") ? "b" : "a", 24);
        if (losesDisk) {
          cluster.runScript("rm -r " + id);
        }
        startNodes(new String[] {id}, "--restore-from=" + url);
        callAdmin(admin -> admin.createToken(id + losesDisk, List.of("read"), null, null));
      }
    }
    appendArchivedEvents();
    cluster.stopAll();
    restoreCluster("a");

    cluster.checkEvents("a");
    assertThat(getMetadata().getTokensCount()).isEqualTo(6);
    callAdmin(AdminClient::confirmArchiveComplete);
  }

  @Test
  void fencesAnOldClusterThatKeepsRunningAndRefusesItsRestart() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    TestCluster old = cluster;
    restoreCluster("a");

    takeFailure(old, "fenced");
    assertThatThrownBy(() -> old.startNode("a")).hasMessageContaining("fenced");
    cluster.checkEvents("a");
  }

  @Test
  void acknowledgesNoAppendBeforeItLearnsOfAFence() throws Exception {
    startArchived("a");
    cluster.stopAll();
    TestCluster old = cluster;
    restoreCluster("a");

    old.startNode("a");
    PartitionRequest append =
        PartitionRequest.newBuilder()
            .setStream("late")
            .setAppend(
                AppendRequest.newBuilder().addEvents(Event.newBuilder().setId("1").setType("t")))
            .build();
    PartitionResponse response = old.getNode("a").router().routeRequest(append).join();

    takeFailure(old, "fenced");
    assertThat(response.hasAppend()).isFalse();
  }

  @Test
  void startsAgainAfterALaterProcessOfTheNodeHasFencedIt() throws Exception {
    startArchived("a");
    try (Archive archive = Archive.openArchive(url)) {
      History history = Objects.requireNonNull(archive.findNewestHistory());
      archive.fenceEarlierRuns(history, archive.joinHistory(history, "a"));
    }
    takeFailure(cluster, "fenced");

    startNodes(new String[] {"a"});
    appendArchivedEvents();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritsTheLossOfAnEarlierRestoreUntilItIsConfirmed(boolean isConfirmed) throws Exception {
    startArchived("a");
    cluster.stopAll();
    restoreCluster(new String[] {"a"}, "--restore-until=" + Instant.now());
    waitUntilActive();
    if (isConfirmed) {
      callAdmin(AdminClient::confirmHistoryLost);
    }
    cluster.stopAll();

    restoreCluster("a");

    assertThat(getMetadata().getArchiveRestore().getLossReason().isEmpty()).isEqualTo(isConfirmed);
    assertThat(getMetadata().getConfiguration().getLossyRecoveryCount())
        .isEqualTo(isConfirmed ? 1 : 2);
  }

  /** The first upload after an outage has only the oldest entries of the backlog. */
  @Test
  void datesACutByItsLastEntryAndNotByItsUpload() throws Exception {
    startArchived("a");
    int featureVersion = getMetadata().getConfiguration().getFeatureVersion();
    cluster.stopAll();
    Instant entryTime = Instant.ofEpochMilli(System.currentTimeMillis() - 100_000);
    try (Archive archive = Archive.openArchive(url)) {
      addForeignEntry(
          archive,
          CommandBatch.newBuilder()
              .setFeatureVersion(featureVersion)
              .setTimeMs(entryTime.toEpochMilli()));
    }

    restoreCluster("a");

    assertThat(listEndTimes()).contains(entryTime);
  }

  @Test
  void restoresATestCopyWithoutChangingTheArchive() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    cluster.stopAll();
    List<Path> files = listArchiveFiles();
    restoreCluster(new String[] {"a"}, "--test-copy");
    callAdmin(AdminClient::confirmArchiveComplete);
    cluster.appendEvents("a", 12);

    cluster.checkEvents("a");
    assertThat(getMetadata().getConfiguration().getArchive().getTestCopy()).isTrue();
    assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url, null)))
        .hasMessageContaining("test copy");
    assertThat(listArchiveFiles()).isEqualTo(files);
  }

  @Test
  void losesHistoryInARestoreToAnEarlierTime() throws Exception {
    startArchived("a");
    callAdmin(admin -> admin.createToken("reader", List.of("read"), null, null));
    appendArchivedEvents();
    Instant until = Instant.now();
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    appendArchivedEvents();
    forgetLaterEvents.run();
    cluster.stopAll();
    restoreCluster(new String[] {"a"}, "--restore-until=" + until);

    cluster.checkEvents("a");
    assertThat(getMetadata().getConfiguration().getLossyRecoveryCount()).isOne();
    assertThat(getMetadata().getTokens(0).getUnconfirmed()).isTrue();
    assertThatThrownBy(() -> callAdmin(AdminClient::confirmArchiveComplete))
        .hasMessageContaining("--history-lost");
    assertThat(callAdmin(AdminClient::confirmHistoryLost).path("awaits_confirmation").asBoolean())
        .isFalse();
  }

  /** The manual advises this, so that the next loss of every disk restores to the end. */
  @Test
  void restartsWithoutTheTimeOfItsRestore() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    cluster.stopAll();
    restoreCluster(new String[] {"a"}, "--restore-until=" + Instant.now());
    cluster.stopAll();
    startNodes(new String[] {"a"}, "--restore-from=" + url);

    appendArchivedEvents();
    assertThat(cluster.failures).isEmpty();
  }

  @Test
  void continuesARestoreThatIsInterruptedAtEachStep() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    cluster.stopAll();
    replaceCluster("a");
    List<BooleanSupplier> steps =
        List.of(
            () -> cluster.getNode("a").metadata().getLeaderTerm() > 0,
            () -> getMetadata().getVersion() > 0,
            () -> cluster.getNode("a").status().getLocalStatus().getJoined());
    for (BooleanSupplier step : steps) {
      cluster.startNode("a", "--restore-from=" + url);
      cluster.waitUntil("the restore has reached the step", step);
      cluster.stopAll();
    }
    startNodes(new String[] {"a"}, "--restore-from=" + url);

    cluster.checkEvents("a");
    assertThat(getMetadata().getArchive().getHistoryNumber()).isEqualTo(2);
  }

  /** Later times would hide that the archive was disabled, and which appends it lacks. */
  @Test
  void reportsTheEndTimesOfAnEarlierRestoreUntilItIsConfirmed() throws Exception {
    startArchived("a");
    cluster.stopAll();
    Instant firstEnd = Instant.now();
    for (int round = 1; round <= 3; round++) {
      restoreCluster("a");
      waitUntilActive();
      assertThat(listEndTimes()).isNotEmpty().allMatch(firstEnd::isAfter);
      if (round == 3) {
        callAdmin(AdminClient::confirmArchiveComplete);
      }
      cluster.stopAll();
    }
    restoreCluster("a");

    assertThat(listEndTimes()).isNotEmpty().allMatch(firstEnd::isBefore);
  }

  @Test
  void refusesToEnableTheArchiveOnAClusterThatARestoreHasReplaced() throws Exception {
    startArchived("a");
    callAdmin(AdminClient::disableArchive);
    TestCluster old = cluster;
    restoreCluster("a");
    callAdmin(AdminClient::disableArchive);
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
    cluster = old;

    assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url, null)))
        .hasMessageContaining("another cluster was restored from this archive");
    callAdmin(admin -> admin.enableArchive(url + "2", null));
    waitUntilActive();
  }

  /** The old cluster stops after its enable was accepted, and before it has created the history. */
  @Test
  void startsNoHistoryThatWouldFenceALaterRestore() throws Exception {
    startArchived("a");
    callAdmin(AdminClient::disableArchive);
    cluster.waitUntil("the archive is marked", () -> getMetadata().getUnmarkedArchivesCount() == 0);
    cluster.runScript("mv ../archive ../hidden && touch ../archive");
    var settings =
        ArchiveSettings.newBuilder().setUrl(url).setRequestId("late").setRetentionMs(86_400_000);
    cluster
        .getNode("a")
        .metadata()
        .submitCommand(MetadataCommand.newBuilder().setEnableArchive(settings).build())
        .join();
    cluster.stopAll();
    cluster.runScript("rm ../archive && mv ../hidden ../archive");
    TestCluster old = cluster;
    restoreCluster("a");
    TestCluster restored = cluster;

    cluster = old;
    startNodes(new String[] {"a"});
    cluster.waitUntil(
        "the start has ended",
        () ->
            getMetadata().getArchive().getHistoryNumber() > 0
                || callAdmin(AdminClient::getArchive).toString().contains("would be fenced"));

    assertThat(getMetadata().getArchive().getHistoryNumber()).isZero();
    cluster = restored;
    appendArchivedEvents();
  }

  @Test
  void repeatsNoErasureThatARecoveryHasGivenUp() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("cp -a a copy");
    startNodes(new String[] {"a"});
    cluster.runRequest(
        "a",
        PartitionRequest.newBuilder()
            .setStream("stream-0")
            .setErase(EraseRequest.newBuilder().setOperator("root").setForce(true)));
    cluster.waitUntil("the erasure is listed", () -> Files.exists(Path.of(url, "erasures")));
    cluster.stopAll();
    cluster.runScript("rm -r a && mv copy a");
    startNodes(new String[] {"a"}, "--restore");
    waitUntilActive();
    appendArchivedEvents();
    cluster.stopAll();

    restoreCluster("a");

    cluster.checkEvents("a");
  }

  @Test
  void enablesTheArchiveAgainAfterTheRestoreOfAnEarlierBackup() throws Exception {
    startNodes(new String[] {"a"});
    cluster.stopAll();
    cluster.runScript("cp -a a copy");
    startNodes(new String[] {"a"});
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
    cluster.stopAll();
    cluster.runScript("rm -r a && mv copy a");
    startNodes(new String[] {"a"}, "--restore");

    callAdmin(admin -> admin.enableArchive(url, null));

    waitUntilActive();
    assertThat(getMetadata().getArchive().getHistoryNumber()).isEqualTo(2);
  }

  /** A disable that never reached the store can have followed these disks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesProvidersAfterARebootFromAnOutageOfTheStore(boolean beganWithReboot) throws Exception {
    startArchived("a");
    cluster.runScript("mv ../archive ../hidden");
    if (beganWithReboot) {
      cluster.stopAll();
      cluster.runScript("rm -r witnesses");
      startNodes(new String[] {"a"});
    }
    cluster.appendEvents("a", 12);
    cluster.waitUntil("the outage lasts", () -> listLagsMs().anyMatch(lagMs -> lagMs > 4000));
    cluster.stopAll();
    cluster.runScript("rm -r witnesses && mv ../hidden ../archive");

    startNodes(new String[] {"a"});

    assertThat(getMetadata().getConfiguration().getAwaitsDiskConfirmation()).isTrue();
  }

  @Test
  void stopsEffectsOnAnImageFromBeforeADisableThatReachedTheStore() {
    assertThat(stopsEffectsOnAnImageFromBeforeADisable(true)).isTrue();
  }

  /** No disable takes effect before the store has it, unless the operator rules out such images. */
  @Test
  void stopsEffectsOnAnImageFromBeforeAnOutageAndADisableThatWaitedForTheStore() {
    assertThat(stopsEffectsOnAnImageFromBeforeADisable(false)).isTrue();
  }

  @Test
  void pausesProvidersAfterARebootFromADisableThatWaitsForTheStore() throws Exception {
    startArchived("a");
    cluster.runScript("mv ../archive ../hidden");
    assertThatThrownBy(() -> callAdmin(AdminClient::disableArchive))
        .hasMessageContaining("--without-store");
    cluster.stopAll();
    cluster.runScript("rm -r witnesses && mv ../hidden ../archive");
    try (Archive archive = Archive.openArchive(url)) {
      archive.markDisabled(archive.findNewestHistory()); // As after a crash just before the commit.
    }

    startNodes(new String[] {"a"});

    cluster.waitUntil("the archive is disabled", () -> !getMetadata().hasArchive());
    assertThat(getMetadata().getConfiguration().getAwaitsDiskConfirmation()).isTrue();
  }

  /** Returns whether the node that boots from the image exits or pauses its providers. */
  private boolean stopsEffectsOnAnImageFromBeforeADisable(boolean isStoreReachable) {
    try {
      startArchived("a");
      appendArchivedEvents();
      cluster.waitUntil("no stall is recorded", () -> !getMetadata().getArchive().getStalled());
      cluster.stopAll();
      // A hard link keeps the inode and creation time of a marker, as a disk image does.
      cluster.runScript(
          "cp -a a image && for m in $(find image -name marker); do"
              + " ln a/${m#image/} $m.link; done");
      if (!isStoreReachable) {
        cluster.runScript("mv ../archive ../hidden");
      }
      startNodes(new String[] {"a"});
      if (isStoreReachable) {
        callAdmin(AdminClient::disableArchive);
      } else {
        assertThatThrownBy(() -> callAdmin(AdminClient::disableArchive))
            .hasMessageContaining("--without-store");
        assertThat(getMetadata().getConfiguration().getArchive().getBarrier()).isTrue();
        cluster.runScript("mv ../hidden ../archive");
      }
      cluster.waitUntil(
          "the barrier is off", () -> !getMetadata().getConfiguration().getArchive().getBarrier());
      cluster.appendEvents("a", 12);
      cluster.stopAll();
      cluster.runScript(
          "rm -r a witnesses && mv image a && for m in $(find a -name marker); do"
              + " cat $m > $m.link && mv $m.link $m; done");

      cluster.startNode("a", "--config=" + directory.resolve("providers.yaml"));
      BooleanSupplier stopsEffects =
          () ->
              !cluster.failures.isEmpty()
                  || getMetadata().getConfiguration().getAwaitsDiskConfirmation();
      cluster.waitUntil(
          "the start is checked",
          () ->
              stopsEffects.getAsBoolean() || getMetadata().getArchive().getCheckedStartCount() > 0);
      boolean hasStoppedEffects = stopsEffects.getAsBoolean();
      cluster.stopAll();
      assertThat(cluster.failures).allMatch(failure -> failure.contains("surety archive disable"));
      cluster.failures.clear();
      return hasStoppedEffects;
    } catch (Exception | AssertionError e) {
      throw new IllegalStateException("the setup failed", e);
    }
  }

  @Test
  void datesUploadsByTheConfirmedTime() throws Exception {
    Duration offset = Duration.ofDays(1);
    cluster.wallOffsetsMs.put("a", -offset.toMillis());
    startArchived("a");
    appendArchivedEvents();

    try (Archive archive = Archive.openArchive(url)) {
      assertThat(archive.readCuts(Objects.requireNonNull(archive.findNewestHistory())).values())
          .allMatch(cut -> cut.getTimeMs() <= Instant.now().minus(offset).toEpochMilli());
    }
  }

  @Test
  void restartsWithTheUrlOfItsNewArchive() throws Exception {
    startArchived("a");
    cluster.stopAll();
    restoreCluster("a");
    callAdmin(AdminClient::confirmArchiveComplete);
    callAdmin(AdminClient::disableArchive);
    callAdmin(admin -> admin.enableArchive(url + "2", null));
    cluster.stopAll();

    cluster.startNode("a", "--restore-from=" + url + "2");
    cluster.waitUntil(
        "the start has ended",
        () ->
            !cluster.failures.isEmpty()
                || cluster.getNode("a").status().getNotReadyReason() == null);

    assertThat(cluster.failures).isEmpty();
  }

  @Test
  void namesARestoreThatWorksIfTheNewestHistoryHasNoBase() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    ClusterMetadata metadata = getMetadata();
    cluster.stopAll();
    String option;
    try (Archive archive = Archive.openArchive(url)) {
      History empty =
          archive.startHistory(
              metadata.getConfiguration().getClusterId(), Groups.listGroups(metadata), "empty");
      option = "--restore-until=" + Instant.ofEpochMilli(empty.getCreationTimeMs() - 1);
    }
    TestCluster refused = addCluster();
    refused.startNode("a", "--restore-from=" + url);
    takeFailure(refused, option);
    restoreCluster(new String[] {"a"}, option);

    cluster.checkEvents("a");
  }

  @Test
  void refusesADamagedArchiveAndFencesNothing() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    Path largest =
        Collections.max(
            listArchiveFiles().stream().filter(file -> file.toString().contains("/log/")).toList(),
            Comparator.comparingLong(file -> file.toFile().length()));
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);
    assertThatThrownBy(() -> callAdmin(AdminClient::verifyArchive)).hasMessageContaining("damaged");

    TestCluster restored = addCluster();
    restored.startNode("a", "--restore-from=" + url);
    takeFailure(restored, "the archive is damaged");
    appendArchivedEvents();
  }

  @Test
  void refusesToRestoreOverAnotherClustersData() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.startNode("a", "--restore-from=" + url);
    takeFailure(cluster, "needs an empty data directory");

    startNodes(new String[] {"a"});
    appendArchivedEvents();
    cluster.checkEvents("a");
  }

  @Test
  void continuesAfterARebootButExitsOnAnImageThatLacksArchivedEntries() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("rm -r witnesses");
    startNodes(new String[] {"a"});
    appendArchivedEvents();
    assertThat(getMetadata().getConfiguration().getUnprovedStartCount()).isOne();
    assertThat(getMetadata().getConfiguration().getProviders(0).getPaused()).isFalse();
    cluster.waitUntil("the start is checked", () -> !ArchiveRules.hasUncheckedStart(getMetadata()));
    cluster.stopAll();

    // A copy of a directory is recognized as one, so the archive is made newer than the disk.
    try (Archive archive = Archive.openArchive(url)) {
      addForeignEntry(archive, CommandBatch.newBuilder().setTimeMs(1));
    }
    // While the archive is unreachable, the log grows past the foreign entry, and is retained.
    cluster.logBytesPerSnapshot = 32 << 20;
    cluster.runScript("rm -r witnesses && mv ../archive ../hidden");
    startNodes(new String[] {"a"});
    cluster.appendEvents("a", 60);
    cluster.runScript("mv ../hidden ../archive");
    takeFailure(cluster, "--restore-from " + url);
  }

  @Test
  void refusesToReplaceAnArchiveThatIsNewerThanTheDisks() throws Exception {
    startNodes(new String[] {"a"});
    ClusterMetadata metadata = getMetadata();
    String clusterId = metadata.getConfiguration().getClusterId();
    try (Archive archive = Archive.openArchive(url)) {
      archive.joinHistory(archive.startHistory(clusterId, Groups.listGroups(metadata), "1"), "a");
      assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url, null)))
          .hasMessageContaining("--restore-from");

      archive.startHistory(clusterId, Groups.listGroups(metadata), "2");
      assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url, null)))
          .hasMessageContaining("--restore-from");
    }
  }

  /** A disable that follows an enable at once leaves such a history, without a mark. */
  @Test
  void replacesAHistoryThatNoNodeHasJoined() throws Exception {
    startNodes(new String[] {"a"});
    ClusterMetadata metadata = getMetadata();
    try (Archive archive = Archive.openArchive(url)) {
      archive.startHistory(
          metadata.getConfiguration().getClusterId(), Groups.listGroups(metadata), "abandoned");
    }

    callAdmin(admin -> admin.enableArchive(url, null));

    waitUntilActive();
    assertThat(getMetadata().getArchive().getHistoryNumber()).isEqualTo(2);
  }

  /** The store is unreachable at the disable, and gets the mark after a restart. */
  @Test
  void refusesAnExactRestoreFromAnArchiveThatWasDisabled() throws Exception {
    startArchived("a");
    cluster.runScript("mv ../archive ../hidden");
    assertThat(callAdmin(AdminClient::disableArchiveWithoutStore).path("unmarked_archives"))
        .hasSize(1);
    cluster.stopAll();
    cluster.runScript("mv ../hidden ../archive");
    startNodes(new String[] {"a"});
    cluster.waitUntil("the archive is marked", () -> getMetadata().getUnmarkedArchivesCount() == 0);
    cluster.stopAll();
    restoreCluster("a");

    assertThatThrownBy(() -> callAdmin(AdminClient::confirmArchiveComplete))
        .hasMessageContaining("the archive was disabled");
  }

  @Test
  void marksTheHistoryThatARecoveryEndedIfTheArchiveIsDisabledBeforeTheNext() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("mv ../archive ../hidden && touch ../archive");
    cluster.runScript("cp -a a copy && rm -r a && mv copy a");
    startNodes(new String[] {"a"}, "--restore");
    callAdmin(AdminClient::disableArchiveWithoutStore);
    cluster.runScript("rm ../archive && mv ../hidden ../archive");
    cluster.waitUntil("the archive is marked", () -> getMetadata().getUnmarkedArchivesCount() == 0);

    try (Archive archive = Archive.openArchive(url)) {
      assertThat(archive.isDisabled(1)).isTrue();
    }
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
  }

  @Test
  void exitsOnAnImageFromBeforeADisableUntilItIsStartedAsARestore() throws Exception {
    startArchived("a");
    cluster.stopAll();
    // A copy of a directory is recognized as one, so the archive is made newer than the disk.
    try (Archive archive = Archive.openArchive(url)) {
      archive.markDisabled(archive.findNewestHistory());
    }
    cluster.runScript("rm -r witnesses");
    cluster.startNode("a");
    takeFailure(cluster, "from before `surety archive disable`");
    assertThatThrownBy(() -> cluster.startNode("a")).hasMessageContaining("obsolete");

    startNodes(new String[] {"a"}, "--restore");
    waitUntilActive();
    assertThat(getMetadata().getConfiguration().getLossyRecoveryCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesProvidersIfItIsDisabledBeforeRebootedDisksAreChecked(boolean isChecked)
      throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("rm -r witnesses" + (isChecked ? "" : " && mv ../archive ../hidden"));
    startNodes(new String[] {"a"});
    if (isChecked) {
      waitUntilActive();
    }
    callAdmin(AdminClient::disableArchiveWithoutStore);

    ClusterConfiguration configuration = getMetadata().getConfiguration();
    assertThat(configuration.getUnprovedStartCount()).isOne();
    assertThat(configuration.getAwaitsDiskConfirmation()).isEqualTo(!isChecked);
    assertThat(configuration.getProviders(0).getPaused()).isEqualTo(!isChecked);
  }

  @Test
  void startsANewHistoryAfterARecoveryFromCopiedDisks() throws Exception {
    String[] ids = {"a", "b", "c"};
    startArchived(ids);
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    startNodes(ids);
    appendArchivedEvents();
    cluster.stopAll();
    cluster.runScript("rm -r a b c && mv copy/* .");
    forgetLaterEvents.run();
    startNodes(ids, "--restore");
    waitUntilActive();
    assertThat(getMetadata().getArchive().getHistoryNumber()).isEqualTo(2);
    appendArchivedEvents();
    cluster.stopAll();
    restoreCluster("a");

    cluster.checkEvents("a");
    assertThat(getMetadata().getConfiguration().getRecoveryCount()).isEqualTo(2);
    assertThat(getMetadata().getConfiguration().getLossyRecoveryCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exitsOnCopiedDisksUntilTheOperatorChoosesARestore(boolean isExact) throws Exception {
    startArchived("a");
    appendArchivedEvents();
    cluster.stopAll();
    cluster.runScript("cp -a a copy && rm -r a && mv copy a");
    cluster.startNode("a");
    takeFailure(cluster, "--restore-from " + url);
    if (isExact) {
      restoreCluster("a");
    } else {
      startNodes(new String[] {"a"}, "--restore");
    }

    cluster.checkEvents("a");
    assertThat(getMetadata().getConfiguration().getLossyRecoveryCount()).isEqualTo(isExact ? 0 : 1);
  }

  @Test
  void adoptsAConfigurationThatOnlyAPartitionHasArchived() throws Exception {
    startArchived("a");
    ClusterConfiguration.Builder newer =
        getMetadata().getConfiguration().toBuilder().setVersion(1000);
    newer.getProvidersBuilder(0).setVersion(1000).setCallTimeoutMs(12_345);
    cluster.stopAll();
    try (Archive archive = Archive.openArchive(url)) {
      addForeignEntry(
          archive,
          CommandBatch.newBuilder()
              .setFeatureVersion(newer.getFeatureVersion())
              .setTimeMs(System.currentTimeMillis())
              .addCommands(Command.newBuilder().setConfigure(newer)));
    }
    restoreCluster("a");

    assertThat(getMetadata().getConfiguration().getProviders(0).getCallTimeoutMs())
        .isEqualTo(12_345);
  }

  @Test
  void adoptsAnAccountChangeThatOnlyAPartitionHasArchived() throws Exception {
    startArchived("a");
    for (String account : List.of("kept", "changed", "removed")) {
      callAdmin(admin -> admin.setAccount("payments", account, "{concurrency: 1}"));
    }
    appendArchivedEvents();
    ClusterConfiguration applied = getMetadata().getConfiguration();
    ProviderDefinition provider =
        Accounts.convertToMap(applied.getProviders(0)).toBuilder()
            .setVersion(1000)
            .removeAccounts("removed")
            .putAccounts(
                "changed",
                AccountDefinition.newBuilder().putSettings("url", "http://127.0.0.1:1/b").build())
            .build();
    ClusterConfiguration delta =
        ConfigurationApplier.encodeConfiguration(
            applied, applied.toBuilder().setVersion(1000).setProviders(0, provider).build());
    assertThat(delta.getProviders(0).getAccountTable().getDelta().getPutsCount()).isOne();
    cluster.stopAll();
    try (Archive archive = Archive.openArchive(url)) {
      addForeignEntry(
          archive,
          CommandBatch.newBuilder()
              .setFeatureVersion(delta.getFeatureVersion())
              .setTimeMs(System.currentTimeMillis())
              .addCommands(Command.newBuilder().setConfigure(delta)));
    }
    restoreCluster("a");

    assertThat(Accounts.listAccounts(getMetadata().getConfiguration().getProviders(0)))
        .containsOnlyKeys("kept", "changed")
        .isEqualTo(provider.getAccountsMap());
  }

  @Test
  void createsNoClusterWhileTheNodesRestoreOptionsDiffer() throws Exception {
    cluster.addPeers("a", "b");
    cluster.startNode("a");
    cluster.startNode("b", "--restore-from=" + url);

    for (String id : List.of("a", "b")) {
      cluster.waitUntil(
          "the node names the difference",
          () ->
              String.valueOf(cluster.getNode(id).status().getNotReadyReason())
                  .contains("another --restore-from"));
    }
    assertThat(getMetadata().getVersion()).isZero();
  }

  /** Otherwise the log of a busy node would expire the last entry that a reboot can compare. */
  @Test
  void archivesEntriesOfAnIdleMetadataGroup() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    try (Archive archive = Archive.openArchive(url)) {
      History history = Objects.requireNonNull(archive.findNewestHistory());
      Thread.sleep(Duration.ofSeconds(2)); // The entries of the start are then archived.
      long index = archive.readCuts(history).get(Groups.METADATA).getIndex();

      cluster.waitUntil(
          "a later entry is archived",
          () ->
              cluster
                      .getNode("a")
                      .status()
                      .getLocalStatus()
                      .getArchive()
                      .getGroupsOrThrow(Groups.METADATA)
                      .getArchivedIndex()
                  > index);
    }
  }

  @Test
  void restoresNothingWhileTheNodesPeersDiffer() throws Exception {
    cluster.addPeers("a", "b", "c");
    cluster.listedIds.put("b", List.of("a", "b"));
    for (String id : List.of("a", "b", "c")) {
      cluster.startNode(id, "--restore-from=" + url);
    }

    cluster.waitUntil(
        "the node names the difference",
        () ->
            String.valueOf(cluster.getNode("b").status().getNotReadyReason()).contains("--peers"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresOnceASurvivingNodeThatItsPeersOmitHasStopped(boolean wasRestored) throws Exception {
    startArchived("a", "b", "c");
    appendArchivedEvents();
    if (wasRestored) {
      cluster.stopAll();
      restoreCluster("a", "b", "c");
      waitUntilActive();
    }
    cluster.stopNode("a");
    cluster.stopNode("b");
    cluster.waitUntil(
        "the survivor has no metadata leader",
        () -> cluster.getNode("c").status().getLocalStatus().getMetadataLeaderId().isEmpty());
    cluster.runScript("rm -r a");
    cluster.selfListingIds.add("a");

    cluster.startNode("a", "--restore-from=" + url);
    cluster.waitUntil(
        "the node names the survivor",
        () ->
            String.valueOf(cluster.getNode("a").status().getNotReadyReason())
                .contains("Node 'c', which --peers omits"));
    cluster.stopNode("c");

    cluster.waitUntilReady();
    assertThat(getMetadata().getConfiguration().getRecoveryCount()).isEqualTo(wasRestored ? 2 : 1);
    cluster.checkEvents("a");
  }

  @Test
  void deletesExpiredObjectsAndArchivesTheLastAppendsAtACleanStop() throws Exception {
    startArchived("a");
    appendArchivedEvents();
    List<Path> oldBases =
        listArchiveFiles().stream().filter(file -> file.toString().contains("/base")).toList();
    callAdmin(AdminClient::disableArchive);
    callAdmin(admin -> admin.enableArchive(url, Duration.ofSeconds(1)));
    cluster.waitUntil(
        "the old bases are deleted", () -> oldBases.stream().noneMatch(Files::exists));
    cluster.appendEvents("a", 24);
    cluster.stopAll();
    restoreCluster("a");

    assertThat(oldBases).isNotEmpty();
    cluster.checkEvents("a");
  }

  /** Without the archive, these nodes would retain only the last 64 KiB of their log. */
  @Test
  void continuesFromTheRetainedLogAfterAShortOutage() throws Exception {
    startArchived("a");
    cluster.stopAll();
    Instant outageStart = Instant.now();
    cluster.runScript("mv ../archive ../hidden");
    startNodes(new String[] {"a"});
    cluster.appendEvents("a", 36);
    Thread.sleep(Duration.ofSeconds(4)); // The log is compacted each second.
    cluster.runScript("mv ../hidden ../archive");
    cluster.waitUntil(
        "the archive has caught up",
        () ->
            callAdmin(AdminClient::getArchive).findValues("lag_ms").stream()
                .allMatch(lag -> lag.isNumber() && lag.asLong() == 0));

    assertThat(callAdmin(AdminClient::getArchive).findValuesAsText("base_snapshot_at"))
        .allMatch(time -> Instant.parse(time).isBefore(outageStart));
  }

  @Test
  void keepsTheLagThroughAChangeOfLeader() throws Exception {
    String[] ids = {"a", "b", "c"};
    startArchived(ids);
    cluster.stopAll();
    cluster.runScript("mv ../archive ../hidden");
    startNodes(ids);
    cluster.waitUntil("every group lags", () -> listLagsMs().allMatch(lagMs -> lagMs > 5000));
    cluster.stopNode("b");
    cluster.appendEvents("a", 12);
    cluster.waitUntil("every group reports", () -> listLagsMs().allMatch(lagMs -> lagMs >= 0));

    assertThat(listLagsMs()).allMatch(lagMs -> lagMs < 0 || lagMs > 4000);
  }

  /** These nodes retain almost no log, so the outage exceeds its budget. */
  @Test
  void replacesTheLogWithABaseAfterAnOutageBeyondItsBudget() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("mv ../archive ../hidden");
    startNodes(new String[] {"a"});
    assertThatThrownBy(
            () -> callAdmin(admin -> admin.createToken("reader", List.of("read"), null, null)))
        .hasMessageContaining("not in the archive yet");
    cluster.appendEvents("a", 360);
    Path firstSegment = listFiles(cluster.getDataDirectory("a").resolve("raft/wal")).getFirst();
    cluster.waitUntil("the log is compacted", () -> !Files.exists(firstSegment));
    assertThat(callAdmin(AdminClient::getArchive).path("errors")).isNotEmpty();
    Instant outageEnd = Instant.now();
    cluster.runScript("mv ../hidden ../archive");
    appendArchivedEvents();
    assertThat(callAdmin(AdminClient::getArchive).findValuesAsText("base_snapshot_at"))
        .anyMatch(time -> Instant.parse(time).isAfter(outageEnd));
    cluster.stopAll();
    restoreCluster("a");

    cluster.checkEvents("a");
  }

  @Test
  void waitsForTheOperatorAfterARebootIfTheLogCannotBeComparedWithTheArchive() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("rm -r witnesses && mv ../archive ../hidden");
    startNodes(new String[] {"a"});
    cluster.appendEvents("a", 360);
    Path firstSegment = listFiles(cluster.getDataDirectory("a").resolve("raft/wal")).getFirst();
    cluster.waitUntil("the log is compacted", () -> !Files.exists(firstSegment));
    cluster.runScript("mv ../hidden ../archive");
    cluster.waitUntil(
        "the status names the remedy",
        () -> callAdmin(AdminClient::getArchive).toString().contains("may be old images"));
    assertThat(ArchiveRules.hasUncheckedStart(getMetadata())).isTrue();

    callAdmin(AdminClient::disableArchive);
    assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url, null)))
        .hasMessageContaining("may be old images");
    callAdmin(admin -> admin.setProviderPaused("payments", null, false));
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
    appendArchivedEvents();
    cluster.stopAll();
    restoreCluster("a");
    cluster.checkEvents("a");
  }

  @Test
  void disablesAnUnreachableArchiveAndEnablesItAgainAsANewHistory() throws Exception {
    startArchived("a");
    cluster.stopAll();
    cluster.runScript("mv ../archive ../hidden");
    startNodes(new String[] {"a"});
    assertThat(callAdmin(AdminClient::disableArchiveWithoutStore).path("state").asText())
        .isEqualTo("disabled");
    cluster.appendEvents("a", 12);
    cluster.runScript("mv ../hidden ../archive");
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
    cluster.stopAll();
    restoreCluster("a");

    cluster.checkEvents("a");
    callAdmin(AdminClient::confirmArchiveComplete);
  }

  @Test
  void refusesBadUrlsForeignArchivesAndScopedTokens() throws Exception {
    startArchived("a");
    assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url + "2", null)))
        .hasMessageContaining("surety archive disable");
    cluster = addCluster();
    startNodes(new String[] {"a"});
    assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive(url, null)))
        .hasMessageContaining("Use an empty directory");
    assertThatThrownBy(() -> callAdmin(admin -> admin.enableArchive("relative", null)))
        .hasMessageContaining("absolute directory");
    assertThatThrownBy(() -> callAdmin(AdminClient::confirmHistoryLost))
        .hasMessageContaining("not restored");
    String token =
        callAdmin(admin -> admin.createToken("operator", List.of("admin"), null, null))
            .path("token")
            .asText();
    for (Function<AdminClient, JsonNode> call :
        List.<Function<AdminClient, JsonNode>>of(
            admin -> admin.enableArchive(url + "2", null),
            AdminClient::disableArchive,
            AdminClient::confirmArchiveComplete)) {
      assertThatThrownBy(() -> callAdmin(token, call)).hasMessageContaining("root token");
    }
    assertThat(getMetadata().hasArchive()).isFalse();
  }

  /** Uploads the next entry of partition 0, as a run that these disks do not know. */
  private void addForeignEntry(Archive archive, CommandBatch.Builder batch) throws IOException {
    History history = Objects.requireNonNull(archive.findNewestHistory());
    long index = Objects.requireNonNull(archive.readCuts(history).get(0)).getIndex() + 1;
    var uploaded = new CompletableFuture<Upload>();
    var listener =
        new ArchiveWriter.Listener() {
          @Override
          public void onUpload(Upload upload) {
            if (upload.archivedIndexes().getOrDefault(0, 0L) == index) {
              uploaded.complete(upload);
            }
          }

          @Override
          public void onRetry(Exception cause) {
            uploaded.completeExceptionally(cause);
          }

          @Override
          public void onFenced(ArchiveException cause) {
            uploaded.completeExceptionally(cause);
          }
        };
    try (var writer = archive.startWriter(history, archive.joinHistory(history, "a"), listener)) {
      writer.markArchived(0, index - 1);
      ByteString data = batch.build().toByteString();
      writer.offerBatch(
          0,
          Batch.newBuilder()
              .setFirstIndex(index)
              .setLastIndex(index)
              .addEntries(Entry.newBuilder().setIndex(index).setData(data))
              .build());
      uploaded.join();
    }
  }

  private TestCluster addCluster() throws IOException {
    clusters.add(
        new TestCluster(Files.createDirectories(directory.resolve("cluster-" + clusters.size()))));
    return clusters.getLast();
  }

  private void replaceCluster(String... ids) throws IOException {
    TestCluster old = cluster;
    cluster = addCluster();
    cluster.adoptAcknowledgedEvents(old);
    if (ids.length > 1) {
      cluster.addPeers(ids);
    }
  }

  private void restoreCluster(String... ids) throws IOException {
    replaceCluster(ids);
    startNodes(ids, "--restore-from=" + url);
  }

  private void restoreCluster(String[] ids, String option) throws IOException {
    replaceCluster(ids);
    startNodes(ids, "--restore-from=" + url, option);
  }

  /** Some events precede the archive, so that only a base snapshot has them. */
  private void startArchived(String... ids) throws IOException {
    if (ids.length > 1) {
      cluster.addPeers(ids);
    }
    startNodes(ids);
    cluster.appendEvents("a", 24);
    callAdmin(admin -> admin.enableArchive(url, null));
    waitUntilActive();
  }

  private void startNodes(String[] ids, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--config=" + directory.resolve("providers.yaml"));
    for (String id : ids) {
      cluster.startNode(id, arguments.toArray(String[]::new));
    }
    cluster.waitUntilReady();
  }

  private void waitUntilActive() {
    cluster.waitUntil(
        "the archive is active", () -> getMetadata().getArchive().getExactFromMs() > 0);
  }

  private void appendArchivedEvents() {
    cluster.appendEvents("a", 24);
    cluster.checkEvents("a"); // The leaders have then published their applied indexes.
    Map<Integer, Long> appliedIndexes = cluster.findAppliedIndexes();
    cluster.waitUntil(
        "the events are archived",
        () -> {
          var status =
              ArchiveStatus.mergeStatuses(
                  getMetadata(), cluster.getNode("a").status().collectStatuses().join());
          return appliedIndexes.entrySet().stream()
              .allMatch(it -> status.getProgress(it.getKey()).getArchivedIndex() >= it.getValue());
        });
  }

  private static void takeFailure(TestCluster failing, String text) {
    failing.waitUntil(
        "a node exits",
        () -> {
          // An entry makes an idle node upload.
          var _ = failing.getNode("a").metadata().readCurrentMetadata();
          return !failing.failures.isEmpty();
        });
    failing.stopAll();
    assertThat(failing.failures).allMatch(failure -> failure.contains(text));
    failing.failures.clear();
  }

  private ClusterMetadata getMetadata() {
    return cluster.getNode("a").metadata().getMetadata();
  }

  private JsonNode callAdmin(Function<AdminClient, JsonNode> call) {
    return callAdmin("test-token", call);
  }

  private JsonNode callAdmin(String token, Function<AdminClient, JsonNode> call) {
    try (SuretyClient client =
        SuretyClient.builder("http://127.0.0.1:" + cluster.apiPorts.get("a"))
            .token(token)
            .build()) {
      return call.apply(client.getAdmin());
    }
  }

  /** A group without a report has -1. */
  private Stream<Long> listLagsMs() {
    return callAdmin(AdminClient::getArchive).findValues("lag_ms").stream()
        .map(it -> it.asLong(-1));
  }

  private List<Instant> listEndTimes() {
    return callAdmin(AdminClient::getArchive).findValuesAsText("ends_at").stream()
        .map(Instant::parse)
        .toList();
  }

  private List<Path> listArchiveFiles() throws IOException {
    return listFiles(Path.of(url));
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
