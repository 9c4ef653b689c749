package dev.surety.core.schedule;

import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.protocol.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The two designs in which each node paces itself at a share of the rate: a static equal split, and
 * rate leases that follow demand. Idealized in their favour: every lease changes at the same
 * instant, with no message delay and no failure. They use the production FairQueue.
 */
final class RateShareCluster {
  private static final double LEASE_SECONDS = 0.1;
  private static final double BURST_SECONDS = 0.05;
  private static final double TICK_SECONDS = 0.001;

  final class Node implements SimulatedProcess, PermitSource, Permit {
    private final FairQueue queue = new FairQueue();
    private double ratePerSecond;
    private double tokenCount;
    private int usedCount;

    @Override
    public PermitSource getPermits() {
      return this;
    }

    @Override
    public void schedule(double delaySeconds, Runnable action) {
      time.schedule(delaySeconds, action);
    }

    @Override
    public Permit tryAcquire(PermitRequest request) {
      return queue.size() == 0 && takeToken() ? this : null;
    }

    @Override
    public Ticket enqueue(PermitRequest request, Consumer<Permit> onGrant) {
      var waiter = new Waiter(null, request, onGrant, getNowNs(), time.getWallMs());
      queue.add(waiter, getNowNs());
      return waiter;
    }

    @Override
    public boolean tryStart() {
      return true;
    }

    @Override
    public void cancel() {
      tokenCount++;
    }

    @Override
    public void complete(Evidence evidence) {}

    @Override
    public void recordCommit() {}

    private boolean takeToken() {
      if (tokenCount < 1) {
        return false;
      }
      tokenCount--;
      usedCount++;
      return true;
    }

    private void grantPermits() {
      tokenCount += ratePerSecond * TICK_SECONDS;
      while (queue.size() > 0 && takeToken()) {
        queue.poll(getNowNs(), FairQueue.Mode.NORMAL).onGrant.accept(this);
      }
      tokenCount = Math.min(tokenCount, Math.max(1, ratePerSecond * BURST_SECONDS));
    }
  }

  final List<Node> nodes = new ArrayList<>();
  private final VirtualTime time;
  private final double ratePerSecond;

  RateShareCluster(VirtualTime time, int nodeCount, double ratePerSecond, boolean followsDemand) {
    this.time = time;
    this.ratePerSecond = ratePerSecond;
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new Node());
      nodes.getLast().ratePerSecond = ratePerSecond / nodeCount;
    }
    repeatTask(TICK_SECONDS, () -> nodes.forEach(Node::grantPermits));
    if (followsDemand) {
      repeatTask(LEASE_SECONDS, this::renewLeases);
    }
  }

  /** Max-min fair shares of each node's recent use plus its queue; the rest is split equally. */
  private void renewLeases() {
    List<Node> byDemand = new ArrayList<>(nodes);
    byDemand.sort(java.util.Comparator.comparingInt(node -> node.usedCount + node.queue.size()));
    double remainingRate = ratePerSecond;
    int remainingCount = nodes.size();
    for (Node node : byDemand) {
      double demand = (node.usedCount + node.queue.size()) / LEASE_SECONDS;
      node.ratePerSecond = Math.min(demand, remainingRate / remainingCount--);
      node.usedCount = 0;
      remainingRate -= node.ratePerSecond;
    }
    for (Node node : nodes) {
      node.ratePerSecond += remainingRate / nodes.size();
    }
  }

  private void repeatTask(double intervalSeconds, Runnable action) {
    time.schedule(
        intervalSeconds,
        () -> {
          action.run();
          repeatTask(intervalSeconds, action);
        });
  }

  private long getNowNs() {
    return (long) (time.getSeconds() * 1e9);
  }
}
