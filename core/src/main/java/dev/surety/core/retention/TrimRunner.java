package dev.surety.core.retention;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WorkBudget;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.state.TrimSchedule;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.AdvanceBackfill;
import dev.surety.protocol.Backfill;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.OffsetValue;
import dev.surety.protocol.RetentionState;
import dev.surety.protocol.RetentionStatistics;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.TrimStreams;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a leader's trims, one command at a time. After each it pauses for as long as the command
 * took, so trimming slows down with the partition's log.
 */
public final class TrimRunner {
  private static final int PAGE_SIZE = 128;
  private static final long MIN_PAUSE_MS = 2;
  private static final long MAX_PAUSE_MS = 250;
  private static final long IDLE_PAUSE_MS = 1_000;

  private final LeaderContext context;
  private final PartitionState state;

  /** No due entry precedes it, unless the clock has stepped back. It saves reading tombstones. */
  private Key scanKey = Table.DUE_TRIMS.createKey();

  private long scanStartNs;

  /** The configuration version under which nothing was last due. */
  private long caughtUpVersion;

  /** Work has been due without a break since {@link #lagStartNs}. */
  private boolean isLagging;

  private long lagStartNs;
  private boolean isWaiting;
  private boolean isOutcomeLogWaiting;

  public TrimRunner(LeaderContext context) {
    this.context = context;
    state = context.state();
    scanStartNs = context.getMonotonicNs();
  }

  public void proposeCommands() {
    ClusterConfiguration configuration = state.getConfiguration();
    // A test copy exists to show old history.
    boolean trims =
        configuration.getRetentionRulesCount() > 0 && !configuration.getArchive().getTestCopy();
    if (context.batcher().hasFullBatch()) {
      return;
    }
    if (trims && !isOutcomeLogWaiting) {
      proposeOutcomeTrim();
    }
    if (isWaiting || (!trims && caughtUpVersion == configuration.getVersion())) {
      return;
    }
    isWaiting = true;
    if (!isLagging) {
      isLagging = true;
      lagStartNs = context.getMonotonicNs();
    }
    RetentionState retention = state.getRetention();
    if (retention.hasPass()) {
      proposePassPage(retention.getPass());
    } else if (trims) {
      proposeDueTrims();
    } else {
      recordCaughtUp();
      isWaiting = false;
    }
  }

  public RetentionStatistics getStatistics() {
    RetentionState retention = state.getRetention();
    long laggingMs = NANOSECONDS.toMillis(context.getMonotonicNs() - lagStartNs);
    return RetentionStatistics.newBuilder()
        .setRulesApplied(caughtUpVersion >= retention.getRulesVersion())
        .setBacklogMs(isLagging ? laggingMs : 0)
        .setScheduledStreamCount(retention.getScheduledStreamCount())
        .setTrimmedRecordCount(retention.getTrimmedRecordCount())
        .setBlockedStreamCount(retention.getBlockedStreamCount())
        .build();
  }

  private void proposePassPage(Backfill pass) {
    Key from = pass.getNextKey().isEmpty() ? null : new Key(pass.getNextKey().toByteArray());
    var page = state.scan(Table.STREAMS.createKey(), from, PAGE_SIZE, StreamHead.parser());
    AdvanceBackfill.Builder command =
        AdvanceBackfill.newBuilder().setConfigurationVersion(pass.getConfigurationVersion());
    page.entries().forEach(entry -> command.addStreams(StreamKeys.parseStream(entry.key())));
    if (page.nextKey() != null) {
      command.setNextKey(ByteString.copyFrom(page.nextKey().getBytes()));
    }
    scanKey = Table.DUE_TRIMS.createKey();
    submitCommand(Command.newBuilder().setScheduleTrims(command), () -> isWaiting = false);
  }

  private void proposeDueTrims() {
    List<Key> dueKeys = listDueKeys();
    if (dueKeys == null) {
      context.scheduleAfter(MIN_PAUSE_MS, () -> isWaiting = false);
      return;
    }
    if (dueKeys.isEmpty()) {
      recordCaughtUp();
      context.scheduleAfter(IDLE_PAUSE_MS, () -> isWaiting = false);
      return;
    }
    TrimStreams.Builder command = TrimStreams.newBuilder();
    dueKeys.forEach(key -> command.addStreams(TrimSchedule.parseStream(key)));
    submitCommand(Command.newBuilder().setTrimStreams(command), () -> isWaiting = false);
  }

  /** Returns null if it has read as many entries of erased streams as one task may. */
  private @Nullable List<Key> listDueKeys() {
    long nowNs = context.getMonotonicNs();
    if (nowNs - scanStartNs >= context.settings().rescanInterval().toNanos()) {
      scanStartNs = nowNs;
      scanKey = Table.DUE_TRIMS.createKey();
    }
    Key nowKey = Table.DUE_TRIMS.createKey(context.getWallMs(), new byte[0]);
    for (int count = 0; count < WorkBudget.MAX_COST; count += PAGE_SIZE) {
      var page = state.scan(Table.DUE_TRIMS.createKey(), scanKey, PAGE_SIZE, OffsetValue.parser());
      List<Key> dueKeys =
          page.entries().stream()
              .map(BufferedStore.Entry::key)
              .filter(key -> key.compareTo(nowKey.getPrefixEnd()) < 0)
              .toList();
      Key nextKey = page.nextKey();
      if (!dueKeys.isEmpty() || nextKey == null || nextKey.compareTo(nowKey.getPrefixEnd()) >= 0) {
        scanKey =
            dueKeys.isEmpty() || dueKeys.getFirst().compareTo(nowKey) > 0
                ? nowKey
                : dueKeys.getFirst();
        return dueKeys;
      }
      scanKey = nextKey;
    }
    return null;
  }

  private void proposeOutcomeTrim() {
    isOutcomeLogWaiting = true;
    if (OutcomeTrims.canDeleteFirstChunk(state)) {
      submitCommand(Command.newBuilder().setTrimOutcomes(true), () -> isOutcomeLogWaiting = false);
    } else {
      context.scheduleAfter(IDLE_PAUSE_MS, () -> isOutcomeLogWaiting = false);
    }
  }

  private void recordCaughtUp() {
    isLagging = false;
    caughtUpVersion = state.getConfiguration().getVersion();
  }

  private void submitCommand(Command.Builder command, Runnable afterPause) {
    long startNs = context.getMonotonicNs();
    context
        .batcher()
        .submit(
            command,
            result -> {
              long elapsedMs = NANOSECONDS.toMillis(context.getMonotonicNs() - startNs);
              context.scheduleAfter(Math.clamp(elapsedMs, MIN_PAUSE_MS, MAX_PAUSE_MS), afterPause);
            });
  }
}
