package dev.surety.core.trace;

import dev.surety.core.port.PartitionPorts;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.record.WireNames;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.Span;
import dev.surety.protocol.SpanAttributes;
import dev.surety.protocol.SpanSink;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.Traceparent;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The span of an obligation, from its record to its outcome, and those of its calls. */
public final class ObligationSpans {
  private static final Set<EvidenceKind> EXPECTED_REPLIES =
      Set.of(
          EvidenceKind.EVIDENCE_KIND_APPLIED,
          EvidenceKind.EVIDENCE_KIND_PENDING,
          EvidenceKind.EVIDENCE_KIND_PREPARED,
          EvidenceKind.EVIDENCE_KIND_ABSENT,
          EvidenceKind.EVIDENCE_KIND_ABORTED,
          EvidenceKind.EVIDENCE_KIND_MORE_PAGES);

  private final PartitionPorts ports;
  private final PartitionState state;
  private final Queue<ObligationId> settledIds = new ArrayDeque<>();

  public ObligationSpans(PartitionPorts ports, PartitionState state) {
    this.ports = ports;
    this.state = state;
  }

  /** Starts {@code call}. If it is traced, its own span becomes the parent in its request. */
  public static void startCall(
      PartitionPorts ports, ProviderCall call, Consumer<Evidence> onEvidence) {
    SpanSink sink = ports.spans();
    Traceparent stored =
        sink == null ? null : Traceparent.parseSampled(call.obligation().getTraceparent());
    if (sink == null || stored == null) {
      ports.providers().startCall(call, onEvidence);
      return;
    }
    long parentId =
        SpanIds.deriveRecordSpan(stored, call.id().stream(), call.id().offset()).spanId();
    Traceparent span = stored.deriveSpan(ports.random().nextLong(), 0);
    String name = WireNames.getName(call.kind()) + " " + call.provider().getName();
    Map<String, Object> attributes = describeObligation(call.id(), call.obligation());
    long startNs = ports.clock().getMonotonicNs();
    ports
        .providers()
        .startCall(
            call.withObligation(
                call.obligation().toBuilder().setTraceparent(span.formatHeader()).build()),
            evidence -> {
              String reply = WireNames.getName(evidence.getKind());
              attributes.put("surety.evidence", reply);
              long durationNs = ports.clock().getMonotonicNs() - startNs;
              // A provider's message can quote the payload, so it is not exported.
              String error = EXPECTED_REPLIES.contains(evidence.getKind()) ? "" : reply;
              sink.exportSpan(
                  new Span(Span.Kind.CLIENT, name, span, parentId, durationNs, attributes, error));
              onEvidence.accept(evidence);
            });
  }

  /** Makes the span of a traced obligation the parent of the event that it sends. */
  public static ObligationRecorded addSpanContext(
      PartitionPorts ports, String stream, long offset, ObligationRecorded recorded) {
    Traceparent stored =
        ports.spans() == null ? null : Traceparent.parseSampled(recorded.getTraceparent());
    return stored == null
        ? recorded
        : recorded.toBuilder()
            .setTraceparent(SpanIds.deriveRecordSpan(stored, stream, offset).formatHeader())
            .build();
  }

  /** Is called while an entry is applied, and so reads nothing. */
  public void markSettled(String stream, long offset) {
    if (ports.spans() != null) {
      settledIds.add(new ObligationId(stream, offset));
    }
  }

  public void exportSettledSpans() {
    for (ObligationId id = settledIds.poll(); id != null; id = settledIds.poll()) {
      exportSpan(id);
    }
  }

  private void exportSpan(ObligationId id) {
    StreamKeys keys = state.getKeys(id.stream());
    if (state.log.isTrimmed(keys, id.offset()) || state.getErasures().isErased(id.stream())) {
      return;
    }
    StreamRecord record = state.log.getStoredRecord(keys, id.offset());
    ObligationRecorded recorded = record.getObligationRecorded();
    Traceparent stored = Traceparent.parseSampled(recorded.getTraceparent());
    if (stored == null) {
      return;
    }
    StreamRecord settled = state.log.getStoredRecord(keys, recorded.getSettledOffset());
    Outcome outcome = settled.getObligationSettled().getOutcome();
    Map<String, Object> attributes = describeObligation(id, recorded);
    attributes.put("surety.outcome", WireNames.getName(outcome.getKind()));
    attributes.put(
        "surety.attempt_count",
        (long) settled.getObligationSettled().getHistory().getAttemptCount());
    String cause =
        outcome.getCause() == Cause.CAUSE_NONE ? "" : WireNames.getName(outcome.getCause());
    if (!cause.isEmpty()) {
      attributes.put("surety.cause", cause);
    }
    boolean hasFailed =
        outcome.getKind() == OutcomeKind.OUTCOME_KIND_FAILED
            || outcome.getCause() == Cause.CAUSE_DEADLINE;
    Objects.requireNonNull(ports.spans())
        .exportSpan(
            new Span(
                Span.Kind.INTERNAL,
                "obligation " + recorded.getRequest().getProvider(),
                SpanIds.deriveRecordSpan(stored, id.stream(), id.offset()),
                stored.spanId(),
                TimeUnit.MILLISECONDS.toNanos(
                    ports.clock().getTimeRange().latestMs() - record.getTimeMs()),
                attributes,
                hasFailed ? cause : ""));
  }

  private static Map<String, Object> describeObligation(
      ObligationId id, ObligationRecorded recorded) {
    Map<String, Object> attributes = new HashMap<>();
    attributes.put(SpanAttributes.STREAM, id.stream());
    attributes.put("surety.obligation_id", id.toString());
    attributes.put("surety.provider", recorded.getRequest().getProvider());
    attributes.put("surety.target", recorded.getRequest().getTarget());
    return attributes;
  }
}
