package dev.surety.core.schedule;

import dev.surety.core.port.Clock;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.RefusalLog;
import dev.surety.core.schedule.ProviderStatus.BreakerState;
import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderTotals;
import dev.surety.protocol.ScopeFault;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node does for provider scheduling. Not thread-safe, and neither are its
 * sources, tickets and permits. After any call to one of them, the owner reads {@link
 * #getWakeDelayNs} and calls {@link #runDueWork} within that time.
 */
public final class PermitNode {
  private final String nodeId;
  private final PermitTransport transport;
  private final Map<String, ProviderDefinition> definitions = new HashMap<>();
  private final PermitScheduler scheduler;
  private final IssuerClient client;
  private final IssuerRole issuerRole;
  private long configurationVersion = Long.MIN_VALUE;
  private long nextLeaderCheckNs;

  /** {@code bootId} is random for each start of the node's process. */
  public PermitNode(String nodeId, long bootId, Clock clock, PermitTransport transport) {
    this.nodeId = nodeId;
    this.transport = transport;
    var reports = new ReportQueue();
    scheduler = new PermitScheduler(clock, reports);
    client = new IssuerClient(scheduler, reports, transport, bootId);
    issuerRole = new IssuerRole(definitions, transport, scheduler::getNowNs);
  }

  /** Above this heap for accounts and targets, the providers that have most of them wait. */
  public void setMaxScopeBytes(long byteCount) {
    scheduler.setMaxScopeBytes(byteCount);
  }

  /** Applies {@code configuration}, unless this or a newer version was applied. */
  public void applyConfiguration(ClusterConfiguration configuration) {
    if (configuration.getVersion() <= configurationVersion) {
      return;
    }
    configurationVersion = configuration.getVersion();
    for (ProviderDefinition definition : configuration.getProvidersList()) {
      ProviderDefinition previous = definitions.put(definition.getName(), definition);
      if (!definition.equals(previous)) {
        scheduler.setDefinition(definition);
        issuerRole.updateLimits(previous, definition);
      }
    }
  }

  /** Returns a source whose grants run on {@code executor}, which must defer them. */
  public PermitSource createSource(Executor executor) {
    return new PermitSource() {
      @Override
      public @Nullable Permit tryAcquire(PermitRequest request) {
        return scheduler.tryAcquire(request);
      }

      @Override
      public RefusalLog getRefusalLog() {
        return scheduler.refusals;
      }

      @Override
      public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
        return scheduler.enqueue(request, permit -> executor.execute(() -> onGrant.accept(permit)));
      }
    };
  }

  /** Answers a request that {@code senderId} passed to its {@link PermitTransport}. */
  public PermitSyncReply handleRequest(String senderId, PermitSyncRequest request) {
    return issuerRole.handleRequest(senderId, request);
  }

  /** Returns the time until {@link #runDueWork} has work: zero or more, and at most 100 ms. */
  public long getWakeDelayNs() {
    long wakeNs =
        Math.min(nextLeaderCheckNs, Math.min(scheduler.getNextWakeNs(), client.getNextWakeNs()));
    return Math.max(0, wakeNs - scheduler.getNowNs());
  }

  /** Grants the permits that are due and continues the exchange with the issuer. */
  public void runDueWork() {
    long nowNs = scheduler.getNowNs();
    nextLeaderCheckNs = nowNs + Timing.IDLE_SYNC_NS;
    String leaderId = transport.getLeaderId();
    issuerRole.runDueWork(nodeId.equals(leaderId), nowNs);
    scheduler.runDueWork(nowNs);
    client.runDueWork(leaderId, nowNs);
  }

  /** Returns each provider's status, by name. Without an issuer, it covers this node only. */
  public List<ProviderStatus> getStatus() {
    return scheduler.getProviders().stream().map(this::createStatus).toList();
  }

  /**
   * Describes the calls with {@code requestedIds}, and with the accounts that fail on this node.
   */
  public List<AccountCalls> listAccountCalls(Collection<AccountId> requestedIds) {
    return scheduler.calls.listAccountCalls(requestedIds, scheduler.getNowNs());
  }

  private ProviderStatus createStatus(Scope provider) {
    ProviderTotals totals = provider.totals != null ? provider.totals : createLocalTotals(provider);
    return new ProviderStatus(
        provider.id.getProvider(),
        totals.getStartsPerSecond(),
        totals.hasEffectiveLimitPerSecond() ? totals.getEffectiveLimitPerSecond() : null,
        totals.getQueueLength(),
        totals.getInFlightCount(),
        provider.health.getFault() == ScopeFault.SCOPE_FAULT_CIRCUIT_OPEN
            ? BreakerState.OPEN
            : BreakerState.CLOSED,
        List.copyOf(totals.getMisconfiguredAccountsList()),
        totals.getFailingTargetCount(),
        Math.ceilDiv(totals.getRetryAfterUs(), 1000),
        provider.totals != null);
  }

  private ProviderTotals createLocalTotals(Scope provider) {
    ProviderTotals.Builder totals =
        ProviderTotals.newBuilder()
            .setStartsPerSecond(provider.getStartsPerSecond(scheduler.getNowNs()))
            .setQueueLength(provider.totalWaiterCount)
            .setInFlightCount(provider.getPermitCount());
    if (provider.getLimit().hasRate()) {
      totals.setEffectiveLimitPerSecond(provider.getLimit().ratePerSecond());
    }
    return totals.build();
  }
}
