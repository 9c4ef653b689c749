package dev.surety.core.admission;

import dev.surety.core.leader.LeaderContext;
import dev.surety.core.leader.WakeQueue;
import dev.surety.core.share.FairShare;
import dev.surety.core.state.CommandResult;
import dev.surety.protocol.Command;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.RequestError;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes appends to the log a window at a time. The streams take turns in proportion to cost, and
 * when the queue is full, the one with the most waiting is refused.
 */
final class AppendQueue {
  /** What an append costs beyond its events, for keys and later steps. */
  static final int APPEND_COST_BYTES = 8 << 10;

  private static final int QUANTUM_BYTES = 16 << 10;
  private static final int MAX_WAITING_BYTES = 32 << 20;
  private static final int MAX_WAITING_COUNT = 32_768;

  /** The queue is full at what it drains in this time, except during a deploy. */
  private static final long TARGET_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  /** A client would time out soon after this. */
  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(5);

  /** An append cannot be withdrawn from the log's queue, so it waits here beyond this delay. */
  private static final long MAX_LOG_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long EXPIRY_INTERVAL_MS = 250;

  /** While it yields, the queue submits this much at a time, and then pauses. */
  private static final int YIELDING_WINDOW_BYTES = 1_000_000;

  /** That pause lasts this many times as long as the commit did. */
  private static final int PAUSE_FACTOR = 2;

  /** A commit that a stall delayed says nothing about its cost. */
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final RequestError NOT_LEADER =
      RequestError.newBuilder()
          .setCode(ErrorCode.ERROR_CODE_NOT_LEADER)
          .setMessage("This node does not lead the partition")
          .build();

  /** Compared by identity. */
  static final class Append {
    final Command.Builder command;
    final long costBytes;
    final long arrivalNs;
    final Consumer<CommandResult> onResult;
    final Consumer<RequestError> onRefusal;

    Append(
        Command.Builder command,
        long costBytes,
        long arrivalNs,
        Consumer<CommandResult> onResult,
        Consumer<RequestError> onRefusal) {
      this.command = command;
      this.costBytes = costBytes;
      this.arrivalNs = arrivalNs;
      this.onResult = onResult;
      this.onRefusal = onRefusal;
    }

    /** The part of the cost that follows the size, for which the window never grows. */
    long getContentCostBytes() {
      return costBytes - APPEND_COST_BYTES;
    }

    int getSize() {
      return command.getAppend().getSerializedSize();
    }
  }

  private final LeaderContext context;
  private final AdmissionWindow window;
  private final ProcessingLag lag;
  private final BooleanSupplier yields;
  private final FairShare<String, Append> waiting = new FairShare<>();
  private final SequencedMap<Append, FairShare.Item<String, Append>> itemsByAge =
      new LinkedHashMap<>();
  private final DrainRate drainRate = new DrainRate();
  private long waitingBytes;
  private long submittedCostBytes;
  private long submittedContentBytes;
  private boolean isExpiryScheduled;
  private WakeQueue.@Nullable Wake pauseEnd;

  /**
   * @param yields whether this queue has to leave a share of the log's time to another
   */
  AppendQueue(
      LeaderContext context, AdmissionWindow window, ProcessingLag lag, BooleanSupplier yields) {
    this.context = context;
    this.window = window;
    this.lag = lag;
    this.yields = yields;
  }

  void submitAppend(Append append) {
    if (getLogDelayNs() >= MAX_WAIT_NS) {
      refuseExcess(append);
      return;
    }
    if (waiting.isEmpty()) {
      if (hasCapacity()) {
        submitToLog(append, append.arrivalNs);
        return;
      }
      drainRate.startBusyPeriod(append.arrivalNs);
    }
    if (isFull() && !refuseHeavierAppends(append)) {
      refuseExcess(append);
      return;
    }
    itemsByAge.put(append, waiting.add(append.command.getStream(), append, append.costBytes));
    waitingBytes += append.getSize();
    submitWaitingAppends(); // The window may have grown.
    scheduleExpiry();
  }

  void close() {
    while (!waiting.isEmpty()) {
      pollAppend().onRefusal.accept(NOT_LEADER);
    }
  }

  private boolean isLogDelayed() {
    return getLogDelayNs() >= MAX_LOG_DELAY_NS;
  }

  /** Appends pass a backlog of commits, but only a deploy's is no reason to hold them back. */
  private long getLogDelayNs() {
    long delayNs = context.batcher().getQueueDelayNs();
    return delayNs >= MAX_LOG_DELAY_NS && lag.hasDeployedWithin(delayNs)
        ? context.batcher().getAppendDelayNs()
        : delayNs;
  }

