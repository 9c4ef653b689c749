package dev.surety.core.query;

import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ProcessorFailure;
import dev.surety.protocol.Selector;
import dev.surety.protocol.StreamRecord;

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

  static boolean matchesFailure(Selector selector, String stream, Checkpoint checkpoint) {
    ProcessorFailure failure = checkpoint.getFailure();
    return matchesHost(selector, stream, checkpoint.getProcessorId())
        && matchesTime(selector, failure.getTimeMs())
        && (!selector.hasProcessorVersion()
            || failure.getProcessorVersion() == selector.getProcessorVersion());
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
