package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Command;
import dev.surety.protocol.Commit;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.StateEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log carries the difference between a large state value and the stored one. */
class StateSpliceTest {
  private static final StreamKeys KEYS = new StreamKeys("s");
  private static final String TEXT = "x".repeat(8_000);

  private PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @Test
  void counterNeverRewritesTheValue() {
    commitChanges(createEntry("a", "0" + TEXT));
    for (int count = 1; count <= 200; count++) {
      commitChanges(createEntry("a", count + TEXT));

      assertThat(getLastCommit().getSerializedSize()).isLessThan(100);
      assertState(createEntry("a", count + TEXT));
    }
  }

  @Test
  void readsTheValueOnceForItsDeliveryAndItsCommit() {
    commitChanges(createEntry("a", "0" + TEXT));
    fixture.restart();
    List<byte[]> readKeys = new ArrayList<>();
    fixture.isCorrupt = key -> !readKeys.add(key);

    fixture.append("s", createEvent("last", "t"));
    var request = DeliveryResult.newBuilder().setEpoch(fixture.deliveries.getLast().getEpoch());
    fixture.partition.handleDeliveryResult(fixture, request.setStateNeeded(true).build());
    fixture.advanceTime(Duration.ofMillis(100));
    answerLastDelivery(DeliveryResult.newBuilder().addStateChanges(createEntry("a", "1" + TEXT)));

    assertThat(fixture.deliveries.getLast().getStateIncluded()).isTrue();
    assertThat(getLastCommit().getSplicedValuesCount()).isEqualTo(1);
    assertThat(readKeys)
        .containsOnlyOnce(KEYS.createKey(Table.SPILLED_STATE, "main", "a").getBytes());
  }

  @Test
  void growingValueIsRewrittenWhenItsSplicesReachTheLimit() {
    var text = new StringBuilder(TEXT);
    int wholeCount = 0;
    for (int count = 0; count < 100; count++) {
      StateEntry entry = createEntry("a", text.append("y".repeat(50)).toString());
      commitChanges(entry);

      wholeCount += getLastCommit().getStateChangesCount();
      assertThat(getCheckpoint().getSerializedSize()).isLessThan(1_200);
      assertState(entry);
    }
    assertThat(wholeCount).isEqualTo(5);
  }

  @Test
  void comparesRarelyWhileValuesChangeWholeAndResumesAfterThat() {
    for (int count = 0; count <= 20; count++) {
      commitChanges(createEntry("a", Character.toString('a' + count).repeat(4_000)));
    }
    int wholeCount = 0;
    for (int count = 0; count < 40; count++) {
      commitChanges(createEntry("a", count + "u".repeat(4_000)));
      wholeCount += getLastCommit().getStateChangesCount();
    }

    assertThat(wholeCount).isEqualTo(11);
    assertState(createEntry("a", 39 + "u".repeat(4_000)));
  }

