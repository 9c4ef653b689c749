package dev.surety.core.metadata;

import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ProviderDefinition;

/** Combines limits. The rate and the concurrency of a limit are independent settings. */
public final class LimitRules {
  private LimitRules() {}

  /** Returns {@code limit} with the halves that it inherits taken from {@code parent}. */
  public static CallLimit resolveLimit(CallLimit limit, CallLimit parent) {
    return combineLimits(
        limit.getInheritsRate() ? parent : limit, limit.getInheritsConcurrency() ? parent : limit);
  }

  /** Returns the limit that applies to the account {@code name}, listed or not. */
  public static CallLimit resolveAccountLimit(ProviderDefinition provider, String name) {
    AccountDefinition account = Accounts.getAccount(provider, name);
    return account.hasLimit()
        ? resolveLimit(account.getLimit(), provider.getAccountLimit())
        : provider.getAccountLimit();
  }

  /** Returns {@code account} as a release without inherited halves would have stored it. */
  private static AccountDefinition clearInheritance(AccountDefinition account) {
    CallLimit limit = account.getLimit();
    return account.hasLimit()
        ? account.toBuilder().setLimit(combineLimits(limit, limit)).build()
        : account;
  }

  /** Keeps each half of {@code current} that is the same in {@code base} and {@code declared}. */
  static CallLimit mergeLimit(CallLimit base, CallLimit declared, CallLimit current) {
    return combineLimits(
        declared.getRate().equals(base.getRate()) ? current : declared,
        declared.getConcurrency() == base.getConcurrency() ? current : declared);
  }

  /** Whether two definitions of an account set the same, whatever they have inherited. */
  static boolean declareSameValues(AccountDefinition first, AccountDefinition second) {
    CallLimit none = CallLimit.getDefaultInstance();
    return first.getSettingsMap().equals(second.getSettingsMap())
        && (clearInheritance(first).equals(clearInheritance(second))
            || resolveLimit(first.getLimit(), none).equals(resolveLimit(second.getLimit(), none)));
  }

  private static CallLimit combineLimits(CallLimit rateSource, CallLimit concurrencySource) {
    CallLimit.Builder limit =
        CallLimit.newBuilder().setConcurrency(concurrencySource.getConcurrency());
    if (rateSource.hasRate()) {
      limit.setRate(rateSource.getRate());
    }
    return limit.build();
  }
}
