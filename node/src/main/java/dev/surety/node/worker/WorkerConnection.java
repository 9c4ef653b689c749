package dev.surety.node.worker;

import dev.surety.core.port.WorkerLink;
import dev.surety.node.BarrierTimeoutException;
import dev.surety.node.ProcessLimits;
import dev.surety.node.WorkerRegistry;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerMessage;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.protocol.WorkerStatus;
import dev.surety.raft.net.ConnectionLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of one worker's connection. Everything but {@link #sendDeliveries}, {@link
 * #isSilent} and {@link #getStatus} runs on the socket's event loop, so partitions see each message
 * before the close.
 */
final class WorkerConnection implements WorkerLink {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerConnection.class);
  private static final int REGISTRATION_RETRY_MS = 50;
  private static final int MAX_PROCESSOR_COUNT = 1000;
  private static final int MAX_UNFLUSHED_MESSAGE_COUNT = 64;

  private static final long MAX_ITEM_COUNT =
      ProcessLimits.MEMORY.maxWorkerMessageBytes / HeapSizes.ITEM_BYTES;

  /** Smaller messages skip the shared counter while the socket takes them. */
  private static final int MIN_BUDGETED_BYTES = 4 << 10;

  /** A delivery with more encoded entries has a message of its own. */
  private static final int MAX_BATCHED_STATE_BYTES = 4 << 10;

  private static final int MAX_READ_TIMEOUT_MS = 600_000;

  /** Silence is counted in timer ticks, so that a pause of this node does not evict its workers. */
  private static final int SILENCE_TICK_COUNT =
      WorkerProtocol.SILENCE_TIMEOUT_MS / WorkerProtocol.HEARTBEAT_INTERVAL_MS;

  private enum State {
    AWAITING_HELLO,
    REGISTERING,
    /** Still registering, but it serves the partitions that have committed the registration. */
    PARTLY_ACTIVE,
    ACTIVE,
    DRAINING,
    /** Refused, or drained before it was active. It gets no delivery and is about to close. */
    FINISHED,
    CLOSED
  }

  private final Channel channel;
  private final EventLoop eventLoop;
  private final WorkerRegistry registry;
  private final Supplier<Map<String, String>> nodeUrls;
  private final Supplier<Registrations> registrations;
  private final Consumer<WorkerConnection> onClosed;
  private final WorkerFrames receivedFrames = new WorkerFrames();
  private final BudgetReservation reservation = new BudgetReservation("worker");
  private volatile State state = State.AWAITING_HELLO;
  private volatile WorkerHello hello = WorkerHello.getDefaultInstance();
  private Map<String, String> sentNodeUrls = Map.of();
  private String sentStandbyReason = "";
  private volatile boolean silent;
  private int silentTickCount;
  private boolean readingPaused;

  WorkerConnection(
      Channel channel,
      WorkerRegistry registry,
      Supplier<Map<String, String>> nodeUrls,
      Supplier<Registrations> registrations,
      Consumer<WorkerConnection> onClosed) {
    this.channel = channel;
    this.registry = registry;
    this.nodeUrls = nodeUrls;
    this.registrations = registrations;
    this.onClosed = onClosed;
    eventLoop = channel.eventLoop();
  }

  void start() {
    // A failed write would close the socket before the worker's last messages are read.
    channel.config().setAutoClose(false);
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(MAX_UNFLUSHED_MESSAGE_COUNT, true),
            new FrameDecoder(),
            new FrameHandler());
    long intervalMs = WorkerProtocol.HEARTBEAT_INTERVAL_MS;
    Future<?> timer =
        eventLoop.scheduleWithFixedDelay(
            this::runTick, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    channel.closeFuture().addListener(_ -> reservation.close());
  }

  /** Returns nothing unless the worker is registered. */
  Optional<WorkerStatus> getStatus() {
    State current = state;
    if (current != State.ACTIVE && current != State.DRAINING) {
      return Optional.empty();
    }
    return Optional.of(
        WorkerStatus.newBuilder()
            .setWorkerId(hello.getWorkerId())
            .addAllProcessors(hello.getProcessorsList())
            .setDraining(current == State.DRAINING)
            .build());
  }

  /** Returns nothing unless the worker waits for its registration. */
  List<ProcessorDefinition> listRegisteringProcessors() {
    return isRegistering() && !isAboveFeatureVersion() ? hello.getProcessorsList() : List.of();
  }

  @Override
  public WorkerHello getHello() {
    return hello;
  }

  @Override
  public boolean isSilent() {
    return silent;
  }

  @Override
  public boolean acceptsEncodedState() {
    return true;
  }

  @Override
  public void sendDeliveries(List<Delivery> deliveries) {
    int index = 0;
    while (index < deliveries.size()) {
      List<Delivery> batch = new ArrayList<>();
      long byteCount = 0;
      while (index < deliveries.size() && byteCount < WorkerProtocol.TARGET_MESSAGE_BYTES) {
        Delivery delivery = deliveries.get(index++);
        if (!hello.getAcceptsEncodedAttributes()) {
          Delivery.Builder decoded = delivery.toBuilder();
          byteCount += decodeAttributes(decoded) * HeapSizes.ITEM_BYTES;
          delivery = decoded.build();
        }
        if (delivery.getEncodedState().size() <= MAX_BATCHED_STATE_BYTES) {
          byteCount += delivery.getSerializedSize();
          batch.add(delivery);
        } else {
          writeMessage(LargeStateMessages.createMessage(List.of(delivery)));
        }
      }
      writeMessage(
          hello.getAcceptsEncodedState()
              ? NodeMessage.newBuilder().addAllDeliveries(batch)
              : LargeStateMessages.createMessage(batch));
    }
  }

  /** Returns the number of attributes that it has decoded. */
  private static long decodeAttributes(Delivery.Builder delivery) {
    long attributeCount = 0;
    for (int index = 0; index < delivery.getEventsCount(); index++) {
      DeliveredEvent event = delivery.getEvents(index);
      if (!event.getEvent().getEncodedAttributes().isEmpty()) {
        delivery.setEvents(index, EncodedAttributes.decodeDeliveredEvent(event));
        attributeCount += delivery.getEvents(index).getEvent().getAttributesCount();
      }
    }
    return attributeCount;
  }

  private void handleMessage(WorkerMessage message) {
    if (state == State.AWAITING_HELLO) {
      hello = message.getHello();
      try {
        validateHello(hello);
      } catch (InvalidInputException e) {
        refuseWorker(e);
        return;
      }
      state = State.REGISTERING;
      writeHeartbeat();
      registerProcessors();
    }
    if (isAdded(state)) {
      if (message.getResultsCount() > 0) {
        registry.handleDeliveryResults(this, message.getResultsList());
        if (!readingPaused && registry.getMemory().commands.isExhausted()) {
          updateReading();
        }
      }
      if (message.hasStarted()) {
        registry.handleDeliveryStarted(this, message.getStarted());
      }
    }
    if (message.getDraining()) {
      startDraining();
    }
  }

  /** Results can be far larger than their deliveries, so they wait in the worker for memory. */
  private void updateReading() {
    readingPaused = state != State.CLOSED && registry.getMemory().commands.isExhausted();
    silentTickCount = 0;
    channel.config().setAutoRead(!readingPaused);
    if (readingPaused) {
      eventLoop.schedule(
          this::updateReading, ResourceBudget.RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void registerProcessors() {
    if (isRegistering() && isAboveFeatureVersion()) {
      writeStandbyReason(
          "the cluster has not reached feature version "
              + hello.getFeatureVersion()
              + ". Upgrade every node");
      eventLoop.schedule(this::registerProcessors, REGISTRATION_RETRY_MS, TimeUnit.MILLISECONDS);
    } else if (isRegistering()) {
      registry
          .registerProcessors(hello.getProcessorsList())
          .whenComplete((ignored, error) -> eventLoop.execute(() -> finishRegistration(error)));
    }
  }

  private void finishRegistration(@Nullable Throwable error) {
    if (!isRegistering()) {
      return;
    }
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (error == null) {
      writeMessage(NodeMessage.newBuilder().setAccepted(true));
      addWorker(State.ACTIVE);
      LOG.info("Worker {} connected from {}", hello.getWorkerId(), channel.remoteAddress());
    } else if (cause instanceof InvalidInputException refusal) {
      refuseWorker(refusal);
    } else {
      if (cause instanceof BarrierTimeoutException) {
        addWorker(State.PARTLY_ACTIVE); // A partition without a quorum must not stall the others.
      }
      LOG.debug("Registration of worker {} failed, retrying", hello.getWorkerId(), cause);
      writeStandbyReason("the registration waits for the metadata group and every partition");
      eventLoop.schedule(this::registerProcessors, REGISTRATION_RETRY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void addWorker(State next) {
    boolean wasAdded = isAdded(state);
    state = next;
    if (!wasAdded) {
      registry.addWorker(this);
    }
  }

  /** A node of an earlier release would ignore such a worker's declarations. */
  private boolean isAboveFeatureVersion() {
    return hello.getFeatureVersion() > registrations.get().getFeatureVersion();
  }

  private boolean isRegistering() {
    return state == State.REGISTERING || state == State.PARTLY_ACTIVE;
  }

  private static boolean isAdded(State state) {
    return state == State.PARTLY_ACTIVE || state == State.ACTIVE || state == State.DRAINING;
  }

  /** The worker closes the connection. A close from here could discard the message. */
  private void refuseWorker(InvalidInputException refusal) {
    if (isAdded(state)) {
      registry.removeWorker(this);
    }
    state = State.FINISHED;
    LOG.warn("Refused a worker at {}: {}", channel.remoteAddress(), refusal.getMessage());
    writeMessage(NodeMessage.newBuilder().setRefusal(String.valueOf(refusal.getMessage())));
  }

  private void startDraining() {
    NodeMessage.Builder drained = NodeMessage.newBuilder().setDrained(true);
    if (state == State.ACTIVE || state == State.PARTLY_ACTIVE) {
      state = State.DRAINING;
      registry.drainWorker(this).thenRun(() -> writeMessage(drained));
    } else if (state == State.REGISTERING) {
      state = State.FINISHED;
      writeMessage(drained);
    }
  }

  private void runTick() {
    int timeoutMs =
        Math.clamp(hello.getMaxSilenceMs(), WorkerProtocol.READ_TIMEOUT_MS, MAX_READ_TIMEOUT_MS);
    if (++silentTickCount > timeoutMs / WorkerProtocol.HEARTBEAT_INTERVAL_MS) {
      close("no message for " + timeoutMs + " ms");
    } else if (state != State.AWAITING_HELLO) {
      writeHeartbeat();
    }
    if (state == State.ACTIVE) {
      reviewRegistrations();
    }
    updateSilence();
  }

  private void updateSilence() {
    if (silent != (silentTickCount >= SILENCE_TICK_COUNT)) {
      silent = silentTickCount >= SILENCE_TICK_COUNT;
      registry.notifySilenceChanged();
    }
  }

  private void reviewRegistrations() {
    try {
      writeStandbyReason(registrations.get().findStandbyReason(hello.getProcessorsList()));
    } catch (InvalidInputException e) {
      refuseWorker(e);
    }
  }

  private void writeStandbyReason(String reason) {
    if (!reason.equals(sentStandbyReason)) {
      sentStandbyReason = reason;
      writeMessage(NodeMessage.newBuilder().setStandbyReason(reason));
    }
  }

  private void writeHeartbeat() {
    NodeMessage.Builder message = NodeMessage.newBuilder();
    Map<String, String> currentUrls = nodeUrls.get();
    if (!currentUrls.equals(sentNodeUrls)) {
      sentNodeUrls = currentUrls;
      message.putAllNodeUrls(currentUrls);
    }
    writeMessage(message);
  }

  /** Thread-safe. A message is written after every message whose call has returned. */
  private void writeMessage(NodeMessage.Builder builder) {
    byte[] bytes = WorkerFrames.encodeFrame(builder.build(), receivedFrames.hasChecksums());
    int length = bytes.length;
    ChannelPromise written = channel.newPromise();
    if (length >= MIN_BUDGETED_BYTES || !channel.isWritable()) {
      ResourceBudget budget = registry.getMemory().deliveries;
      reservation.forceReserve(budget, length);
      written.addListener(_ -> reservation.release(budget, length));
    }
    // A direct write on the event loop would pass the queued writes of other threads.
    try {
      eventLoop.execute(() -> channel.writeAndFlush(Unpooled.wrappedBuffer(bytes), written));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropped a message to worker {}: the node is closed", hello.getWorkerId());
    }
  }

  private void close(String reason) {
    State previous = state;
    if (previous == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    if (isAdded(previous)) {
      registry.removeWorker(this);
      LOG.info("Worker {} disconnected: {}", hello.getWorkerId(), reason);
    }
    onClosed.accept(this);
    ConnectionLimiter.abortChannel(channel);
  }

  private static void validateHello(WorkerHello hello) {
    if (hello.getProtocolVersion() != WorkerProtocol.VERSION) {
      throw new InvalidInputException(
          "hello.protocol_version: expected %d, actual %d"
              .formatted(WorkerProtocol.VERSION, hello.getProtocolVersion()));
    }
    InputValidator.validateName("worker_id", hello.getWorkerId());
    if (hello.getProcessorsCount() == 0 || hello.getProcessorsCount() > MAX_PROCESSOR_COUNT) {
      throw new InvalidInputException(
          "processors: expected 1 to %d, actual %d"
              .formatted(MAX_PROCESSOR_COUNT, hello.getProcessorsCount()));
    }
    hello
        .getMaxConcurrencyMap()
        .forEach(
            (id, count) -> {
              if (count < 1) {
                throw new InvalidInputException(
                    "max_concurrency of \"%s\": expected at least 1, actual %d"
                        .formatted(id, count));
              }
            });
    Set<String> ids = new HashSet<>();
    for (ProcessorDefinition processor : hello.getProcessorsList()) {
      WorkerProtocol.validateProcessor(processor);
      if (!ids.add(processor.getId())) {
        throw new InvalidInputException(
            "processor id \"" + processor.getId() + "\": is declared twice");
      }
    }
  }

  private final class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      try {
        handleMessage(
            LargeStateMessages.parseMessage(receivedFrames, frame.nioBuffer(), MAX_ITEM_COUNT));
      } catch (IOException e) {
        close("invalid message: " + e.getMessage());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      close("the connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close(cause.toString());
    }
  }

  /** Any byte ends the silence, because one large message can take longer than the timeout. */
  private final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    FrameDecoder() {
      super(Integer.BYTES + WorkerProtocol.MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    @Override
    public void channelRead(ChannelHandlerContext handler, Object bytes) throws Exception {
      silentTickCount = 0;
      updateSilence();
      super.channelRead(handler, bytes);
    }

    @Override
    protected Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
      if (input.readableBytes() >= Integer.BYTES + WorkerFrames.CHECKSUM_FIELD_BYTES) {
        ByteBuffer start =
            input.nioBuffer(input.readerIndex(), Integer.BYTES + WorkerFrames.CHECKSUM_FIELD_BYTES);
        receivedFrames.verifyLength(start.getInt(), start);
      }
      return super.decode(context, input);
    }
  }
}
