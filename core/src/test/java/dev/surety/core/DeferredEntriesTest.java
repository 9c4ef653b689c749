package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.core.state.StateObserver;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.StartPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferredEntriesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private final PartitionFixture leader = new PartitionFixture(PartitionFixture.KEYS_ONLY);
  private final MemoryStore store = new MemoryStore();
  private final StateMachine follower = new StateMachine(store, 1);
  private final DeferredEntries deferred = new DeferredEntries(follower, TIMEOUT);
  private int eventCount;

  @BeforeEach
  void startFollowing() {
    deferred.addChanges(leader.sentChanges.getFirst());
  }

  @Test
  void installsChangesWithoutParsingTheirEntries() {
    FlushedChanges changes = appendAndFlush(0);
    // One append, whose body cannot be parsed.
    deferred.addEntry(1, ByteString.fromHex("12031201ff"), 0);
    deliverEntries();
    assertThat(follower.getState().getAppliedIndex()).isZero();

    deliverChanges(changes);

    assertStateOfAllEntries();
  }

  @Test
  void installsNothingBeforeItsLastEntryIsCommitted() {
    FlushedChanges changes = appendAndFlush(0);
    deferred.addEntry(1, leader.entries.getFirst().toByteString(), 0);
    deliverChanges(changes);
    assertThat(follower.getState().getAppliedIndex()).isZero();

    deliverEntries();

    assertStateOfAllEntries();
  }

  @Test
  void appliesEntriesOnTopOfInstalledHeadsCountsAndConfiguration() {
    appendAndFlush(0);
    deliverEntries();
    deferred.applyEntries();
    leader.configure(
        configuration ->
            configuration.addProcessors(
                PartitionFixture.createProcessor("second", StartPosition.START_POSITION_EARLIEST)));
    deliverChanges(appendAndFlush(0));
    deliverEntries();
    assertStateOfAllEntries();

    appendAndFlush(0);
    deliverEntries();
    deferred.applyEntries();

    assertStateOfAllEntries();
  }

  @Test
  void appliesTheEntriesOfLostChangesAndIgnoresThemWhenTheyArriveLate() {
    FlushedChanges lost = appendAndFlush(0);
    deliverChanges(appendAndFlush(0));
    deliverEntries();
    assertStateOfAllEntries();

    deliverChanges(lost);

    assertStateOfAllEntries();
  }

  @Test
  void rejectsChangesOfAnotherLogWithTheSameIndexes() {
    var other = new PartitionFixture(PartitionFixture.KEYS_ONLY);
    other.append("other", createEvent("1", "target"));
    other.partition.flushChanges();
    assertThat(appendAndFlush(0).getAppliedIndex())
        .isEqualTo(other.sentChanges.getLast().getAppliedIndex());
    deliverEntries();

    deliverChanges(other.sentChanges.getLast());

    assertStateOfAllEntries();
  }

  @Test
  void appliesEntriesAfterTheTimeout() {
    appendAndFlush(0);
    deliverEntries();
    assertThat(deferred.runPending(1)).isEqualTo(TIMEOUT.toNanos());

    deferred.runPending(TIMEOUT.toNanos());

    assertStateOfAllEntries();
  }

  @Test
  void appliesLargeEventsInsteadOfReceivingThemTwice() {
    FlushedChanges changes = appendAndFlush(1 << 20);
    assertThat(changes.getSerializedSize()).isLessThan(100);
    deliverEntries();

    deliverChanges(changes);

    assertStateOfAllEntries();
  }

  @Test
  void appliesABacklogInBoundedSteps() {
    for (int index = 0; index < 4; index++) {
      appendAndFlush(100_000);
    }
    deliverEntries();
    int stepCount = 1;
    while (!deferred.applyStep()) {
      stepCount++;
    }
    assertThat(stepCount).isGreaterThanOrEqualTo(4);
    assertStateOfAllEntries();
  }

  @Test
  void anElectedReplicaInstallsTheChangesThatItHas() {
    FlushedChanges changes = appendAndFlush(0);
    // One append, whose body cannot be parsed.
    deferred.addEntry(1, ByteString.fromHex("12031201ff"), 0);
    deliverEntries();
    deferred.addChanges(changes);

    assertThat(deferred.applyStep()).isTrue();

    assertStateOfAllEntries();
  }

  @Test
  void boundsTheBytesOfDeferredEntries() {
    for (int index = 0; index < 13; index++) {
      appendAndFlush(1 << 20);
    }

    deliverEntries();

    assertThat(follower.getState().getAppliedIndex()).isStrictlyBetween(1L, 10L);
  }

  @Test
  void asksForNoEntryThatWouldMakeTheChangesInTransitUseless() {
    FlushedChanges changes = appendAndFlush(0);
    while (deferred.getRemainingBytes() > 0) {
      appendAndFlush(1 << 20);
      deliverEntries();
    }
    assertThat(follower.getState().getAppliedIndex()).isZero();

    deliverChanges(changes);

    assertThat(follower.getState().getAppliedIndex()).isEqualTo(changes.getAppliedIndex());
  }

  @Test
  void asksForEveryEntryOfTheChangesThatHaveArrived() {
    deliverChanges(appendAndFlush(0));
    deferred.addEntry(1, leader.entries.getFirst().toByteString(), 0);
    runUntilIdle();

    assertThat(deferred.getRemainingBytes()).isEqualTo(Long.MAX_VALUE);
  }

  private FlushedChanges appendAndFlush(int dataBytes) {
    leader.append(
        "stream",
        createEvent("event-" + eventCount++, "target").toBuilder()
            .setData(ByteString.copyFrom(new byte[dataBytes]))
            .build());
    leader.partition.flushChanges();
    return leader.sentChanges.getLast();
  }

  private void deliverEntries() {
    for (int index = (int) deferred.getLastIndex(); index < leader.entries.size(); index++) {
      deferred.addEntry(index + 1, leader.entries.get(index).toByteString(), 0);
    }
    runUntilIdle();
  }

  private void deliverChanges(FlushedChanges changes) {
    deferred.addChanges(changes);
    runUntilIdle();
  }

  private void runUntilIdle() {
    long nextNs;
    do {
      nextNs = deferred.runPending(0);
    } while (nextNs == 0);
  }

  private void assertStateOfAllEntries() {
    var expected = new MemoryStore();
    var reference = new StateMachine(expected, 2);
    for (int index = 0; index < leader.entries.size(); index++) {
      reference.applyBatch(index + 1, leader.entries.get(index), StateObserver.NONE);
    }
    reference.flushChanges();
    follower.flushChanges();
    assertThat(dumpStore(store)).isEqualTo(dumpStore(expected));
  }

  private static List<List<ByteString>> dumpStore(MemoryStore source) {
    return source.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE).stream()
        .map(entry -> List.of(ByteString.copyFrom(entry.key()), ByteString.copyFrom(entry.value())))
        .toList();
  }
}
