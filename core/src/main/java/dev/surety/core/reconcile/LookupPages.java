package dev.surety.core.reconcile;

import dev.surety.core.effect.Attempts;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.LookupProgress;
import dev.surety.protocol.OpenObligation;
import java.util.List;
import java.util.Objects;

/** Follows a lookup through its pages. */
final class LookupPages {
  private LookupPages() {}

  /** Returns the cursor of the page to request. A term's first lookup continues a committed one. */
  static String startPage(
      HeadProgress progress,
      OpenObligation obligation,
      StepPlanner.Decision decision,
      long triedVersion,
      long fingerprint,
      RetentionClock.Reading now) {
    if (progress.lookup == null || progress.lookupSettingsVersion != triedVersion) {
      LookupProgress committed = obligation.getLookup();
      boolean continues =
          obligation.hasLookup()
              && progress.lastLookupStartNs == Long.MIN_VALUE
              && !decision.verifiesSettings()
              && committed.getAttemptCount() == obligation.getHistory().getAttemptCount()
              && committed.getSettingsVersion() == obligation.getSettingsVersion();
      progress.lookup =
          continues
              ? committed
              : LookupProgress.newBuilder()
                  .setAttemptCount(obligation.getHistory().getAttemptCount())
                  .setSettingsVersion(obligation.getSettingsVersion())
                  .addAllLapsedAttemptNumbers(decision.lapsedAttemptNumbers())
                  .build();
      progress.lookupStart = continues ? null : now;
      progress.lookupFingerprint = fingerprint;
    }
    progress.lookupSettingsVersion = triedVersion;
    progress.lastLookupStartNs = now.monotonicNs();
    return progress.lookup.getPageCursor();
  }

  /**
   * Returns the attempts that had lapsed before the lookup, if {@code reply} shows no effect.
   *
   * @param obligation the state before the page was requested
   */
  static List<Integer> finishPage(
      HeadProgress progress, OpenObligation obligation, Contract contract, Evidence reply) {
    LookupProgress.Builder lookup = Objects.requireNonNull(progress.lookup).toBuilder();
    boolean firstPage = lookup.getPageCursor().isEmpty();
    if (firstPage && contract.getEnforcesDeadline()) {
      lookup.clearLapsedAttemptNumbers();
      if (reply.hasProviderTimeMs()) {
        lookup.addAllLapsedAttemptNumbers(
            Attempts.listLapsedByProviderClock(obligation, contract, reply.getProviderTimeMs()));
      }
    }
    progress.lastReplyWasPage = hasNextPage(reply);
    if (progress.lastReplyWasPage) {
      progress.lookup = lookup.setPageCursor(reply.getHandle()).build();
    } else if (reply.getKind() != EvidenceKind.EVIDENCE_KIND_THROTTLED || firstPage) {
      progress.lookup = null;
    }
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT
            || reply.getKind() == EvidenceKind.EVIDENCE_KIND_UNTRACEABLE
            || (reply.getReportsState() && !hasNextPage(reply))
        ? lookup.getLapsedAttemptNumbersList()
        : List.of();
  }

  static boolean hasNextPage(Evidence reply) {
    return reply.getKind() == EvidenceKind.EVIDENCE_KIND_MORE_PAGES && !reply.getHandle().isEmpty();
  }
}
