package dev.surety.harness.load;

import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.provider.WallClock;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Open-loop load with one event per HTTP request. Several runs can be under way at once, and share
 * the connections. Thread-safe.
 */
public final class LoadGenerator implements AutoCloseable {
  /** The limit on requests in flight to one node. Time spent waiting for a connection counts. */
  public static final int DEFAULT_CONNECTIONS_PER_NODE = 1024;

  private static final int MAX_HANDOFF_COUNT = 64;

  /** Bounds the pacer's wake-ups at high rates. The delay counts against the cluster. */
  private static final long MIN_PARK_MICROS = 100;

  private final String idPrefix = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
  private final LeaderRouter router;
  private final EventLoopGroup eventLoops;
  private final List<AppendSender> senders = new ArrayList<>();
  private final List<LoadRun> runs = new CopyOnWriteArrayList<>();

  /** Uses one thread, which is enough for several thousand events a second. */
  public LoadGenerator(ClusterClient client) {
    this(client, 1, DEFAULT_CONNECTIONS_PER_NODE);
  }

  public LoadGenerator(ClusterClient client, int threadCount, int connectionsPerNode) {
    router = new LeaderRouter(client);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("load", true), NioIoHandler.newFactory());
    int connectionCount = Math.ceilDiv(connectionsPerNode, threadCount);
    for (int index = 0; index < threadCount; index++) {
      senders.add(new AppendSender(eventLoops.next(), client, router, connectionCount));
    }
  }

  /**
   * Repeats an append at its leader once it has waited for a second at another node, as the Java
   * client does. Otherwise a silent node holds it for 10 s or more.
   */
  public void followLeaders() {
    senders.forEach(AppendSender::followLeaders);
  }

  /** Sends evenly spaced events for the duration, or until {@link LoadRun#stop}. */
  public LoadRun startRun(Workload workload, double eventsPerSecond, Duration duration) {
    return startRun(workload, eventsPerSecond, countEvents(eventsPerSecond, duration));
  }

  /** The same through {@code sender}, and not through this generator's connections. */
  public LoadRun startRun(
      Workload workload, double eventsPerSecond, Duration duration, EventSender sender) {
    return startRun(
        workload, eventsPerSecond, countEvents(eventsPerSecond, duration), List.of(sender));
  }

  /** Schedules all the events for this instant. */
  public LoadRun startBurst(Workload workload, int eventCount) {
    return startRun(workload, Double.POSITIVE_INFINITY, eventCount);
  }

  public LoadRun startRun(Workload workload, double eventsPerSecond, int eventCount) {
    return startRun(workload, eventsPerSecond, eventCount, senders);
  }

  private synchronized LoadRun startRun(
      Workload workload,
      double eventsPerSecond,
      int eventCount,
      List<? extends EventSender> runSenders) {
    var run = new LoadRun(idPrefix + "." + runs.size(), workload, eventsPerSecond, eventCount);
    runs.add(run);
    Thread.ofPlatform().name("load-pacer").daemon().start(() -> paceRun(run, runSenders));
    return run;
  }

  /** Returns every run so far, in the order of their starts. */
  public List<LoadRun> getRuns() {
    return List.copyOf(runs);
  }

  /** Abandons the events that have no reply yet. */
  @Override
  public void close() {
    runs.forEach(LoadRun::stop);
    router.close();
    eventLoops.shutdownGracefully(20, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }

  private static int countEvents(double eventsPerSecond, Duration duration) {
    return Math.toIntExact(Math.round(eventsPerSecond * duration.toMillis() / 1000));
  }

  private static void paceRun(LoadRun run, List<? extends EventSender> senders) {
    int senderIndex = 0;
    while (run.hasUnsentEvents()) {
      int firstIndex = run.getSentCount();
      int count = run.takeDueEvents(MAX_HANDOFF_COUNT);
      if (count > 0) {
        senderIndex = (senderIndex + 1) % senders.size();
        senders.get(senderIndex).sendEvents(run, firstIndex, count);
      }
      if (count < MAX_HANDOFF_COUNT) {
        long waitMicros = run.getScheduledMicros(firstIndex + count) - WallClock.getEpochMicros();
        LockSupport.parkNanos(1000 * Math.max(waitMicros, MIN_PARK_MICROS));
      }
    }
  }
}
