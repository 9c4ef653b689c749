package dev.surety.core.effect;

import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * When a pinned obligation may use a provider's current settings. Another account knows none of its
 * keys, so a resend there would repeat the effect, and a lookup would miss it.
 */
public final class ProviderSettings {
  private static final Set<EvidenceKind> FAILURE_KINDS =
      EnumSet.of(
          EvidenceKind.EVIDENCE_KIND_UNKNOWN,
          EvidenceKind.EVIDENCE_KIND_NOT_SENT,
          EvidenceKind.EVIDENCE_KIND_NOT_APPLIED,
          EvidenceKind.EVIDENCE_KIND_THROTTLED,
          EvidenceKind.EVIDENCE_KIND_MISCONFIGURED,
          EvidenceKind.EVIDENCE_KIND_REFUSED);

  private ProviderSettings() {}

  @SuppressWarnings("ReferenceEquality") // Nearly every call uses the current definition itself.
  public static boolean haveSameSettings(
      ProviderDefinition first, ProviderDefinition second, String account) {
    return first == second
        || (first.getConnector().equals(second.getConnector())
            && haveSameValues(first, second, account));
  }

  private static boolean haveSameValues(
      ProviderDefinition first, ProviderDefinition second, String account) {
    Map<String, String> firstValues = getSettings(first, account);
    Map<String, String> secondValues = getSettings(second, account);
    if (ReplyDeclarations.findSuccess(first, account) != null
        || ReplyDeclarations.findSuccess(second, account) != null) {
      for (String key : List.of(ReplyDeclarations.SUCCESS, ReplyDeclarations.APPLIED_STATES)) {
        firstValues.remove(key);
        secondValues.remove(key);
      }
    }
    if (Resolvers.hasResolver(first) && Resolvers.hasResolver(second)) {
      Resolvers.CONNECTION_KEYS.forEach(firstValues::remove);
      Resolvers.CONNECTION_KEYS.forEach(secondValues::remove);
    }
    return firstValues.equals(secondValues);
  }

  public static boolean areSecretsReplaced(long pinnedFingerprint, long currentFingerprint) {
    return pinnedFingerprint != 0
        && pinnedFingerprint != currentFingerprint
        && currentFingerprint != ProviderGateway.UNREADABLE_CREDENTIALS;
  }

  /** Whether the resolver has stated that the obligation's account is another one by now. */
  public static boolean hasAccountIdChanged(
      OpenObligation obligation,
      ProviderDefinition pinned,
      ProviderDefinition current,
      long currentFingerprint) {
    long pinnedFingerprint = EffectRules.getPinnedFingerprint(obligation);
    return Resolvers.usesResolver(pinned, obligation.getAccount())
        && Resolvers.usesResolver(current, obligation.getAccount())
        && areSecretsReplaced(pinnedFingerprint, currentFingerprint)
        && !Resolvers.haveSameAccountId(pinnedFingerprint, currentFingerprint);
  }

  /**
   * Identifies the settings and secrets that a repin would replace, so that one confirmation covers
   * only obligations with the same ones. It is short, because it depends on the secrets.
   */
  public static String computePinnedSettingsId(
      OpenObligation obligation,
      ProviderDefinition pinned,
      ProviderDefinition current,
      long currentFingerprint) {
    Map<String, String> replaced = new TreeMap<>(getSettings(pinned, obligation.getAccount()));
    Map<String, String> currentValues = getSettings(current, obligation.getAccount());
    currentValues.keySet().forEach(key -> replaced.putIfAbsent(key, ""));
    replaced.entrySet().removeAll(currentValues.entrySet());
    long fingerprint = EffectRules.getPinnedFingerprint(obligation);
    String text = replaced + " " + (fingerprint == currentFingerprint ? 0 : fingerprint);
    return HexFormat.of().toHexDigits(text.hashCode());
  }

  public static boolean hasLatestCallFailed(OpenObligation obligation) {
    AttemptHistory history = obligation.getHistory();
    return history.getEvidenceCount() > 0 && isFailure(history.getEvidenceList().getLast());
  }

  public static boolean isFailure(Evidence evidence) {
    return FAILURE_KINDS.contains(evidence.getKind());
  }

  /** Another URL may serve an old copy of the same data, so only an operator can vouch for it. */
  public static boolean canVerifyByLookup(
      ProviderDefinition pinned, ProviderDefinition current, String account) {
    return pinned.getContract().hasLookupLagMs() && haveSameEndpoint(pinned, current, account);
  }

  private static boolean haveSameEndpoint(
      ProviderDefinition pinned, ProviderDefinition current, String account) {
    return pinned.getConnector().equals(current.getConnector())
        && Objects.equals(
            getSettings(pinned, account).get("url"), getSettings(current, account).get("url"));
  }

  /** Whether a lookup found the obligation's key or handle, which only the pinned account has. */
  public static boolean provesSameAccount(OpenObligation obligation, Evidence reply) {
    if (reply.getReportsState()) {
      return false;
    }
    return switch (reply.getKind()) {
      case EVIDENCE_KIND_APPLIED,
          EVIDENCE_KIND_PENDING,
          EVIDENCE_KIND_DECLINED,
          EVIDENCE_KIND_DECLINED_PENDING_ABORT,
          EVIDENCE_KIND_ABORTED ->
          true;
      case EVIDENCE_KIND_ABSENT ->
          !reply.getHandle().isEmpty() && reply.getHandle().equals(obligation.getHandle());
      default -> false;
    };
  }

  /** Keeps the version, contract and timeouts under which the open attempts were made. */
  public static ProviderDefinition replaceSettings(
      ProviderDefinition pinned, ProviderDefinition source) {
    return Accounts.setTable(pinned.toBuilder(), source.getAccountTable())
        .clearSettings()
        .putAllSettings(source.getSettingsMap())
        .putAllAccounts(source.getAccountsMap())
        .build();
  }

  /**
   * Returns {@code pinned} with those parts of {@code current} that select no other account and
   * break no promise under which the open attempts were made.
   */
  public static ProviderDefinition applyCorrections(
      ProviderDefinition pinned, ProviderDefinition current, OpenObligation obligation) {
    // An open attempt lapses by the longest timeout that its call can have had.
    long callTimeoutMs = Math.max(pinned.getCallTimeoutMs(), obligation.getMaxCallTimeoutMs());
    ProviderDefinition.Builder result =
        ReplyDeclarations.addMissingDeclarations(pinned, current).toBuilder()
            .setCallTimeoutMs(Math.max(callTimeoutMs, current.getCallTimeoutMs()));
    String account = obligation.getAccount();
    if (haveSameSettings(pinned, current, account)) {
      result
          .setPinnedDoubtTimeoutMs(pinned.getDoubtTimeoutMs())
          .setDoubtTimeoutMs(current.getDoubtTimeoutMs())
          .setPollIntervalMs(current.getPollIntervalMs())
          .setStaleness(current.getStaleness());
      AccountDefinition listed = Accounts.findAccount(current, account);
      if (!pinned.containsAccounts(account) && listed != null) {
        result.putAccounts(account, listed);
      }
      ReplyDeclarations.correctDeclarations(result, current, account);
    }
    if (haveSameEndpoint(pinned, current, account)) {
      Resolvers.copyConnection(current, result);
    }
    return result.build();
  }

  /** Returns the settings of {@code provider} with those of {@code account}, in a new map. */
  public static Map<String, String> getSettings(ProviderDefinition provider, String account) {
    Map<String, String> settings = new HashMap<>(provider.getSettingsMap());
    settings.putAll(Accounts.getAccount(provider, account).getSettingsMap());
    return settings;
  }
}
