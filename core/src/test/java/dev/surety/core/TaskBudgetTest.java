package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createProcessor;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.port.WorkerLink;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.WorkerHello;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One task of a leader does a bounded amount of work, however many processors or timers exist. */
class TaskBudgetTest {
  private static final int PROCESSOR_COUNT = 16;
  private static final int KEY_COUNT = 150;
  private static final int ERASED_TIMER_COUNT = 20_000;

  /** Has 16 MiB for deliveries. */
  private final PartitionMemory memory = new PartitionMemory(256 << 20);

  private PartitionFixture fixture = createFixture(FeatureVersions.LATEST);
  private int headReadCount;

  @Test
  void dispatchesABoundedNumberOfDeliveriesForAllProcessorsInTurn() {
    addProcessors(PROCESSOR_COUNT);
    createBacklog(400, "a", "");
    fixture.workerResponds = false;
    fixture.partition.addWorker(fixture);

    assertThat(measureLargestTask(fixture.deliveries::size)).isBetween(1, 1024);
    assertThat(fixture.deliveries).hasSize(400 * PROCESSOR_COUNT);
  }

  @Test
  void pausesDeliveriesAtTheNodesPoolAndStarvesNoProcessor() {
    addProcessors(30);
    createBacklog(20, "a", "x".repeat(1_000_000));
    var worker = new StalledWorker();
    fixture.partition.addWorker(worker);

    for (int round = 0; round < 30; round++) {
      fixture.advanceTime(Duration.ofMillis(20));
      assertThat(memory.deliveries.getUsed()).isBetween(1L, 18L << 20);
      worker.socket.release(memory.deliveries, 1_000_000);
    }

    assertThat(worker.processorIds.subList(0, 45).stream().distinct()).hasSize(30);
  }

  @Test
  void boundsTheUnansweredDeliveriesOfAllProcessors() {
    memory.setReplicaCount(100);
    addProcessors(PROCESSOR_COUNT);
    fixture.workerResponds = false;

    for (int index = 0; index < 400; index++) {
      fixture.append("s" + index, createEvent("a", "t"));
    }

    assertThat(fixture.deliveries.size()).isBetween(PROCESSOR_COUNT, 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void readsFewLargeHeadsInEachTaskOfANewLeaderThatLosesItsWorker(int featureVersion) {
    memory.setReplicaCount(12); // The caches hold few heads.
    fixture = createFixture(featureVersion);
    storeLargeHeads(200, featureVersion);
    createBacklog(200, "b", "");
    fixture.workerResponds = false;
    fixture.connectsWorker = false;
    fixture.restart();
    fixture.isCorrupt =
        key -> {
          headReadCount += key[0] == Table.STREAMS.createKey().getBytes()[0] ? 1 : 0;
          return false;
        };

    fixture.partition.startLeading(100, fixture);
    fixture.partition.addWorker(fixture);
    assertThat(measureLargestTask(() -> headReadCount)).isBetween(1, 400);
    assertThat(fixture.deliveries).hasSize(200 * PROCESSOR_COUNT);

    fixture.partition.removeWorker(fixture);
    fixture.skipTime(Duration.ofSeconds(1));
    assertThat(measureLargestTask(() -> headReadCount)).isBetween(1, 400);
  }

  /** A head has 27.6 kB in version 3 and 16.7 kB in version 4, so both limits are 1.8 MB. */
  @ParameterizedTest
  @CsvSource({"3, 64", "4, 105"})
  void boundsTheLargeHeadsThatOneEntryRewrites(int featureVersion, int commandLimit) {
    fixture = createFixture(featureVersion);
    storeLargeHeads(100, featureVersion);
    createBacklog(100, "b", "");
    fixture.entries.clear();

    fixture.partition.addWorker(fixture);
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.deliveries).hasSize(100 * PROCESSOR_COUNT);
    assertThat(fixture.entries).allMatch(entry -> entry.getCommandsCount() < commandLimit);
  }

  @Test
  void firstCommitAfterAnUpgradeEncodesTheInlineStatesOfItsStream() {
    fixture = createFixture(3);
    storeManyKeys(1);
    List<StateEntry> entries = fixture.stateChanges;
    assertThat(listCheckpoints()).allMatch(each -> each.getInlineStateCount() == KEY_COUNT);
    fixture.stateChanges = List.of();
    fixture.configure(
        next -> next.setFeatureVersion(FeatureVersions.LATEST).addPausedProcessorIds("main"));

    fixture.append("s0", createEvent("b", "t"));
    assertThat(listCheckpoints()).allMatch(each -> each.getInlineStateCount() == 0);

    fixture.deliveries.clear();
    fixture.configure(next -> next.clearPausedProcessorIds());
    fixture.restart();
    fixture.append("s0", createEvent("c", "t"));
    assertThat(fixture.deliveries)
        .hasSize(PROCESSOR_COUNT + 1)
        .allMatch(delivery -> delivery.getStateList().equals(entries));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3600})
  void skipsFewErasedTimersInEachTaskAndFiresThoseBehindThem(int delayS) {
    setTimers("erased", ERASED_TIMER_COUNT, delayS);
    setTimers("kept", 1, delayS + 1);
    fixture.commitsStalled = true;
    fixture.partition.handleRequest(
        PartitionRequest.newBuilder()
            .setStream("erased")
            .setErase(EraseRequest.getDefaultInstance())
            .build(),
        response -> {});
    fixture.runUntilIdle();
    fixture.applyStalledCommits(); // The purge's first step stays in flight.
    assertThat(fixture.partition.getState().getErasures().isErased("erased")).isTrue();
    fixture.skipTime(Duration.ofSeconds(3));
    fixture.entries.clear();

    fixture.partition.startLeading(100, fixture);
    assertThat(measureLargestTask(() -> fixture.scannedEntryCount)).isBetween(1, 2048);
    fixture.skipTime(Duration.ofSeconds(delayS));
    assertThat(measureLargestTask(() -> fixture.scannedEntryCount)).isLessThan(2048);

    fixture.applyStalledCommits();
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(fixture.entries.stream().flatMap(entry -> entry.getCommandsList().stream()))
        .filteredOn(command -> command.hasFireTimer())
        .singleElement()
        .matches(command -> command.getStream().equals("kept"));
  }

