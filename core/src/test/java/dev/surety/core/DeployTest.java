package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.WorkerLink;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkPage;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Commit;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cases of a deploy that the test kit cannot produce. */
class DeployTest {
  private record UnresponsiveWorker(ProcessorDefinition processor, List<Delivery> deliveries)
      implements WorkerLink {
    @Override
    public WorkerHello getHello() {
      return WorkerHello.newBuilder().addProcessors(processor).build();
    }

    @Override
    public void sendDeliveries(List<Delivery> batch) {
      deliveries.addAll(batch);
    }
  }

  private static final ProcessorDefinition LATEST =
      PartitionFixture.createProcessor("latest", StartPosition.START_POSITION_LATEST).toBuilder()
          .addEventTypes("usage")
          .build();

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @BeforeEach
  void deployFirstVersion() {
    fixture.processor = event -> List.of();
    deployVersion(2, "a");
  }

  @Test
  void deployOfTheSameDeclarationTouchesNoStream() {
    for (int index = 0; index < 50; index++) {
      fixture.append("s" + index, createEvent("0", "a"), createEvent("1", "b"));
    }
    fixture.partition.removeWorker(fixture);
    fixture.append("s0", createEvent("2", "b"));
    fixture.partition.flushChanges();
    fixture.entries.clear();
    long readCount = fixture.partition.getState().getBaseReadCount();

    deployVersion(3, "a");
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.partition.getState().getBaseReadCount()).isEqualTo(readCount);
    assertThat(fixture.entries)
        .flatMap(CommandBatch::getCommandsList)
        .map(Command::getCommandCase)
        .containsExactly(Command.CommandCase.CONFIGURE, Command.CommandCase.SET_RUNNING_PROCESSORS);
  }

  @Test
  void reportsTheLagOfCodeThatWaitsForItsRollback() {
    var oldWorker = new UnresponsiveWorker(createVersion(1, "b"), new ArrayList<>());
    fixture.partition.addWorker(oldWorker);
    fixture.partition.drainWorker(fixture);

    fixture.append("s", createEvent("0", "b"), createEvent("1", "a"), createEvent("2", "b"));

    PartitionRequest.Builder request =
        PartitionRequest.newBuilder()
            .setStream("s")
            .setGetStream(GetStreamRequest.getDefaultInstance());
    Checkpoint checkpoint = fixture.send(request).getStream().getHead().getCheckpoints(0);
    assertThat(checkpoint.getPendingEnd() - checkpoint.getCursor()).isEqualTo(3);
    assertThat(oldWorker.deliveries()).isEmpty();
  }

  @Test
  void countsTheEventsThatAConfirmedRollbackPassesOver() {
    deployVersion(1, "b");
    fixture.append("s", createEvent("0", "a"), createEvent("1", "b"), createEvent("2", "a"));
    fixture.append("t", createEvent("0", "a"), createEvent("1", "never declared"));
    assertThat(fixture.getStatistics().getUndeclaredEventCount()).isZero();
    deployVersion(3, "b");
    fixture.restart();

    assertThat(fixture.getStatistics().getUndeclaredEventCount()).isEqualTo(3);
  }

  @Test
  void removedProcessorIgnoresARolledBackTypeInANewStream() {
    deployVersion(1, "b");
    fixture.configure(each -> each.addRemovedProcessorIds("main"));

    assertThat(fixture.append("new", createEvent("0", "a")).getAppend().getOffsetsList())
        .containsExactly(0L);
    assertThat(listDeliveredOffsets("new")).isEmpty();
  }

  @Test
  void replacedCodeCommitsNothingAfterTheRegistration() {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("0", "a"), createEvent("1", "b"), createEvent("2", "a"));
    long epoch = fixture.deliveries.removeLast().getEpoch();
    var newWorker = new UnresponsiveWorker(createVersion(3, "a", "b"), new ArrayList<>());
    var configuration = fixture.partition.getConfiguration().toBuilder();
    fixture.partition.offerConfiguration(
        configuration
            .setVersion(configuration.getVersion() + 1)
            .setProcessors(0, newWorker.processor())
            .build());
    fixture.runUntilIdle();
    fixture.partition.addWorker(newWorker);

    fixture.partition.handleDeliveryResult(
        fixture, DeliveryResult.newBuilder().setEpoch(epoch).setProcessedCount(2).build());
    fixture.runUntilIdle();

    // The event of the added type was appended before the deploy.
    assertThat(newWorker.deliveries())
        .flatMap(Delivery::getEventsList)
        .map(event -> event.getOffset())
        .containsExactly(0L, 2L);
  }

  @Test
  void skipKeepsEarlierEventsOfTypesThatAreDeclaredAgain() {
    deployVersion(2, "a", "b");
    fixture.workerResponds = false;
    fixture.partition.removeWorker(fixture);
    fixture.append("s", createEvent("0", "b"), createEvent("1", "a"));
    deployVersion(3, "a", "c");
    for (int count = 0; count < 4; count++) {
      long epoch = fixture.deliveries.getLast().getEpoch();
      fixture.partition.handleDeliveryResult(
          fixture, DeliveryResult.newBuilder().setEpoch(epoch).setError("failed").build());
      fixture.advanceTime(Duration.ofSeconds(2));
    }
    fixture.partition.removeWorker(fixture);
    fixture.deliveries.clear();
    fixture.workerResponds = true;

    var event = ParkedEvent.newBuilder().setProcessorId("main").setEventOffset(1);
    fixture.operate("s", OperatorRequest.newBuilder().setSkip(event));
    deployVersion(4, "a", "b");

    assertThat(listDeliveredOffsets("s")).containsExactly(0L);
  }

  @Test
  void unversionedEntriesStoreTheHeadThatTheyAlwaysDid() {
    appendUnversioned("s", List.of("usage"));
    registerUnversioned();
    appendUnversioned("s", List.of("discount", "usage"));

    var heads =
        fixture.partition.getState().scan(Table.STREAMS.createKey(), null, 1, StreamHead.parser());

    assertThat(heads.entries().getFirst().value())
        .isEqualTo(
            StreamHead.newBuilder()
                .setNextOffset(3)
                .setKnownProcessorCount(2)
                .setBehind(true)
                .addCheckpoints(
                    Checkpoint.newBuilder()
                        .setProcessorId("latest")
                        .setStartOffset(2)
                        .setCursor(2)
                        .setPendingEnd(3))
                .build());
  }

  @Test
  void rebuildsUnversionedCheckpointsWithNewTypes() {
    appendUnversioned("older", List.of("discount", "usage"));
    appendUnversioned("idle", List.of("discount"));
    registerUnversioned();
    appendUnversioned("older", List.of("discount", "usage", "discount"));
    commitUnversioned("older", 3);
    appendUnversioned("untouched", List.of("discount"));
    appendUnversioned("long", Collections.nCopies(3_000, "discount"));
    appendUnversioned("long", List.of("usage"));
    commitUnversioned("long", 3_000);
    fixture.processor = event -> List.of(PartitionFixture.createObligation("t").build());
    fixture.configure(configuration -> configuration.addProcessors(LATEST));
    fixture.restart();

    fixture.configure(
        configuration ->
            configuration.setProcessors(
                1, LATEST.toBuilder().setVersion(1).setStateVersion(1).addEventTypes("discount")));
    fixture.advanceTime(Duration.ofSeconds(1));
    decideRegistration("older", 2, /* precedesRegistration= */ false);
    decideRegistration("untouched", 0, /* precedesRegistration= */ false);
    decideRegistration("long", 0, /* precedesRegistration= */ false);

    assertThat(listDeliveredOffsets("older")).containsExactly(2L, 3L, 4L);
    assertThat(listDeliveredOffsets("idle")).isEmpty();
    assertThat(listDeliveredOffsets("untouched")).containsExactly(0L);
    assertThat(listDeliveredOffsets("long")).hasSize(3_001).isSorted();
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void unversionedEntriesDoNotStoreWhetherAnUndeclaredEventPrecededTheRegistration() {
    var other = new DeployTest();
    other.deployFirstVersion();
    AppendRequest discount =
        AppendRequest.newBuilder().addEvents(createEvent("0", "discount")).build();

    applyUnversioned(Command.newBuilder().setStream("s").setAppend(discount));
    registerUnversioned();
    other.registerUnversioned();
    other.applyUnversioned(Command.newBuilder().setStream("s").setAppend(discount));
    for (DeployTest execution : List.of(this, other)) {
      execution.appendUnversioned("s", List.of("usage"));
      execution.commitUnversioned("s", 1);
    }

    assertThat(fixture.dumpStore()).isNotEmpty().isEqualTo(other.fixture.dumpStore());
  }

  @Test
  void rebuildOmitsAnUndeclaredEventFromBeforeAnUnversionedRegistration() {
    upgradeWithStream(List.of("discount"), List.of("usage"));

    rebuildLatest(1, "discount");
    assertThat(listDeliveredOffsets("s")).isEmpty();
    decideRegistration("s", 0, /* precedesRegistration= */ true);

    assertThat(listDeliveredOffsets("s")).containsExactly(1L);
  }

  @Test
  void laterRebuildsKeepTheDecisionsOnAnUnversionedRegistration() {
    upgradeWithStream(
        List.of("refund", "discount", "discount"),
        List.of("refund", "discount", "discount", "usage"));
    rebuildLatest(1, "discount");
    decideRegistration("s", 1, /* precedesRegistration= */ true);
    fixture.restart();
    fixture.advanceTime(Duration.ofSeconds(1));
    decideRegistration("s", 2, /* precedesRegistration= */ true);
    decideRegistration("s", 4, /* precedesRegistration= */ false);
    assertThat(listDeliveredOffsets("s")).containsExactly(4L, 5L, 6L);

    rebuildLatest(2, "discount");
    assertThat(listDeliveredOffsets("s")).containsExactly(4L, 5L, 6L);

    rebuildLatest(3, "discount", "refund");
    decideRegistration("s", 3, /* precedesRegistration= */ false);
    assertThat(listDeliveredOffsets("s")).containsExactly(3L, 4L, 5L, 6L);
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void onlyAVersionThatDeclaresAnUndecidedEventWaitsForTheDecision() {
    upgradeWithStream(List.of("discount"), List.of("usage"));
    rebuildLatest(1, "discount");

    fixture.configure(
        each -> each.setProcessors(1, each.getProcessors(1).toBuilder().setVersion(2)));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(listDeliveredOffsets("s")).isEmpty();

    rebuildLatest(3);
    assertThat(listDeliveredOffsets("s")).containsExactly(1L);
  }

  @Test
  void rerunRefusesAnUndecidedEventUntilTheDecision() {
    upgradeWithStream(List.of("discount", "usage", "discount"), List.of("discount", "usage"));
    fixture.workerSupportsRerun = true;
    addLatestType("discount");
    String[] expectedItems = {"2 may_precede_registration", "3 may_precede_registration", "4 "};

    assertThat(rerunLatest()).containsExactly(expectedItems);
    // The first rerun's rebuild has lowered the start offset, and is parked.
    assertThat(rerunLatest()).containsExactly(expectedItems);
    decideRegistration("s", 2, /* precedesRegistration= */ true);
    decideRegistration("s", 3, /* precedesRegistration= */ false);
    assertThat(listRerunOffsets()).containsExactly(4L);

    assertThat(rerunLatest()).containsExactly("3 later_output", "4 already_rerun");
    assertThat(rerunLatest("later_output")).containsExactly("3 ", "4 already_rerun");
    assertThat(listRerunOffsets()).containsExactly(4L, 3L);
  }

  @Test
  void rerunListsTheUndecidedEventsOfAStreamWithoutACheckpoint() {
    appendUnversioned("s", List.of("discount", "usage"));
    registerUnversioned();
    appendUnversioned("s", List.of("discount"));
    appendUnversioned("s", Collections.nCopies(9_000, "other"));
    fixture.configure(configuration -> configuration.addProcessors(LATEST));
    fixture.restart();
    addLatestType("discount");

    assertThat(rerunLatest()).containsExactly("2 may_precede_registration");
  }

  /** The processor has processed the last of {@code laterTypes}, which is its first event. */
  private void upgradeWithStream(List<String> earlierTypes, List<String> laterTypes) {
    appendUnversioned("s", earlierTypes);
    registerUnversioned();
    appendUnversioned("s", laterTypes);
    commitUnversioned("s", earlierTypes.size() + laterTypes.size() - 1);
    fixture.processor = event -> List.of(PartitionFixture.createObligation("t").build());
    fixture.configure(configuration -> configuration.addProcessors(LATEST));
    fixture.restart();
  }

  private void rebuildLatest(int version, String... addedTypes) {
    fixture.deliveries.clear();
    var definition = LATEST.toBuilder().setVersion(version).setStateVersion(version);
    definition.addAllEventTypes(List.of(addedTypes));
    fixture.configure(each -> each.setProcessors(1, definition));
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private void addLatestType(String type) {
    fixture.configure(
        each -> each.setProcessors(1, LATEST.toBuilder().setVersion(1).addEventTypes(type)));
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  /** Returns the offset and the refusal of each item. */
  private List<String> rerunLatest(String... overrides) {
    BulkRequest.Builder request =
        BulkRequest.newBuilder().setAction(BulkAction.BULK_ACTION_RERUN).setLimit(500);
    request.addAllOverrides(List.of(overrides)).getSelectorBuilder().setProcessorId("latest");
    List<String> items = new ArrayList<>();
    do {
      BulkPage page = fixture.send(PartitionRequest.newBuilder().setBulk(request)).getBulk();
      page.getItemsList().forEach(item -> items.add(item.getOffset() + " " + item.getRefusal()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    fixture.advanceTime(Duration.ofSeconds(1));
    return items;
  }

  private List<Long> listRerunOffsets() {
    return fixture.deliveries.stream()
        .flatMap(delivery -> delivery.getEventsList().stream())
        .filter(DeliveredEvent::getRerun)
        .map(DeliveredEvent::getOffset)
        .toList();
  }

  private void decideRegistration(String stream, long offset, boolean precedesRegistration) {
    Checkpoint checkpoint =
        Objects.requireNonNull(
            fixture.partition.getState().findCheckpoint(new StreamKeys(stream), "latest"));
    assertThat(checkpoint.getFailure().getError())
        .contains("preceded the processor's registration");
    assertThat(checkpoint.getFailure().getEventOffset()).isEqualTo(offset);

    var event =
        ParkedEvent.newBuilder()
            .setProcessorId("latest")
            .setEventOffset(offset)
            .setFailureId(checkpoint.getFailure().getFailureId());
    OperatorRequest.Builder request = OperatorRequest.newBuilder();
    fixture.operate(
        stream, precedesRegistration ? request.setSkip(event) : request.setRetry(event));
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private void deployVersion(int version, String... types) {
    fixture.configure(each -> each.setProcessors(0, createVersion(version, types)));
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  private static ProcessorDefinition createVersion(int version, String... types) {
    return PartitionFixture.createProcessor("main", StartPosition.START_POSITION_EARLIEST)
        .toBuilder()
        .setVersion(version)
        .addAllEventTypes(List.of(types))
        .build();
  }

  private void registerUnversioned() {
    var configuration = fixture.partition.getConfiguration().toBuilder().addProcessors(LATEST);
    applyUnversioned(
        Command.newBuilder()
            .setConfigure(configuration.setVersion(configuration.getVersion() + 1)));
  }

  private void appendUnversioned(String stream, List<String> types) {
    AppendRequest.Builder request = AppendRequest.newBuilder();
    for (String type : types) {
      String id = fixture.partition.getAppliedIndex() + "-" + request.getEventsCount();
      request.addEvents(createEvent(id, type));
    }
    applyUnversioned(Command.newBuilder().setStream(stream).setAppend(request));
  }

  private void commitUnversioned(String stream, long offset) {
    var condition = CheckpointCondition.newBuilder().setProcessorId("latest").setCursor(offset);
    var commit = Commit.newBuilder().setCondition(condition).setNewCursor(offset + 1);
    applyUnversioned(Command.newBuilder().setStream(stream).setCommit(commit));
  }

  /** The first call empties the store, because no unversioned entry follows a versioned one. */
  private void applyUnversioned(Command.Builder command) {
    CommandBatch.Builder batch = CommandBatch.newBuilder();
    if (fixture.partition.isLeader()) {
      batch.addCommandsBuilder().setConfigure(fixture.partition.getConfiguration());
      fixture.clearStore();
    }
    fixture.partition.applyBatch(
        fixture.partition.getAppliedIndex() + 1, batch.addCommands(command).build(), null);
  }

  private List<Long> listDeliveredOffsets(String stream) {
    return fixture.deliveries.stream()
        .filter(delivery -> delivery.getStream().equals(stream))
        .flatMap(delivery -> delivery.getEventsList().stream())
        .map(event -> event.getOffset())
        .toList();
  }
}