  /** Beyond four values, a delivery scans the table. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 6})
  void newLeaderDeliversTheSplicedValues(int keyCount) {
    commitChanges(createEntries(keyCount, "old" + TEXT));
    StateEntry[] entries = createEntries(keyCount, TEXT + "newer");
    commitChanges(entries);
    assertThat(getLastCommit().getSplicedValuesCount()).isEqualTo(Math.min(keyCount, 4));

    fixture.restart();
    fixture.append("s", createEvent("last", "t"));
    fixture.advanceTime(Duration.ofMillis(100));
    var request = DeliveryResult.newBuilder().setEpoch(fixture.deliveries.getLast().getEpoch());
    if (!fixture.deliveries.getLast().getStateIncluded()) {
      fixture.partition.handleDeliveryResult(fixture, request.setStateNeeded(true).build());
      fixture.advanceTime(Duration.ofMillis(100));
    }

    assertThat(fixture.deliveries.getLast().getStateList()).containsExactlyInAnyOrder(entries);
  }

  @Test
  void smallerValueAndRemovalDiscardTheSplices() {
    commitChanges(createEntries(2, "0" + TEXT));
    commitChanges(createEntries(2, "10" + TEXT));

    commitChanges(createEntry("k0", "small"), StateEntry.newBuilder().setKey("k1").build());

    assertThat(getCheckpoint().getSpilledValuesList()).isEmpty();
    assertState(createEntry("k0", "small"));
  }

  @Test
  void lastOfTwoChangesOfOneKeyWins() {
    commitChanges(createEntry("a", "0" + TEXT));

    commitChanges(createEntry("a", "other".repeat(1_000)), createEntry("a", "1" + TEXT));

    assertState(createEntry("a", "1" + TEXT));
  }

  @Test
  void encodedResultWithFewChangesIsSpliced() {
    commitChanges(createEntry("a", "0" + TEXT));

    commitEncodedChanges(List.of(createEntry("a", "1" + TEXT)));

    assertThat(getLastCommit().getSerializedSize()).isLessThan(100);
    assertState(createEntry("a", "1" + TEXT));
  }

  @Test
  void chunkedCommitReplacesASplicedValue() {
    commitChanges(createEntry("a", "0" + TEXT));
    commitChanges(createEntry("a", "1000" + TEXT));
    List<StateEntry> changes = new ArrayList<>(List.of(createEntry("a", "20" + TEXT)));
    changes.addAll(List.of(createEntries(10_000, "1")));

    commitEncodedChanges(changes);

    assertThat(getLastCommit().hasStateTotals()).isTrue();
    assertState(changes.toArray(StateEntry[]::new));
  }

  /** With 3,000 keys, the reset takes several commands. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void rebuildDiscardsTheSplices(int otherKeyCount) {
    commitChanges(createEntry("a", "0" + TEXT), createEntry("z", "0" + TEXT));
    commitChanges(createEntries(otherKeyCount, "1"));
    commitChanges(createEntry("a", "10" + TEXT), createEntry("z", "10" + TEXT));

    fixture.workerResponds = true;
    fixture.configure(
        next ->
            next.setProcessors(
                0, next.getProcessors(0).toBuilder().setVersion(2).setStateVersion(2)));
    fixture.advanceTime(Duration.ofSeconds(10));
    commitChanges(createEntry("a", "2" + TEXT));

    assertThat(getCheckpoint().getStateVersion()).isEqualTo(2);
    assertState(createEntry("a", "2" + TEXT));
  }

  @Test
  void featureVersionTwoStoresWholeValues() {
    fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY, PartitionSettings.DEFAULT, 2);
    commitChanges(createEntry("a", "0" + TEXT));

    commitChanges(createEntry("a", "1" + TEXT));

    assertThat(getLastCommit().getStateChangesList()).containsExactly(createEntry("a", "1" + TEXT));
    assertThat(getCheckpoint().getSpilledValuesList()).isEmpty();
  }

  private void assertState(StateEntry... expected) {
    assertThat(fixture.partition.getState().getProcessorState(KEYS, getCheckpoint()))
        .hasSameSizeAs(expected)
        .allMatch(Set.of(expected)::contains);
    assertThat(getCheckpoint().getStateBytes())
        .isEqualTo(Stream.of(expected).mapToLong(StateEntry::getSerializedSize).sum());
  }

  private void commitChanges(StateEntry... changes) {
    sendResult(DeliveryResult.newBuilder().addAllStateChanges(List.of(changes)));
  }

  private void commitEncodedChanges(List<StateEntry> changes) {
    sendResult(
        DeliveryResult.newBuilder()
            .setEncodedStateChanges(EncodedStateEntries.encodeEntries(changes)));
  }

  private void sendResult(DeliveryResult.Builder result) {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("e" + fixture.deliveries.size(), "t"));
    fixture.advanceTime(Duration.ofMillis(100));
    answerLastDelivery(result);
  }

  private void answerLastDelivery(DeliveryResult.Builder result) {
    result.setEpoch(fixture.deliveries.getLast().getEpoch()).setProcessedCount(1);
    fixture.partition.handleDeliveryResult(fixture, result.build());
    fixture.advanceTime(Duration.ofMillis(100));
  }

  private Commit getLastCommit() {
    return fixture.entries.stream()
        .flatMap(entry -> entry.getCommandsList().stream())
        .filter(Command::hasCommit)
        .toList()
        .getLast()
        .getCommit();
  }

  private Checkpoint getCheckpoint() {
    return fixture.partition.getState().findCheckpoint(KEYS, "main");
  }

  private static StateEntry[] createEntries(int count, String text) {
    return IntStream.range(0, count)
        .mapToObj(index -> createEntry("k" + index, text))
        .toArray(StateEntry[]::new);
  }

  static StateEntry createEntry(String key, String text) {
    return StateEntry.newBuilder()
        .setKey(key)
        .setValueJson(ByteString.copyFromUtf8('"' + text + '"'))
        .build();
  }
}