  private boolean hasCapacity() {
    return pauseEnd == null
        && !isLogDelayed()
        && submittedCostBytes < window.getCostBytes()
        && submittedContentBytes < AdmissionWindow.MAX_COST_BYTES
        && (submittedCostBytes < YIELDING_WINDOW_BYTES || !yields.getAsBoolean());
  }

  private boolean isFull() {
    return waitingBytes >= MAX_WAITING_BYTES
        || itemsByAge.size() >= MAX_WAITING_COUNT
        || (waiting.getTotalCost() > AdmissionWindow.MAX_COST_BYTES
            && waiting.getTotalCost() > drainRate.estimateCost(getTargetWaitNs()));
  }

  private long getTargetWaitNs() {
    return lag.hasDeployedWithin(0) ? MAX_WAIT_NS : TARGET_WAIT_NS;
  }

  /** Makes room for {@code append}. Returns false if no heavier stream has enough. */
  private boolean refuseHeavierAppends(Append append) {
    for (long freedBytes = 0; freedBytes < append.costBytes; ) {
      var victim = waiting.findVictim(append.command.getStream(), append.costBytes);
      if (victim == null) {
        return false;
      }
      freedBytes += victim.getCost();
      refuseExcess(removeItem(victim));
    }
    return true;
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !waiting.isEmpty()) {
      isExpiryScheduled = true;
      context.scheduleAfter(EXPIRY_INTERVAL_MS, this::expireAppends);
    }
  }

  /** Appends outstay the target if they came before the rate was known, or if it has fallen. */
  private void expireAppends() {
    isExpiryScheduled = false;
    submitWaitingAppends(); // The log's delay may have ended without the result of an append.
    long nowNs = context.getMonotonicNs();
    while (!itemsByAge.isEmpty()) {
      FairShare.Item<String, Append> oldest = itemsByAge.firstEntry().getValue();
      long waitNs = nowNs - oldest.getValue().arrivalNs;
      if (waitNs < MAX_WAIT_NS && (waitNs < 2 * getTargetWaitNs() || !isFull())) {
        break;
      }
      refuseExcess(removeItem(oldest));
    }
    scheduleExpiry();
  }

  private void refuseExcess(Append append) {
    String message =
        isLogDelayed()
            ? "Writes have waited over 2 s for the partition's log"
            : "The partition gets more appends than it can process, and this stream has had its"
                + " share";
    append.onRefusal.accept(
        RequestError.newBuilder()
            .setCode(ErrorCode.ERROR_CODE_OVERLOADED)
            .setMessage(message)
            .setRetryAfterMs(
                drainRate.assignRetryAfterMs(append.costBytes, context.getMonotonicNs()))
            .build());
  }

  private void submitWaitingAppends() {
    while (!waiting.isEmpty() && hasCapacity()) {
      Append append = pollAppend();
      long nowNs = context.getMonotonicNs();
      drainRate.recordDeparture(append.costBytes, nowNs);
      submitToLog(append, nowNs);
    }
  }

  private void submitToLog(Append append, long startNs) {
    submittedCostBytes += append.costBytes;
    submittedContentBytes += append.getContentCostBytes();
    boolean pauses = yields.getAsBoolean();
    context
        .batcher()
        .submit(
            append.command,
            result -> {
              long nowNs = context.getMonotonicNs();
              submittedCostBytes -= append.costBytes;
              submittedContentBytes -= append.getContentCostBytes();
              window.recordAppend(append.costBytes, nowNs - startNs);
              if (pauses && !waiting.isEmpty()) {
                double windowShare = Math.min(1, (double) append.costBytes / YIELDING_WINDOW_BYTES);
                extendPause((long) (PAUSE_FACTOR * windowShare * (nowNs - startNs)), nowNs);
              }
              append.onResult.accept(result);
              submitWaitingAppends();
            });
  }

  private void extendPause(long pauseNs, long nowNs) {
    long startNs = nowNs;
    if (pauseEnd != null) {
      startNs = pauseEnd.dueNs();
      context.wakes().cancel(pauseEnd);
    }
    pauseEnd =
        context
            .wakes()
            .schedule(
                Math.min(startNs + pauseNs, nowNs + MAX_PAUSE_NS),
                () -> {
                  pauseEnd = null;
                  submitWaitingAppends();
                });
  }

  private Append pollAppend() {
    return countRemoval(Objects.requireNonNull(waiting.poll(QUANTUM_BYTES)));
  }

  private Append removeItem(FairShare.Item<String, Append> item) {
    waiting.remove(item);
    return countRemoval(item.getValue());
  }

  private Append countRemoval(Append append) {
    itemsByAge.remove(append);
    waitingBytes -= append.getSize();
    return append;
  }
}
