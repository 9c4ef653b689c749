package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.memory.PartitionMemory;
import dev.surety.core.partition.DeferredEntries;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.CheckpointCondition;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Commit;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SetRunningProcessors;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Entries that read or write far more than their own size. */
class LargeEntryTest {
  private static final String STREAM = "s".repeat(1024);
  private static final StreamKeys KEYS = new StreamKeys(STREAM);
  private static final int OBLIGATION_COUNT = 40;
  private static final ByteString PAYLOAD = ByteString.copyFromUtf8("1".repeat(300_000));

  /** Writes only when it is awaited, and keeps each state that a crash could leave. */
  private static final class RecordingStore implements BaseStore {
    final MemoryStore contents = new MemoryStore();
    final Deque<ChangeSet> pending = new ArrayDeque<>();
    final List<MemoryStore> crashStates = new ArrayList<>();
    long maxWriteBytes;
    long readBytes;
    boolean isStopped;

    @Override
    public byte[] get(byte[] key) {
      byte[] value = contents.get(key);
      readBytes += value == null ? 0 : value.length;
      return value;
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      return contents.scan(from, to, limit, maxBytes);
    }

    @Override
    public void write(ChangeSet changes) {
      long[] byteCount = {0};
      changes.visitChanges(
          (key, value) -> byteCount[0] += key.length + (value == null ? 0 : value.length));
      maxWriteBytes = Math.max(maxWriteBytes, byteCount[0]);
      pending.addLast(changes);
    }

    @Override
    public void awaitWrites() {
      if (isStopped) {
        throw new IllegalStateException("The store has stopped");
      }
      while (!pending.isEmpty()) {
        contents.write(pending.removeFirst());
        crashStates.add(contents.copy());
      }
    }
  }

  private final PartitionMemory memory = new PartitionMemory(256 << 20);
  private final RecordingStore store = new RecordingStore();
  private final StateMachine machine;
  private int featureVersion = FeatureVersions.INITIAL;

  LargeEntryTest() {
    memory.setReplicaCount(12);
    machine = new StateMachine(store, 1, memory);
    var processor =
        ProcessorDefinition.newBuilder()
            .setId("main")
            .setStartPosition(StartPosition.START_POSITION_EARLIEST);
    applyCommands(
        Command.newBuilder()
            .setConfigure(
                ClusterConfiguration.newBuilder()
                    .setVersion(1)
                    .addProcessors(processor)
                    .addProviders(ProviderDefinition.newBuilder().setName("mail").setVersion(1))),
        Command.newBuilder()
            .setSetRunningProcessors(SetRunningProcessors.newBuilder().addProcessors(processor)));
  }

  @Test
  void spillsTheCancellationOfInlinePayloadsAtomically() {
    recordObligations();
    long checksumBefore = computeChecksum(store.contents);
    CommandBatch batch = createBatch(createCancellation());
    MemoryStore expected = store.contents.copy();
    var unlimited = new StateMachine(expected, 1);
    long index = machine.getState().getAppliedIndex() + 1;
    unlimited.applyBatch(index, batch, StateObserver.NONE);
    unlimited.flushChanges();
    List<FlushedChanges> sentChanges = new ArrayList<>();
    machine.setFlushListener(sentChanges::add);

    machine.applyBatch(index, batch, StateObserver.NONE);
    store.awaitWrites();

    assertThat(machine.getState().getHead(KEYS).getOpenObligationCount()).isZero();
    assertThat(store.maxWriteBytes).isLessThan(4 << 20);
    assertThat(computeChecksum(store.contents)).isEqualTo(computeChecksum(expected));
    assertThat(sentChanges).extracting(FlushedChanges::getChanges).containsOnly(ByteString.EMPTY);
    store.crashStates.removeLast();
    byte[] guard = store.crashStates.getLast().get(Table.APPLIED_INDEX.createKey().getBytes());
    assertThatThrownBy(() -> OffsetValue.parseFrom(guard))
        .isInstanceOf(InvalidProtocolBufferException.class);
    for (MemoryStore crashed : store.crashStates) {
      assertThat(new StateMachine(crashed, 1).getState().getAppliedIndex()).isEqualTo(index - 1);
      assertThat(computeChecksum(crashed)).isEqualTo(checksumBefore);
    }
  }

