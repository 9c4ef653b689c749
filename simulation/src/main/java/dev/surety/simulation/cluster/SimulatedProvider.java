package dev.surety.simulation.cluster;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One endpoint of a provider. It does what its contract says and is as unhelpful as that allows.
 */
final class SimulatedProvider {
  /** What became of a key, or with a prepare contract of one prepared object. */
  private static final class Operation {
    EvidenceKind state = EvidenceKind.EVIDENCE_KIND_ABSENT;
    long receivedAtMs;
    long visibleAtMs;
    long prunedAtMs;
    boolean errorCached;
    boolean answeredByProxy;
    long finishedAtMs;

    /** An abort has barred the key after the provider forgot its effect. */
    boolean barred;
  }

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Contract contract;
  private final Map<String, Operation> operations = new HashMap<>();
  private final Set<String> handles = new HashSet<>();

  /** By key, the time of a lookup that may have shown the node nothing, if no send began since. */
  private final Map<String, Long> failedLookupTimesNs = new HashMap<>();

  private final Map<String, Long> lastSendTimesNs = new HashMap<>();
  private final Map<String, Long> lastDeadlinesMs = new HashMap<>();
  private long outageEndNs;

  SimulatedProvider(SimulatedCluster cluster, Contract contract) {
    this.cluster = cluster;
    this.timeline = cluster.timeline;
    this.contract = contract;
  }

  void startOutage(long durationNs) {
    outageEndNs = timeline.getNowNs() + durationNs;
  }

  /**
   * @param startNs when the node began the call, which a pause can put long before the write
   */
  void receiveRequest(ProviderCall call, long startNs, Consumer<Evidence> onReply) {
    String key = call.obligation().getIdempotencyKey();
    if (call.kind() == CallKind.CALL_KIND_LOOKUP) {
      failedLookupTimesNs.put(key, timeline.getNowNs());
    } else if (call.kind() == CallKind.CALL_KIND_SEND) {
      failedLookupTimesNs.computeIfPresent(key, (_, timeNs) -> timeNs > startNs ? timeNs : null);
      lastSendTimesNs.put(key, timeline.getNowNs());
      call.notAfterMs().ifPresent(timeMs -> lastDeadlinesMs.merge(key, timeMs, Math::max));
    }
    double ambiguity = cluster.scenario.ambiguityProbability();
    boolean beganUnderFaults = cluster.hasFaults();
    boolean outage = beganUnderFaults && timeline.getNowNs() < outageEndNs;
    if (cluster.drawFault(ambiguity / 3) || (outage && timeline.drawChance(0.8))) {
      return;
    }
    // A provider that checks the deadline needs no other bound on a request's delay.
    boolean unbounded =
        contract.getEnforcesDeadline()
            && contract.hasLookupLagMs()
            && !contract.hasKeyRetentionMs();
    long maxDelayMs = unbounded ? 10_000 : Scenario.REQUEST_LIFETIME_MS;
    int sendCount = call.kind() == CallKind.CALL_KIND_SEND ? 1 : 0;
    cluster.checker.restores.addRunningSends(sendCount);
    timeline.schedule(
        timeline.drawNs(cluster.drawFault(ambiguity / 3) ? maxDelayMs : 20),
        () -> {
          cluster.checker.restores.addRunningSends(-sendCount);
          Evidence.Builder reply = Evidence.newBuilder();
          reply.setKind(handleRequest(call, reply, !beganUnderFaults && !cluster.hasFaults()));
          if (!outage && !cluster.drawFault(ambiguity / 3)) {
            onReply.accept(reply.build());
          }
        });
  }

