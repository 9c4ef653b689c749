package dev.surety.core.reconcile;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.Command;
import dev.surety.protocol.IndexObligations;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PartitionHeader;

/** Proposes the pages of the pass that {@link ObligationIndexes#requestReindex} has started. */
final class ReindexRunner {
  private final LeaderContext context;
  private boolean isWaiting;

  ReindexRunner(LeaderContext context) {
    this.context = context;
  }

  void proposeNextPage() {
    PartitionHeader header = context.state().getHeader();
    if (!header.hasReindexFromKey() || isWaiting || context.batcher().hasFullBatch()) {
      return;
    }
    PartitionSettings.BackfillPace pace = context.settings().backfillPace();
    ByteString from = header.getReindexFromKey();
    BufferedStore.Page<OpenObligation> page =
        context
            .state()
            .scan(
                Table.OPEN_OBLIGATIONS.createKey(),
                from.isEmpty() ? null : new Key(from.toByteArray()),
                pace.pageSize(),
                OpenObligation.parser());
    IndexObligations.Builder command = IndexObligations.newBuilder().setFromKey(from);
    for (BufferedStore.Entry<OpenObligation> entry : page.entries()) {
      command
          .addEntriesBuilder()
          .setStream(StreamKeys.parseStream(entry.key()))
          .setOffset(StreamKeys.parseOffset(entry.key()));
    }
    if (page.nextKey() != null) {
      command.setNextKey(ByteString.copyFrom(page.nextKey().getBytes()));
    }
    isWaiting = true;
    context
        .batcher()
        .submit(
            Command.newBuilder().setIndexObligations(command),
            result ->
                context.scheduleAfter(pace.pageInterval().toMillis(), () -> isWaiting = false));
  }
}
