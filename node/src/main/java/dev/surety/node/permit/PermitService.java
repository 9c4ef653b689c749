package dev.surety.node.permit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.port.Clock;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.RefusalLog;
import dev.surety.core.schedule.PermitNode;
import dev.surety.core.schedule.ProviderStatus;
import dev.surety.node.ProcessLimits;
import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.WaitReason;
import dev.surety.raft.PeerNetwork;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link PermitNode} behind one lock, with a thread for timers and messages. */
public final class PermitService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PermitService.class);

  /** The timer is moved only if it would otherwise be later than this. */
  private static final long TIMER_SLACK_NS = 100_000;

  private final Object lock = new Object();
  private final ScheduledThreadPoolExecutor thread;
  private final PermitNode node;
  private @Nullable Future<?> timer;
  private long timerNs;

  public PermitService(String nodeId, PeerNetwork network, Clock clock, IssuerElection election) {
    thread =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name("permits").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    thread.setRemoveOnCancelPolicy(true);
    var transport = new PeerTransport(network, election, thread, this::runLocked);
    node = new PermitNode(nodeId, ThreadLocalRandom.current().nextLong(), clock, transport);
    node.setMaxScopeBytes(ProcessLimits.MEMORY.maxScopeBytes);
    transport.serveRequests(
        (senderId, request) -> callLocked(() -> node.handleRequest(senderId, request)));
  }

  /** Applies {@code configuration}, unless this or a newer version was applied. */
  public void applyConfiguration(ClusterConfiguration configuration) {
    runLocked(() -> node.applyConfiguration(configuration));
  }

  /** Returns a partition's source. {@code partitionThread} must defer tasks and never block. */
  public PermitSource createSource(Executor partitionThread) {
    PermitSource source = node.createSource(partitionThread);
    return new PermitSource() {
      @Override
      public @Nullable Permit tryAcquire(PermitRequest request) {
        synchronized (lock) {
          Permit permit = source.tryAcquire(request);
          if (permit == null) {
            return null;
          }
          updateTimer();
          return new LockedPermit(permit);
        }
      }

      @Override
      public RefusalLog getRefusalLog() {
        return new LockedRefusalLog(source.getRefusalLog());
      }

      @Override
      public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
        Consumer<Permit> lockingOnGrant = permit -> onGrant.accept(new LockedPermit(permit));
        return new LockedTicket(callLocked(() -> source.enqueue(request, lockingOnGrant)));
      }
    };
  }

  /** Returns the cluster-wide status of each provider, as of the last exchange with the issuer. */
  public List<ProviderStatus> getStatus() {
    return callLocked(node::getStatus);
  }

  /** See {@link PermitNode#listAccountCalls}. */
  public List<AccountCalls> listAccountCalls(Collection<AccountId> requestedIds) {
    return callLocked(() -> node.listAccountCalls(requestedIds));
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void runLocked(Runnable action) {
    synchronized (lock) {
      action.run();
      updateTimer();
    }
  }

  private <T> T callLocked(Supplier<T> action) {
    synchronized (lock) {
      T result = action.get();
      updateTimer();
      return result;
    }
  }

  private void updateTimer() {
    long delayNs = node.getWakeDelayNs();
    long wakeNs = System.nanoTime() + delayNs;
    if (timer != null) {
      if (timerNs - wakeNs <= TIMER_SLACK_NS) {
        return;
      }
      timer.cancel(false);
    }
    timerNs = wakeNs;
    timer = thread.schedule(this::runDueWork, delayNs, NANOSECONDS);
  }

  private void runDueWork() {
    synchronized (lock) {
      if (timer != null) {
        timer.cancel(false); // It may have replaced the timer that is running now.
        timer = null;
      }
      try {
        node.runDueWork();
      } catch (RuntimeException e) {
        LOG.error("Provider scheduling failed", e);
      }
      updateTimer();
    }
  }

  private final class LockedPermit implements Permit {
    private final Permit permit;

    LockedPermit(Permit permit) {
      this.permit = permit;
    }

    @Override
    public void recordCommit() {
      permit.recordCommit(); // It changes only the permit, so it needs no lock.
    }

    @Override
    public boolean tryStart() {
      return callLocked(permit::tryStart);
    }

    @Override
    public void cancel() {
      runLocked(permit::cancel);
    }

    @Override
    public void complete(Evidence evidence) {
      runLocked(() -> permit.complete(evidence));
    }
  }

  private final class LockedTicket implements PermitSource.Ticket {
    private final PermitSource.Ticket ticket;

    LockedTicket(PermitSource.Ticket ticket) {
      this.ticket = ticket;
    }

    @Override
    public void cancel() {
      runLocked(ticket::cancel);
    }

    @Override
    public WaitReason getWaitReason() {
      return callLocked(ticket::getWaitReason);
    }
  }

  private final class LockedRefusalLog implements RefusalLog {
    private final RefusalLog log;

    LockedRefusalLog(RefusalLog log) {
      this.log = log;
    }

    @Override
    public void recordFirstRefusal(Scope scope) {
      runLocked(() -> log.recordFirstRefusal(scope));
    }

    @Override
    public long getFirstRefusalCount(Scope scope) {
      return callLocked(() -> log.getFirstRefusalCount(scope));
    }

    @Override
    public void recordRecovery(Scope scope) {
      runLocked(() -> log.recordRecovery(scope));
    }

    @Override
    public boolean acceptsOtherWork(Scope scope, long ageNs, long replyAgeNs) {
      return callLocked(() -> log.acceptsOtherWork(scope, ageNs, replyAgeNs));
    }
  }
}
