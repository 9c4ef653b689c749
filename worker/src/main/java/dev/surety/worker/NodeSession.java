package dev.surety.worker;

import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.DeliveryStarted;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerMessage;
import dev.surety.protocol.WorkerProtocol;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to one node, from the hello to the close, with a reader and a writer thread. */
final class NodeSession implements ResultSink {
  private static final long HEARTBEAT_INTERVAL_NS =
      TimeUnit.MILLISECONDS.toNanos(WorkerProtocol.HEARTBEAT_INTERVAL_MS);

  private final NodeSocket socket;
  private final DeliveryExecutor executor;
  private final Thread writer;
  private final Object writeLock = new Object();

  /** The node's credit bounds their number, and {@link OutputMemory} the size of the large ones. */
  private final Queue<DeliveryResult> results = new ConcurrentLinkedQueue<>();

  private final Queue<DeliveryStarted> startedMessages = new ConcurrentLinkedQueue<>();

  /** Deliveries whose result is not yet written. */
  private final AtomicInteger unansweredCount = new AtomicInteger();

  private volatile boolean open = true;
  private volatile boolean accepted;
  private volatile boolean draining;
  private volatile boolean drained;

  NodeSession(NodeSocket socket, DeliveryExecutor executor) {
    this.socket = socket;
    this.executor = executor;
    writer = new Thread(this::runWriter, "surety-writer-" + socket.getNodeId());
    writer.setDaemon(true);
  }

  /**
   * Reads until the connection ends, and then throws.
   *
   * @param onControlMessage receives each message about the worker's registration or the nodes
   */
  void runReader(WorkerHello hello, Consumer<NodeMessage> onControlMessage) throws IOException {
    try {
      socket.writeMessage(WorkerMessage.newBuilder().setHello(hello).build());
      writer.start();
      while (true) {
        executor.awaitFreeHeap();
        NodeMessage message = socket.readMessage();
        if (message.getDeliveriesCount() > 0) {
          unansweredCount.addAndGet(message.getDeliveriesCount());
          executor.submitDeliveries(message.getDeliveriesList(), this);
        }
        if (message.getAccepted()) {
          accepted = true;
        }
        boolean refused = !message.getRefusal().isEmpty();
        if (refused
            || message.getAccepted()
            || message.getNodeUrlsCount() > 0
            || message.hasStandbyReason()) {
          onControlMessage.accept(message);
        }
        if (refused) {
          throw new RefusedException(message.getRefusal());
        }
        if (message.getDrained()) {
          drained = true;
          flushResults();
        }
      }
    } finally {
      close();
    }
  }

  /** Asks the node for no more deliveries. The connection ends after the last result. */
  void startDraining() {
    draining = true;
    flushResults();
  }

  boolean isAccepted() {
    return accepted;
  }

  void close() {
    open = false;
    socket.close();
    dropResults();
    LockSupport.unpark(writer);
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void queueResult(DeliveryResult result) {
    addUnsentBytes(HeapSizes.estimateBytes(result));
    results.add(result);
    if (!open) {
      dropResults();
    }
  }

  private void addUnsentBytes(long byteCount) {
    if (Math.abs(byteCount) >= OutputMemory.MIN_COUNTED_BYTES) {
      executor.outputMemory.addUnsentBytes(byteCount);
    }
  }

  /** Returns null if none is queued. */
  private @Nullable DeliveryResult takeResult() {
    DeliveryResult result = results.poll();
    if (result != null) {
      addUnsentBytes(-HeapSizes.estimateBytes(result));
    }
    return result;
  }

  private void dropResults() {
    while (!results.isEmpty()) {
      takeResult();
    }
  }

  @Override
  public void flushResults() {
    LockSupport.unpark(writer);
  }

  @Override
  public void queueStarted(DeliveryStarted started) {
    startedMessages.add(started);
    flushResults();
  }

  @Override
  public void writeResults() {
    synchronized (writeLock) {
      try {
        while (open && !results.isEmpty()) {
          WorkerMessage.Builder message = WorkerMessage.newBuilder();
          long byteCount = 0;
          for (DeliveryResult result;
              byteCount < WorkerProtocol.TARGET_MESSAGE_BYTES
                  && (result = takeResult()) != null; ) {
            byteCount += HeapSizes.estimateBytes(result);
            message.addResults(result);
          }
          socket.writeMessage(message.build());
          unansweredCount.addAndGet(-message.getResultsCount());
        }
      } catch (IOException | OutOfMemoryError e) {
        close(); // The reader reports the end of the connection, and the node redelivers.
      }
    }
  }

  @Override
  public void writeStarted(DeliveryStarted started) {
    writeMessage(WorkerMessage.newBuilder().setStarted(started).build());
  }

  private void writeMessage(WorkerMessage message) {
    synchronized (writeLock) {
      try {
        socket.writeMessage(message);
      } catch (IOException | OutOfMemoryError e) {
        close();
      }
    }
  }

  private void runWriter() {
    boolean drainingWritten = false;
    long heartbeatNs = System.nanoTime() + HEARTBEAT_INTERVAL_NS;
    try {
      while (open) {
        executor.awaitFreeHeap();
        if (draining && !drainingWritten) {
          writeMessage(WorkerMessage.newBuilder().setDraining(true).build());
          drainingWritten = true;
        }
        while (!startedMessages.isEmpty()) {
          writeStarted(startedMessages.remove());
        }
        writeResults();
        if (drained && unansweredCount.get() == 0) {
          socket.shutDownOutput();
          return;
        }
        long nowNs = System.nanoTime();
        if (nowNs - heartbeatNs >= 0) {
          writeMessage(WorkerMessage.getDefaultInstance());
          heartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
        }
        LockSupport.parkNanos(heartbeatNs - nowNs);
      }
    } catch (IOException | OutOfMemoryError e) {
      close();
    }
  }
}
