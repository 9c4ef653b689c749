package dev.surety.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.Clock;
import dev.surety.core.port.LanePriority;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.state.CommandResult;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.ResourceBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandBatcherTest {
  private final List<CommandResult> results = new ArrayList<>();
  private final StalledLog log = new StalledLog();
  private final CommandBatcher batcher =
      new CommandBatcher(
          log,
          new FixedClock(0, 0),
          new BudgetReservation("test"),
          new ResourceBudget(1),
          FeatureVersions.INITIAL,
          command -> 0);

  private record FixedClock(long getWallMs, long getMonotonicNs) implements Clock {}

  @Test
  void expeditesACommandBehindAFullBatch() {
    for (int index = 0; index < 100; index++) {
      submitAppend("load", 0);
    }
    batcher.proposeBatches();

    submitAppend("large", 1 << 20);
    submitAppend("expedited", 0);
    batcher.expediteQueue();
    batcher.proposeBatches();

    assertThat(log.batches)
        .extracting(batch -> batch.getCommands(0).getStream())
        .containsExactly("load", "large", "expedited");
  }

  @Test
  void proposesAQuietStreamBehindOneWindowOfAnotherStreamsBacklog() {
    for (int offset = 0; offset < 9000; offset++) {
      submitEvidence("heavy", offset);
    }
    submitEvidence("quiet", 0);

    List<Command> commands = commitAll();

    assertThat(commands.get(256).getStream()).isEqualTo("quiet");
    assertThat(log.batches).allMatch(batch -> batch.getCommandsCount() <= 257);
    assertThat(commands)
        .filteredOn(command -> command.getStream().equals("heavy"))
        .extracting(command -> command.getRecordEvidence().getOffset())
        .hasSize(9000)
        .isSorted();
  }

  @Test
  void keepsACommandWithoutAStreamBetweenEarlierAndLaterOnes() {
    for (int offset = 0; offset < 1000; offset++) {
      submitEvidence("heavy", offset);
    }
    submitEvidence("", 1000);
    submitEvidence("quiet", 1001);

    assertThat(commitAll())
        .extracting(command -> command.getRecordEvidence().getOffset())
        .hasSize(1002)
        .isSorted();
  }

  @Test
  void answersTheBacklogOfAStreamAtTheEndOfTheTerm() {
    for (int offset = 0; offset < 5000; offset++) {
      submitEvidence("heavy", offset);
    }
    batcher.proposeBatches();

    batcher.close();

    assertThat(results).hasSize(5000).containsOnly(CommandResult.UNKNOWN);
  }

  private void submitEvidence(String stream, long offset) {
    Command.Builder command = Command.newBuilder().setStream(stream);
    command.getRecordEvidenceBuilder().setOffset(offset);
    batcher.submit(command, results::add);
  }

  private List<Command> commitAll() {
    batcher.proposeBatches();
    for (int index = 0; index < log.batches.size(); index++) {
      batcher.completeBatch(
          log.attachments.get(index),
          Collections.nCopies(log.batches.get(index).getCommandsCount(), CommandResult.APPLIED));
      batcher.proposeBatches();
    }
    return log.batches.stream().flatMap(batch -> batch.getCommandsList().stream()).toList();
  }

  @Test
  void laneCyclePassesAppendsAloneWhileEntriesAreSpaced() {
    log.priority.recordLag(1000, 0);
    submitAppend("other", 0);
    submitAppend("hot", 0);
    submitLaneCycle("hot");
    batcher.proposeBatches();

    assertThat(log.batches).extracting(CommandBatch::getCommandsCount).containsExactly(2, 2);
    assertThat(log.batches.getFirst().getCommands(1).hasStartAttempt()).isTrue();
  }

  @Test
  void laneCycleDoesNotPassAnOperatorsCommandForItsStream() {
    log.priority.recordLag(1000, 0);
    Command.Builder cancel = Command.newBuilder().setStream("hot");
    cancel.getOperatorBuilder().setCancelOffset(1);
    batcher.submit(cancel, result -> {});
    submitLaneCycle("hot");
    batcher.proposeBatches();

    assertThat(log.batches).extracting(CommandBatch::getCommandsCount).containsExactly(3);
  }

  private void submitLaneCycle(String stream) {
    Command.Builder outcome = Command.newBuilder().setStream(stream);
    outcome.getRecordEvidenceBuilder().setOffset(1);
    batcher.submit(outcome, result -> {});
    Command.Builder attempt = Command.newBuilder().setStream(stream);
    attempt.getStartAttemptBuilder().setTarget("target");
    batcher.submit(attempt, result -> {});
    batcher.expediteQueue();
  }

  private void submitAppend(String stream, int dataBytes) {
    Command.Builder command = Command.newBuilder().setStream(stream);
    command.getAppendBuilder().addEventsBuilder().setData(ByteString.copyFrom(new byte[dataBytes]));
    batcher.submit(command, result -> {});
  }

  private static final class StalledLog implements LeaderLog {
    final List<CommandBatch> batches = new ArrayList<>();
    final List<Object> attachments = new ArrayList<>();
    final LanePriority priority = new LanePriority();

    @Override
    public LanePriority getLanePriority() {
      return priority;
    }

    @Override
    public void propose(CommandBatch batch, Object attachment) {
      batches.add(batch);
      attachments.add(attachment);
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed, Runnable onFailed) {}

    @Override
    public void sendChanges(FlushedChanges changes) {}
  }
}