  @Test
  void sendsNoIncompleteChangesAfterAFlushThatFailed() {
    List<FlushedChanges> sentChanges = new ArrayList<>();
    machine.setFlushListener(sentChanges::add);
    store.isStopped = true;
    long index = machine.getState().getAppliedIndex();
    while (catchThrowable(machine::flushChanges) == null) {
      machine.applyBatch(
          ++index,
          createBatch(createAppend((int) index, 1, "1".repeat(200_000))),
          StateObserver.NONE);
    }

    machine.applyBatch(index + 1, createBatch(createAppend(0, 1, "1")), StateObserver.NONE);
    assertThatThrownBy(machine::flushChanges).hasMessage("The store has stopped");

    assertThat(sentChanges.getLast().getBaseIndex()).isEqualTo(index);
  }

  @Test
  void settlesWithoutReadingOrRewritingPayloads() {
    featureVersion = FeatureVersions.SECOND;
    recordObligations();

    applyCommands(createCancellation());

    assertThat(store.readBytes + store.maxWriteBytes).isLessThan(PAYLOAD.size());
    PartitionState state = machine.getState();
    assertThat(state.log.getRecords(KEYS, 2, 2 + OBLIGATION_COUNT, Long.MAX_VALUE))
        .hasSize(OBLIGATION_COUNT)
        .extracting(record -> record.getObligationRecorded())
        .allMatch(each -> each.hasSettledOffset())
        .allMatch(each -> each.getRequest().getPayloadJson().equals(PAYLOAD));
    assertThat(state.log.getRecords(KEYS, 2, 2 + OBLIGATION_COUNT, PAYLOAD.size())).hasSize(1);
  }

  @Test
  void spillsManyStateKeysOfALongStreamName() {
    applyCommands(createAppend(0, 1, ""));
    Commit.Builder commit = createCommit(0);
    for (int index = 0; index < 12_000; index++) {
      commit.addStateChanges(createEntry("k" + index % 10_000, index < 11_000 ? "" + index : ""));
    }
    // These two keys have the same hash code.
    commit.addStateChanges(createEntry("Aa", "1")).addStateChanges(createEntry("BB", "2"));

    applyCommands(Command.newBuilder().setCommit(commit));

    assertThat(store.maxWriteBytes).isLessThan(4 << 20);
    PartitionState state = machine.getState();
    List<StateEntry> entries = state.getProcessorState(KEYS, state.findCheckpoint(KEYS, "main"));
    assertThat(entries)
        .hasSize(9_002)
        .startsWith(createEntry("k0", "10000"), createEntry("k1", "10001"))
        .contains(createEntry("k9999", "9999"), createEntry("Aa", "1"), createEntry("BB", "2"));
  }

  @Test
  void spillsAnAppendToALongStreamName() {
    applyCommands(createAppend(0, 10_000, ""));

    assertThat(store.maxWriteBytes).isLessThan(4 << 20);
    assertThat(applyCommands(createAppend(9_999, 2, "")))
        .containsExactly(new CommandResult.Applied(List.of(9_999L, 10_000L)));
  }

  @Test
  void followerWaitsForItsStoreBeforeItAppliesMore() {
    var deferred = new DeferredEntries(machine, Duration.ofSeconds(1));
    for (int index = 0; index < 20; index++) {
      deferred.addEntry(
          2 + index, createBatch(createAppend(1000 * index, 1000, "")).toByteString(), 0);
    }
    deferred.runPending(0);
    assertThat(store.pending).hasSize(2);
    assertThat(machine.getState().getAppliedIndex()).isEqualTo(3);

    store.awaitWrites();
    deferred.runPending(0);
    assertThat(machine.getState().getAppliedIndex()).isEqualTo(5);
  }

  @Test
  void readsAnOriginalOnceForAllItsRepeats() {
    applyCommands(createAppend(0, 1, "{" + "\"a\":1,".repeat(10_000) + "\"a\":1}"));
    Command.Builder repeats = createAppend(0, 1, "{\"a\":1}");
    for (int index = 1; index < 100; index++) {
      repeats.getAppendBuilder().addEvents(repeats.getAppend().getEvents(0));
    }

    assertThat(applyCommands(repeats).getFirst()).isInstanceOf(CommandResult.Applied.class);
    assertThat(store.readBytes).isLessThan(100_000);
  }

