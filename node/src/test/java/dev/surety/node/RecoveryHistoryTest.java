package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.client.NewEvent;
import dev.surety.client.StreamRecord;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.client.Tail;
import dev.surety.core.metadata.Groups;
import dev.surety.node.http.FeedCursors;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Limits;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.OutcomeCursor;
import dev.surety.protocol.SetMemberState;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Directories, cursors and readers of one history, after a restore has started another. */
class RecoveryHistoryTest {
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

  @Test
  void refusesANodeThatGotItsReplicasAfterTheBackup() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    cluster.addPeers("d");
    cluster.startNodes("a", "b", "c", "d");
    drainNode("c", "a");
    cluster.appendEvents("a", 24);
    cluster.stopAll();

    cluster.runScript("rm -r a b c && mv copy/* .");
    forgetLaterEvents.run();
    cluster.startNodes("a", "b", "c");
    cluster.appendEvents("a", 12);

    expectRefusal("d", "restore without the data");
    cluster.checkEvents("a");
  }

  @Test
  void refusesACursorWhoseRequestPrecedesTheRecordOfTheRestore() throws Exception {
    cluster.startCluster("a", "b", "c");
    String cursor = readOutcomes("").body().replaceAll("(?s).*\"cursor\":\"([^\"]+)\".*", "$1");
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy && rm -r a b c && mv copy/* .");
    cluster.startNode("a");

    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<HttpResponse<String>> response =
          executor.submit(() -> readOutcomes("?cursor=" + cursor));
      cluster.startNodes("b", "c");

      // The request can time out before the partitions have leaders.
      assertThat(response.get().statusCode()).isIn(409, 503);
    }
  }

  @Test
  void refusesACursorAndADirectoryFromBetweenTwoRestoresOfOneBackup() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("mkdir copy between && cp -a a b c copy && rm -r a b c && cp -a copy/* .");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    cluster.startNodes("a", "b", "c");
    cluster.appendEvents("a", 12);
    String cursor = readOutcomes("").body().replaceAll("(?s).*\"cursor\":\"([^\"]+)\".*", "$1");
    assertThat(readOutcomes("?cursor=" + cursor).statusCode()).isEqualTo(200);
    cluster.stopAll();

    cluster.runScript("mv a b c between && cp -a copy/* .");
    forgetLaterEvents.run();
    cluster.startNodes("a", "b", "c");
    assertThat(readOutcomes("?cursor=" + cursor).statusCode()).isEqualTo(409);
    cluster.appendEvents("a", 24);
    cluster.stopNode("c");
    cluster.runScript("rm -r c && mv between/c .");

    expectRefusal("c", directory.resolve("c") + ", which has another history");
    cluster.checkEvents("a");
  }

  @Test
  @ExpectedToFail(
      value = "See journal/bugs/feed-cursor-of-old-node-gets-409-after-restore.md",
      withExceptions = AssertionError.class)
  void acceptsACursorThatThePreviousReleaseHasIssuedSinceTheRestore() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy && rm -r a b c && cp -a copy/* .");
    cluster.startNodes("a", "b", "c");
    cluster.appendEvents("a", 12);
    String query = createFeedQuery(OutcomeCursor.Builder::clearRecoveryId);

    assertThat(readOutcomes(query).statusCode()).isEqualTo(200);
  }

  @Test
  void isolatedNodeRefusesNoCursorOrNameThatItMayHaveMissed() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    String query = createFeedQuery(cursor -> cursor.setRecoveryCount(1));
    cluster.stopNode("b");
    cluster.stopNode("c");
    cluster.waitUntil("the lease has ended", () -> !cluster.getNode("a").metadata().isCopyRecent());

    assertThat(
            List.of(readOutcomes(query).statusCode(), readOutcomes("?provider=new").statusCode()))
        .containsExactly(503, 503);
  }

  @Test
  void refusesTheNodesOfAnEarlierRecoveryAlthoughTheyAreItsOnlyVoters() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.startNode("c", "--force-recovery=c");
    cluster.waitUntilReady();
    cluster.stopAll();
    cluster.startNode("a", "--force-recovery=a,b");
    cluster.startNode("b", "--force-recovery=a,b");
    cluster.waitUntilReady();

    expectRefusal("c", "has another history");
    cluster.appendEvents("a", 12);
    cluster.checkEvents("b");
  }

  @Test
  void startsTheDirectoryFromBeforeARestoreAsAnotherRestore() throws Exception {
    cluster.startNodes("a");
    cluster.stopAll();
    cluster.runScript("cp -a a copy");
    cluster.startNodes("a");
    cluster.appendEvents("a", 120);
    cluster.stopAll();
    cluster.runScript("mv a original && mv copy a");
    cluster.startNodes("a");
    cluster.stopAll();

    cluster.runScript("rm -r a && mv original a");
    cluster.startNodes("a");

    assertThat(getMetadata("a").getConfiguration().getRecoveryCount()).isEqualTo(1);
    cluster.checkEvents("a");
  }

  @Test
  void readersGetAConflictIfTheStreamHasGrownBack() throws Exception {
    cluster.keepsApiPorts = true;
    cluster.startNodes("a");
    try (SuretyClient client =
        SuretyClient.builder("http://127.0.0.1:" + cluster.apiPorts.get("a"))
            .token("test-token")
            .build()) {
      client.append("tail", NewEvent.of("kept", "t", 0));
      cluster.stopAll();
      cluster.runScript("cp -a a copy");
      cluster.startNodes("a");
      Tail unaffected = client.tail("tail", 0);
      assertThat(unaffected.readNext().id()).isEqualTo("kept");
      cluster.stopAll();
      cluster.startNodes("a");
      client.append("tail", NewEvent.of("lost", "t", 0));
      Tail tail = client.tail("tail", 1);
      assertThat(tail.readNext().id()).isEqualTo("lost");
      Tail idle = client.tail("tail", 2);
      appendPages(client, "lost");
      Iterator<StreamRecord> listing = client.listRecords("pages", 0, Long.MAX_VALUE).iterator();
      cluster.stopAll();

      cluster.runScript("rm -r a && mv copy a");
      cluster.startNodes("a");
      client.appendBatch("tail", List.of(NewEvent.of("new", "t", 0), NewEvent.of("next", "t", 0)));
      appendPages(client, "new");

      assertConflict(tail::readNext);
      assertConflict(tail::readNext);
      assertConflict(idle::readNext);
      assertConflict(() -> listing.forEachRemaining(_ -> {}));
      assertThat(unaffected.readNext().id()).isEqualTo("new");
    }
  }

  @Test
  void plainEventStreamGetsAConflictIfTheStreamHasGrownBack() throws Exception {
    cluster.startNodes("a");
    cluster.stopAll();
    cluster.runScript("cp -a a copy");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    cluster.startNodes("a");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("rm -r a && mv copy a");
    forgetLaterEvents.run();
    cluster.startNodes("a");
    cluster.appendEvents("a", 24);

    URI uri =
        URI.create("http://127.0.0.1:" + cluster.apiPorts.get("a") + "/v1/streams/stream-0/events");
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .headers(
                "authorization",
                "Bearer test-token",
                "accept",
                "text/event-stream",
                "last-event-id",
                "0")
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      var response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
      response.body().close();
      assertThat(response.statusCode()).isEqualTo(409);
    }
  }

  @Test
  void tailIdResumesOnlyAfterTheRecordThatItIdentifies() throws Exception {
    cluster.startNodes("a");
    cluster.appendEvents("a", 12);
    String keptId = resumeTail("-1");
    cluster.stopAll();
    cluster.runScript("cp -a a copy");
    Runnable forgetLaterEvents = cluster.markAcknowledgedEvents();
    cluster.startNodes("a");
    cluster.appendEvents("a", 24);
    String lostId = resumeTail(keptId);
    assertThat(lostId).matches("1-[0-9a-f]{16}").isEqualTo(resumeTail("0"));
    cluster.stopAll();
    cluster.runScript("rm -r a && mv copy a");
    forgetLaterEvents.run();
    cluster.startNodes("a");
    cluster.appendEvents("a", 36);

    assertThat(resumeTail(lostId)).isEqualTo("status 409");
    String newId = resumeTail(keptId);
    assertThat(newId).startsWith("1-").isNotEqualTo(lostId);
    assertThat(resumeTail(newId)).startsWith("2-");
    assertThat(resumeTail("-1")).isEqualTo(keptId);
    assertThat(List.of("x", "-2", "0-", "0-abc", keptId + "0"))
        .allSatisfy(id -> assertThat(resumeTail(id)).isEqualTo("status 400"));
  }

  @Test
  void refusesATokenThatWasRevokedAfterTheBackup() throws Exception {
    cluster.keepsApiPorts = true;
    cluster.startNodes("a");
    try (SuretyClient root = createRootClient()) {
      String revoked = createToken(root, "revoked");
      String kept = createToken(root, "kept");
      cluster.stopAll();
      cluster.runScript("cp -a a copy");
      cluster.startNodes("a");
      assertThat(appendWithToken(revoked).statusCode()).isEqualTo(200);
      root.getAdmin().revokeToken("revoked");
      cluster.stopAll();

      cluster.runScript("rm -r a && mv copy a");
      cluster.startNodes("a");

      assertUnconfirmed(revoked);
      assertUnconfirmed(kept);
      assertThat(sendWithToken(revoked, "/metrics", null).statusCode()).isEqualTo(503);
      assertThat(root.getAdmin().listTokens().findValuesAsText("confirmed"))
          .containsExactly("false", "false");
      assertThat(appendWithToken(createToken(root, "new")).statusCode()).isEqualTo(200);
      assertThatThrownBy(() -> root.getAdmin().confirmToken("unknown"))
          .isInstanceOf(SuretyException.class)
          .hasMessageContaining("no token is named");

      root.getAdmin().confirmToken("kept");
      assertThat(root.getAdmin().confirmToken("kept").get("confirmed").asBoolean()).isTrue();
      cluster.stopAll();
      cluster.startNodes("a");

      assertThat(appendWithToken(kept).statusCode()).isEqualTo(200);
      assertUnconfirmed(revoked);
      root.getAdmin().revokeToken("revoked");
      assertThat(appendWithToken(revoked).statusCode()).isEqualTo(401);
    }
  }

  @Test
  void refusesATokenWhileTheRestoreWaitsForANode() throws Exception {
    cluster.keepsApiPorts = true;
    cluster.startCluster("a", "b", "c");
    try (SuretyClient root = createRootClient()) {
      String secret = createToken(root, "restored");
      cluster.stopAll();
      cluster.runScript("for id in a b c; do cp -a $id copy && rm -r $id && mv copy $id; done");

      cluster.startNode("a");
      cluster.startNode("b");
      cluster.waitUntil(
          "a has the status of b",
          () ->
              cluster.getNode("a").status().collectStatuses().join().stream()
                      .filter(NodeStatus::getReachable)
                      .count()
                  == 2);
      // The lease follows the status by one task, so one request could precede it.
      for (int index = 0; index < 20; index++) {
        assertThat(sendWithToken(secret, "/v1/tokens", null).statusCode()).isEqualTo(503);
      }
      assertThat(sendWithToken("test-token", "/v1/tokens", null).statusCode()).isEqualTo(200);

      cluster.startNodes("c");
      assertUnconfirmed(secret);
    }
  }

  @Test
  void refusesATokenAfterAForcedRecoveryUntilItIsConfirmed() throws Exception {
    cluster.keepsApiPorts = true;
    cluster.startCluster("a", "b", "c");
    try (SuretyClient root = createRootClient()) {
      String secret = createToken(root, "recovered");
      cluster.stopAll();

      cluster.startNode("a", "--force-recovery=a");
      cluster.waitUntilReady();

      assertUnconfirmed(secret);
      root.getAdmin().confirmToken("recovered");
      assertThat(appendWithToken(secret).statusCode()).isEqualTo(200);
    }
  }

  private SuretyClient createRootClient() {
    return SuretyClient.builder("http://127.0.0.1:" + cluster.apiPorts.get("a"))
        .token("test-token")
        .build();
  }

  private static String createToken(SuretyClient root, String name) {
    return root.getAdmin().createToken(name, List.of("admin"), null, null).get("token").asText();
  }

  private void assertUnconfirmed(String secret) throws Exception {
    HttpResponse<String> response = appendWithToken(secret);
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("surety tokens confirm");
  }

  private HttpResponse<String> appendWithToken(String secret) throws Exception {
    return sendWithToken(
        secret, "/v1/streams/s/events", "{\"id\":\"a\",\"type\":\"t\",\"data\":0}");
  }

  /** Sends a GET to node a, or a POST if {@code body} is not null. */
  private HttpResponse<String> sendWithToken(String secret, String path, @Nullable String body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + cluster.apiPorts.get("a") + path))
            .header("Authorization", "Bearer " + secret);
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(body));
    }
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  @Test
  void forcedRecoveryContinuesWithTheLogOfAReplacedNode() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.addPeers("d");
    cluster.waitUntil(
        "c has every entry",
        () ->
            cluster.listAppliedIndexes("c").equals(cluster.listAppliedIndexes("a"))
                && cluster.listAppliedIndexes("c").equals(cluster.listAppliedIndexes("b")));
    cluster.stopNode("c");
    cluster.startNodes("d");
    drainNode("c", "a");
    cluster.stopAll();
    // Survivor d has the newest metadata, but no log.
    cluster.runScript("rm -r a b d/raft d/state");

    for (String id : List.of("d", "c")) {
      cluster.startNode(id, "--force-recovery=d,c");
    }
    cluster.waitUntilReady();

    cluster.checkEvents("c");
  }

  @Test
  void emptiedNodeRejoinsAlthoughItsOnlyListedPeerWasRemoved() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.addPeers("d");
    cluster.listedIds.put("d", List.of("a", "d"));
    cluster.startNodes("d");
    cluster.appendEvents("b", 12);
    drainNode("a", "b");
    cluster.stopNode("a");
    submitCommand("b", MetadataCommand.newBuilder().setRemoveMemberId("a"));
    cluster.stopNode("d");

    cluster.runScript("rm -r d");
    cluster.startNodes("d");

    cluster.checkEvents("d");
  }

  @Test
  void emptiedNodesJoinAnUnlistedSurvivorInsteadOfCreatingACluster() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.addPeers("d");
    cluster.startNodes("d");
    cluster.stopAll();
    cluster.runScript("rm -r a b c");
    cluster.startNode("d", "--force-recovery=d");
    cluster.waitUntilReady();
    cluster.appendEvents("d", 12);

    List.of("a", "b", "c").forEach(id -> cluster.listedIds.put(id, List.of("a", "b", "c")));
    cluster.startNodes("a", "b", "c");

    cluster.checkEvents("a");
  }

  @Test
  void restoresABackupWhoseCopiesPrecedeAndFollowAMove() throws Exception {
    installCopiesAroundAMove();

    cluster.startNodes("c", "d", "a", "b");

    cluster.checkEvents("a");
    cluster.appendEvents("d", 12);
  }

  @Test
  void forcedRecoveryKeepsTheOnlyReplicaOfABackupAroundAMove() throws Exception {
    installCopiesAroundAMove();
    cluster.runScript("rm -r b");
    for (String id : List.of("a", "b", "c", "d")) {
      cluster.startNode(id);
    }
    cluster.waitUntil(
        "a asks for a forced recovery",
        () ->
            String.valueOf(cluster.getNode("a").status().getNotReadyReason())
                .contains("the data of b, c is missing or damaged"));
    cluster.stopAll();

    cluster.runScript("rm -r b d");
    cluster.startNode("a", "--force-recovery=a,c");
    cluster.startNode("c", "--force-recovery=a,c");
    cluster.waitUntilReady();
    cluster.startNodes("b", "d");

    cluster.checkEvents("a");
    cluster.appendEvents("d", 12);
  }

  /** The copies of a and b precede the move of every replica from c to d, and that of c follows. */
  private void installCopiesAroundAMove() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.appendEvents("a", 12);
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b copy");
    cluster.addPeers("d");
    cluster.startNodes("a", "b", "c", "d");
    drainNode("c", "a");
    cluster.waitUntil(
        "c has deleted its replicas",
        () ->
            cluster.listAppliedIndexes("c").isEmpty()
                && !cluster.getNode("c").status().getLocalStatus().hasMetadataReplica());
    cluster.stopAll();
    cluster.runScript("cp -a c copy && rm -r a b c d && mv copy/* .");
  }

  @Test
  void restoreWaitsForALateNodeWhoseCopyHasNewerMetadata() throws Exception {
    startFourNodes();
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy");
    cluster.startNodes("a", "b", "c", "d");
    drainNode("a", "b");
    cluster.stopAll();
    cluster.runScript("cp -a d copy && rm -r a b c d && mv copy/* .");

    assertRestoreWaitsForFourthNode();
  }

  /** A restore without that member would keep its stored feature version. */
  @Test
  void restoreWaitsForADeadMemberThatStillHasReplicas() throws Exception {
    startFourNodes();
    cluster.stopNode("d");
    // Without c, the partitions that it shares with d have no quorum, and the others no target.
    cluster.stopNode("c");
    submitCommand(
        "a",
        MetadataCommand.newBuilder()
            .setSetMemberState(
                SetMemberState.newBuilder().setId("d").setState(MemberState.MEMBER_STATE_DEAD)));
    cluster.stopAll();
    cluster.runScript("mkdir copy && cp -a a b c copy && rm -r a b c d && mv copy/* .");

    assertRestoreWaitsForFourthNode();
  }

  private void startFourNodes() throws Exception {
    cluster.startCluster("a", "b", "c");
    cluster.addPeers("d");
    cluster.startNodes("d");
    cluster.appendEvents("a", 12);
    cluster.waitUntil(
        "d has a replica",
        () ->
            getMetadata("a").getPartitionsList().stream()
                .anyMatch(each -> each.getReplicaIdsList().contains("d")));
  }

  private void assertRestoreWaitsForFourthNode() throws Exception {
    for (String id : List.of("a", "b", "c")) {
      cluster.startNode(id);
    }
    cluster.waitUntil(
        "the timeout for absent members has passed",
        () ->
            getMetadata("a").getRestoreCount() > 0
                || String.valueOf(cluster.getNode("a").status().getNotReadyReason())
                    .contains("The restore waits for node 'd'"));
    assertThat(getMetadata("a").getRestoreCount()).isZero();
    cluster.startNodes("d");

    cluster.checkEvents("d");
  }

  @Test
  void secondRestoreOverAUsedDirectoryGetsAnUnusedCount() throws Exception {
    cluster.startNodes("a");
    cluster.stopAll();
    cluster.runScript("cp -a a copy && rm -r a && cp -a copy a");
    cluster.startNodes("a");
    cluster.appendEvents("a", 60);
    cluster.stopAll();

    cluster.runScript("rm -r a/raft/wal a/state && cp -a copy/. a");
    cluster.startNodes("a");

    assertThat(getMetadata("a").getConfiguration().getRecoveryCount()).isEqualTo(2);
  }

  /** The client fetches one page ahead, so the third is the first that it reads after a pause. */
  private static void appendPages(SuretyClient client, String prefix) {
    for (int batch = 0; batch < 2 * Limits.MAX_PAGE_SIZE / 1000 + 1; batch++) {
      client.appendBatch(
          "pages",
          IntStream.range(batch * 1000, batch * 1000 + 1000)
              .mapToObj(index -> NewEvent.of(prefix + index, "t", 0))
              .toList());
    }
  }

  private static void assertConflict(Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOfSatisfying(
            SuretyException.class, exception -> assertThat(exception.getStatus()).isEqualTo(409));
  }

  private void drainNode(String id, String observerId) {
    submitCommand(
        observerId,
        MetadataCommand.newBuilder()
            .setSetMemberState(
                SetMemberState.newBuilder().setId(id).setState(MemberState.MEMBER_STATE_DRAINING)));
    cluster.waitUntil(
        id + " is drained",
        () -> {
          ClusterMetadata metadata = getMetadata(observerId);
          return Groups.listGroups(metadata).stream()
              .noneMatch(group -> Groups.includes(Groups.getPlacement(metadata, group), id));
        });
  }

  private void submitCommand(String nodeId, MetadataCommand.Builder command) {
    cluster.waitUntil(
        command + " is committed",
        () ->
            cluster.getNode(nodeId).metadata().submitCommand(command.build()).join().hasMetadata());
  }

  private void expectRefusal(String id, String message) throws IOException {
    cluster.startNode(id);
    cluster.waitUntil(id + " is refused", () -> !cluster.failures.isEmpty());
    cluster.stopNode(id);
    assertThat(cluster.failures).allMatch(failure -> failure.contains(message));
    cluster.failures.clear();
  }

  private ClusterMetadata getMetadata(String id) {
    return cluster.getNode(id).metadata().getMetadata();
  }

  private String createFeedQuery(UnaryOperator<OutcomeCursor.Builder> edit) throws Exception {
    String query = "?outcome=fulfilled";
    String cursor = readOutcomes(query).body().replaceAll("(?s).*\"cursor\":\"([^\"]+)\".*", "$1");
    String clusterId = getMetadata("a").getConfiguration().getClusterId();
    return query + "&cursor=" + FeedCursors.editCursor(clusterId, cursor, edit);
  }

  /** Returns the id of the event after {@code lastEventId}, or the status of a refusal. */
  private String resumeTail(String lastEventId) throws Exception {
    URI uri =
        URI.create("http://127.0.0.1:" + cluster.apiPorts.get("a") + "/v1/streams/stream-0/events");
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("authorization", "Bearer test-token")
            .header("accept", "text/event-stream")
            .header("last-event-id", lastEventId)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      var response = client.send(request, HttpResponse.BodyHandlers.ofLines());
      try (Stream<String> lines = response.body()) {
        return response.statusCode() == 200
            ? lines.filter(line -> line.startsWith("id: ")).findFirst().orElseThrow().substring(4)
            : "status " + response.statusCode();
      }
    }
  }

  private HttpResponse<String> readOutcomes(String query) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + cluster.apiPorts.get("a") + "/v1/outcomes" + query);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(uri).header("authorization", "Bearer test-token").build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
