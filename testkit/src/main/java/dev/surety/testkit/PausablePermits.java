package dev.surety.testkit;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.RefusalLog;
import dev.surety.protocol.WaitReason;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Grants every permit at once, except for a paused provider. */
final class PausablePermits implements PermitSource {
  private final VirtualTime time;
  private final Predicate<String> isPaused;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  PausablePermits(VirtualTime time, Predicate<String> isPaused) {
    this.time = time;
    this.isPaused = isPaused;
  }

  @Override
  public @Nullable Permit tryAcquire(PermitRequest request) {
    return isPaused.test(request.provider()) ? null : Permit.UNLIMITED;
  }

  @Override
  public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
    var waiter = new Waiter(request.provider(), onGrant);
    waiters.add(waiter);
    if (!isPaused.test(request.provider())) {
      grantPermits();
    }
    return waiter;
  }

  @Override
  public RefusalLog getRefusalLog() {
    // A test scripts each reply, so other work's success must not end its obligation.
    return new RefusalLog() {
      @Override
      public void recordFirstRefusal(Scope scope) {}

      @Override
      public long getFirstRefusalCount(Scope scope) {
        return 0;
      }

      @Override
      public void recordRecovery(Scope scope) {}

      @Override
      public boolean acceptsOtherWork(Scope scope, long ageNs, long replyAgeNs) {
        return false;
      }
    };
  }

  void grantPermits() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (!isPaused.test(waiter.provider)) {
        waiters.remove(waiter);
        time.schedule(Duration.ZERO, () -> waiter.onGrant.accept(Permit.UNLIMITED));
      }
    }
  }

  private final class Waiter implements Ticket {
    private final String provider;
    private final Consumer<Permit> onGrant;

    Waiter(String provider, Consumer<Permit> onGrant) {
      this.provider = provider;
      this.onGrant = onGrant;
    }

    @Override
    public void cancel() {
      waiters.remove(this);
    }

    @Override
    public WaitReason getWaitReason() {
      return WaitReason.WAIT_REASON_PAUSED;
    }
  }
}
