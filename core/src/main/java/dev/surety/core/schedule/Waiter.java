package dev.surety.core.schedule;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.share.IndexedHeap;
import dev.surety.protocol.WaitReason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A queued request. */
final class Waiter extends IndexedHeap.Element implements PermitSource.Ticket {
  /** Caps the sort key, so that lanes with deadlines cannot starve the stream's other lanes. */
  private static final long MAX_DEADLINE_MS = 600_000;

  final PermitRequest request;
  final Consumer<Permit> onGrant;

  /** Milliseconds of the scheduler's monotonic clock. */
  final long deadlineMs;

  final long recordedMs;

  /** The scope in whose queue this waits, or null after the grant or the cancellation. */
  @Nullable Scope queueScope;

  /** Set instead of {@code queueScope} while it waits for the end of this pause. */
  @Nullable Pause pause;

  /** If set, this holds a token of each scope from here up to, but without, {@code nextScope}. */
  @Nullable Scope innermostScope;

  /** The same as {@code queueScope}, unless this probe has its provider's turn first. */
  @Nullable Scope nextScope;

  /** The sum of the token generations of those scopes when it took their tokens. */
  int tokenGeneration;

  /** Whether it waits in the class of probes, because one of those scopes had a fault then. */
  boolean isProbe;

  /** Whether its obligation or an inner scope keeps failing. It changes only between queues. */
  boolean isRetry;

  private final PermitScheduler scheduler;

  Waiter(
      PermitScheduler scheduler,
      PermitRequest request,
      Consumer<Permit> onGrant,
      long nowNs,
      long wallMs) {
    this.scheduler = scheduler;
    this.request = request;
    this.onGrant = onGrant;
    long nowMs = nowNs / Timing.MILLISECOND_NS;
    deadlineMs = nowMs + Math.min(request.expiresAtMs(), wallMs + MAX_DEADLINE_MS) - wallMs;
    recordedMs = nowMs - request.waitingMs();
  }

  @Override
  public void cancel() {
    scheduler.cancelWaiter(this);
  }

  @Override
  public WaitReason getWaitReason() {
    return scheduler.getWaitReason(this);
  }
}
