package dev.surety.core.leader;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one index in pages, again and again. The first pass is a new leader's recovery, and later
 * passes repair lost marks. Pages are paced, so that a large index does not delay requests.
 */
public final class IndexScanner<T extends MessageLite> {
  private static final int PAGE_SIZE = 256;
  private static final int INITIAL_PAGE_COUNT = 16;
  private static final long PAGE_INTERVAL_MS = 5;
  private static final long EARLY_PASS_DELAY_MS = 1_000;

  private final LeaderContext context;
  private final Table table;
  private final Parser<T> parser;
  private final long initialIntervalMs;
  private final Consumer<BufferedStore.Entry<T>> visitor;
  private Runnable passListener = () -> {};
  private @Nullable Key nextKey;
  private WakeQueue.@Nullable Wake nextPass;
  private boolean earlyPassRequested;
  private boolean isStopped;
  private boolean firstPassComplete;
  private long firstPassReadCount;
  private long pageCount;

  /**
   * @param initialIntervalMs the pause after each of the first pages of the first pass, unless the
   *     leader is idle
   */
  public IndexScanner(
      LeaderContext context,
      Table table,
      Parser<T> parser,
      long initialIntervalMs,
      Consumer<BufferedStore.Entry<T>> visitor) {
    this.context = context;
    this.table = table;
    this.parser = parser;
    this.initialIntervalMs = initialIntervalMs;
    this.visitor = visitor;
    context.scheduleAfter(0, this::scanPage);
  }

  /** Starts the next pass soon, because the leader had no room for an entry. */
  public void requestEarlyPass() {
    if (!earlyPassRequested) {
      earlyPassRequested = true;
      if (nextPass != null) {
        context.wakes().cancel(nextPass);
        nextPass = context.scheduleAfter(EARLY_PASS_DELAY_MS, this::startPass);
      }
    }
  }

  /** Runs {@code listener} at the end of each pass. */
  public void setPassListener(Runnable listener) {
    passListener = listener;
  }

  public void stop() {
    isStopped = true;
  }

  public boolean isFirstPassComplete() {
    return firstPassComplete;
  }

  /** Returns how many keys the first pass has read from the base store. */
  public long getFirstPassReadCount() {
    return firstPassReadCount;
  }

  private void startPass() {
    nextPass = null;
    earlyPassRequested = false;
    scanPage();
  }

  /** Advances {@link #nextKey}. Returns false if the entries are too costly for one task. */
  private boolean visitPage(BufferedStore.Page<T> page) {
    var budget = new WorkBudget(context.state());
    for (BufferedStore.Entry<T> entry : page.entries()) {
      if (budget.isExhausted()) {
        nextKey = entry.key();
        return false;
      }
      visitor.accept(entry);
    }
    nextKey = page.nextKey();
    return true;
  }

  private void scanPage() {
    if (isStopped) {
      return;
    }
    long readCountBefore = context.state().getBaseReadCount();
    BufferedStore.Page<T> page =
        context.state().scan(table.createKey(), nextKey, PAGE_SIZE, parser);
    boolean isWholePage = visitPage(page);
    if (!firstPassComplete) {
      firstPassReadCount += context.state().getBaseReadCount() - readCountBefore;
    }
    if (!isWholePage) {
      context.scheduleAfter(0, this::scanPage);
      return;
    }
    if (nextKey != null) {
      boolean initial = !firstPassComplete && ++pageCount <= INITIAL_PAGE_COUNT;
      long initialDelayMs = context.batcher().hasProposed() ? initialIntervalMs : 0;
      context.scheduleAfter(initial ? initialDelayMs : PAGE_INTERVAL_MS, this::scanPage);
      return;
    }
    firstPassComplete = true;
    passListener.run();
    long intervalMs = context.settings().rescanInterval().toMillis();
    nextPass =
        context.scheduleAfter(
            earlyPassRequested ? EARLY_PASS_DELAY_MS : intervalMs, this::startPass);
  }
}
