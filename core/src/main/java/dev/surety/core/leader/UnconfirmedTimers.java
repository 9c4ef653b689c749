package dev.surety.core.leader;

import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.protocol.PendingTimer;
import org.jspecify.annotations.Nullable;

/** Counts the timers whose obligations would be withheld. It reads none before a lossy recovery. */
public final class UnconfirmedTimers {
  private final LeaderContext context;
  private @Nullable IndexScanner<PendingTimer> scanner;
  private int lossyCount;
  private long count;
  private long passCount;

  public UnconfirmedTimers(LeaderContext context) {
    this.context = context;
  }

  public static boolean isUnconfirmed(
      PartitionState state, BufferedStore.Entry<PendingTimer> timer) {
    return state.getRestorePolicy().predatesLoss(timer.value().getRecoveryCount())
        && !state.isRemoved(StreamKeys.parseScope(timer.key()));
  }

  public void followRecoveries() {
    if (lossyCount == context.state().getRestorePolicy().lossyCount()) {
      return;
    }
    lossyCount = context.state().getRestorePolicy().lossyCount();
    requestRecount();
    if (scanner == null) {
      scanner =
          new IndexScanner<>(
              context,
              Table.TIMERS,
              PendingTimer.parser(),
              /* initialIntervalMs= */ 0,
              timer -> passCount += isUnconfirmed(context.state(), timer) ? 1 : 0);
      scanner.setPassListener(
          () -> {
            count = passCount;
            passCount = 0;
          });
    }
  }

  public void requestRecount() {
    if (scanner != null) {
      scanner.requestEarlyPass();
    }
  }

  public boolean isCounted() {
    return scanner == null || scanner.isFirstPassComplete();
  }

  /** Returns the count of the last complete pass. */
  public long getCount() {
    return count;
  }
}
