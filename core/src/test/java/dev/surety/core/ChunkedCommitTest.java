package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.query.Responses;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StateEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A commit with very many state changes is atomic, although several entries write them. */
class ChunkedCommitTest {
  private static final int KEY_COUNT = 20_000;
  private static final List<StateEntry> ENTRIES = createEntries(0, KEY_COUNT, "1");
  private static final StreamKeys KEYS = new StreamKeys("s");

  private final PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @Test
  void answersAppendsBetweenTheEntriesThatWriteTheKeys() {
    startCommit(ENTRIES);
    assertThat(getCheckpoint().getCursor()).isEqualTo(1);
    List<Integer> keyCounts = new ArrayList<>();

    var request = PartitionRequest.newBuilder().setStream("other");
    request.getAppendBuilder().addEvents(createEvent("a", "t"));
    fixture.partition.handleRequest(
        request.build(), response -> keyCounts.add(getCheckpoint().getSpilledEntryCount()));
    fixture.resumeCommits();

    assertThat(keyCounts).singleElement().matches(count -> count < KEY_COUNT / 4);
    assertThat(fixture.partition.getState().getProcessorState(KEYS, getCheckpoint()))
        .isEqualTo(ENTRIES);
  }

  @Test
  void smallMergeDoesNotWaitForTheEndOfALargeOne() {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("a", "t"));
    var large =
        encodeResult(createEntries(0, 100_000, "1"))
            .setEpoch(fixture.deliveries.getLast().getEpoch());
    fixture.append("other", createEvent("a", "t"));
    var small = encodeResult(ENTRIES).setEpoch(fixture.deliveries.getLast().getEpoch());
    fixture.partition.handleDeliveryResult(fixture, large.setProcessedCount(1).build());
    applyCommit();
    assertThat(getCheckpoint().hasUnmergedChanges()).isTrue();

    fixture.partition.handleDeliveryResult(fixture, small.setProcessedCount(1).build());
    fixture.advanceTime(Duration.ofMillis(100));
    fixture.resumeCommits();

