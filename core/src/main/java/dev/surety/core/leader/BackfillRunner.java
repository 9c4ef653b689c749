package dev.surety.core.leader;

import com.google.protobuf.ByteString;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.AdvanceBackfill;
import dev.surety.protocol.Backfill;
import dev.surety.protocol.Command;
import dev.surety.protocol.StreamHead;

/** Wakes existing streams, at a paced rate, for a processor that has to read their history. */
public final class BackfillRunner {
  private final LeaderContext context;
  private boolean waiting;

  public BackfillRunner(LeaderContext context) {
    this.context = context;
  }

  public void advanceBackfill() {
    Backfill backfill = context.state().getBackfill();
    if (backfill == null || waiting || context.batcher().hasFullBatch()) {
      return;
    }
    PartitionSettings.BackfillPace pace = context.settings().backfillPace();
    Key from =
        backfill.getNextKey().isEmpty() ? null : new Key(backfill.getNextKey().toByteArray());
    BufferedStore.Page<StreamHead> page =
        context.state().scan(Table.STREAMS.createKey(), from, pace.pageSize(), StreamHead.parser());
    AdvanceBackfill.Builder command =
        AdvanceBackfill.newBuilder().setConfigurationVersion(backfill.getConfigurationVersion());
    page.entries().forEach(entry -> command.addStreams(StreamKeys.parseStream(entry.key())));
    if (page.nextKey() != null) {
      command.setNextKey(ByteString.copyFrom(page.nextKey().getBytes()));
    }
    waiting = true;
    context
        .batcher()
        .submit(
            Command.newBuilder().setAdvanceBackfill(command),
            result -> context.scheduleAfter(pace.pageInterval().toMillis(), () -> waiting = false));
  }
}
