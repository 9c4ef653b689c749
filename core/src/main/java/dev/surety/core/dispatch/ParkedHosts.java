package dev.surety.core.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.surety.core.store.Key;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One processor's parked hosts, and the schedule on which their events are retried. Each host has a
 * capped backoff, and a token bucket bounds the rate of all. A retry that succeeds adds two tokens,
 * so the rate doubles with each round trip once a failure has passed.
 */
final class ParkedHosts {
  private static final long FIRST_BACKOFF_NS = SECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NS = SECONDS.toNanos(60);
  private static final long TOKEN_INTERVAL_NS = MILLISECONDS.toNanos(500);

  /** Time alone adds no token beyond this. A leader dispatches at least once a second. */
  private static final int MAX_IDLE_TOKEN_COUNT = 2;

  private static final int MAX_RUNNING_COUNT = 128;

  /** The retries of one host's parked event. */
  static final class Retry {
    boolean running;

    private final Host host;
    private final long sequenceNumber;
    private long backoffNs = FIRST_BACKOFF_NS;
    private long dueNs;

    private Retry(Host host, long sequenceNumber, long dueNs) {
      this.host = host;
      this.sequenceNumber = sequenceNumber;
      this.dueNs = dueNs;
    }
  }

  final ParkedRotation rotation = new ParkedRotation();

  private final HostBudget.Share share;
  private final Set<Host> hosts = new LinkedHashSet<>();
  private final NavigableSet<Retry> schedule =
      new TreeSet<>(
          Comparator.<Retry>comparingLong(retry -> retry.dueNs)
              .thenComparingLong(retry -> retry.sequenceNumber));

  /** Whether a host was left to a rescan. */
  private boolean hasOmittedHost;

  private long retryCount;
  private int runningCount;
  private int tokenCount;
  private long nextTokenNs = Long.MIN_VALUE;

  ParkedHosts(HostBudget.Share share) {
    this.share = share;
  }

  /** Includes the hosts whose event is being retried. */
  int getCount() {
    return hosts.size() + runningCount;
  }

  List<Host> listHosts() {
    return List.copyOf(hosts);
  }

  /**
   * Returns false if the budget of parked hosts has no capacity, or it is the turn of other hosts.
   *
   * @param ageMs the time since the stream was parked, possibly by an earlier leader
   */
  boolean tryAddHost(Host host, boolean allowsRetries, long ageMs, long nowNs) {
    backOffRetry(host, nowNs);
    Key scanKey = host.scanKey;
    host.scanKey = null;
    boolean yieldsCapacity = rotation.isActive() && (!allowsRetries || host.retry != null);
    if (yieldsCapacity || !share.hasCapacity()) {
      if (allowsRetries && !yieldsCapacity) {
        rotation.recordRefusal(scanKey);
      }
      hasOmittedHost = true;
      return false;
    }
    host.enterState(Host.State.PARKED);
    hosts.add(host);
    share.addHost(host);
    if (allowsRetries) {
      if (host.retry == null) {
        long delayNs =
            Math.clamp(FIRST_BACKOFF_NS - MILLISECONDS.toNanos(ageMs), 0, FIRST_BACKOFF_NS);
        host.retry = new Retry(host, retryCount++, nowNs + delayNs);
      }
      schedule.add(host.retry);
    }
    return true;
  }

  /** Returns the hosts that have made room for those whose events are retried, unassigned. */
  List<Host> startPass() {
    rotation.startPass();
    List<Host> evicted =
        rotation.isActive()
            ? hosts.stream().filter(host -> host.retry == null).toList()
            : List.of();
    evicted.forEach(this::removeHost);
    hasOmittedHost |= !evicted.isEmpty();
    return evicted;
  }

  /** Makes a parked host unassigned. */
  void removeHost(Host host) {
    host.leaveState(Host.State.PARKED);
    hosts.remove(host);
    share.removeHost(host);
    if (host.retry != null) {
      schedule.remove(host.retry);
    }
  }

  /** Returns whether a host was left to a rescan since the last call. */
  boolean takeOmission() {
    boolean hadOmittedHost = hasOmittedHost;
    hasOmittedHost = false;
    return hadOmittedHost;
  }

  /** Returns an unassigned host whose retry has started, or null if none may start. */
  @Nullable Host startNextRetry(long nowNs) {
    if (schedule.isEmpty() || schedule.first().dueNs > nowNs) {
      tokenCount = Math.min(tokenCount, MAX_IDLE_TOKEN_COUNT);
      return null;
    }
    nextTokenNs = Math.max(nextTokenNs, nowNs - (MAX_IDLE_TOKEN_COUNT - 1) * TOKEN_INTERVAL_NS);
    if (runningCount >= MAX_RUNNING_COUNT || (tokenCount == 0 && nextTokenNs > nowNs)) {
      return null;
    }
    if (tokenCount > 0) {
      tokenCount--;
    } else {
      nextTokenNs += TOKEN_INTERVAL_NS;
    }
    Retry retry = schedule.first();
    removeHost(retry.host);
    retry.running = true;
    runningCount++;
    return retry.host;
  }

  /** Call when the event of {@code host} has failed. */
  void backOffRetry(Host host, long nowNs) {
    Retry retry = host.retry;
    if (retry != null && retry.running) {
      retry.running = false;
      runningCount--;
      retry.backoffNs = Math.min(MAX_BACKOFF_NS, 2 * retry.backoffNs);
      retry.dueNs = nowNs + retry.backoffNs;
    }
  }

  /** Call when the stream of an unassigned host is no longer parked. */
  void endRetries(Host host) {
    if (host.isRetrying()) {
      runningCount--;
      tokenCount += 2;
    }
    host.retry = null;
  }
}
