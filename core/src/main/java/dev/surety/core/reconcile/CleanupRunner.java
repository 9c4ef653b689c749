package dev.surety.core.reconcile;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.leader.ArchiveBarrier;
import dev.surety.core.leader.IndexScanner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.port.Permit;
import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitSource;
import dev.surety.core.port.ProviderCall;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.trace.ObligationSpans;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.FinishCleanup;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.PendingCleanup;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RefusalScope;
import dev.surety.protocol.ResourceBudget;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Repeats each settled obligation's cleanup call until the provider acknowledges it. Without such a
 * call in the contract, it aborts the unused prepared object instead.
 */
public final class CleanupRunner {
  private static final int MAX_TRACKED_COUNT = 1_024;
  private static final long FIRST_RETRY_MS = 1_000;
  private static final long MAX_MEMORY_RETRY_MS = 10_000;

  /** After this time, it is enough that the current settings find no object. */
  private static final long MAX_PINNED_RETRY_MS = 86_400_000;

  /** After this many failures, a cleanup yields to others until a rescan finds it again. */
  private static final int MAX_FAILURE_COUNT = 5;

  private final LeaderContext context;
  private final IndexScanner<PendingCleanup> scanner;
  private final Set<ObligationId> trackedIds = new HashSet<>();
  private final Map<ObligationId, PermitSource.Ticket> tickets = new LinkedHashMap<>();

  /** The providers of the cleanups whose last call failed, for up to MAX_TRACKED_COUNT of them. */
  private final Map<ObligationId, String> failures = new HashMap<>();

  private boolean closed;

  public CleanupRunner(LeaderContext context) {
    this.context = context;
    scanner =
        new IndexScanner<>(
            context, Table.CLEANUPS, PendingCleanup.parser(), 0, this::rescanCleanup);
  }

  public void markCleanup(String stream, long offset, long dueAtMs) {
    markCleanup(stream, offset, dueAtMs, /* failureCount= */ 0);
  }

  private void markCleanup(String stream, long offset, long dueAtMs, int failureCount) {
    var id = new ObligationId(stream, offset);
    if (context.isBeyondHorizon(dueAtMs) || trackedIds.contains(id)) {
      return;
    }
    if (trackedIds.size() == MAX_TRACKED_COUNT) {
      scanner.requestEarlyPass();
      return;
    }
    trackedIds.add(id);
    context.scheduleAfter(
        Math.max(0, dueAtMs - context.getWallMs()), () -> requestPermit(id, failureCount));
  }

  public int countFailures(String provider) {
    return Collections.frequency(failures.values(), provider);
  }

  /** Starts no further call. The next leader repeats those in flight. */
  public void close() {
    closed = true;
    tickets.values().forEach(PermitSource.Ticket::cancel);
  }

  private void rescanCleanup(BufferedStore.Entry<PendingCleanup> entry) {
    OpenObligation obligation = entry.value().getObligation();
    // If each term allows one call, it must not always be the one with the pinned settings.
    boolean startsWithCurrent =
        context.areSettingsOutdated(
                obligation,
                context.state().getProvider(obligation),
                EffectRules.getPinnedFingerprint(obligation))
            && context.ports().random().nextBoolean();
    markCleanup(
        StreamKeys.parseStream(entry.key()),
        StreamKeys.parseOffset(entry.key()),
        entry.value().getDueAtMs(),
        startsWithCurrent ? 1 : 0);
  }

  private void requestPermit(ObligationId id, int failureCount) {
    var keys = new StreamKeys(id.stream());
    PendingCleanup cleanup = context.state().findCleanup(keys, id.offset());
    if (cleanup == null || context.state().getErasures().isErased(id.stream())) {
      failures.remove(id);
      trackedIds.remove(id);
      return;
    }
    ArchiveBarrier barrier = context.barrier();
    if (!barrier.allowsCalls()) {
      trackedIds.remove(id);
      return;
    }
    if (!barrier.isArchived(cleanup.getBarrierIndex())) {
      // A restore that lacks the outcome would find no trace of the effect.
      barrier.awaitUpload(
          cleanup.getBarrierIndex(),
          isArchived -> {
            if (isArchived) {
              requestPermit(id, failureCount);
            }
          });
      return;
    }
    OpenObligation obligation = cleanup.getObligation();
    var request =
        new PermitRequest(
            obligation.getProvider(),
            obligation.getAccount(),
            id.stream(),
            obligation.getTarget(),
            PermitRequest.Purpose.POLL,
            Long.MAX_VALUE,
            0,
            context.state().getHead(keys).getOpenObligationCount() + 1,
            /* attemptCount= */ 0);
    Permit available = context.ports().permits().tryAcquire(request);
    if (available != null) {
      handleGrant(id, cleanup, failureCount, available);
      return;
    }
    tickets.put(
        id,
        context
            .ports()
            .permits()
            .enqueue(request, permit -> handleGrant(id, cleanup, failureCount, permit)));
  }

