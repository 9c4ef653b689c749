package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_CONFLICT;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_ERASED;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_NOT_FOUND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.ArchiveConfiguration;
import dev.surety.protocol.Cause;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasureIds;
import dev.surety.protocol.ErasurePage;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ListErasuresRequest;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadOutcomesRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ErasureTest {
  private static final String STREAM = "customer-to-erase";

  private PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @Test
  void deletesEveryKeyAndNameOfTheStreamInBoundedStepsAcrossRestarts() {
    fixture.timerChanges =
        event -> List.of(createTimer(event.getId(), fixture.getWallMs() + 3_600_000));
    for (int start = 0; start < 3000; start += 100) {
      fixture.append(STREAM, createEvents(start, 100));
      fixture.append("other", createEvent("id-" + start, "target"));
    }
    storeSpilledState();
    int keyCount = fixture.dumpStore().size();
    fixture.entries.clear();

    Erasure erasure = eraseStream(false).getErasure();
    assertThat(erasure.getId()).isEqualTo(ErasureIds.computeId(STREAM));
    assertThat(listOutcomeStreams()).hasSize(30).containsOnly("other");
    while (getErasure().getPurgeGeneration() == 0) {
      fixture.restart();
      int remainingCount = fixture.dumpStore().size();
      assertThat(keyCount - remainingCount).isLessThan(5000);
      keyCount = remainingCount;
    }

    assertThat(findStoredText(STREAM)).isEmpty();
    assertThat(listOutcomeStreams()).hasSize(30).containsOnly("other");
    assertThat(readRecords("other").getRead().getRecordsCount()).isEqualTo(90);
    assertThat(
            fixture
                .send(
                    PartitionRequest.newBuilder()
                        .setListErasures(ListErasuresRequest.newBuilder().setLimit(10)))
                .getErasures()
                .getErasuresList())
        .containsExactly(getErasure());
  }

  /** The entries are so small that a step of the usual size would apply all of them. */
  @Test
  void followerAppliesFewDeletionsInOneStep() {
    fixture.processor = event -> List.of();
    for (int start = 0; start < 10_000; start += 100) {
      fixture.append(STREAM, createEvents(start, 100));
    }
    eraseStream(false);
    fixture.advanceTime(Duration.ofSeconds(1));
    var machine = new StateMachine(new MemoryStore(), /* hashSeed= */ 0);
    var follower = new DeferredEntries(machine, Duration.ZERO);
    for (CommandBatch batch : fixture.entries) {
      follower.addEntry(follower.getLastIndex() + 1, batch.toByteString(), 0);
    }

    long maxChangeCount = 0;
    for (boolean isFinished = false; !isFinished; ) {
      long startCount = machine.getState().store.getChangeCount();
      isFinished = follower.runPending(0) > 0;
      maxChangeCount =
          Math.max(maxChangeCount, machine.getState().store.getChangeCount() - startCount);
    }
    assertThat(machine.getState().getErasures().getProgress().getGeneration()).isPositive();
    assertThat(maxChangeCount).isLessThan(10_000);
  }

  @Test
  void repeatedAppendIsRefusedAndNeverReachesTheLog() {
    fixture.append(STREAM, createEvent("1", "target"));
    Erasure first = eraseStream(false).getErasure();
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.restart();
    fixture.entries.clear();

    assertThat(fixture.append(STREAM, createEvent("1", "target")).getError().getCode())
        .isEqualTo(ERROR_CODE_ERASED);
    assertThat(eraseStream(false).getErasure().getErasedAtMs()).isEqualTo(first.getErasedAtMs());
    assertThat(readRecords(STREAM).getError().getCode()).isEqualTo(ERROR_CODE_ERASED);
    assertThat(fixture.entries.toString()).doesNotContain(STREAM);
    assertThat(fixture.calls).hasSize(1);
  }

  @Test
  void appendThatFollowsTheErasureInTheLogIsRefused() {
    fixture.append(STREAM, createEvent("1", "target"));
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(createErasure(false).build(), responses::add);
    assertThat(fixture.append(STREAM, createEvent("1", "target")).getError().getCode())
        .isEqualTo(ERROR_CODE_ERASED);
    assertThat(responses.getFirst().hasErasure()).isTrue();
    assertThat(fixture.calls).hasSize(1);
  }

  @Test
  void replyWaitsForTheArchive() {
    fixture.configure(
        configuration ->
            configuration.setArchive(ArchiveConfiguration.newBuilder().setBarrier(true)));
    fixture.processor = event -> List.of();
    fixture.append(STREAM, createEvent("1", "target"));
    fixture.uploadsStalled = true;
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(createErasure(false).build(), responses::add);
    fixture.runUntilIdle();
    assertThat(responses).isEmpty();

    fixture.uploadLog();
    assertThat(responses.getFirst().hasErasure()).isTrue();
  }

  @Test
  void openObligationPreventsEvenAForcedErasure() {
    fixture.permitsAvailable = false;
    fixture.append(STREAM, createEvent("1", "target"));
    assertThat(eraseStream(true).getError().getMessage()).contains("1 open obligations");
    fixture.operate(STREAM, OperatorRequest.newBuilder().setCancelOffset(1));
    assertThat(eraseStream(false).hasErasure()).isTrue();
  }

  @Test
  void unprocessedEventIsDiscardedOnlyByForce() {
    fixture.workerResponds = false;
    fixture.append(STREAM, createEvent("1", "target"));
    assertThat(eraseStream(false).getError().getCode()).isEqualTo(ERROR_CODE_CONFLICT);
    assertThat(eraseStream(true).hasErasure()).isTrue();
    fixture.workerResponds = true;
    fixture.sendDeliveries(List.copyOf(fixture.deliveries));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.calls).isEmpty();
    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
    assertThat(findStoredText(STREAM)).isEmpty();
  }

  @Test
  void unknownOutcomeIsDiscardedOnlyByForce() {
    fixture = new PartitionFixture(Contract.getDefaultInstance());
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.append(STREAM, createEvent("1", "target"));
    fixture.advanceTime(Duration.ofMinutes(5));
    assertThat(eraseStream(false).getError().getMessage()).contains("outcome_unknown");
    assertThat(eraseStream(true).hasErasure()).isTrue();
    fixture.advanceTime(Duration.ofSeconds(1));
    var statistics = fixture.getStatistics().getProvidersOrThrow(PartitionFixture.PROVIDER);
    assertThat(statistics.getCounts().getOutcomeUnknownCount()).isZero();
    assertThat(findStoredText(STREAM)).isEmpty();
  }

  @Test
  void listingsOmitAStreamWhoseKeysAreNotDeletedYet() {
    fixture = new PartitionFixture(Contract.getDefaultInstance());
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    fixture.append(STREAM, createEvent("unknown", "target"));
    fixture.advanceTime(Duration.ofMinutes(5));
    fixture.processor = event -> List.of();
    for (int start = 0; start < 3000; start += 100) {
      fixture.append(STREAM, createEvents(start, 100));
    }
    PartitionRequest.Builder listing =
        PartitionRequest.newBuilder()
            .setListObligations(
                ListObligationsRequest.newBuilder()
                    .setFilter(ObligationFilter.OBLIGATION_FILTER_OUTCOME_UNKNOWN)
                    .setLimit(10));
    assertThat(fixture.send(listing).getObligations().getObligationsCount()).isOne();

    eraseStream(true);
    assertThat(findStoredText(STREAM)).contains('u');
    assertThat(fixture.send(listing).getObligations().getObligationsList()).isEmpty();
  }

  @Test
  void timerThatIsDueDuringTheDeletionDoesNotReviveTheStream() {
    fixture.processor = event -> List.of();
    fixture.timerChanges = event -> List.of(createTimer(event.getId(), fixture.getWallMs() + 2));
    fixture.append(STREAM, createEvents(0, 500));
    eraseStream(false);
    fixture.deliveries.clear();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.deliveries).isEmpty();
    assertThat(findStoredText(STREAM)).isEmpty();
  }

  @Test
  void waitingTailEndsAndAMistypedNameStaysUsable() {
    assertThat(eraseStream(false).getError().getCode()).isEqualTo(ERROR_CODE_NOT_FOUND);
    fixture.append(STREAM, createEvent("1", "target"));
    List<PartitionResponse> responses = new ArrayList<>();
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder()
            .setStream(STREAM)
            .setRead(ReadRequest.newBuilder().setFromOffset(3).setLimit(1).setWaitMs(5000))
            .build(),
        responses::add);
    fixture.runUntilIdle();
    eraseStream(false);
    assertThat(responses.getFirst().getError().getCode()).isEqualTo(ERROR_CODE_ERASED);
  }

  @Test
  void restoreRepeatsAnErasureAndSendsNothingForTheStream() {
    fixture.permitsAvailable = false;
    fixture.timerChanges = event -> List.of(createTimer(event.getId(), fixture.getWallMs() + 1000));
    for (int start = 0; start < 3000; start += 100) {
      fixture.append(STREAM, createEvents(start, 100));
    }
    fixture.workerResponds = false;
    fixture.append(STREAM, createEvent("unprocessed", "target"));
    fixture.append("other", createEvent("1", "target"));
    fixture.timerChanges = event -> List.of();
    fixture.workerResponds = true;
    fixture.deliveries.clear();

    // The leader of a restored partition is offered the configuration before it does any work.
    fixture.partition.stopLeading();
    var erasure = Erasure.newBuilder().setId(ErasureIds.computeId(STREAM)).setErasedAtMs(7);
    fixture.configure(
        configuration ->
            configuration
                .setRecoveryCount(1)
                .setLossyRecoveryCount(0)
                .putRestoredErasures(0, ErasurePage.newBuilder().addErasures(erasure).build()));
    fixture.permitsAvailable = true;
    fixture.changeLeader();
    fixture.advanceTime(Duration.ofMinutes(1));

    assertThat(readRecords(STREAM).getError().getCode()).isEqualTo(ERROR_CODE_ERASED);
    assertThat(getErasure().getErasedAtMs()).isEqualTo(7);
    assertThat(fixture.deliveries).extracting(Delivery::getStream).containsOnly("other");
    assertThat(fixture.calls).hasSize(1);
    assertThat(fixture.getStatistics().getProvidersMap().values())
        .allMatch(provider -> provider.getCounts().getOpenCount() == 0);
    assertThat(findStoredText(STREAM)).isEmpty();
  }

  private void storeSpilledState() {
    fixture.workerResponds = false;
    fixture.append(STREAM, createEvent("state", "target"));
    DeliveryResult.Builder result =
        DeliveryResult.newBuilder()
            .setEpoch(fixture.deliveries.getLast().getEpoch())
            .setProcessedCount(1);
    for (int index = 0; index < 200; index++) {
      result.addStateChanges(
          StateEntry.newBuilder()
              .setKey("key-" + index)
              .setValueJson(ByteString.copyFromUtf8("1".repeat(1000))));
    }
    fixture.partition.handleDeliveryResult(fixture, result.build());
    fixture.workerResponds = true;
    fixture.runUntilIdle();
  }

  private static TimerChange createTimer(String name, long dueAtMs) {
    return TimerChange.newBuilder().setName(name).setDueAtMs(dueAtMs).build();
  }

  private static Event[] createEvents(int start, int count) {
    return IntStream.range(start, start + count)
        .mapToObj(index -> createEvent("id-" + index, "target"))
        .toArray(Event[]::new);
  }

  private static PartitionRequest.Builder createErasure(boolean force) {
    return PartitionRequest.newBuilder()
        .setStream(STREAM)
        .setErase(EraseRequest.newBuilder().setOperator("root").setForce(force));
  }

  private PartitionResponse eraseStream(boolean force) {
    return fixture.send(createErasure(force));
  }

  private Erasure getErasure() {
    return fixture
        .send(PartitionRequest.newBuilder().setStream(STREAM).setGetErasure(true))
        .getErasure();
  }

  private PartitionResponse readRecords(String stream) {
    return fixture.send(
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setRead(ReadRequest.newBuilder().setLimit(1000)));
  }

  private List<String> listOutcomeStreams() {
    List<String> streams = new ArrayList<>();
    ReadOutcomesRequest.Builder request =
        ReadOutcomesRequest.newBuilder()
            .setLimit(100)
            .setUntilMs(Long.MAX_VALUE)
            .addCauses(Cause.CAUSE_NONE);
    for (boolean caughtUp = false; !caughtUp; ) {
      var page = fixture.send(PartitionRequest.newBuilder().setReadOutcomes(request)).getOutcomes();
      page.getObligationsList().stream().map(ObligationView::getStream).forEach(streams::add);
      request.setPosition(page.getNextPosition());
      caughtUp = page.getCaughtUp();
    }
    return streams;
  }

  /** Returns the tables in whose keys or values {@code text} occurs. */
  private List<Character> findStoredText(String text) {
    String hex = HexFormat.of().formatHex(text.getBytes(ISO_8859_1));
    return fixture.dumpStore().stream()
        .filter(entry -> entry.contains(hex))
        .map(entry -> (char) HexFormat.fromHexDigits(entry, 0, 2))
        .distinct()
        .toList();
  }
}