  /**
   * @param isFaultless the call began after the faults, so its reply precedes the call's timeout
   */
  private EvidenceKind handleRequest(
      ProviderCall call, Evidence.Builder reply, boolean isFaultless) {
    if (cluster.drawFault(0.05)) {
      reply.setRetryAfterMs(timeline.random.nextLong(500));
      return timeline.drawChance(0.9)
          ? EvidenceKind.EVIDENCE_KIND_THROTTLED
          : EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
    }
    if (cluster.endpoints.isRevoked(call.provider())) {
      return EvidenceKind.EVIDENCE_KIND_MISCONFIGURED;
    }
    boolean creates =
        call.kind() == CallKind.CALL_KIND_SEND || call.kind() == CallKind.CALL_KIND_PREPARE;
    if (creates && cluster.endpoints.isRefusing(call.provider())) {
      return EvidenceKind.EVIDENCE_KIND_REFUSED;
    }
    if (creates
        && !cluster.scenario.resolvable()
        && call.obligation().getIdempotencyKey().hashCode() % 100 == 0) {
      cluster.checker.obligations.recordRejection(call); // Invalid work gets the same reply.
      return EvidenceKind.EVIDENCE_KIND_REFUSED;
    }
    if (call.kind() == CallKind.CALL_KIND_PREPARE) {
      // A restore can forget a handle, and then relies on the key to find the same object.
      reply.setHandle(
          "object-"
              + (cluster.restoresCopies
                  ? call.obligation().getIdempotencyKey()
                  : timeline.getStepCount()));
      handles.add(reply.getHandle());
      return EvidenceKind.EVIDENCE_KIND_PREPARED;
    }
    String name = call.obligation().getIdempotencyKey() + call.handle();
    Operation operation = operations.computeIfAbsent(name, ignored -> new Operation());
    if (operation.state == EvidenceKind.EVIDENCE_KIND_APPLIED
        && cluster.restore.isForgotten(call.provider(), operation.receivedAtMs)) {
      operation.state = EvidenceKind.EVIDENCE_KIND_ABSENT;
    }
    if (operation.state == EvidenceKind.EVIDENCE_KIND_ABORTED) {
      cluster.checker.obligations.recordBarredKey(call);
    }
    if (!operation.answeredByProxy && isAnsweredByProxy(call)) {
      operation.answeredByProxy = true;
      reply.setAcknowledged(true);
      return EvidenceKind.EVIDENCE_KIND_PENDING;
    }
    EvidenceKind kind = handleOperation(call, operation, reply);
    if (operation.state == EvidenceKind.EVIDENCE_KIND_PENDING
        && hidesPendingWork(call)
        && timeline.getWallMs() < operation.receivedAtMs + contract.getKeyRetentionMs() / 2) {
      return EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    }
    if (kind == EvidenceKind.EVIDENCE_KIND_APPLIED && omitsConfirmation(call)) {
      reply.setAcknowledged(true);
      return EvidenceKind.EVIDENCE_KIND_PENDING;
    }
    if (kind == EvidenceKind.EVIDENCE_KIND_PENDING && isFaultless) {
      failedLookupTimesNs.remove(call.obligation().getIdempotencyKey());
    }
    return kind;
  }

  /** Such a send gets a 2xx that does not match the provider's success setting. */
  private boolean omitsConfirmation(ProviderCall call) {
    return call.kind() == CallKind.CALL_KIND_SEND
        && contract.hasLookupRetentionMs()
        && (contract.getAbort() || contract.hasLookupLagMs())
        && !cluster.restoresCopies
        && call.obligation().getIdempotencyKey().hashCode() % 4 == 1;
  }

  /** The first such send gets a proxy's 2xx, and does not reach the provider. */
  private boolean isAnsweredByProxy(ProviderCall call) {
    return omitsConfirmation(call)
        && contract.hasKeyRetentionMs()
        && contract.hasLookupLagMs()
        && call.obligation().getIdempotencyKey().hashCode() % 8 == 1;
  }

  /** Such work outlasts its key window, and its calls get errors until then. */
  private boolean hidesPendingWork(ProviderCall call) {
    return contract.getAbort()
        && contract.hasLookupLagMs()
        && !contract.hasRequestLifetimeMs()
        && !cluster.scenario.resolvable()
        && !cluster.restoresCopies
        && call.obligation().getIdempotencyKey().hashCode() % 4 == 0;
  }

  /** Such work is acknowledged, and can outlast request_lifetime. Only an abort reports its end. */
  private boolean runsKeylessJob(ProviderCall call) {
    return contract.getAbort()
        && !contract.hasKeyRetentionMs()
        && !cluster.restoresCopies
        && call.obligation().getIdempotencyKey().hashCode() % 8 == 0;
  }

  private EvidenceKind handleOperation(
      ProviderCall call, Operation operation, Evidence.Builder reply) {
    return switch (call.kind()) {
      case CALL_KIND_SEND -> handleSend(call, operation);
      case CALL_KIND_LOOKUP -> handleLookup(call, operation, reply);
      case CALL_KIND_ABORT -> handleAbort(call, operation);
      case CALL_KIND_PREPARE, CALL_KIND_CLEANUP, UNRECOGNIZED ->
          throw new IllegalArgumentException("kind: unexpected " + call.kind());
    };
  }

