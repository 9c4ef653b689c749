package dev.surety.node.server;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.connectors.HttpProviderGateway;
import dev.surety.connectors.KillTimer;
import dev.surety.connectors.ProviderBudgets;
import dev.surety.core.port.Clock;
import dev.surety.core.time.ClusterClock;
import dev.surety.node.FailureHandler;
import dev.surety.node.NodeContext;
import dev.surety.node.ProcessLimits;
import dev.surety.node.http.ApiBackend;
import dev.surety.node.partition.EventLoops;
import dev.surety.node.process.HoldoverFile;
import dev.surety.node.process.LinuxKillTimer;
import dev.surety.node.process.ProcessHistory;
import dev.surety.node.storage.DataDirectory;
import dev.surety.node.storage.DiskLimits;
import dev.surety.node.storage.DiskMonitor;
import dev.surety.node.storage.RocksResources;
import dev.surety.node.worker.WorkerGateway;
import dev.surety.raft.RaftLimits;
import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.node.RaftNode;
import dev.surety.tracing.OtlpExporter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: wires its parts together, and closes them in the reverse order. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final Deque<AutoCloseable> resources;
  private final ClusterAgent agent;
  private final NodeContext context;

  private Node(
      NodeOptions options,
      Clock localClock,
      FailureHandler failures,
      Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    String nodeId = options.cluster().getNodeId();
    long bootId = new SecureRandom().nextLong();
    var clock = new ClusterClock(localClock);
    DataDirectory directory = registerResource(DataDirectory.open(options.dataDirectory(), nodeId));
    DiskMonitor disk = registerResource(new DiskMonitor(options.dataDirectory()));
    registerResource(new HoldoverFile(directory.getClockFile(), clock));
    ProcessHistory history = ProcessHistory.recordStart(directory, bootId);
    RocksResources storage =
        registerResource(
            new RocksResources(options.storageMemoryBytes(), disk.getLimits(), disk::isFull));
    disk.setCompactionBytes(storage::getLargestStoreBytes);
    OtlpExporter spans = options.tracing().startExporter(nodeId);
    if (spans != null) {
      resources.push(spans);
    }
    Vertx vertx = createVertx(EventLoops.getThreadCount(options.eventLoopCount()));
    resources.push(
        () -> {
          vertx.close().await();
          history.recordStop(); // Only the event loops write to providers.
        });
    EventLoops loops = createLoops(vertx, options, clock, failures).withSpans(spans);
    List<Context> eventLoops = loops.primary().stream().map(EventLoops.Loop::context).toList();
    RaftNode raft =
        registerResource(
            RaftNode.open(
                limitResources(
                    options.createRaftOptions().apply(directory.getRaftDirectory()),
                    disk.getLimits())));
    agent =
        registerResource(
            new ClusterAgent(
                options.cluster(),
                history.getLocalProcess(),
                directory,
                raft,
                clock,
                loops,
                storage,
                disk,
                failures));
    context =
        new NodeContext(
            nodeId,
            vertx,
            eventLoops,
            clock,
            raft.getNetwork(),
            agent.getRouter(),
            agent.getMetadata(),
            agent.getStatus(),
            agent.createWorkerRegistry());
    var workers = new WorkerGateway(context);
    var backend =
        new ApiBackend(
            nodeId,
            clock,
            context.router(),
            context.metadata(),
            context.status(),
            agent.getPermits()::getStatus,
            options.connectors(),
            workers);
    registerResource(ApiServer.start(vertx, eventLoops, options.api(), backend));
    agent.start(workers::listWorkers, workers::listRegisteringProcessors);
  }

  /** Returns once the ports are bound. The node joins its cluster in the background. */
  public static Node start(NodeOptions options, FailureHandler failures) throws IOException {
    return start(options, new SystemClock(), failures);
  }

  public static Node start(NodeOptions options, Clock localClock, FailureHandler failures)
      throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new Node(options, localClock, failures, resources);
    } catch (IOException | RuntimeException e) {
      closeAll(resources);
      throw e;
    }
  }

  public NodeContext getContext() {
    return context;
  }

  /** Hands leadership to the other nodes first, so that clients see no election. */
  @Override
  public void close() {
    close(Runnable::run);
  }

  /**
   * {@code runWithTimeout} runs the steps that can block on a full disk. Calls bound their own
   * wait.
   */
  public synchronized void close(Consumer<Runnable> runWithTimeout) {
    if (!resources.isEmpty()) {
      runWithTimeout.accept(agent::handOverLeadership);
      agent.awaitCalls();
      runWithTimeout.accept(() -> closeAll(resources));
    }
  }

  private <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }

  private static RaftNodeOptions limitResources(RaftNodeOptions options, DiskLimits disk) {
    var limits =
        new RaftLimits(
            Math.min(
                ProcessLimits.MEMORY.maxAppendBytes / 2, RaftLimits.DEFAULT.groupBacklogBytes()),
            (int)
                Math.min(
                    ProcessLimits.MEMORY.maxPeerBufferBytes, RaftLimits.DEFAULT.sendBufferBytes()),
            ProcessLimits.PEER_HANDSHAKE_COUNT);
    return options.withSnapshots(disk.limitLog(options.snapshots())).withLimits(limits);
  }

  private EventLoops createLoops(
      Vertx vertx, NodeOptions options, Clock clock, FailureHandler failures) {
    var budgets = ProviderBudgets.of(ProcessLimits.MEMORY, ProcessLimits.PROVIDER_CONNECTION_COUNT);
    ConfigurationFile file = options.cluster().configurationFile();
    return EventLoops.create(
        vertx,
        options.eventLoopCount(),
        eventLoop -> {
          var providers =
              new HttpProviderGateway(
                  eventLoop,
                  options.connectors(),
                  clock,
                  budgets,
                  createKillTimer(eventLoop, clock, failures),
                  file == null ? List.of() : file.providers());
          resources.push(() -> providers.close().await());
          return providers;
        });
  }

  private KillTimer createKillTimer(Context eventLoop, Clock clock, FailureHandler failures) {
    if (!LinuxKillTimer.SUPPORTED) {
      return KillTimer.NONE;
    }
    var timer = new LinuxKillTimer(clock);
    resources.addLast(timer); // It outlives the event loop.
    eventLoop.runOnContext(
        _ -> {
          try {
            timer.open();
          } catch (IllegalStateException e) {
            failures.failNode("The node cannot create the timer that enforces max_sender_pause", e);
          }
        });
    return timer;
  }

  private static Vertx createVertx(int eventLoopCount) {
    return Vertx.builder()
        .with(
            new VertxOptions()
                .setEventLoopPoolSize(eventLoopCount)
                .setMaxEventLoopExecuteTime(TimeUnit.SECONDS.toNanos(5))
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)))
        .build();
  }

  private static void closeAll(Deque<AutoCloseable> resources) {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of the node did not close cleanly", e);
      }
    }
  }
}
