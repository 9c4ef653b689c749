package dev.surety.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.surety.core.apply.StateMachine;
import dev.surety.core.state.CommandResult;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Event;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StreamHash;
import dev.surety.protocol.StreamRecord;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit and a change of the state version in one batch count in the order of the commands. */
class DeployCheckerTest {
  private static final String STREAM = "a";
  private static final int PARTITION = StreamHash.getPartition(STREAM, Scenario.PARTITION_COUNT);

  private final DeployChecker checker = new DeployChecker();

  @BeforeEach
  void appendDiscount() {
    checker.builds.put(
        0L,
        new LedgerBuild(
            0,
            ProcessorDefinition.getDefaultInstance(),
            0,
            LedgerBuild.FieldRule.NONE,
            "",
            false,
            checker::recordViolation));
    Event event = Event.newBuilder().setId("0").setType("discount").build();
    Command.Builder append = Command.newBuilder().setStream(STREAM);
    append.getAppendBuilder().addEvents(event);
    applyBatch(createRegistration(1, 1, "discount"), append.build());
    checker.checkRecord(STREAM, 0, StreamRecord.newBuilder().setEvent(event).build());
  }

  @Test
  void acceptsDiscardedStateOfACommitBeforeTheRegistration() {
    applyBatch(createCommit(), createRegistration(2, 2, "discount"));

    assertThatCode(this::checkEmptyStateAfterTypeRemoval).doesNotThrowAnyException();
  }

  @Test
  void rejectsDiscardedStateOfACommitAfterTheRegistration() {
    applyBatch(createRegistration(2, 2, "discount"), createCommit());

    assertThatThrownBy(this::checkEmptyStateAfterTypeRemoval)
        .hasMessageContaining("expected [0,], actual []");
  }

  private void checkEmptyStateAfterTypeRemoval() {
    Event.Builder receipt =
        Event.newBuilder().setType(LedgerBuild.RECEIPT_TYPE).setData(ByteString.copyFromUtf8("0"));
    checker.checkRecord(STREAM, 1, StreamRecord.newBuilder().setEvent(receipt).build());
    applyBatch(createRegistration(3, 2, "usage.recorded"));
    checker.checkStream(
        STREAM,
        new StateMachine(new MemoryStore(), /* hashSeed= */ 0).getState(),
        new TrimChecker(stream -> List.of(), name -> {}));
  }

  private void applyBatch(Command... commands) {
    CommandBatch batch = CommandBatch.newBuilder().addAllCommands(List.of(commands)).build();
    checker.recordBatch(PARTITION, batch);
    checker.recordResults(
        PARTITION, batch, Collections.nCopies(commands.length, CommandResult.APPLIED));
  }

  private static Command createRegistration(int version, int stateVersion, String type) {
    Command.Builder command = Command.newBuilder();
    command
        .getConfigureBuilder()
        .setVersion(version)
        .addProcessorsBuilder()
        .setId(LedgerBuild.ID)
        .setVersion(version)
        .setStateVersion(stateVersion)
        .addEventTypes(type);
    return command.build();
  }

  private static Command createCommit() {
    Command.Builder command = Command.newBuilder().setStream(STREAM);
    command.getCommitBuilder().getConditionBuilder().setProcessorId(LedgerBuild.ID);
    command.getCommitBuilder().setNewCursor(1).addOutputsBuilder().setSourceOffset(0);
    return command.build();
  }
}