  private PartitionFixture createFixture(int featureVersion) {
    var created =
        new PartitionFixture(
            PartitionFixture.KEYS_ONLY,
            PartitionSettings.DEFAULT.withMemory(memory),
            featureVersion);
    created.processor = event -> List.of();
    return created;
  }

  /**
   * Runs the leader until it is idle. Returns the most that one task has added to {@code count}.
   */
  private int measureLargestTask(IntSupplier count) {
    int maxCount = 0;
    for (long nextNs = 0; nextNs <= fixture.getMonotonicNs(); ) {
      int previousCount = count.getAsInt();
      nextNs = fixture.runOneRound();
      maxCount = Math.max(maxCount, count.getAsInt() - previousCount);
    }
    return maxCount;
  }

  private void addProcessors(int totalCount) {
    fixture.configure(
        next ->
            next.addAllProcessors(
                IntStream.range(1, totalCount)
                    .mapToObj(
                        id -> createProcessor("p" + id, StartPosition.START_POSITION_EARLIEST))
                    .toList()));
  }

  private void createBacklog(int streamCount, String eventId, String text) {
    fixture.partition.removeWorker(fixture);
    ByteString data = ByteString.copyFromUtf8('"' + text + '"');
    for (int index = 0; index < streamCount; index++) {
      fixture.append("s" + index, createEvent(eventId, "t").toBuilder().setData(data).build());
    }
    fixture.deliveries.clear();
  }

  private void storeLargeHeads(int streamCount, int featureVersion) {
    if (featureVersion == 3) {
      storeManyKeys(streamCount);
    } else { // A head omits most of those keys, and keeps these values.
      ByteString value = ByteString.copyFromUtf8("1".repeat(1000));
      storeStates(
          streamCount, List.of(StateEntry.newBuilder().setKey("n").setValueJson(value).build()));
    }
  }

  private void storeManyKeys(int streamCount) {
    ByteString value = ByteString.copyFromUtf8("1");
    storeStates(
        streamCount,
        IntStream.range(0, KEY_COUNT)
            .mapToObj(id -> StateEntry.newBuilder().setKey("n/" + id).setValueJson(value).build())
            .toList());
  }

  private void storeStates(int streamCount, List<StateEntry> entries) {
    addProcessors(PROCESSOR_COUNT);
    fixture.stateChanges = entries;
    for (int index = 0; index < streamCount; index++) {
      fixture.append("s" + index, createEvent("a", "t"));
    }
  }

  private List<Checkpoint> listCheckpoints() {
    return fixture.partition.getState().getHead(new StreamKeys("s0")).getCheckpointsList();
  }

  private void setTimers(String stream, int timerCount, int delayS) {
    long dueAtMs = fixture.getWallMs() + 1000L * delayS;
    for (int start = 0; start < timerCount; start += 1000) {
      List<TimerChange> timers =
          IntStream.range(start, Math.min(timerCount, start + 1000))
              .mapToObj(
                  id -> TimerChange.newBuilder().setName("t" + id).setDueAtMs(dueAtMs).build())
              .toList();
      fixture.timerChanges = event -> timers;
      fixture.append(stream, createEvent("e" + start, "t"));
    }
    fixture.timerChanges = event -> List.of();
  }

  /** Counts its deliveries as a connection does whose socket takes nothing. */
  private final class StalledWorker implements WorkerLink {
    final BudgetReservation socket = new BudgetReservation("worker");
    final List<String> processorIds = new ArrayList<>();

    @Override
    public WorkerHello getHello() {
      return fixture.getHello();
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {
      for (Delivery delivery : deliveries) {
        socket.forceReserve(memory.deliveries, delivery.getSerializedSize());
        processorIds.add(delivery.getProcessorId());
      }
    }
  }
}
