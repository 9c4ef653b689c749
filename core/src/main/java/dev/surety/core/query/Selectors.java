package dev.surety.core.query;

import dev.surety.core.processor.Failures;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.FailureReason;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerReference;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link Selector}. */
final class Selectors {
  private Selectors() {}

  static boolean matchesObligation(Selector selector, String stream, StreamRecord record) {
    ObligationRecorded recorded = record.getObligationRecorded();
    return matchesHost(selector, stream, recorded.getProcessorId())
        && matchesTime(selector, record.getTimeMs())
        && (selector.getProvider().isEmpty()
            || selector.getProvider().equals(recorded.getRequest().getProvider()))
        && (!selector.hasProcessorVersion()
            || (recorded.hasProcessorVersion()
                && recorded.getProcessorVersion() == selector.getProcessorVersion()));
  }

  static boolean matchesFailure(
      PartitionState state, Selector selector, String stream, Checkpoint checkpoint) {
    ProcessorFailure failure = checkpoint.getFailure();
    var keys = new StreamKeys(stream);
    return matchesHost(selector, stream, checkpoint.getProcessorId())
        && matchesTime(selector, failure.getTimeMs())
        && (!selector.hasProcessorVersion()
            || failure.getProcessorVersion() == selector.getProcessorVersion())
        && (selector.getFailureReason() == FailureReason.FAILURE_REASON_UNSPECIFIED
            || selector.getFailureReason() == Failures.getReason(failure))
        && (selector.getTimerName().isEmpty()
            || (!state.log.isTrimmed(keys, failure.getEventOffset())
                && matchesTimer(
                    selector, state.log.findStoredRecord(keys, failure.getEventOffset()))));
  }

  private static boolean matchesTimer(Selector selector, @Nullable StreamRecord record) {
    return record != null
        && record.hasTimerFired()
        && Declarations.matchesPattern(selector.getTimerName(), record.getTimerFired().getName());
  }

  static boolean matchesTimer(Selector selector, String stream, TimerReference timer) {
    return matchesHost(selector, stream, timer.getProcessorId())
        && matchesTime(selector, timer.getDueAtMs())
        && (selector.getTimerName().isEmpty()
            || Declarations.matchesPattern(selector.getTimerName(), timer.getName()));
  }

  static boolean matchesTime(Selector selector, long timeMs) {
    return (!selector.hasSinceMs() || timeMs >= selector.getSinceMs())
        && (!selector.hasUntilMs() || timeMs < selector.getUntilMs());
  }

  private static boolean matchesHost(Selector selector, String stream, String processorId) {
    return stream.startsWith(selector.getStreamPrefix())
        && (selector.getProcessorId().isEmpty() || selector.getProcessorId().equals(processorId));
  }
}
