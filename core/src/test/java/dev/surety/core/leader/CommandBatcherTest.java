package dev.surety.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.Clock;
import dev.surety.core.port.LeaderLog;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.ResourceBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandBatcherTest {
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

    assertThat(log.firstStreams).containsExactly("load", "large", "expedited");
  }

  private void submitAppend(String stream, int dataBytes) {
    Command.Builder command = Command.newBuilder().setStream(stream);
    command.getAppendBuilder().addEventsBuilder().setData(ByteString.copyFrom(new byte[dataBytes]));
    batcher.submit(command, result -> {});
  }

  private static final class StalledLog implements LeaderLog {
    final List<String> firstStreams = new ArrayList<>();

    @Override
    public void propose(CommandBatch batch, Object attachment) {
      firstStreams.add(batch.getCommands(0).getStream());
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed, Runnable onFailed) {}

    @Override
    public void sendChanges(FlushedChanges changes) {}
  }
}