  private EvidenceKind handleSend(ProviderCall call, Operation operation) {
    long nowMs = timeline.getWallMs();
    if (contract.getEnforcesDeadline() && nowMs > call.notAfterMs().orElseThrow()) {
      return EvidenceKind.EVIDENCE_KIND_NOT_APPLIED;
    }
    if (!cluster.scenario.resolvable() && cluster.drawFault(0.02)) {
      cluster.checker.obligations.recordRejection(call);
      return EvidenceKind.EVIDENCE_KIND_INVALID;
    }
    if (operation.barred) {
      return EvidenceKind.EVIDENCE_KIND_ABORTED;
    }
    boolean known = operation.state != EvidenceKind.EVIDENCE_KIND_ABSENT;
    if (operation.state == EvidenceKind.EVIDENCE_KIND_ABORTED
        || (known && nowMs < operation.prunedAtMs)) {
      return operation.errorCached ? EvidenceKind.EVIDENCE_KIND_UNKNOWN : operation.state;
    }
    if (contract.getAbort() && timeline.drawChance(0.02)) {
      cluster.checker.obligations.recordRejection(call);
      return EvidenceKind.EVIDENCE_KIND_DECLINED_PENDING_ABORT;
    }
    operation.receivedAtMs = nowMs;
    operation.prunedAtMs = nowMs + contract.getKeyRetentionMs();
    operation.visibleAtMs = nowMs + contract.getLookupLagMs();
    operation.errorCached = contract.getCachesErrors() && cluster.drawFault(0.1);
    if (contract.hasLookupLagMs() ? timeline.drawChance(0.2) : runsKeylessJob(call)) {
      operation.state = EvidenceKind.EVIDENCE_KIND_PENDING;
      if (!contract.hasLookupLagMs()) {
        var request = call.obligation().getRequest();
        cluster.settleChecker.recordKeylessJob(
            call.obligation().getIdempotencyKey(),
            new SettleChecker.Lane(call.id().stream(), request.getProvider(), request.getTarget()),
            timeline.getNowNs() / Timeline.NS_PER_MS,
            getLookupRetentionMs(call));
      }
      cluster.checker.restores.addRunningSends(1);
      timeline.schedule(
          drawPendingNs(call),
          () -> {
            cluster.checker.restores.addRunningSends(-1);
            if (operation.state != EvidenceKind.EVIDENCE_KIND_ABORTED) {
              finishOperation(call, operation);
            }
          });
    } else {
      finishOperation(call, operation);
    }
    return operation.errorCached ? EvidenceKind.EVIDENCE_KIND_UNKNOWN : operation.state;
  }

  /** Work outlasts doubt_timeout only if no outage can, which would end in outcome_unknown. */
  private long drawPendingNs(ProviderCall call) {
    if (hidesPendingWork(call)) {
      return contract.getKeyRetentionMs() * 3 / 4 * Timeline.NS_PER_MS;
    }
    long doubtTimeoutMs = call.provider().getDoubtTimeoutMs();
    if (contract.hasLookupLagMs()
        && !cluster.scenario.resolvable()
        && cluster.scenario.faultDurationMs() < doubtTimeoutMs
        && cluster.drawFault(0.2)) {
      cluster.checker.obligations.recordLongPending(call);
      return timeline.drawNs(3 * doubtTimeoutMs);
    }
    return timeline.drawNs(5_000);
  }

  private void finishOperation(ProviderCall call, Operation operation) {
    operation.finishedAtMs = timeline.getWallMs();
    boolean mayDecline =
        operation.state != EvidenceKind.EVIDENCE_KIND_APPLIED || contract.getRepeatable();
    if (mayDecline && timeline.drawChance(0.05)) {
      operation.state = EvidenceKind.EVIDENCE_KIND_DECLINED;
      cluster.checker.obligations.recordRejection(call);
    } else {
      operation.state = EvidenceKind.EVIDENCE_KIND_APPLIED;
      cluster.checker.obligations.checkEffect(call);
    }
  }

  /** A listing has the newest entries on its first page, so the cursor carries that page's view. */
  private EvidenceKind handleLookup(
      ProviderCall call, Operation operation, Evidence.Builder reply) {
    long nowMs = timeline.getWallMs();
    EvidenceKind state =
        nowMs >= operation.visibleAtMs ? operation.state : EvidenceKind.EVIDENCE_KIND_ABSENT;
    if (isForgotten(call, operation)) {
      state =
          operation.barred ? EvidenceKind.EVIDENCE_KIND_ABORTED : EvidenceKind.EVIDENCE_KIND_ABSENT;
    }
    if (!call.pageCursor().isEmpty()) {
      state = EvidenceKind.valueOf(call.pageCursor());
    }
    reply.setProviderTimeMs(nowMs);
    if (timeline.drawChance(0.2)) {
      reply.setHandle(state.name());
      return EvidenceKind.EVIDENCE_KIND_MORE_PAGES;
    }
    if (handles.contains(call.handle())) {
      reply.setHandle(call.handle());
    }
    return state;
  }

