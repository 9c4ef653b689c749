package dev.surety.core.schedule;

import dev.surety.core.port.PermitSource;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Member;
import dev.surety.protocol.PermitSyncReply;
import dev.surety.protocol.PermitSyncRequest;
import dev.surety.protocol.ProviderDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Production {@link PermitNode}s over a simulated network and election. */
final class SimulatedCluster {
  private static final double TIMEOUT_SECONDS = 3;

  /** A paused or isolated node keeps its old opinion of who leads. */
  final class Node implements SimulatedProcess, PermitTransport {
    final PermitNode permitNode;

    /** Is added to each permit message between this node and another. */
    double delaySeconds;

    /** Its reports lack the fields that release 0.3.0 does not know. */
    boolean sendsOldReports;

    private final int index;
    private final PermitSource permits;
    private final List<Runnable> deferredActions = new ArrayList<>();
    private int knownLeaderIndex = leaderIndex;
    private long knownTerm = term;
    private boolean killed;
    private boolean paused;
    private boolean isolated;
    private double timerSeconds = Double.POSITIVE_INFINITY;

    Node(int index) {
      this.index = index;
      permitNode = new PermitNode(String.valueOf(index), random.nextLong(), time, this);
      permits = permitNode.createSource(action -> schedule(0.0001, action));
      schedule(0, () -> permitNode.applyConfiguration(configuration));
    }

    @Override
    public PermitSource getPermits() {
      return permits;
    }

    @Override
    public void schedule(double delaySeconds, Runnable action) {
      time.schedule(delaySeconds, () -> runAction(action));
    }

    @Override
    public String getLeaderId() {
      return knownLeaderIndex < 0 ? null : String.valueOf(knownLeaderIndex);
    }

    @Override
    public long getLeaderTerm() {
      return knownLeaderIndex == index ? knownTerm : 0;
    }

    @Override
    public List<Member> getMembers() {
      return members;
    }

    @Override
    public void recordLease(long writeTerm, int leaseMs, Consumer<Boolean> onResult) {
      boolean sent = !isolated;
      time.schedule(
          2 * drawLatency(),
          () -> {
            boolean commits = sent && writeTerm == term;
            if (commits) {
              members.replaceAll(member -> member.toBuilder().setPermitLeaseMs(leaseMs).build());
            }
            schedule(0, () -> onResult.accept(commits && random.nextDouble() >= lossProbability));
          });
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> onResult) {
      boolean confirmed = leaderIndex == index && !isolated;
      schedule(confirmed ? 2 * drawLatency() : TIMEOUT_SECONDS, () -> onResult.accept(confirmed));
    }

    @Override
    public void sendRequest(
        String nodeId, PermitSyncRequest request, Consumer<PermitSyncReply> onReply) {
      requestCount++;
      Node receiver = nodes.get(Integer.parseInt(nodeId));
      var answered = new AtomicBoolean();
      Consumer<PermitSyncReply> answerOnce =
          reply -> {
            if (!answered.getAndSet(true)) {
              onReply.accept(reply);
            }
          };
      schedule(TIMEOUT_SECONDS, () -> answerOnce.accept(PermitSyncReply.getDefaultInstance()));
      sendMessage(
          receiver,
          () -> {
            PermitSyncReply reply =
                receiver.permitNode.handleRequest(
                    String.valueOf(index), sendsOldReports ? removeNewFields(request) : request);
            receiver.sendMessage(this, () -> answerOnce.accept(reply));
          });
    }

    void kill() {
      killed = true;
    }

    void setIsolated(boolean isIsolated) {
      isolated = isIsolated;
      schedule(0.05, this::learnLeader);
    }

    void setPaused(boolean isPaused) {
      paused = isPaused;
      deferredActions.forEach(action -> schedule(0, action));
      deferredActions.clear();
      schedule(0.05, this::learnLeader);
    }

    private void learnLeader() {
      if (!isolated) {
        knownLeaderIndex = leaderIndex;
        knownTerm = term;
      }
    }

    private void sendMessage(Node receiver, Runnable onArrival) {
      if (receiver.equals(this)) {
        schedule(drawLocalLatency(), onArrival);
      } else if (!isolated && !receiver.isolated && random.nextDouble() >= lossProbability) {
        receiver.schedule(drawLatency() + delaySeconds + receiver.delaySeconds, onArrival);
      }
    }

    private void runAction(Runnable action) {
      if (killed) {
        return;
      }
      if (paused) {
        deferredActions.add(action);
        return;
      }
      action.run();
      double delaySeconds = permitNode.getWakeDelayNs() / 1e9;
      double wakeSeconds = time.getSeconds() + delaySeconds;
      if (wakeSeconds < timerSeconds - 1e-6) {
        timerSeconds = wakeSeconds;
        schedule(delaySeconds, () -> runTimer(wakeSeconds));
      }
    }

    private void runTimer(double wakeSeconds) {
      if (timerSeconds == wakeSeconds) {
        timerSeconds = Double.POSITIVE_INFINITY;
        permitNode.runDueWork();
      }
    }
  }

  final List<Member> members = new ArrayList<>();

  /** The mean that is added between any two nodes. Each message varies by up to a tenth. */
  double roundTripSeconds;

  double lossProbability;
  long requestCount;
  private final VirtualTime time;
  private final Random random;
  private final List<Node> nodes = new ArrayList<>();
  private ClusterConfiguration configuration = ClusterConfiguration.getDefaultInstance();
  private int leaderIndex;
  private long term = 1;

  SimulatedCluster(VirtualTime time, Random random, int nodeCount, ProviderDefinition provider) {
    this.time = time;
    this.random = random;
    setProvider(provider);
    for (int index = 0; index < nodeCount; index++) {
      members.add(
          Member.newBuilder()
              .setId(String.valueOf(index))
              .setPermitLeaseMs(IssuerLease.MIN_DURATION_MS)
              .build());
      nodes.add(new Node(index));
    }
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  void setProvider(ProviderDefinition provider) {
    configuration =
        ClusterConfiguration.newBuilder()
            .setVersion(configuration.getVersion() + 1)
            .addProviders(provider)
            .build();
    for (Node node : nodes) {
      node.schedule(drawLatency(), () -> node.permitNode.applyConfiguration(configuration));
    }
  }

  /** An {@code index} of -1 means that no node leads. */
  void electLeader(int index) {
    term += index == leaderIndex ? 0 : 1;
    leaderIndex = index;
    nodes.stream().filter(node -> !node.paused).forEach(Node::learnLeader);
  }

  boolean hasLeader() {
    return leaderIndex >= 0;
  }

  void restartNode(int index) {
    nodes.get(index).kill();
    nodes.set(index, new Node(index));
  }

  private static PermitSyncRequest removeNewFields(PermitSyncRequest request) {
    PermitSyncRequest.Builder old = request.toBuilder();
    old.getReportsBuilderList()
        .forEach(report -> report.clearThrottledCount().clearRetryDemandCount().clearKeepsRate());
    return old.build();
  }

  private double drawLatency() {
    return drawLocalLatency()
        + (roundTripSeconds == 0 ? 0 : roundTripSeconds * random.nextDouble(0.45, 0.55));
  }

  private double drawLocalLatency() {
    return random.nextDouble(0.0001, 0.0005);
  }
}
