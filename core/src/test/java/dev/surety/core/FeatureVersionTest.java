package dev.surety.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.core.partition.Partition;
import dev.surety.core.port.LocalProcess;
import dev.surety.core.port.PartitionPorts;
import dev.surety.core.query.Responses;
import dev.surety.core.state.StateObserver;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Event;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.NewerFeatureException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition proposes by the committed feature version, and refuses everything newer. */
class FeatureVersionTest {
  private static final int NEWER_VERSION = FeatureVersions.LATEST + 1;

  private final PartitionFixture leader = new PartitionFixture(PartitionFixture.KEYS_ONLY);
  private final MemoryStore store = new MemoryStore();
  private final StateMachine follower = new StateMachine(store, 1);

  @Test
  void stampsTheNewVersionFromTheEntryThatRaisesIt() {
    leader.append("stream", PartitionFixture.createEvent("1", "target"));
    assertThat(leader.entries)
        .extracting(CommandBatch::getFeatureVersion)
        .containsOnly(FeatureVersions.LATEST);

    leader.commitsStalled = true;
    leader.configure(configuration -> configuration.setFeatureVersion(NEWER_VERSION));

    assertThat(leader.entries.getLast().getFeatureVersion()).isEqualTo(NEWER_VERSION);
  }

  @Test
  void servesNothingBelowTheOldestServedVersion() {
    var ports =
        new PartitionPorts(
            "node",
            new LocalProcess(1, sender -> true),
            leader,
            new SplittableRandom(1),
            leader,
            leader,
            leader);
    leader.partition = new Partition(0, store, ports);
    leader.configure(next -> next.setFeatureVersion(FeatureVersions.INITIAL));
    leader.changeLeader();
    Event event = PartitionFixture.createEvent("1", "target");

    assertThat(leader.append("stream", event)).isEqualTo(Responses.NOT_LEADER);

    leader.configure(next -> next.setFeatureVersion(FeatureVersions.OLDEST_SERVED));
    assertThat(leader.append("stream", event).hasAppend()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoCommandOfANewerEntry(boolean hasUnknownCommand) {
    CommandBatch entry = createNewerEntry(hasUnknownCommand);

    assertRefusal(() -> follower.applyBatch(1, entry, StateObserver.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void installsNoChangesOfANewerEntry(boolean hasUnknownCommand) {
    leader.append("stream", PartitionFixture.createEvent("1", "target"));
    leader.partition.flushChanges();
    leader.entries.set(0, createNewerEntry(hasUnknownCommand));
    var deferred = new DeferredEntries(follower, Duration.ofSeconds(6));
    leader.sentChanges.forEach(deferred::addChanges);

    assertRefusal(
        () -> {
          for (int index = 0; index < leader.entries.size(); index++) {
            deferred.addEntry(index + 1L, leader.entries.get(index).toByteString(), 0);
          }
          deferred.runPending(0);
        });
  }

  @Test
  void opensNoNewerState() {
    CommandBatch.Builder entry = leader.entries.getFirst().toBuilder();
    entry.getCommandsBuilder(0).getConfigureBuilder().setFeatureVersion(NEWER_VERSION);
    follower.applyBatch(1, entry.build(), StateObserver.NONE);
    follower.flushChanges();

    assertThatThrownBy(() -> new StateMachine(store, 1)).isInstanceOf(NewerFeatureException.class);
  }

  /** The entry starts with a valid Configure command. */
  private CommandBatch createNewerEntry(boolean hasUnknownCommand) {
    CommandBatch.Builder entry = leader.entries.getFirst().toBuilder();
    if (!hasUnknownCommand) {
      return entry.setFeatureVersion(NEWER_VERSION).build();
    }
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    entry
        .addCommandsBuilder()
        .setStream("stream")
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build());
    return entry.build();
  }

  private void assertRefusal(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOf(NewerFeatureException.class)
        .hasMessageContaining("upgrade this node");
    assertThat(follower.getState().getAppliedIndex()).isZero();
    assertThat(follower.getState().getConfiguration().getVersion()).isZero();
  }
}
