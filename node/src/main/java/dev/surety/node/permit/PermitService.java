package dev.surety.node.permit;

import dev.surety.core.port.Clock;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.schedule.ProviderStatus;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Rate;
import dev.surety.protocol.WaitReason;
import dev.surety.raft.PeerNetwork;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants permits in arrival order. Each node applies a provider's rate limit by itself. */
public final class PermitService implements AutoCloseable {
  private final Clock clock;
  private final Map<String, ProviderQueue> queues = new HashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private long version = -1;

  public PermitService(String nodeId, PeerNetwork network, Clock clock, IssuerElection election) {
    this.clock = clock;
    timer.scheduleWithFixedDelay(this::grantPermits, 2, 2, TimeUnit.MILLISECONDS);
  }

  /** Applies {@code configuration} unless a newer version was applied. */
  public synchronized void applyConfiguration(ClusterConfiguration configuration) {
    if (configuration.getVersion() > version) {
      version = configuration.getVersion();
      configuration.getProvidersList().forEach(p -> getQueue(p.getName()).definition = p);
    }
  }

  /** Returns the source of a partition whose thread is {@code partitionThread}. */
  public PermitSource createSource(Executor partitionThread) {
    return new PermitSource() {
      @Override
      public @Nullable Permit tryAcquire(PermitRequest request) {
        synchronized (PermitService.this) {
          ProviderQueue queue = getQueue(request.provider());
          return queue.waiting.isEmpty() ? queue.takePermit() : null;
        }
      }

      @Override
      public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
        Consumer<Permit> waiter = permit -> partitionThread.execute(() -> onGrant.accept(permit));
        synchronized (PermitService.this) {
          getQueue(request.provider()).waiting.add(waiter);
        }
        return new Ticket() {
          @Override
          public void cancel() {
            synchronized (PermitService.this) {
              getQueue(request.provider()).waiting.remove(waiter);
            }
          }

          @Override
          public WaitReason getWaitReason() {
            return WaitReason.WAIT_REASON_RATE_LIMIT;
          }
        };
      }
    };
  }

  /** Returns the status of each provider. */
  public List<ProviderStatus> getStatus() {
    return List.of();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private ProviderQueue getQueue(String provider) {
    return queues.computeIfAbsent(provider, name -> new ProviderQueue());
  }

  private synchronized void grantPermits() {
    for (ProviderQueue queue : queues.values()) {
      Permit permit;
      while (!queue.waiting.isEmpty() && (permit = queue.takePermit()) != null) {
        queue.waiting.removeFirst().accept(permit);
      }
    }
  }

  private final class ProviderQueue implements Permit {
    final LinkedHashSet<Consumer<Permit>> waiting = new LinkedHashSet<>();
    ProviderDefinition definition = ProviderDefinition.getDefaultInstance();
    long nextNs = clock.getMonotonicNs();
    int inFlightCount;

    @Nullable Permit takePermit() {
      long nowNs = clock.getMonotonicNs();
      if (definition.getPaused() || inFlightCount >= 1024 || nextNs > nowNs) {
        return null;
      }
      if (definition.getLimit().hasRate()) {
        Rate rate = definition.getLimit().getRate();
        nextNs =
            Math.max(nextNs, nowNs - 20_000_000)
                + rate.getPeriodMs() * 1_000_000 / rate.getRequestCount();
      }
      inFlightCount++;
      return this;
    }

    @Override
    public void start() {}

    @Override
    public void cancel() {
      synchronized (PermitService.this) {
        inFlightCount--;
      }
    }

    @Override
    public void complete(Evidence evidence) {
      cancel();
    }
  }
}
