package dev.surety.testkit;

import dev.surety.connectors.ContractMessages;
import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.sdk.Json;
import dev.surety.sdk.connector.Contract;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** An in-memory provider. It applies each obligation at once, unless a test scripts otherwise. */
public final class FakeProvider {
  /** The virtual time that a call without a response takes. */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** An obligation that is in doubt for this long has an unknown outcome. */
  public static final Duration DOUBT_TIMEOUT = Duration.ofHours(24);

  private static final Evidence TIMEOUT = createEvidence(EvidenceKind.EVIDENCE_KIND_UNKNOWN);
  private static final Evidence ABSENT = createEvidence(EvidenceKind.EVIDENCE_KIND_ABSENT);
  private static final Evidence PENDING = createEvidence(EvidenceKind.EVIDENCE_KIND_PENDING);
  private static final Evidence ABORTED = createEvidence(EvidenceKind.EVIDENCE_KIND_ABORTED);
  private static final Evidence PREPARED = createEvidence(EvidenceKind.EVIDENCE_KIND_PREPARED);

  private final ProviderDefinition definition;
  private final VirtualTime time;
  private final Runnable onResumed;
  private final Queue<Reply> scriptedReplies = new ArrayDeque<>();
  private final Map<String, Reply> repliesByKey = new HashMap<>();
  private final Map<String, Evidence> statesByKey = new HashMap<>();
  private final List<Effect> effects = new ArrayList<>();
  private boolean paused;
  private int callCount;

  FakeProvider(String name, Contract contract, VirtualTime time, Runnable onResumed) {
    this.time = time;
    this.onResumed = onResumed;
    definition =
        ProviderDefinition.newBuilder()
            .setName(name)
            .setVersion(1)
            .setContract(ContractMessages.toMessage(contract))
            .setCallTimeoutMs(CALL_TIMEOUT.toMillis())
            .setDoubtTimeoutMs(DOUBT_TIMEOUT.toMillis())
            .setMaxSenderPauseMs(Duration.ofMinutes(10).toMillis())
            .setPollIntervalMs(250)
            .build();
  }

  /** Scripts the next obligations that reach this provider: one reply for each, in order. */
  public void enqueueReplies(Reply... replies) {
    for (Reply reply : replies) {
      if (reply.delay.isPositive() && !definition.getContract().hasLookupLagMs()) {
        throw new IllegalArgumentException("afterPending: requires a contract with lookupLag");
      }
      if (reply.delay.isPositive()
          && reply.evidence.getKind() == EvidenceKind.EVIDENCE_KIND_INVALID) {
        throw new IllegalArgumentException(
            "afterPending: a provider cannot reject an accepted request as invalid; use declined");
      }
      scriptedReplies.add(reply);
    }
  }

  /** Holds back every call, as a backlog or an outage would. Obligations wait, and can expire. */
  public void pause() {
    paused = true;
  }

  /** Ends a pause, and runs the calls that were waiting. */
  public void resume() {
    paused = false;
    onResumed.run();
  }

  /** Returns the effects that have happened, in order. */
  public List<Effect> getEffects() {
    return List.copyOf(effects);
  }

  /** Returns the number of requests of any kind: sends, resends, lookups and aborts. */
  public int getCallCount() {
    return callCount;
  }

  ProviderDefinition getDefinition() {
    return definition;
  }

  boolean isPaused() {
    return paused;
  }

  void startCall(ProviderCall call, Consumer<Evidence> onEvidence) {
    callCount++;
    Evidence evidence = answerCall(call).toBuilder().setProviderTimeMs(time.getWallMs()).build();
    boolean timedOut = evidence.getKind() == EvidenceKind.EVIDENCE_KIND_UNKNOWN;
    time.schedule(timedOut ? CALL_TIMEOUT : Duration.ZERO, () -> onEvidence.accept(evidence));
  }

  private Evidence answerCall(ProviderCall call) {
    String key = call.obligation().getIdempotencyKey();
    Reply reply = repliesByKey.get(key);
    if (call.kind() == CallKind.CALL_KIND_PREPARE) {
      return PREPARED.toBuilder().setHandle(key).build();
    }
    if (reply != null && reply.transport == Reply.Transport.NEVER_ANSWERED) {
      return TIMEOUT;
    }
    if (call.kind() == CallKind.CALL_KIND_CLEANUP) {
      return createEvidence(EvidenceKind.EVIDENCE_KIND_APPLIED);
    }
    if (call.kind() == CallKind.CALL_KIND_LOOKUP) {
      return statesByKey.getOrDefault(key, ABSENT);
    }
    if (call.kind() == CallKind.CALL_KIND_ABORT) {
      return statesByKey.compute(
          key, (ignored, state) -> state == null || state.equals(PENDING) ? ABORTED : state);
    }
    if (reply != null) {
      return receiveRequest(call, reply);
    }
    Reply first = scriptedReplies.isEmpty() ? Reply.applied() : scriptedReplies.remove();
    repliesByKey.put(key, first);
    if (first.transport == Reply.Transport.REQUEST_LOST) {
      return TIMEOUT;
    }
    Evidence evidence = receiveRequest(call, first);
    return first.transport == Reply.Transport.ANSWERED ? evidence : TIMEOUT;
  }

  /** Without key_retention, a repeated request has a second effect, as it would in reality. */
  private Evidence receiveRequest(ProviderCall call, Reply reply) {
    String key = call.obligation().getIdempotencyKey();
    Evidence state = statesByKey.get(key);
    if (state != null && (definition.getContract().hasKeyRetentionMs() || state.equals(ABORTED))) {
      return state;
    }
    if (!reply.delay.isPositive()) {
      decideRequest(call, reply);
      return reply.evidence;
    }
    statesByKey.put(key, PENDING);
    time.schedule(
        reply.delay,
        () -> {
          if (PENDING.equals(statesByKey.get(key))) {
            decideRequest(call, reply);
          }
        });
    return PENDING;
  }

  private void decideRequest(ProviderCall call, Reply reply) {
    String key = call.obligation().getIdempotencyKey();
    ObligationRequest request = call.obligation().getRequest();
    if (reply.evidence.getKind() == EvidenceKind.EVIDENCE_KIND_INVALID) {
      statesByKey.remove(key); // A rejected request leaves nothing behind.
      return;
    }
    statesByKey.put(key, reply.evidence);
    if (reply.evidence.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED) {
      effects.add(
          new Effect(
              call.id().stream(),
              request.getTarget(),
              request.getAccount(),
              Json.decodeTree("payload", request.getPayloadJson().toByteArray()),
              key,
              Instant.ofEpochMilli(time.getWallMs()),
              request.getOperation()));
    }
  }

  private static Evidence createEvidence(EvidenceKind kind) {
    return Evidence.newBuilder().setKind(kind).build();
  }
}
