package dev.surety.core.metadata;

import com.google.protobuf.ByteString;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SetProviderAccount;
import dev.surety.protocol.SetProviderLimits;
import dev.surety.protocol.SetProviderPaused;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Changes of providers, by configuration files and by operators. */
final class ProviderRules {
  private static final int MAX_PAUSED_ACCOUNT_COUNT = 1000;

  private ProviderRules() {}

  /** A three-way merge: an operator's change stays unless the file changed the same setting. */
  static void applyFile(ClusterMetadata.Builder state, ApplyConfigurationFile file) {
    if (!file.getNodeId().isEmpty() && !recordDigest(state, file)) {
      return;
    }
    List<ProviderDefinition> declaredBefore = List.copyOf(state.getDeclaredProvidersList());
    List<ProviderDefinition> declared = new ArrayList<>(file.getProvidersList());
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    for (ProviderDefinition provider : file.getProvidersList()) {
      int index = findProvider(configuration.getProvidersList(), provider.getName());
      int baseIndex = findProvider(declaredBefore, provider.getName());
      if (index < 0) {
        configuration.addProviders(provider);
      } else {
        ProviderDefinition base =
            baseIndex < 0 ? ProviderDefinition.getDefaultInstance() : declaredBefore.get(baseIndex);
        configuration.setProviders(
            index, mergeProvider(base, provider, configuration.getProviders(index)));
      }
    }
    for (ProviderDefinition omitted : declaredBefore) {
      if (file.getRetainedProvidersList().contains(omitted.getName())) {
        declared.add(omitted);
      } else if (findProvider(file.getProvidersList(), omitted.getName()) < 0) {
        getProvider(state, omitted.getName()).setRemoved(true);
      }
    }
    state.clearDeclaredProviders().addAllDeclaredProviders(declared);
  }

  static void setPaused(ClusterMetadata.Builder state, SetProviderPaused command) {
    ProviderDefinition.Builder provider = getProvider(state, command.getProvider());
    if (command.getEndsRetryAfter()) {
      provider.setResumeCount(provider.getResumeCount() + 1);
    }
    if (command.getAccount().isEmpty()) {
      provider.setPaused(command.getPaused());
      return;
    }
    InputValidator.validateName("account", command.getAccount());
    Set<String> accounts = new TreeSet<>(provider.getPausedAccountsList());
    if (command.getPaused()) {
      accounts.add(command.getAccount());
    } else {
      accounts.remove(command.getAccount());
    }
    if (accounts.size() > MAX_PAUSED_ACCOUNT_COUNT) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_TOO_LARGE,
          "A provider has at most " + MAX_PAUSED_ACCOUNT_COUNT + " paused accounts");
    }
    provider.clearPausedAccounts().addAllPausedAccounts(accounts);
  }

  static void setLimits(ClusterMetadata.Builder state, SetProviderLimits command) {
    ProviderDefinition.Builder provider = getProvider(state, command.getProvider());
    if (command.hasLimit()) {
      provider.setLimit(command.getLimit());
    }
    if (command.hasAccountLimit()) {
      provider.setAccountLimit(command.getAccountLimit());
    }
    if (command.hasTargetLimit()) {
      provider.setTargetLimit(command.getTargetLimit());
    }
  }

  static void setAccount(ClusterMetadata.Builder state, SetProviderAccount command) {
    InputValidator.validateName("account", command.getAccount());
    ProviderDefinition.Builder provider = getProvider(state, command.getProvider());
    if (!command.hasDefinition()) {
      provider.removeAccounts(command.getAccount());
      return;
    }
    provider.putAccounts(command.getAccount(), command.getDefinition());
    if (state.getConfiguration().getSerializedSize() > Limits.MAX_CONFIGURATION_BYTES) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_TOO_LARGE,
          "configuration: the limit is " + Limits.MAX_CONFIGURATION_BYTES + " bytes");
    }
  }

  /** Returns whether the file has changed. */
  private static boolean recordDigest(ClusterMetadata.Builder state, ApplyConfigurationFile file) {
    ByteString lastDigest = state.getConfigurationFileDigestsMap().get(file.getNodeId());
    // A new node that brings another node's file, however old, has nothing new to say.
    boolean changed =
        lastDigest == null
            ? !state.getConfigurationFileDigestsMap().containsValue(file.getDigest())
            : !lastDigest.equals(file.getDigest());
    state.putConfigurationFileDigests(file.getNodeId(), file.getDigest());
    return changed;
  }

  private static ProviderDefinition mergeProvider(
      ProviderDefinition base, ProviderDefinition declared, ProviderDefinition current) {
    if (declared.equals(base)) {
      return current;
    }
    ProviderDefinition.Builder merged =
        declared.toBuilder()
            .setVersion(current.getVersion())
            .setPaused(current.getPaused())
            .clearPausedAccounts()
            .addAllPausedAccounts(current.getPausedAccountsList());
    if (current.getRemoved()) {
      return merged.build();
    }
    mergeAccounts(
        base.getAccountsMap(), declared.getAccountsMap(), current.getAccountsMap(), merged);
    if (current.hasLimit() && declared.getLimit().equals(base.getLimit())) {
      merged.setLimit(current.getLimit());
    }
    if (current.hasAccountLimit() && declared.getAccountLimit().equals(base.getAccountLimit())) {
      merged.setAccountLimit(current.getAccountLimit());
    }
    if (current.hasTargetLimit() && declared.getTargetLimit().equals(base.getTargetLimit())) {
      merged.setTargetLimit(current.getTargetLimit());
    }
    return merged.build();
  }

  /** Keeps each account that the file did not change as an operator set or removed it. */
  private static void mergeAccounts(
      Map<String, AccountDefinition> base,
      Map<String, AccountDefinition> declared,
      Map<String, AccountDefinition> current,
      ProviderDefinition.Builder merged) {
    declared.forEach(
        (name, account) -> {
          if (Objects.equals(account, base.get(name)) && !current.containsKey(name)) {
            merged.removeAccounts(name);
          }
        });
    current.forEach(
        (name, account) -> {
          if (Objects.equals(declared.get(name), base.get(name))) {
            merged.putAccounts(name, account);
          }
        });
  }

  private static ProviderDefinition.Builder getProvider(
      ClusterMetadata.Builder state, String name) {
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    return configuration.getProvidersBuilder(
        MetadataRules.requireIndex(
            configuration.getProvidersList(), ProviderDefinition::getName, name, "provider"));
  }

  private static int findProvider(List<ProviderDefinition> providers, String name) {
    return MetadataRules.findIndex(providers, ProviderDefinition::getName, name);
  }
}
