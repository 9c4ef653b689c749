package dev.surety.core.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.surety.core.dispatch.Dispatcher;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResourceBudget;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.WaitRequest;
import dev.surety.protocol.WaitResponse;
import dev.surety.protocol.WaitStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Holds the requests that wait for events to be processed or settled. It reports only what is
 * committed, so it needs no confirmation of its leadership.
 */
final class WaitHandler implements StreamWaits.Listener {
  private static final int MAX_TIMEOUT_MS = 60_000;

  /** In the units of {@link StreamWaits#runStep}. The partition's other work runs in between. */
  private static final int MAX_PASS_COST = 512;

  /** One entry can complete every wait, so their responses are small. The node reads the rest. */
  private static final int MAX_OUTCOME_BYTES = 8 << 10;

  private static final PartitionResponse OVERLOADED =
      Responses.createError(
          ErrorCode.ERROR_CODE_OVERLOADED, "The leader has no memory left for waiting requests");

  private final LeaderContext context;
  private final PartitionState state;
  private final Dispatcher dispatcher;
  private final ObligationQueries obligations;
  private final ResourceBudget budget;
  private final Map<String, StreamWaits> streams = new LinkedHashMap<>();
  private final Map<Long, Wait> waitsById = new HashMap<>();
  private final SequencedSet<String> markedStreams = new LinkedHashSet<>();
  private long nextSequence;
  private long configurationVersion;
  private long deploymentGeneration;
  private boolean isPassScheduled;
  private boolean closed;

