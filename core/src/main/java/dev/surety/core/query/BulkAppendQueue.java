package dev.surety.core.query;

import dev.surety.core.leader.CommandBatcher;
import dev.surety.core.state.CommandResult;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Command;
import dev.surety.protocol.RequestError;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Passes large appends to the batcher a few at a time, in order. The batcher is FIFO, so small
 * appends, commits and outcomes would otherwise wait until all of them are applied.
 */
final class BulkAppendQueue {
  /** What an event counts beyond its size, because applying it also reads and writes keys. */
  private static final int EVENT_COST_BYTES = 128;

  private static final int MIN_BULK_COST_BYTES = 32 << 10;
  private static final int MAX_SUBMITTED_COST_BYTES = 2 << 20;
  private static final int MAX_WAITING_BYTES = 32 << 20;

  private record WaitingAppend(Command.Builder command, Consumer<CommandResult> onResult) {}

  private final CommandBatcher batcher;
  private final Deque<WaitingAppend> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long submittedCostBytes;

  BulkAppendQueue(CommandBatcher batcher) {
    this.batcher = batcher;
  }

  static boolean isBulk(AppendRequest append) {
    return computeCostBytes(append) >= MIN_BULK_COST_BYTES;
  }

  boolean isFull() {
    return waitingBytes >= MAX_WAITING_BYTES;
  }

  void submitAppend(Command.Builder command, Consumer<CommandResult> onResult) {
    waiting.addLast(new WaitingAppend(command, onResult));
    waitingBytes += command.getAppend().getSerializedSize();
    submitWaitingAppends();
  }

  /** Rejects the waiting appends. None is in the log, so the next leader can take them. */
  void close() {
    RequestError error = Responses.NOT_LEADER.getError();
    var rejection = new CommandResult.Rejected(error.getCode(), error.getMessage());
    while (!waiting.isEmpty()) {
      removeNextAppend().onResult.accept(rejection);
    }
  }

  private void submitWaitingAppends() {
    while (!waiting.isEmpty() && submittedCostBytes < MAX_SUBMITTED_COST_BYTES) {
      WaitingAppend next = removeNextAppend();
      long costBytes = computeCostBytes(next.command.getAppend());
      submittedCostBytes += costBytes;
      batcher.submit(
          next.command,
          result -> {
            submittedCostBytes -= costBytes;
            next.onResult.accept(result);
            submitWaitingAppends();
          });
    }
  }

  private WaitingAppend removeNextAppend() {
    WaitingAppend next = waiting.removeFirst();
    waitingBytes -= next.command.getAppend().getSerializedSize();
    return next;
  }

  private static long computeCostBytes(AppendRequest append) {
    return append.getSerializedSize() + (long) EVENT_COST_BYTES * append.getEventsCount();
  }
}
