package dev.surety.harness.load;

import dev.surety.harness.cluster.ClusterClient;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends appends from one event loop, and repeats each with the same id until it has a reply. */
final class AppendSender implements EventSender {
  private static final long MIN_BACKOFF_MS = 20;
  private static final long MAX_BACKOFF_MS = 320;
  private static final long REROUTE_INTERVAL_MS = 250;

  private final EventLoop eventLoop;
  private final LeaderRouter router;
  private final List<ConnectionPool> pools = new ArrayList<>();

  AppendSender(
      EventLoop eventLoop, ClusterClient client, LeaderRouter router, int connectionCount) {
    this.eventLoop = eventLoop;
    this.router = router;
    for (var nodeUrl : client.getNodeUrls()) {
      pools.add(new ConnectionPool(eventLoop, nodeUrl, client, connectionCount, this::retryAppend));
    }
    eventLoop.scheduleAtFixedRate(
        () -> pools.forEach(ConnectionPool::expireRequests), 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void sendEvents(LoadRun run, int firstIndex, int count) {
    eventLoop.execute(
        () -> {
          for (int index = firstIndex; index < firstIndex + count; index++) {
            submitAppend(new Append(run, index));
          }
        });
  }

  void followLeaders() {
    eventLoop.scheduleWithFixedDelay(
        this::rerouteAppends, REROUTE_INTERVAL_MS, REROUTE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void rerouteAppends() {
    for (ConnectionPool pool : pools) {
      for (Append append :
          pool.removeOverdue(
              it -> !pool.equals(pools.get(router.getNodeIndex(it.event.stream()))))) {
        append.run.recordRefusal("another leader");
        append.failureCount = 0;
        submitAppend(append);
      }
    }
  }

  /** Starts at the partition's leader, and moves one node further with each failure. */
  private void submitAppend(Append append) {
    int firstIndex = router.getNodeIndex(append.event.stream()) + append.failureCount;
    for (int skipCount = 0; skipCount < pools.size(); skipCount++) {
      ConnectionPool pool = pools.get((firstIndex + skipCount) % pools.size());
      if (pool.isUsable()) {
        pool.submit(append);
        return;
      }
    }
    retryAppend(append, "no connection");
  }

  private void retryAppend(Append append, String cause) {
    if (eventLoop.isShuttingDown()) {
      return;
    }
    append.run.recordRefusal(cause);
    router.requestRefresh();
    long limitMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(append.failureCount++, 10));
    long backoffMs = ThreadLocalRandom.current().nextLong(limitMs / 2, limitMs + 1);
    eventLoop.schedule(() -> submitAppend(append), backoffMs, TimeUnit.MILLISECONDS);
  }
}
