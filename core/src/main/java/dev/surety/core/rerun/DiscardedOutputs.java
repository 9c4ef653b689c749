package dev.surety.core.rerun;

import dev.surety.core.processor.DiscardedTimers;
import dev.surety.core.processor.EventOutputs;
import dev.surety.core.processor.TimerApplier;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.IndirectOutput;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.Limits;
import dev.surety.protocol.OperatorAction;
import dev.surety.protocol.RerunMark;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.TraceContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Records the emitted events and timer changes that a rerun adds to those of the first run. It
 * cannot apply them, because later events have run without them and may have cancelled a timer.
 */
final class DiscardedOutputs {
  private DiscardedOutputs() {}

  /**
   * Lists the new timers as discarded, instead of those that {@code mark} names from an earlier
   * rerun, and appends the action discard_output.
   */
  static void recordOutput(
      StreamWriter stream,
      Commit commit,
      EventOutput output,
      StreamRecord origin,
      DerivedIds ids,
      TraceContext trace,
      RerunMark.Builder mark) {
    String processorId = commit.getCondition().getProcessorId();
    // This run may do their work in another way, which a restore would repeat.
    for (String name : mark.getDiscardedTimerNamesList()) {
      DiscardedTimers.removeEventTimer(stream, processorId, name, output.getSourceOffset());
    }
    mark.clearDiscardedTimerNames();
    IndirectOutput first =
        Objects.requireNonNullElse(
            IndirectOutputs.findOutput(stream, processorId, output.getSourceOffset()),
            IndirectOutput.getDefaultInstance());
    List<String> descriptions = new ArrayList<>();
    Map<String, Integer> firstCounts = IndirectOutputs.getEventCounts(first);
    IndirectOutputs.countEvents(output)
        .forEach(
            (type, count) -> {
              int addedCount = count - firstCounts.getOrDefault(type, 0);
              if (addedCount > 0) {
                descriptions.add("events of type \"%s\": %d".formatted(type, addedCount));
              }
            });
    for (int index = 0; index < output.getTimerChangesCount(); index++) {
      TimerChange change = output.getTimerChanges(index);
      if (change.hasDueAtMs() && first.getTimerNamesList().contains(change.getName())) {
        continue;
      }
      boolean isPending =
          TimerApplier.discardChange(
              stream,
              processorId,
              change,
              ids.deriveTimerId(index),
              EventOutputs.createTimerOrigin(commit, output)
                  .setBuildId(commit.getBuildId())
                  .build(),
              trace,
              origin);
      if (change.hasDueAtMs()) {
        mark.addDiscardedTimerNames(change.getName());
        descriptions.add("timer \"%s\"".formatted(change.getName()));
      } else if (isPending) {
        descriptions.add("cancellation of timer \"%s\"".formatted(change.getName()));
      }
    }
    if (!descriptions.isEmpty()) {
      OperatorAction.Builder action =
          OperatorAction.newBuilder()
              .setAction("discard_output")
              .setOperator("rerun")
              .setProcessorId(processorId)
              .setEventOffset(output.getSourceOffset())
              .setComment(
                  InputValidator.truncateMessage(
                      "The rerun has discarded: " + String.join("; ", descriptions),
                      Limits.MAX_MESSAGE_LENGTH));
      stream.appendRecord(stream.createRecord().setOperatorAction(action).build());
    }
  }
}