  private void handleGrant(
      ObligationId id, PendingCleanup cleanup, int failureCount, Permit permit) {
    if (closed) {
      permit.cancel();
      return;
    }
    tickets.remove(id);
    if (context.state().getErasures().isErased(id.stream())
        || context.state().log.isTrimmed(new StreamKeys(id.stream()), id.offset())) {
      permit.cancel();
      failures.remove(id);
      trackedIds.remove(id);
      return;
    }
    OpenObligation obligation = cleanup.getObligation();
    // The pinned credentials may never work again, so every second call uses the current settings.
    boolean usesPinned = failureCount % 2 == 0;
    ProviderCall call;
    try {
      ProviderDefinition provider =
          usesPinned
              ? context.state().getProvider(obligation)
              : context.state().getCurrentProvider(obligation.getProvider());
      long fingerprint = usesPinned ? EffectRules.getPinnedFingerprint(obligation) : 0;
      call = createCall(id, obligation, provider, fingerprint, permit);
    } catch (RuntimeException e) {
      permit.cancel(); // The provider's budget outlives a replica with an unreadable record.
      throw e;
    }
    ResourceBudget budget = context.settings().memory().calls;
    long costBytes = CallAdmission.computeCostBytes(call.obligation().getRequest());
    var reservation = new BudgetReservation("cleanup");
    if (!reservation.tryReserve(budget, costBytes, /* headroom= */ budget.getLimit() / 2)) {
      permit.cancel();
      context.scheduleAfter(
          context.ports().random().nextLong(MAX_MEMORY_RETRY_MS),
          () -> requestPermit(id, failureCount));
      return;
    }
    ObligationSpans.startCall(
        context.ports(),
        call,
        reply -> {
          reservation.close();
          boolean outdated =
              context.areSettingsOutdated(
                  obligation, call.provider(), call.credentialFingerprint());
          Evidence.Builder evidence =
              reply.toBuilder().setCallKind(call.kind()).setOutdatedSettings(outdated);
          if (call.kind() == CallKind.CALL_KIND_ABORT
              && reply.getKind() == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED) {
            evidence.setScope(RefusalScope.REFUSAL_SCOPE_CALL); // It must delay no effect.
          }
          permit.complete(evidence.build());
          if (!closed) {
            handleReply(
                id,
                obligation.getProvider(),
                failureCount,
                isAcknowledged(call, reply, usesPinned, cleanup.getDueAtMs()));
          }
        });
  }

  private boolean isAcknowledged(
      ProviderCall call, Evidence reply, boolean usedPinned, long dueAtMs) {
    boolean acceptsMissing = !usedPinned && context.getWallMs() - dueAtMs >= MAX_PINNED_RETRY_MS;
    if (call.kind() == CallKind.CALL_KIND_CLEANUP) {
      // Only a result shows that the current settings reach the same account.
      return reply.getKind() == EvidenceKind.EVIDENCE_KIND_APPLIED
          && (usedPinned || acceptsMissing || !reply.getResultJson().isEmpty());
    }
    return switch (reply.getKind()) {
      case EVIDENCE_KIND_ABORTED,
          EVIDENCE_KIND_APPLIED,
          EVIDENCE_KIND_DECLINED,
          EVIDENCE_KIND_UNTRACEABLE ->
          true;
      case EVIDENCE_KIND_MISCONFIGURED, EVIDENCE_KIND_REFUSED, EVIDENCE_KIND_INVALID ->
          acceptsMissing;
      default -> false;
    };
  }

  private ProviderCall createCall(
      ObligationId id,
      OpenObligation obligation,
      ProviderDefinition provider,
      long fingerprint,
      Permit permit) {
    return new ProviderCall(
        context.state().getProvider(obligation).getContract().getCleanup()
            ? CallKind.CALL_KIND_CLEANUP
            : CallKind.CALL_KIND_ABORT,
        provider,
        fingerprint,
        id,
        context
            .state()
            .log
            .getRecord(new StreamKeys(id.stream()), id.offset())
            .getObligationRecorded(),
        obligation.getRecordedAtMs(),
        obligation.getHandle(),
        "",
        OptionalLong.empty(),
        Optional.empty(),
        /* checksPayloadFields= */ false,
        /* checksNestedFields= */ false,
        obligation.getSecretDigestsList(),
        /* hasUnknownToken= */ false,
        Long.MAX_VALUE,
        permit::tryStart);
  }

  private void handleReply(
      ObligationId id, String provider, int failureCount, boolean acknowledged) {
    if (acknowledged) {
      failures.remove(id);
      FinishCleanup.Builder finish = FinishCleanup.newBuilder().setOffset(id.offset());
      context
          .batcher()
          .submit(
              Command.newBuilder().setStream(id.stream()).setFinishCleanup(finish),
              result -> trackedIds.remove(id));
      return;
    }
    if (failures.size() < MAX_TRACKED_COUNT) {
      failures.put(id, provider);
    }
    context.scheduleAfter(
        FIRST_RETRY_MS << (2 * failureCount),
        failureCount + 1 < MAX_FAILURE_COUNT
            ? () -> requestPermit(id, failureCount + 1)
            : () -> trackedIds.remove(id));
  }
}