  /**
   * Whether the retention of docs/guarantees.md has ended for the effect of {@code operation}. If
   * the clocks have made larger steps than that assumes, it is longer by the difference.
   */
  private boolean isForgotten(ProviderCall call, Operation operation) {
    boolean dependsOnKey =
        contract.hasKeyRetentionMs()
            && !(call.kind() == CallKind.CALL_KIND_LOOKUP && contract.hasRequestLifetimeMs());
    long retentionMs = dependsOnKey ? contract.getKeyRetentionMs() : getLookupRetentionMs(call);
    long assumedStepMs = retentionMs / (dependsOnKey ? 4 : 8);
    retentionMs += Math.max(0, cluster.checker.time.getMaxStepMs() - assumedStepMs);
    return operation.state == EvidenceKind.EVIDENCE_KIND_APPLIED
        && timeline.getWallMs() >= operation.finishedAtMs + retentionMs;
  }

  /** Whether a keyless doubt may be aborted, which would end a slow request or a running job. */
  private boolean mayHaveLapsed(ProviderCall call) {
    Long sendNs = lastSendTimesNs.get(call.obligation().getIdempotencyKey());
    if (sendNs == null) {
      return true;
    }
    long ageMs = (timeline.getNowNs() - sendNs) / Timeline.NS_PER_MS;
    // A paused sender's request can arrive after its deadline, and is then refused.
    boolean isPastDeadline =
        contract.getEnforcesDeadline()
            && timeline.getWallMs()
                > lastDeadlinesMs.getOrDefault(
                    call.obligation().getIdempotencyKey(), Long.MAX_VALUE);
    return ((ageMs >= contract.getRequestLifetimeMs() || isPastDeadline)
            && !cluster.checker.obligations.abortsKnownJob(call))
        || mayRetentionEnd(call, ageMs);
  }

  /**
   * Whether a send of this age can seem to be in the last eighth of the retention, less its margin
   * of another eighth, by the steps that a majority of the clocks has made or by their
   * disagreement.
   */
  private boolean mayRetentionEnd(ProviderCall call, long ageMs) {
    long uncertaintyMs =
        cluster.nodes.stream()
            .map(SimulatedNode::getProcess)
            .filter(NodeProcess::isAlive)
            .mapToLong(process -> process.clock.getTimeRange().getUncertaintyMs())
            .max()
            .orElse(0);
    return ageMs + uncertaintyMs + cluster.checker.time.getMaxStepMs()
        >= getLookupRetentionMs(call) * 3 / 4;
  }

  /** Whether only the clocks' error can make a keyless send seem older than the retention. */
  private boolean isRetentionEndedByClocks(ProviderCall call) {
    Long sendNs = lastSendTimesNs.get(call.obligation().getIdempotencyKey());
    if (sendNs == null || contract.hasKeyRetentionMs()) {
      return false;
    }
    long ageMs = (timeline.getNowNs() - sendNs) / Timeline.NS_PER_MS;
    return ageMs < getLookupRetentionMs(call) * 3 / 4 && mayRetentionEnd(call, ageMs);
  }

  /** Rule R4: no lookup can prove absence, and the key window has closed or the send has lapsed. */
  private boolean isAbortNeededForProof(ProviderCall call, Operation operation) {
    // After a 2xx that proves nothing, no lookup proves absence.
    if (contract.hasLookupLagMs()
        && contract.hasRequestLifetimeMs()
        && !operation.answeredByProxy) {
      return false;
    }
    if (!contract.hasKeyRetentionMs()) {
      return mayHaveLapsed(call);
    }
    // Only the last chance of a proof, after a failed lookup, justifies ending pending work.
    return (operation.state != EvidenceKind.EVIDENCE_KIND_PENDING
            || failedLookupTimesNs.containsKey(call.obligation().getIdempotencyKey()))
        && cluster.checker.obligations.getMaxAttemptAgeMs(call) >= contract.getKeyRetentionMs() / 2;
  }

  private long getLookupRetentionMs(ProviderCall call) {
    return contract.hasLookupRetentionMs()
        ? contract.getLookupRetentionMs()
        : call.provider().getDoubtTimeoutMs();
  }

  private EvidenceKind handleAbort(ProviderCall call, Operation operation) {
    if (isAbortNeededForProof(call, operation)) {
      cluster.checker.obligations.recordUnrequestedAbort(call);
    }
    if (isRetentionEndedByClocks(call) && operation.state != EvidenceKind.EVIDENCE_KIND_APPLIED) {
      cluster.checker.obligations.recordUntraceableAbort(call);
    }
    if (isForgotten(call, operation)) {
      operation.barred = true;
      return EvidenceKind.EVIDENCE_KIND_ABORTED;
    }
    if (operation.state != EvidenceKind.EVIDENCE_KIND_APPLIED) {
      operation.state = EvidenceKind.EVIDENCE_KIND_ABORTED;
      operation.errorCached = false;
    }
    return operation.state;
  }
}
