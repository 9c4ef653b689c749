package dev.surety.core.admission;

import dev.surety.core.leader.CommandBatcher;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.CommandResult;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Command;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.RequestError;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides when each append of a partition enters the log, and which ones are refused. */
public final class AppendAdmission {
  /** What each event of an append costs beyond its size, for keys and later steps. */
  private static final int EVENT_COST_BYTES = 128;

  private static final int MIN_LARGE_COST_BYTES = AppendQueue.APPEND_COST_BYTES + (32 << 10);
  private static final long CONTENTION_RETENTION_NS = TimeUnit.SECONDS.toNanos(2);

  /** Appends pass commands that have waited longer only after a deploy. */
  private static final long MAX_PASSED_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LeaderContext context;
  private final ProcessingLag lag;
  private final AdmissionWindow window;
  private final AppendQueue smallAppends;
  private final AppendQueue largeAppends;
  private @Nullable String lastLargeStream;

  /** Until then, large appends leave the log idle for the small ones of other streams. */
  private long contentionEndNs = Long.MIN_VALUE;

  public AppendAdmission(LeaderContext context) {
    this.context = context;
    lag = new ProcessingLag(context);
    window = new AdmissionWindow(lag, context.getMonotonicNs());
    smallAppends = new AppendQueue(context, window, lag, () -> false);
    largeAppends =
        new AppendQueue(context, window, lag, () -> context.getMonotonicNs() < contentionEndNs);
    context.batcher().setAppendPriority(this::mayAppendsPass);
  }

  /**
   * Calls {@code onResult} as {@link CommandBatcher#submit} does, or else {@code onRefusal} for an
   * append that is not stored.
   */
  public void submitAppend(
      Command.Builder command, Consumer<CommandResult> onResult, Consumer<RequestError> onRefusal) {
    AppendRequest request = command.getAppend();
    long costBytes =
        AppendQueue.APPEND_COST_BYTES
            + request.getSerializedSize()
            + (long) EVENT_COST_BYTES * request.getEventsCount();
    long nowNs = context.getMonotonicNs();
    window.updateSize(nowNs, context.batcher().getCommitNs());
    var append = new AppendQueue.Append(command, costBytes, nowNs, onResult, onRefusal);
    if (costBytes >= MIN_LARGE_COST_BYTES) {
      lastLargeStream = command.getStream();
      largeAppends.submitAppend(append);
    } else {
      if (lastLargeStream != null && !lastLargeStream.equals(command.getStream())) {
        contentionEndNs = nowNs + CONTENTION_RETENTION_NS;
      }
      smallAppends.submitAppend(append);
    }
  }

  /** Under overload, the wait behind the commits is what slows the appends. */
  private boolean mayAppendsPass() {
    long delayNs = context.batcher().getQueueDelayNs();
    return !window.hadLateEffects(context.getMonotonicNs())
        && (delayNs < MAX_PASSED_DELAY_NS || lag.hasDeployedWithin(delayNs));
  }

  /** Notes when a worker last connected or left, which is a deploy or has the same effect. */
  public void recordWorkerChange(long timeMs) {
    lag.recordWorkerChange(timeMs);
  }

  public void recordOutcome(String stream, OpenObligation obligation) {
    lag.recordOutcome(stream, obligation);
  }

  /** Rejects the waiting appends. None is in the log, so the next leader can take them. */
  public void close() {
    smallAppends.close();
    largeAppends.close();
  }
}