    assertThat(
            fixture.entries.stream()
                .flatMap(entry -> entry.getCommandsList().stream())
                .filter(Command::hasMergeState)
                .map(Command::getStream))
        .contains("other")
        .endsWith("s");
    assertThat(fixture.partition.getState().getProcessorState(KEYS, getCheckpoint()))
        .hasSize(100_000);
  }

  @Test
  void storesTheSameAsCommitsWithoutChunks() {
    List<StateEntry> second = new ArrayList<>(createEntries(0, 3_000, ""));
    second.addAll(createEntries(9_000, 30_000, "{\"a\":1}"));
    second.addAll(createEntries(40_000, 41_000, ""));
    var direct = new PartitionFixture(PartitionFixture.KEYS_ONLY);
    for (List<StateEntry> changes : List.of(ENTRIES, second, createEntries(0, 30_000, ""))) {
      sendResult(fixture, encodeResult(changes));
      sendResult(direct, DeliveryResult.newBuilder().addAllStateChanges(changes));
      fixture.advanceTime(Duration.ofMillis(100));
      direct.advanceTime(Duration.ofMillis(100));

      assertThat(getLastCommand().hasMergeState()).isTrue();
      assertThat(dumpWithoutAppliedIndex(fixture)).isEqualTo(dumpWithoutAppliedIndex(direct));
    }
  }

  @Test
  void readAfterARestartFinishesTheMergeOfARemovedProcessor() {
    startCommit(ENTRIES);
    fixture.commitsStalled = false;
    fixture.restart();
    fixture.configure(next -> next.addRemovedProcessorIds("main"));
    assertThat(getCheckpoint().hasUnmergedChanges()).isTrue();

    var request = GetStreamRequest.newBuilder().setStateProcessorId("main");
    assertThat(
            fixture
                .send(PartitionRequest.newBuilder().setStream("s").setGetStream(request))
                .getStream()
                .getStateList())
        .isEqualTo(ENTRIES);
  }

  @Test
  void waitForAMergeIsAnsweredAfterIt() {
    startCommit(ENTRIES);
    List<PartitionResponse> responses = awaitMerge();
    assertThat(responses).isEmpty();

    fixture.resumeCommits();

    assertThat(responses).containsExactly(PartitionResponse.getDefaultInstance());
    assertThat(getCheckpoint().hasUnmergedChanges()).isFalse();
    assertThat(awaitMerge()).containsExactly(PartitionResponse.getDefaultInstance());
  }

  @Test
  void waitForAMergeIsRefusedAtTheEndOfTheTerm() {
    startCommit(ENTRIES);
    List<PartitionResponse> responses = awaitMerge();

    fixture.partition.stopLeading();

    assertThat(responses).containsExactly(Responses.NOT_LEADER);
  }

  @Test
  void deliveryAfterARestartHasTheWholeState() {
    startCommit(ENTRIES);
    fixture.commitsStalled = false;
    fixture.restart();

    fixture.append("s", createEvent("b", "t"));
    DeliveryResult.Builder miss =
        DeliveryResult.newBuilder().setEpoch(fixture.deliveries.getLast().getEpoch());
    if (!fixture.deliveries.getLast().getStateIncluded()) {
      fixture.partition.handleDeliveryResult(fixture, miss.setStateNeeded(true).build());
      fixture.runUntilIdle();
    }

    assertThat(fixture.deliveries.getLast().getStateList()).isEqualTo(ENTRIES);
  }

  @Test
  void rebuildLeavesNoUnmergedChange() {
    startCommit(ENTRIES);
    fixture.commitsStalled = false;
    fixture.restart();

    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setVersion(2).setStateVersion(2)));
    fixture.advanceTime(Duration.ofSeconds(10));

    assertThat(getCheckpoint().getStateVersion()).isEqualTo(2);
    assertThat(fixture.dumpStore()).noneMatch(row -> row.startsWith("47") || row.startsWith("73"));
  }

  @Test
  void refusesAnotherCommitBeforeTheLastMerge() {
    sendResult(fixture, encodeResult(ENTRIES));
    fixture.append("s", createEvent("b", "t"));
    applyCommit();
    Checkpoint before = getCheckpoint();
    CommandBatch.Builder batch = findCommitEntry().toBuilder();
    var commit = batch.getCommandsBuilder(0).getCommitBuilder().setNewCursor(2);
    commit.getConditionBuilder().setCursor(1).setEpoch(before.getEpoch());

    fixture.partition.applyBatch(fixture.partition.getAppliedIndex() + 1, batch.build(), null);

    assertThat(getCheckpoint()).isEqualTo(before);
  }

  @Test
  void failsTheEventIfTheStateWouldPassItsLimit() {
    String value = '"' + "v".repeat(1000) + '"';
    for (int firstIndex : List.of(0, 0, 12_000, 24_000)) {
      sendResult(fixture, encodeResult(createEntries(firstIndex, firstIndex + 12_000, value)));
      fixture.advanceTime(Duration.ofMillis(100));
    }

    assertThat(getCheckpoint().getFailure().getError()).startsWith("state: the limit is");
    assertThat(fixture.partition.getState().getProcessorState(KEYS, getCheckpoint()))
        .hasSize(24_000);
  }

  @Test
  void countsARepeatedKeyOnce() {
    List<StateEntry> changes = new ArrayList<>(ENTRIES);
    changes.add(ENTRIES.getFirst());

    sendResult(fixture, encodeResult(changes));
    fixture.advanceTime(Duration.ofMillis(100));

    assertThat(getCheckpoint().getStateBytes()).isEqualTo(EncodedStateEntries.countBytes(ENTRIES));
  }

  /** Applies a commit of {@code changes}, and stalls every later entry. */
  private List<PartitionResponse> awaitMerge() {
    List<PartitionResponse> responses = new ArrayList<>();
    var request = PartitionRequest.newBuilder().setStream("s");
    request.getGetStreamBuilder().setMergingProcessorId("main");
    fixture.partition.handleRequest(request.build(), responses::add);
    fixture.advanceTime(Duration.ofMillis(100));
    return responses;
  }

  private void startCommit(List<StateEntry> changes) {
    sendResult(fixture, encodeResult(changes));
    applyCommit();
  }

  private void applyCommit() {
    fixture.commitsStalled = true;
    fixture.advanceTime(Duration.ofMillis(100));
    fixture.applyStalledCommits();
  }

  private CommandBatch findCommitEntry() {
    return fixture.entries.stream()
        .filter(entry -> entry.getCommands(0).hasCommit())
        .findFirst()
        .orElseThrow();
  }

  private Command getLastCommand() {
    return fixture.entries.getLast().getCommands(0);
  }

  private Checkpoint getCheckpoint() {
    return fixture.partition.getState().findCheckpoint(KEYS, "main");
  }

  private static List<String> dumpWithoutAppliedIndex(PartitionFixture target) {
    return target.dumpStore().stream().filter(row -> !row.startsWith("41=")).toList();
  }

  private static void sendResult(PartitionFixture target, DeliveryResult.Builder result) {
    target.workerResponds = false;
    target.append("s", createEvent("e" + target.deliveries.size(), "t"));
    result.setEpoch(target.deliveries.getLast().getEpoch()).setProcessedCount(1);
    target.partition.handleDeliveryResult(target, result.build());
  }

  private static DeliveryResult.Builder encodeResult(List<StateEntry> changes) {
    return DeliveryResult.newBuilder()
        .setEncodedStateChanges(EncodedStateEntries.encodeEntries(changes));
  }

  private static List<StateEntry> createEntries(int fromIndex, int toIndex, String value) {
    return IntStream.range(fromIndex, toIndex)
        .mapToObj(
            index ->
                StateEntry.newBuilder()
                    .setKey("k" + (100_000 + index))
                    .setValueJson(ByteString.copyFromUtf8(value))
                    .build())
        .toList();
  }
}
