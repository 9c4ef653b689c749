package dev.surety.core.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.CallLimit;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FileMerge;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.SetProviderAccount;
import dev.surety.protocol.SetProviderLimits;
import dev.surety.protocol.SetProviderPaused;
import dev.surety.protocol.SortedTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Changes of providers, by configuration files and by operators. */
final class ProviderRules {
  private static final int MAX_PAUSED_ACCOUNT_COUNT = 1000;

  private static final List<FieldDescriptor> LIMIT_FIELDS =
      Stream.of("limit", "account_limit", "target_limit")
          .map(ProviderDefinition.getDescriptor()::findFieldByName)
          .toList();

  private ProviderRules() {}

  /**
   * Applies an operator's configuration, or a node's file from before feature version 3. A limit or
   * account that was set by itself stays, unless the configuration changes the same setting.
   */
  static void applyFile(ClusterMetadata.Builder state, ApplyConfigurationFile file) {
    if (!file.getNodeId().isEmpty() && !file.hasProviderDigests() && !recordDigest(state, file)) {
      return;
    }
    List<ProviderDefinition> changes = FileChanges.listChanges(state, file);
    List<String> removals = new ArrayList<>(FileChanges.listRemovals(state, file));
    removals.removeAll(file.getRetainedProvidersList());
    // Only commands of feature version 2 have this field.
    boolean isSecondVersion = file.hasRemovableProviders();
    if (isSecondVersion && !file.getRemovableProviders().getNamesList().containsAll(removals)) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "A provider that the configuration omits was added meanwhile. Try again");
    }
    List<ProviderDefinition> declaredBefore = List.copyOf(state.getDeclaredProvidersList());
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    for (ProviderDefinition provider : changes) {
      int index = findProvider(configuration.getProvidersList(), provider.getName());
      int baseIndex = findProvider(declaredBefore, provider.getName());
      if (index < 0) {
        configuration.addProviders(provider);
      } else {
        ProviderDefinition base =
            baseIndex < 0 ? ProviderDefinition.getDefaultInstance() : declaredBefore.get(baseIndex);
        configuration.setProviders(
            index,
            mergeProvider(base, provider, configuration.getProviders(index), isSecondVersion));
      }
    }
    removals.forEach(name -> getProvider(state, name).setRemoved(true));
    state.clearDeclaredProviders().addAllDeclaredProviders(changes);
    declaredBefore.stream()
        .filter(provider -> findProvider(changes, provider.getName()) < 0)
        .filter(provider -> !removals.contains(provider.getName()))
        .forEach(state::addDeclaredProviders);
    FileChanges.recordDigests(state, file, changes, removals);
  }

  /** Stores the result of merging a node's file, which the node has computed. */
  static void applyMerge(ClusterMetadata.Builder state, ApplyConfigurationFile file) {
    FileMerge merge = file.getMerge();
    if (merge.getBaseVersion() != state.getVersion()) {
      throw MetadataRules.createConflict("The metadata changed while the file was merged");
    }
    ClusterConfiguration.Builder configuration = state.getConfigurationBuilder();
    for (ProviderDefinition provider : file.getProvidersList()) {
      int index = findProvider(configuration.getProvidersList(), provider.getName());
      int declaredIndex = findProvider(state.getDeclaredProvidersList(), provider.getName());
      if (index < 0 || declaredIndex < 0) {
        state.addDeclaredProviders(provider.toBuilder().clearPaused());
      } else {
        state.setDeclaredProviders(
            declaredIndex,
            updateDeclared(
                state.getDeclaredProviders(declaredIndex),
                configuration.getProviders(index),
                provider));
      }
      if (index < 0) {
        configuration.addProviders(provider);
      } else {
        configuration.setProviders(
            index, keepOperatorState(provider, configuration.getProviders(index)));
      }
    }
    for (String name : merge.getRemovedProvidersList()) {
      getProvider(state, name).setRemoved(true);
      int declaredIndex = findProvider(state.getDeclaredProvidersList(), name);
      if (declaredIndex >= 0) {
        state.removeDeclaredProviders(declaredIndex);
      }
    }
    state.setOrigins(merge.getOrigins());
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
      provider.setLimit(LimitRules.resolveLimit(command.getLimit(), provider.getLimit()));
    }
    if (command.hasAccountLimit()) {
      provider.setAccountLimit(
          LimitRules.resolveLimit(command.getAccountLimit(), provider.getAccountLimit()));
    }
    if (command.hasTargetLimit()) {
      provider.setTargetLimit(
          LimitRules.resolveLimit(command.getTargetLimit(), provider.getTargetLimit()));
    }
  }

  static void setAccount(ClusterMetadata.Builder state, SetProviderAccount command) {
    InputValidator.validateName("account", command.getAccount());
    ProviderDefinition.Builder provider = getProvider(state, command.getProvider());
    if (!command.hasDefinition()) {
      provider.removeAccounts(command.getAccount());
      if (provider.hasAccountTable()) {
        Accounts.setTable(
            provider, SortedTables.removeKey(Accounts.getTable(provider), command.getAccount()));
      }
      return;
    }
    provider.putAccounts(command.getAccount(), command.getDefinition());
    if (MetadataRules.usesAccountTables(state)) {
      Accounts.setTable(provider, Accounts.getTable(provider));
    }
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
      ProviderDefinition base,
      ProviderDefinition declared,
      ProviderDefinition current,
      boolean isSecondVersion) {
    if (declared.equals(base)) {
      return current;
    }
    ProviderDefinition.Builder merged = keepOperatorState(declared, current);
    if (!isSecondVersion) {
      merged.clearResumeCount();
    }
    if (current.getRemoved()) {
      return merged.build();
    }
    mergeAccounts(
        base.getAccountsMap(),
        declared.getAccountsMap(),
        current.getAccountsMap(),
        isSecondVersion ? LimitRules::declareSameValues : AccountDefinition::equals,
        merged);
    for (FieldDescriptor field : LIMIT_FIELDS) {
      var baseLimit = (CallLimit) base.getField(field);
      var declaredLimit = (CallLimit) declared.getField(field);
      if (current.hasField(field) && (isSecondVersion || declaredLimit.equals(baseLimit))) {
        CallLimit limit =
            LimitRules.mergeLimit(baseLimit, declaredLimit, (CallLimit) current.getField(field));
        if (declaredLimit.equals(baseLimit) || !limit.equals(declaredLimit)) {
          merged.setField(field, limit);
        }
      }
    }
    return merged.build();
  }

  private static ProviderDefinition.Builder keepOperatorState(
      ProviderDefinition next, ProviderDefinition current) {
    return next.toBuilder()
        .setVersion(current.getVersion())
        .setPaused(current.getPaused())
        .setResumeCount(current.getResumeCount())
        .clearPausedAccounts()
        .addAllPausedAccounts(current.getPausedAccountsList());
  }

  /**
   * Adds the change from {@code before} to {@code after} to the base of the next {@link
   * #applyFile}, which must not include a limit or account that an operator set by itself.
   */
  private static ProviderDefinition.Builder updateDeclared(
      ProviderDefinition declared, ProviderDefinition before, ProviderDefinition after) {
    ProviderDefinition.Builder result =
        after.toBuilder().clearAccounts().putAllAccounts(declared.getAccountsMap());
    after
        .getAccountsMap()
        .forEach(
            (name, account) -> {
              if (!before.containsAccounts(name)
                  || !account.equals(before.getAccountsOrThrow(name))) {
                result.putAccounts(name, account);
              }
            });
    before.getAccountsMap().keySet().stream()
        .filter(name -> !after.containsAccounts(name))
        .forEach(result::removeAccounts);
    for (FieldDescriptor field : LIMIT_FIELDS) {
      CallLimit limit =
          LimitRules.mergeLimit(
              (CallLimit) before.getField(field),
              (CallLimit) after.getField(field),
              (CallLimit) declared.getField(field));
      result.clearField(field);
      if (!limit.equals(CallLimit.getDefaultInstance())) {
        result.setField(field, limit);
      }
    }
    return result;
  }

  /** Keeps each account that the file did not change as an operator set or removed it. */
  private static void mergeAccounts(
      Map<String, AccountDefinition> base,
      Map<String, AccountDefinition> declared,
      Map<String, AccountDefinition> current,
      BiPredicate<AccountDefinition, AccountDefinition> isSame,
      ProviderDefinition.Builder merged) {
    declared.forEach(
        (name, account) -> {
          AccountDefinition before = base.get(name);
          AccountDefinition actual = current.get(name);
          if (before != null && isSame.test(account, before)) {
            if (actual == null) {
              merged.removeAccounts(name);
            } else if (!actual.equals(before)) {
              merged.putAccounts(name, actual);
            }
          }
        });
    current.forEach(
        (name, account) -> {
          if (!declared.containsKey(name) && !base.containsKey(name)) {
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