  WaitHandler(LeaderContext context, Dispatcher dispatcher, ObligationQueries obligations) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.obligations = obligations;
    state = context.state();
    budget = context.settings().memory().waits;
  }

  void startWait(String stream, WaitRequest request, Consumer<PartitionResponse> onResponse) {
    Wait earlier = waitsById.get(request.getId());
    if (earlier != null) {
      expireWait(earlier);
    }
    int timeoutMs = Math.clamp(request.getTimeoutMs(), 0, MAX_TIMEOUT_MS);
    long deadlineNs = context.getMonotonicNs() + MILLISECONDS.toNanos(timeoutMs);
    var keys = new StreamKeys(stream);
    StreamHead head = describeHead(keys);
    var wait =
        new Wait(
            stream,
            request,
            onResponse,
            nextSequence++,
            deadlineNs,
            state.getConfiguration().getProcessorsCount());
    streams.computeIfAbsent(stream, key -> new StreamWaits(state, keys, this)).addWait(wait, head);
    if (request.getId() != 0) {
      waitsById.put(request.getId(), wait);
    }
    wait.timeout = context.wakes().schedule(deadlineNs, () -> expireWait(wait));
    if (reserveMemory(wait)) {
      markedStreams.add(stream);
    }
  }

  void markStream(String stream) {
    if (!streams.isEmpty() && streams.containsKey(stream)) {
      markedStreams.add(stream);
    }
  }

  void answerWaits() {
    if (streams.isEmpty()) {
      return;
    }
    context.batcher().getPacer().endDeferralIf(streams::containsKey);
    // A deploy or the removal of a processor changes heads without a command for their streams.
    if (configurationVersion != state.getConfiguration().getVersion()
        || deploymentGeneration != state.getDeployments().getGeneration()) {
      configurationVersion = state.getConfiguration().getVersion();
      deploymentGeneration = state.getDeployments().getGeneration();
      markedStreams.addAll(streams.keySet());
    }
    for (int cost = 0; cost < MAX_PASS_COST && !markedStreams.isEmpty(); cost++) {
      String stream = markedStreams.removeFirst();
      StreamWaits waits = getWaits(stream);
      if (endIfErased(waits)) {
        continue;
      }
      StreamHead head = describeHead(waits.keys);
      cost += waits.runStep(head);
      if (waits.hasWork(head)) {
        markStream(stream);
      }
    }
    if (!markedStreams.isEmpty() && !isPassScheduled) {
      isPassScheduled = true;
      context.scheduleAfter(0, () -> isPassScheduled = false);
    }
  }

  void close() {
    closed = true;
    streams
        .values()
        .forEach(
            stream -> stream.waits.forEach(wait -> wait.onResponse.accept(Responses.NOT_LEADER)));
    streams.clear();
    waitsById.clear();
    markedStreams.clear();
  }

  @Override
  public boolean reserveMemory(Wait wait) {
    long byteCount = wait.estimateBytes() - wait.reservedBytes;
    if (byteCount > 0 && !context.reservation().tryReserve(budget, byteCount)) {
      removeWait(wait);
      sendResponse(wait, OVERLOADED);
      return false;
    }
    wait.reservedBytes += byteCount;
    return true;
  }

  /** The state is read first. If that fails, the wait remains and {@link #close} answers it. */
  @Override
  public void finishWait(Wait wait, WaitStatus status) {
    StreamWaits waits = getWaits(wait.stream);
    StreamHead head = describeHead(waits.keys);
    WaitResponse.Builder response =
        WaitResponse.newBuilder()
            .setDiscardedTimerCount(head.getDiscardedTimerCount())
            .setOverdueTimerCount(head.getOverdueTimerCount());
    if (status == WaitStatus.WAIT_STATUS_TIMED_OUT) {
      response.addAllPendingProcessorIds(waits.listPendingProcessors(wait, head));
      if (wait.scan != null) {
        response.setUnreadRecordCount(Math.max(0, head.getNextOffset() - wait.scan.nextOffset));
      }
    }
    PartitionResponse withoutOutcomes =
        createResponse(response.clone().setOpenObligationCount(wait.openCount + wait.outcomeCount));
    response.setStatus(status);
    if (status != WaitStatus.WAIT_STATUS_UNKNOWN) {
      addOutcomes(response, wait, waits.keys);
    }
    PartitionResponse withOutcomes = createResponse(response);
    removeWait(wait);
    long index =
        wait.needsArchive && status != WaitStatus.WAIT_STATUS_UNKNOWN
            ? head.getUnfulfilledIndex()
            : 0;
    if (context.barrier().isArchived(index)) {
      sendResponse(wait, withOutcomes);
      return;
    }
    long remainingMs = NANOSECONDS.toMillis(wait.deadlineNs - context.getMonotonicNs());
    context
        .barrier()
        .awaitUpload(
            index,
            Math.max(0, remainingMs),
            isArchived ->
                sendResponse(
                    wait,
                    isArchived ? withOutcomes : closed ? Responses.NOT_LEADER : withoutOutcomes));
  }

  private void expireWait(Wait wait) {
    StreamWaits waits = getWaits(wait.stream);
    if (endIfErased(waits)) {
      return;
    }
    StreamHead head = describeHead(waits.keys);
    waits.runStep(head);
    if (waits.waits.contains(wait)) {
      waits.checkWait(wait, head);
    }
    if (waits.waits.contains(wait)) {
      finishWait(wait, WaitStatus.WAIT_STATUS_TIMED_OUT);
    }
  }

  private boolean endIfErased(StreamWaits waits) {
    if (!state.getErasures().isErased(waits.keys.getStream())) {
      return false;
    }
    for (Wait wait : List.copyOf(waits.waits)) {
      removeWait(wait);
      sendResponse(wait, Responses.ERASED);
    }
    return true;
  }

  private void addOutcomes(WaitResponse.Builder response, Wait wait, StreamKeys keys) {
    Collections.sort(wait.settledOffsets);
    response
        .setOpenObligationCount(wait.openCount)
        .setOutcomeCount(wait.outcomeCount)
        .addAllSettledOffsets(wait.settledOffsets);
    long byteCount = 0;
    for (long offset : wait.settledOffsets) {
      if (state.log.isTrimmed(keys, offset)) {
        break;
      }
      PartitionResponse view = obligations.getObligation(keys, offset);
      byteCount += view.getSerializedSize();
      if (byteCount > MAX_OUTCOME_BYTES || view.hasError()) {
        break;
      }
      response.addOutcomes(view.getObligation());
    }
  }

  private void removeWait(Wait wait) {
    StreamWaits waits = getWaits(wait.stream);
    waits.removeWait(wait);
    waitsById.remove(wait.request.getId(), wait);
    if (waits.waits.isEmpty()) {
      streams.remove(wait.stream);
      markedStreams.remove(wait.stream);
    }
    if (wait.timeout != null) {
      context.wakes().cancel(wait.timeout);
    }
  }

  private void sendResponse(Wait wait, PartitionResponse response) {
    context.reservation().release(budget, wait.reservedBytes);
    wait.onResponse.accept(response);
  }

  private StreamWaits getWaits(String stream) {
    return Objects.requireNonNull(streams.get(stream));
  }

  private StreamHead describeHead(StreamKeys keys) {
    return HeadUpdater.describeHead(state, keys, dispatcher::findSuccessor, "");
  }

  private static PartitionResponse createResponse(WaitResponse.Builder response) {
    return PartitionResponse.newBuilder().setWait(response).build();
  }
}