  @Test
  void boundsTheOriginalsThatAnEntryCompares() {
    applyCommands(createAppend(0, 20, "1" + " ".repeat(1_000_000)));
    assertThat(applyCommands(createAppend(0, 20, "1")).getFirst())
        .isInstanceOf(CommandResult.Applied.class);
    featureVersion = FeatureVersions.SECOND;

    List<CommandResult> results =
        applyCommands(createAppend(0, 20, "1"), createAppend(0, 1, "1"), createAppend(20, 1, "1"));

    assertThat(results.subList(0, 2))
        .extracting(result -> ((CommandResult.Rejected) result).code())
        .containsExactly(ErrorCode.ERROR_CODE_TOO_LARGE, ErrorCode.ERROR_CODE_OVERLOADED);
    assertThat(results.getLast()).isEqualTo(new CommandResult.Applied(List.of(20L)));
    assertThat(applyCommands(createAppend(0, 20, "1" + " ".repeat(1_000_000))).getFirst())
        .isInstanceOf(CommandResult.Applied.class);
  }

  private void recordObligations() {
    applyCommands(createAppend(0, 2, ""));
    Commit.Builder commit = createCommit(0);
    EventOutput.Builder output = commit.addOutputsBuilder();
    for (int index = 0; index < OBLIGATION_COUNT; index++) {
      output
          .addObligationsBuilder()
          .setProvider("mail")
          .setSupersedeKey("key-" + index)
          .setPayloadJson(PAYLOAD);
    }
    applyCommands(Command.newBuilder().setCommit(commit));
    store.crashStates.clear();
  }

  private Command.Builder createCancellation() {
    Commit.Builder commit = createCommit(1);
    EventOutput.Builder output = commit.addOutputsBuilder().setSourceOffset(1);
    for (int index = 0; index < OBLIGATION_COUNT; index++) {
      output.addCancelledSupersedeKeys("key-" + index);
    }
    return Command.newBuilder().setCommit(commit);
  }

  private Commit.Builder createCommit(long cursor) {
    return Commit.newBuilder()
        .setCondition(
            CheckpointCondition.newBuilder()
                .setProcessorId("main")
                .setCursor(cursor)
                .setHandoverGeneration(
                    machine.getState().getDeployment("main").getHandoverGeneration()))
        .setNewCursor(cursor + 1);
  }

  private static Command.Builder createAppend(int firstId, int eventCount, String data) {
    AppendRequest.Builder append = AppendRequest.newBuilder();
    for (int id = firstId; id < firstId + eventCount; id++) {
      append.addEventsBuilder().setId("" + id).setType("t").setData(ByteString.copyFromUtf8(data));
    }
    return Command.newBuilder().setAppend(append);
  }

  private static StateEntry createEntry(String key, String value) {
    return StateEntry.newBuilder().setKey(key).setValueJson(ByteString.copyFromUtf8(value)).build();
  }

  private CommandBatch createBatch(Command.Builder... commands) {
    CommandBatch.Builder batch = CommandBatch.newBuilder().setFeatureVersion(featureVersion);
    Arrays.stream(commands).forEach(command -> batch.addCommands(command.setStream(STREAM)));
    return batch.build();
  }

  /** Resets the store's counters, and then applies and writes one entry. */
  private List<CommandResult> applyCommands(Command.Builder... commands) {
    store.readBytes = 0;
    store.maxWriteBytes = 0;
    List<CommandResult> results =
        machine.applyBatch(
            machine.getState().getAppliedIndex() + 1, createBatch(commands), StateObserver.NONE);
    machine.flushChanges();
    store.awaitWrites();
    machine.releaseWrittenChanges();
    return results;
  }

  private static long computeChecksum(MemoryStore contents) {
    var checksum = new CRC32C();
    for (BaseStore.Entry entry : contents.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE)) {
      checksum.update(entry.key());
      checksum.update(entry.value());
    }
    return checksum.getValue();
  }
}
