package dev.surety.core.effect;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;

/**
 * How long a provider remembers an effect, as pure functions. After that time it answers absent or
 * aborted although the request took effect, so those replies prove nothing.
 */
public final class EvidenceRetention {
  private EvidenceRetention() {}

  /** Returns for how long the reply to a call of {@code kind} reports an effect. */
  public static long getRetentionMs(ProviderDefinition provider, CallKind kind) {
    return dependsOnKey(provider.getContract(), kind)
        ? provider.getContract().getKeyRetentionMs()
        : getLookupRetentionMs(provider);
  }

  /**
   * Returns lookup_retention, but at most doubt_timeout, by which the proof is due. A raised
   * doubt_timeout says nothing of effects that the provider has already forgotten.
   */
  static long getLookupRetentionMs(ProviderDefinition provider) {
    long timeoutMs = provider.getDoubtTimeoutMs();
    if (provider.getContract().hasLookupRetentionMs()) {
      return limitToLookupRetention(provider.getContract(), timeoutMs);
    }
    return provider.hasPinnedDoubtTimeoutMs()
        ? Math.min(provider.getPinnedDoubtTimeoutMs(), timeoutMs)
        : timeoutMs;
  }

  /** Returns {@code limitMs}, or lookup_retention if the contract has a shorter one. */
  public static long limitToLookupRetention(Contract contract, long limitMs) {
    return contract.hasLookupRetentionMs()
        ? Math.min(contract.getLookupRetentionMs(), limitMs)
        : limitMs;
  }

  /** Returns the part of the retention that is reserved for steps back of the wall clock. */
  public static long getClockMarginMs(ProviderDefinition provider, CallKind kind) {
    return getRetentionMs(provider, kind) / (dependsOnKey(provider.getContract(), kind) ? 4 : 8);
  }

  /** Returns the committed time before which an obligation that may have an effect had none. */
  public static long getNoEffectBeforeMs(OpenObligation obligation) {
    if (obligation.hasNoEffectBeforeMs()) {
      return obligation.getNoEffectBeforeMs();
    }
    // An unanswered poll resets doubt_started_at_ms.
    return obligation.getAccepted()
        ? obligation.getKeyWindowOpenedAtMs()
        : obligation.getDoubtStartedAtMs();
  }

  /**
   * Returns what {@code reply} still proves if the provider may have forgotten the effect.
   *
   * @param isFinal no later call can prove more, so a barred key ends the doubt as outcome_unknown
   */
  static Evidence discountReply(Evidence reply, boolean isFinal) {
    Evidence.Builder result = reply.toBuilder().clearLapsedAttemptNumbers();
    if (reply.getKind() == EvidenceKind.EVIDENCE_KIND_ABORTED) {
      result
          .setKind(
              isFinal ? EvidenceKind.EVIDENCE_KIND_UNTRACEABLE : EvidenceKind.EVIDENCE_KIND_UNKNOWN)
          .setMessage("The key is barred, but the provider may have forgotten an earlier effect");
    }
    return result.build();
  }

  private static boolean dependsOnKey(Contract contract, CallKind kind) {
    return contract.hasKeyRetentionMs()
        && !(kind == CallKind.CALL_KIND_LOOKUP && Contracts.canProveAbsenceByLookup(contract));
  }
}
