package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createProcessor;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.state.InlineStates;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EraseRequest;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.StreamHead;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small state entries are parsed with the head, encoded in it, or stored beside it. */
class InlineStateTest {
  private static final StreamKeys KEYS = new StreamKeys("s");
  private static final int PROCESSOR_COUNT = 16;
  private static final List<StateEntry> COUNTERS =
      IntStream.range(0, 150).mapToObj(id -> createEntry("n/" + id, 1)).toList();

  private PartitionFixture fixture = createFixture(FeatureVersions.LATEST);
  private final Map<String, Map<String, StateEntry>> expectedStates = new HashMap<>();
  private int eventCount;

  @Test
  void repeatedChangeOfOneKeyReadsTheOthersOnlyForItsDelivery() {
    commitChanges(id -> COUNTERS);
    commitChanges(id -> List.of(createEntry("n/7", 2)));
    assertThat(getHead().getSerializedSize()).isLessThan(6_000);
    List<String> separateRows = listSeparateRows();
    assertThat(separateRows).hasSize(PROCESSOR_COUNT - 2);
    fixture.restart();
    int[] readCount = {0};
    fixture.isCorrupt =
        key -> {
          readCount[0] += key[0] == Table.INLINE_STATES.createKey().getBytes()[0] ? 1 : 0;
          return false;
        };

    commitChanges(id -> List.of(createEntry("n/7", 3)));

    assertThat(readCount[0]).isEqualTo(separateRows.size());
    assertThat(listSeparateRows()).isEqualTo(separateRows);
    assertStates();
  }

  /** The first third of each run stores the states as release 0.4.0 did. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void keepsEveryEntryThroughRandomChanges(int seed) {
    var random = new SplittableRandom(seed);
    fixture = createFixture(3);
    for (int step = 0; step < 45; step++) {
      if (step == 15) {
        fixture.configure(next -> next.setFeatureVersion(FeatureVersions.LATEST));
      } else if (random.nextInt(10) == 0) {
        fixture.restart();
      }
      commitChanges(id -> createChanges(random, /* maxValueLength= */ seed % 2 == 0 ? 8 : 1500));

      assertStates();
      assertThat(listSeparateRows())
          .hasSameSizeAs(
              getHead().getCheckpointsList().stream()
                  .filter(InlineStates::hasSeparateEntries)
                  .toList());
    }
  }

  @Test
  void rebuildDeletesTheSeparateEntries() {
    commitChanges(id -> COUNTERS);
    fixture.workerResponds = true;

    fixture.configure(
        next -> {
          next.getProcessorsBuilderList().forEach(each -> each.setVersion(2).setStateVersion(2));
          return next;
        });
    fixture.advanceTime(Duration.ofSeconds(10));

    expectedStates.values().forEach(Map::clear);
    assertStates();
    assertThat(listSeparateRows()).isEmpty();
  }

  @Test
  void erasureDeletesTheSeparateEntries() {
    commitChanges(id -> COUNTERS);

    fixture.partition.handleRequest(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setErase(EraseRequest.getDefaultInstance())
            .build(),
        response -> {});
    fixture.advanceTime(Duration.ofSeconds(10));

    assertThat(listSeparateRows()).isEmpty();
  }

  private static PartitionFixture createFixture(int featureVersion) {
    var created =
        new PartitionFixture(PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT, featureVersion);
    created.processor = event -> List.of();
    created.workerResponds = false;
    created.configure(
        next ->
            next.addAllProcessors(
                IntStream.range(1, PROCESSOR_COUNT)
                    .mapToObj(
                        id -> createProcessor("p" + id, StartPosition.START_POSITION_EARLIEST))
                    .toList()));
    return created;
  }

  /** A third of the changes are removals, and some commits remove every key. */
  private static List<StateEntry> createChanges(SplittableRandom random, int maxValueLength) {
    if (random.nextInt(20) == 0) {
      return IntStream.range(0, 100).mapToObj(id -> createEntry("é/" + id, 0)).toList();
    }
    return random
        .ints(random.nextInt(random.nextBoolean() ? 4 : 100), 0, 1 + random.nextInt(100))
        .boxed()
        .toList()
        .stream()
        .map(
            id ->
                createEntry(
                    "é/" + id, random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(maxValueLength)))
        .toList();
  }

  private static StateEntry createEntry(String key, int valueLength) {
    ByteString value = ByteString.copyFromUtf8("1".repeat(valueLength));
    return StateEntry.newBuilder().setKey(key).setValueJson(value).build();
  }

  /** Checks the state in each delivery of one event, and answers it. */
  private void commitChanges(Function<String, List<StateEntry>> createChanges) {
    fixture.deliveries.clear();
    fixture.append("s", createEvent("e" + eventCount++, "t"));
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(fixture.deliveries).hasSize(PROCESSOR_COUNT);
    for (Delivery delivery : List.copyOf(fixture.deliveries)) {
      Map<String, StateEntry> expected =
          expectedStates.computeIfAbsent(delivery.getProcessorId(), id -> new HashMap<>());
      if (delivery.getStateIncluded()) {
        assertThat(delivery.getStateList()).containsExactlyInAnyOrderElementsOf(expected.values());
      }
      List<StateEntry> changes = createChanges.apply(delivery.getProcessorId());
      changes.forEach(change -> expected.put(change.getKey(), change));
      expected.values().removeIf(entry -> entry.getValueJson().isEmpty());
      fixture.partition.handleDeliveryResult(
          fixture,
          DeliveryResult.newBuilder()
              .setEpoch(delivery.getEpoch())
              .setProcessedCount(1)
              .addAllStateChanges(changes)
              .build());
    }
    fixture.advanceTime(Duration.ofMillis(100));
  }

  private void assertStates() {
    for (Checkpoint checkpoint : getHead().getCheckpointsList()) {
      Map<String, StateEntry> expected = expectedStates.get(checkpoint.getProcessorId());
      var request = GetStreamRequest.newBuilder().setStateProcessorId(checkpoint.getProcessorId());
      assertThat(readState(request)).containsExactlyInAnyOrderElementsOf(expected.values());
      assertThat(checkpoint.getStateBytes())
          .isEqualTo(expected.values().stream().mapToLong(StateEntry::getSerializedSize).sum());
      expected.values().stream()
          .findAny()
          .ifPresent(
              entry ->
                  assertThat(readState(request.setStateKey(entry.getKey())))
                      .containsExactly(entry));
    }
  }

  private List<StateEntry> readState(GetStreamRequest.Builder request) {
    return fixture
        .send(PartitionRequest.newBuilder().setStream("s").setGetStream(request))
        .getStream()
        .getStateList();
  }

  private StreamHead getHead() {
    return fixture.partition.getState().getHead(KEYS);
  }

  private List<String> listSeparateRows() {
    String prefix = HexFormat.of().formatHex(Table.INLINE_STATES.createKey().getBytes());
    return fixture.dumpStore().stream().filter(row -> row.startsWith(prefix)).toList();
  }
}
