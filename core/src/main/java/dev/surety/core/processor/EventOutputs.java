package dev.surety.core.processor;

import dev.surety.core.record.TraceContexts;
import dev.surety.core.state.DerivedIds;
import dev.surety.core.state.StreamWriter;
import dev.surety.protocol.Commit;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerOrigin;
import dev.surety.protocol.TraceContext;

/** Derives the contents of records from an event's output, for a first run and a rerun alike. */
public final class EventOutputs {
  private EventOutputs() {}

  public static TraceContext getOutputTrace(
      StreamWriter stream, Commit commit, EventOutput output, StreamRecord source) {
    if (stream.state.isApplying(Rule.TRACE_CONTEXTS)) {
      return TraceContexts.deriveOutputContext(
          TraceContexts.getContext(source), commit, output.getSourceOffset());
    }
    return source.hasEvent() ? TraceContexts.getContext(source) : TraceContext.getDefaultInstance();
  }

  public static TimerOrigin.Builder createTimerOrigin(Commit commit, EventOutput output) {
    return TimerOrigin.newBuilder()
        .setProcessorVersion(commit.getProcessorVersion())
        .setSourceOffset(output.getSourceOffset());
  }

  public static ObligationRecorded.Builder createObligation(
      StreamWriter stream,
      Commit commit,
      EventOutput output,
      int index,
      TraceContext trace,
      DerivedIds ids) {
    ObligationRecorded.Builder recorded =
        ObligationRecorded.newBuilder()
            .setRequest(output.getObligations(index))
            .setIdempotencyKey(ids.deriveIdempotencyKey(index))
            .setProcessorId(commit.getCondition().getProcessorId())
            .setSourceOffset(output.getSourceOffset())
            .setTraceparent(trace.getTraceparent())
            .setTracestate(trace.getTracestate());
    if (stream.state.isApplying(Rule.SOURCE_EVENTS)) {
      recorded.setSourceEventId(ids.getSourceEventId());
    }
    return commit.hasProcessorVersion()
        ? recorded.setProcessorVersion(commit.getProcessorVersion())
        : recorded;
  }
}
