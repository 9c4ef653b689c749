package dev.surety.core.query;

import com.google.protobuf.ByteString;
import dev.surety.core.dispatch.Dispatcher;
import dev.surety.core.dispatch.StateLoad;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.state.HeadUpdater;
import dev.surety.core.state.InlineStates;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.SpilledValues;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StreamView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream's head with one processor's state. Large states are read one at a time, over
 * several tasks. A commit restarts the read, and its host then waits for the read's end, so that
 * neither starves the other.
 */
final class StreamViewReader {
  private static final int STEP_PAGE_COUNT = 4;

  private record Read(
      StreamKeys keys, GetStreamRequest request, Consumer<PartitionResponse> onResponse) {}

  private final LeaderContext context;
  private final PartitionState state;
  private final Dispatcher dispatcher;
  private final Deque<Read> largeReads = new ArrayDeque<>();
  private final Deque<Read> mergeWaits = new ArrayDeque<>();

  /** Of the first of {@link #largeReads}. */
  private @Nullable StateLoad load;

  StreamViewReader(LeaderContext context, Dispatcher dispatcher) {
    this.context = context;
    this.state = context.state();
    this.dispatcher = dispatcher;
  }

  PartitionResponse readHead(StreamKeys keys) {
    return createResponse(keys, GetStreamRequest.getDefaultInstance(), ByteString.EMPTY);
  }

  void readStream(
      StreamKeys keys, GetStreamRequest request, Consumer<PartitionResponse> onResponse) {
    if (!request.getMergingProcessorId().isEmpty()) {
      awaitMerge(new Read(keys, request, onResponse));
      return;
    }
    Checkpoint checkpoint = state.findCheckpoint(keys, request.getStateProcessorId());
    if (checkpoint == null) {
      onResponse.accept(readHead(keys));
    } else if (!request.getStateKey().isEmpty() && !checkpoint.hasUnmergedChanges()) {
      onResponse.accept(
          createResponse(keys, request, encodeEntry(keys, checkpoint, request.getStateKey())));
    } else if (StateLoad.fitsOnePage(checkpoint)) {
      var smallLoad = new StateLoad(keys, checkpoint);
      while (!smallLoad.isComplete()) {
        smallLoad.readPage(state);
      }
      onResponse.accept(createResponse(keys, request, smallLoad.encodeState(state, checkpoint)));
    } else {
      largeReads.addLast(new Read(keys, request, onResponse));
      if (largeReads.size() == 1) {
        context.scheduleAfter(0, this::continueReading);
      }
    }
  }

  void close() {
    while (!largeReads.isEmpty()) {
      largeReads.removeFirst().onResponse().accept(Responses.NOT_LEADER);
    }
    while (!mergeWaits.isEmpty()) {
      mergeWaits.removeFirst().onResponse().accept(Responses.NOT_LEADER);
    }
  }

  private ByteString encodeEntry(StreamKeys keys, Checkpoint checkpoint, String name) {
    return EncodedStateEntries.encodeEntries(
        InlineStates.listEntries(state, keys, checkpoint).stream()
            .filter(entry -> entry.getKey().equals(name))
            .findAny()
            .or(() -> Optional.ofNullable(SpilledValues.findEntry(state, keys, checkpoint, name)))
            .stream()
            .toList());
  }

  private void awaitMerge(Read wait) {
    String processorId = wait.request().getMergingProcessorId();
    Checkpoint checkpoint = state.findCheckpoint(wait.keys(), processorId);
    if (checkpoint == null || !checkpoint.hasUnmergedChanges()) {
      wait.onResponse().accept(PartitionResponse.getDefaultInstance());
      return;
    }
    mergeWaits.addLast(wait);
    dispatcher
        .getMerger()
        .mergeChanges(
            wait.keys().getStream(),
            processorId,
            () -> {
              if (mergeWaits.remove(wait)) {
                wait.onResponse().accept(PartitionResponse.getDefaultInstance());
              }
            });
  }

  /** If the store fails, the read remains and {@link #close} answers it. */
  private void continueReading() {
    Read read = largeReads.peekFirst();
    if (read == null) {
      return;
    }
    String processorId = read.request().getStateProcessorId();
    Checkpoint checkpoint = state.findCheckpoint(read.keys(), processorId);
    if (checkpoint != null && checkpoint.hasUnmergedChanges()) {
      String stream = read.keys().getStream();
      dispatcher.pauseHost(stream, processorId);
      dispatcher
          .getMerger()
          .mergeChanges(stream, processorId, () -> context.scheduleAfter(0, this::continueReading));
      return;
    }
    PartitionResponse response = readPages(read, checkpoint);
    if (response != null) {
      largeReads.removeFirst();
      load = null;
      dispatcher.resumePausedHost();
    }
    if (!largeReads.isEmpty()) {
      context.scheduleAfter(0, this::continueReading);
    }
    if (response != null) {
      read.onResponse().accept(response);
    }
  }

  /** Returns null while pages remain. */
  private @Nullable PartitionResponse readPages(Read read, @Nullable Checkpoint checkpoint) {
    if (checkpoint == null) {
      return readHead(read.keys());
    }
    if (load != null && !load.isValidFor(checkpoint)) {
      dispatcher.pauseHost(read.keys().getStream(), checkpoint.getProcessorId());
      load = null;
    }
    if (load == null) {
      load = new StateLoad(read.keys(), checkpoint);
    }
    for (int count = 0; count < STEP_PAGE_COUNT; count++) {
      load.readPage(state);
    }
    return load.isComplete()
        ? createResponse(read.keys(), read.request(), load.encodeState(state, checkpoint))
        : null;
  }

  private PartitionResponse createResponse(
      StreamKeys keys, GetStreamRequest request, ByteString encodedState) {
    if (state.getErasures().isErased(keys.getStream())) {
      return Responses.ERASED;
    }
    StreamView.Builder view =
        StreamView.newBuilder()
            .setHead(
                HeadUpdater.describeHead(
                    state, keys, dispatcher::findSuccessor, request.getStateProcessorId()));
    for (Checkpoint checkpoint : view.getHead().getCheckpointsList()) {
      if (checkpoint.getCursor() < checkpoint.getPendingEnd()) {
        view.putWaitReasons(
            checkpoint.getProcessorId(), dispatcher.getWaitReason(keys.getStream(), checkpoint));
      }
    }
    if (request.getAcceptsEncodedState()) {
      view.setEncodedState(encodedState);
    } else {
      view.addAllState(new EncodedStateEntries(encodedState));
    }
    return PartitionResponse.newBuilder().setStream(view).build();
  }
}
