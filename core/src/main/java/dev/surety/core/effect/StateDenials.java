package dev.surety.core.effect;

import dev.surety.protocol.Attempt;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.List;

/**
 * A lookup that names no key can show the declined or aborted state of other work. It counts only
 * after every open attempt has lapsed, also under a contract without request_lifetime.
 */
public final class StateDenials {
  private StateDenials() {}

  public static boolean isStateDenial(Evidence evidence) {
    return evidence.getReportsState()
        && evidence.getCallKind() == CallKind.CALL_KIND_LOOKUP
        && (evidence.getKind() == EvidenceKind.EVIDENCE_KIND_DECLINED
            || evidence.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED);
  }

  /**
   * Returns {@code pinned}, with a request_lifetime if a listed denial awaits the lapse. A request
   * that the provider has accepted needs only lookup_lag.
   */
  public static ProviderDefinition addRequestLifetime(
      OpenObligation obligation, ProviderDefinition pinned, Contract current) {
    List<Evidence> replies = obligation.getHistory().getEvidenceList();
    if (pinned.getContract().hasRequestLifetimeMs()
        || replies.stream().noneMatch(StateDenials::isStateDenial)) {
      return pinned;
    }
    return Contracts.addRequestLifetime(
        pinned,
        hasArrived(obligation) ? Contract.newBuilder().setRequestLifetimeMs(0).build() : current);
  }

  /** Whether a request may still arrive after {@code pending} has confirmed the acceptance. */
  static boolean isAcceptedByState(OpenObligation obligation, Evidence pending) {
    return pending.getReportsState()
        && !hasArrived(obligation)
        && (!ReplyRules.answersRequest(pending)
            || obligation.getHistory().getAttemptsList().stream().filter(Attempt::getOpen).count()
                > 1);
  }

  private static boolean hasArrived(OpenObligation obligation) {
    return EffectRules.isAcceptanceConfirmed(obligation) && !obligation.getAcceptedByState();
  }
}
