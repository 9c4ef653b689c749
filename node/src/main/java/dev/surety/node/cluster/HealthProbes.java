package dev.surety.node.cluster;

import dev.surety.core.control.LinkDelays;
import dev.surety.node.partition.EventLoops;
import dev.surety.node.permit.PermitService;
import dev.surety.protocol.AccountCalls;
import dev.surety.protocol.AccountId;
import dev.surety.protocol.HealthSignals;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.UploadSignals;
import dev.surety.raft.node.RaftNode;
import io.vertx.core.Context;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures this node's {@link HealthSignals}. Thread-safe. */
public final class HealthProbes {
  /** A loop that runs for more of the time than this is busy, which is no stall. */
  private static final double MAX_STALLED_CPU_SHARE = 0.25;

  // A peer whose large messages were lost counts as slow, so that it gets no leaders back at once.
  private static final Duration STALL_RETENTION = Duration.ofSeconds(30);
  private static final int STALLED_ROUND_TRIP_MS = 3000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ClusterView view;
  private final RaftNode raft;
  private final PermitService permits;
  private final EventLoops loops;
  private final Map<Context, Long> threadIds = new ConcurrentHashMap<>();
  private final Map<String, DelayMeter> roundTrips = new ConcurrentHashMap<>();
  private final DelayMeter stalls = new DelayMeter();
  private final DelayMeter syncs = new DelayMeter();
  private final LinkDelays links = new LinkDelays();
  private final CpuMeter cpu = new CpuMeter();
  private final PollMeter polls;
  private final RunQueueMeter runQueue;
  private volatile @Nullable UploadSignals uploads;
  private int loopIndex;

  /** {@code interval} is the time between two calls of {@link #takeSamples}. */
  public HealthProbes(
      ClusterView view, RaftNode raft, PermitService permits, EventLoops loops, Duration interval) {
    runQueue = new RunQueueMeter(loops);
    polls = new PollMeter(loops, interval);
    this.view = view;
    this.raft = raft;
    this.permits = permits;
    this.loops = loops;
  }

  /**
   * Samples the CPU, the log, the event loops, and {@code replies} to the requests that were sent
   * since {@code sendStartNs}.
   */
  public synchronized void takeSamples(
      Map<String, CompletableFuture<byte[]>> replies, long sendStartNs) {
    long startNs = System.nanoTime();
    LongSupplier getElapsedNs = () -> System.nanoTime() - startNs;
    replies.forEach(
        (peerId, reply) -> {
          addSample(roundTrips.computeIfAbsent(peerId, _ -> new DelayMeter()), reply, getElapsedNs);
          reply.thenRun(() -> recordRoundTrip(peerId, System.nanoTime() - sendStartNs));
        });
    // A node that returns is not slow for having been away.
    roundTrips.keySet().removeIf(peerId -> view.getStatus(peerId) == null);
    cpu.takeSample();
    runQueue.takeSample();
    polls.probeLoops();
    syncs.addSample(raft.getSyncTime()::toNanos);
    loopIndex = (loopIndex + 1) % EventLoops.getThreadCount(loops.primary().size());
    probeLoop(
        (loopIndex % 2 == 0 ? loops.primary() : loops.standby()).get(loopIndex / 2).context(),
        getElapsedNs);
  }

  public void setUploadSignals(@Nullable UploadSignals signals) {
    uploads = signals;
  }

  HealthSignals getSignals() {
    List<AccountId> failingIds =
        view.listReachable().stream()
            .flatMap(node -> node.getSignals().getAccountsList().stream())
            .filter(AccountCalls::hasFailing)
            .map(AccountCalls::getId)
            .toList();
    HealthSignals.Builder signals =
        HealthSignals.newBuilder()
            .setStallMs(stalls.getDelayMs())
            .setSyncMs(syncs.getDelayMs())
            .setPollDelayMs(polls.getDelayMs())
            .setUsedMillicores(cpu.getUsedMillicores())
            .setCoreCount(cpu.getCoreCount())
            .addAllAccounts(permits.listAccountCalls(failingIds));
    roundTrips.forEach(
        (peerId, meter) ->
            signals.putRoundTripMs(
                peerId,
                raft.hasStalledWithin(peerId, STALL_RETENTION)
                    ? STALLED_ROUND_TRIP_MS
                    : meter.getDelayMs()));
    Optional.ofNullable(uploads).ifPresent(signals::setUploads);
    runQueue.describeLoops(signals);
    links.describeLinks(roundTrips.keySet(), signals);
    return signals.build();
  }

  private void recordRoundTrip(String peerId, long roundTripNs) {
    NodeStatus peer = view.getStatus(peerId);
    if (peer != null) {
      links.recordRoundTrip(peerId, peer.getBootId(), (int) (roundTripNs / 1_000_000));
    }
  }

  private void probeLoop(Context loop, LongSupplier getElapsedNs) {
    Long threadId = threadIds.get(loop);
    if (threadId == null) {
      loop.runOnContext(_ -> threadIds.put(loop, Thread.currentThread().threadId()));
      return;
    }
    long startCpuNs = THREADS.getThreadCpuTime(threadId);
    var answer = new CompletableFuture<Void>();
    addSample(
        stalls,
        answer,
        () -> {
          long elapsedNs = getElapsedNs.getAsLong();
          return THREADS.getThreadCpuTime(threadId) - startCpuNs > MAX_STALLED_CPU_SHARE * elapsedNs
              ? 0
              : elapsedNs;
        });
    loop.runOnContext(answer::complete);
  }

  private static void addSample(
      DelayMeter meter, CompletableFuture<?> answer, LongSupplier getDelayNs) {
    CompletableFuture<Long> finalNs = answer.handle((_, _) -> getDelayNs.getAsLong());
    meter.addSample(() -> finalNs.isDone() ? finalNs.join() : getDelayNs.getAsLong());
  }
}
