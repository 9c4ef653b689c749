package dev.surety.core.effect;

import static dev.surety.protocol.Accounts.getAccount;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.Contract;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderDefinitionOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The keys {@code success} and {@code lookup_retention}, which declare what a provider's replies
 * prove. They select no account. No definition stores them below feature version 3.
 */
public final class ReplyDeclarations {
  public static final String SUCCESS = "success";
  public static final String LOOKUP_RETENTION = "lookup_retention";

  /** The setting of release 0.3.0 that {@link #SUCCESS} replaces. */
  public static final String APPLIED_STATES = "applied_states";

  public static final String SUCCESS_REMEDY =
      "Declare which reply to a send proves the effect: `success: protocol` (only"
          + " \"state\":\"applied\"), `success: {statuses: [200, 202]}` or"
          + " `success: {pointer: /ok, values: [true]}`";
  public static final String LOOKUP_RETENTION_REMEDY =
      "Declare for how long a lookup or an abort reports an effect, such as"
          + " `lookup_retention: 30d` in the contract";

  public static final String REST_CONNECTOR = "rest";

  private static final String HTTP_CONNECTOR = "http";

  private ReplyDeclarations() {}

  /** Another connector may have a setting of that name with a meaning of its own. */
  public static boolean usesSuccess(ProviderDefinitionOrBuilder provider) {
    return provider.getConnector().equals(HTTP_CONNECTOR);
  }

  public static boolean lacksSuccess(ProviderDefinitionOrBuilder provider) {
    return usesSuccess(provider) && !provider.containsSettings(SUCCESS);
  }

  public static boolean lacksLookupRetention(ProviderDefinitionOrBuilder provider) {
    Contract contract = provider.getContract();
    return !contract.hasLookupRetentionMs()
        && (contract.hasLookupLagMs() || (contract.getAbort() && !contract.hasKeyRetentionMs()))
        && (provider.getConnector().equals(HTTP_CONNECTOR)
            || provider.getConnector().equals(REST_CONNECTOR));
  }

  public static boolean lacksDeclarations(ProviderDefinition provider) {
    return lacksSuccess(provider) || lacksLookupRetention(provider);
  }

  /** Returns the error and its remedy, or null if calls for {@code account} may be made. */
  public static @Nullable String findMissingDeclaration(
      ProviderDefinition provider, String account) {
    if (lacksSuccess(provider)) {
      return "success: is not set. " + SUCCESS_REMEDY;
    }
    if (lacksOwnSuccess(provider, account)) {
      return "success: is not set for account \"%s\", which has its own applied_states. Replace that key with `surety providers set-account`. %s"
          .formatted(account, SUCCESS_REMEDY);
    }
    return lacksLookupRetention(provider)
        ? "lookup_retention: is not set. " + LOOKUP_RETENTION_REMEDY
        : null;
  }

  /** Such an account's replies differ from its provider's, so it inherits no {@code success}. */
  private static boolean lacksOwnSuccess(ProviderDefinition provider, String account) {
    AccountDefinition definition = getAccount(provider, account);
    return usesSuccess(provider)
        && definition.containsSettings(APPLIED_STATES)
        && !definition.containsSettings(SUCCESS);
  }

  public static boolean hasDeclarations(ProviderDefinition provider) {
    return provider.getContract().hasLookupRetentionMs()
        || (usesSuccess(provider)
            && (provider.containsSettings(SUCCESS)
                || provider.getAccountsMap().values().stream()
                    .anyMatch(account -> account.containsSettings(SUCCESS))));
  }

  /** Returns {@code provider} as release 0.3.0 parses it without these keys. */
  public static ProviderDefinition removeDeclarations(ProviderDefinition provider) {
    ProviderDefinition.Builder result = provider.toBuilder();
    if (provider.hasContract()) {
      result.getContractBuilder().clearLookupRetentionMs();
    }
    if (usesSuccess(provider)) {
      result.removeSettings(SUCCESS);
      provider
          .getAccountsMap()
          .forEach(
              (name, account) ->
                  result.putAccounts(name, account.toBuilder().removeSettings(SUCCESS).build()));
    }
    return result.build();
  }

  /**
   * Returns {@code stored} with each declaration of {@code source} that it lacks, or the same
   * instance if there is none.
   */
  public static ProviderDefinition addMissingDeclarations(
      ProviderDefinition stored, ProviderDefinition source) {
    boolean addsSuccess = lacksSuccess(stored) && source.containsSettings(SUCCESS);
    boolean addsRetention =
        !stored.getContract().hasLookupRetentionMs() && source.getContract().hasLookupRetentionMs();
    if (!(addsSuccess || addsRetention) || !stored.getConnector().equals(source.getConnector())) {
      return stored;
    }
    ProviderDefinition.Builder result = stored.toBuilder();
    if (addsRetention) {
      result.getContractBuilder().setLookupRetentionMs(source.getContract().getLookupRetentionMs());
    }
    if (addsSuccess) {
      result.putSettings(SUCCESS, source.getSettingsOrThrow(SUCCESS));
      Accounts.listAccounts(stored)
          .forEach(
              (name, account) -> {
                String success = getAccount(source, name).getSettingsMap().get(SUCCESS);
                if (success != null && !account.containsSettings(SUCCESS)) {
                  result.putAccounts(
                      name, account.toBuilder().putSettings(SUCCESS, success).build());
                }
              });
    }
    return result.build();
  }

  /**
   * Applies the declarations of {@code current} to {@code pinned}, which has the same settings for
   * {@code account}. A raised lookup_retention says nothing of effects that are already forgotten.
   */
  static void correctDeclarations(
      ProviderDefinition.Builder pinned, ProviderDefinition current, String account) {
    if (current.getContract().hasLookupRetentionMs()
        && current.getContract().getLookupRetentionMs()
            < pinned.getContract().getLookupRetentionMs()) {
      pinned
          .getContractBuilder()
          .setLookupRetentionMs(current.getContract().getLookupRetentionMs());
    }
    String success = findSuccess(current, account);
    if (success == null || lacksOwnSuccess(current, account)) {
      return;
    }
    pinned.putSettings(SUCCESS, success);
    if (pinned.containsAccounts(account)) {
      pinned.putAccounts(
          account,
          pinned.getAccountsOrThrow(account).toBuilder()
              .removeSettings(SUCCESS)
              .removeSettings(APPLIED_STATES)
              .build());
    }
  }

  public static @Nullable String findSuccess(ProviderDefinition provider, String account) {
    if (!usesSuccess(provider)) {
      return null;
    }
    String override = getAccount(provider, account).getSettingsMap().get(SUCCESS);
    return override != null ? override : provider.getSettingsMap().get(SUCCESS);
  }
}
