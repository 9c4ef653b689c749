package dev.surety.node.cluster;

import static dev.surety.core.metadata.OriginRules.PROVIDER_KEY;

import dev.surety.connectors.ConfigurationException;
import dev.surety.connectors.ConfigurationFile;
import dev.surety.connectors.ProviderEntries;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.metadata.OriginRules;
import dev.surety.core.metadata.SecretUrlRules;
import dev.surety.node.cluster.EntryMerge.Decision;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ConfigurationOrigins;
import dev.surety.protocol.NodeFile;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderOrigins;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Merges a node's configuration file with the cluster's providers, by {@link EntryMerge}. */
final class ConfigurationMerge {
  /** The value of the entry that stands for the provider itself. */
  private static final Boolean PRESENT = true;

  /** Each element names a provider, or one of its entries. No value is included. */
  final List<String> appliedChanges = new ArrayList<>();

  final List<String> refusedChanges = new ArrayList<>();

  private final ClusterMetadata state;
  private final String nodeId;
  private final ConfigurationFile file;
  private final List<String> providersInUse;
  private final ApplyConfigurationFile.Builder command = ApplyConfigurationFile.newBuilder();
  private final ConfigurationOrigins.Builder origins;
  private final int fileIndex;
  private final boolean isFirstFile;
  private boolean incomplete;

  /**
   * @param providersInUse those that have open obligations, and so are not removed
   */
  ConfigurationMerge(
      ClusterMetadata state, String nodeId, ConfigurationFile file, List<String> providersInUse) {
    this.state = state;
    this.nodeId = nodeId;
    this.file = file;
    this.providersInUse = providersInUse;
    origins = state.getOrigins().toBuilder();
    int index = origins.getFilesList().stream().map(NodeFile::getNodeId).toList().indexOf(nodeId);
    isFirstFile = index < 0;
    fileIndex = isFirstFile ? origins.getFilesCount() : index;
  }

  /** Can be called once. */
  ApplyConfigurationFile createCommand() {
    file.providers().forEach(this::mergeStatedProvider);
    for (String name : new TreeSet<>(state.getOrigins().getProvidersMap().keySet())) {
      if (findProvider(file.providers(), name) == null) {
        mergeOmittedProvider(name);
      }
    }
    var record =
        NodeFile.newBuilder().setNodeId(nodeId).setDigest(file.digest()).setIncomplete(incomplete);
    if (isFirstFile) {
      origins.addFiles(record);
    } else {
      origins.setFiles(fileIndex, record);
    }
    command.getMergeBuilder().setBaseVersion(state.getVersion()).setOrigins(origins);
    return command.setNodeId(nodeId).build();
  }

  private void mergeStatedProvider(ProviderDefinition stated) {
    String name = stated.getName();
    ProviderDefinition stored = findProvider(state.getConfiguration().getProvidersList(), name);
    boolean exists = stored != null && !stored.getRemoved();
    EntryMerge merge = startMerge(name);
    Map<String, Object> entries = ProviderEntries.listEntries(stated, file.registry());
    Decision decision =
        merge.mergeEntry(
            PROVIDER_KEY, PRESENT, exists ? PRESENT : null, stored == null || !isFirstFile);
    if (stored != null && exists) {
      try {
        mergeEntries(merge, stored, stated, entries);
      } catch (ConfigurationException e) {
        // The line is that of the merged text, which the operator does not have.
        refusedChanges.add(
            name
                + " (invalid with the cluster's other settings: "
                + String.valueOf(e.getMessage()).replaceFirst("^line \\d+: ", "")
                + ")");
        incomplete = true;
        return;
      }
    } else if (decision == Decision.APPLY) {
      listKeys(name, entries).forEach(key -> merge.recordAddition(key, entries.get(key)));
      command.addProviders(stated);
      appliedChanges.add(name);
    } else {
      listKeys(name, entries).forEach(key -> merge.recordStatement(key, entries.get(key)));
      refusedChanges.add(name + " (removed earlier)");
    }
    finishMerge(name, merge);
  }

  private void mergeEntries(
      EntryMerge merge,
      ProviderDefinition stored,
      ProviderDefinition stated,
      Map<String, Object> statedEntries) {
    String name = stored.getName();
    List<String> changes = new ArrayList<>();
    ProviderDefinition base = stored;
    if (ReplyDeclarations.lacksSuccess(stored) || ReplyDeclarations.lacksLookupRetention(stored)) {
      base = ReplyDeclarations.addMissingDeclarations(stored, stated);
    }
    Map<String, Object> baseEntries = ProviderEntries.listEntries(base, file.registry());
    Map<String, Object> entries = new LinkedHashMap<>(baseEntries);
    boolean mayAdd = !mayRepeatUnrecordedFile(name);
    for (String key : listKeys(name, statedEntries)) {
      Object value = statedEntries.get(key);
      switch (merge.mergeEntry(key, value, entries.get(key), mayAdd)) {
        case APPLY -> {
          entries.compute(key, (_, _) -> value);
          changes.add(name + '.' + key);
        }
        case REFUSE -> refusedChanges.add(name + '.' + key);
        case KEEP -> {}
      }
    }
    ProviderDefinition merged =
        changes.isEmpty() ? base : ProviderEntries.parseEntries(name, entries, file.registry());
    if (!changes.isEmpty() && SecretUrlRules.findUnstatedUrl(stored, stated, merged).isPresent()) {
      throw new ConfigurationException(
          "a secret would go to a url that an operator has set, and that the file does not state");
    }
    if (!base.equals(stored)) {
      changes.add(name + " (its missing declarations)");
    }
    if (!changes.isEmpty()) {
      command.addProviders(ProviderEntries.keepUnchangedParts(merged, base, file.registry()));
      appliedChanges.addAll(changes);
    }
  }

  private void mergeOmittedProvider(String name) {
    ProviderDefinition stored = findProvider(state.getConfiguration().getProvidersList(), name);
    boolean exists = stored != null && !stored.getRemoved();
    EntryMerge merge = startMerge(name);
    Decision decision = merge.mergeEntry(PROVIDER_KEY, null, exists ? PRESENT : null, false);
    if (decision == Decision.APPLY && stored != null) {
      if (!stored.getAccountsMap().keySet().stream()
          .map(OriginRules::getAccountKey)
          .allMatch(merge::isFromFile)) {
        refusedChanges.add(name + " (it has accounts that no file added)");
      } else if (providersInUse.contains(name)) {
        EntryMerge retained = startMerge(name);
        retained.markRetained();
        finishMerge(name, retained);
        refusedChanges.add(name + " (it has open obligations)");
        incomplete = true;
        return;
      } else {
        command.getMergeBuilder().addRemovedProviders(name);
        appliedChanges.add(name + " (removed)");
      }
    } else if (decision == Decision.REFUSE) {
      refusedChanges.add(name + " (an operator applied it)");
    }
    listKeys(name, Map.of()).forEach(key -> merge.recordStatement(key, null));
    finishMerge(name, merge);
  }

  /**
   * Whether the file may be one from before feature version 3. Nothing records which of its entries
   * an operator has removed since.
   */
  private boolean mayRepeatUnrecordedFile(String provider) {
    Set<String> nodeIds = new TreeSet<>(state.getNodeProviderDigestsMap().keySet());
    nodeIds.addAll(state.getConfigurationFileDigestsMap().keySet());
    return isFirstFile
        && (nodeIds.contains(nodeId)
            || (!nodeIds.isEmpty() && !startMerge(provider).isFromFile(PROVIDER_KEY)));
  }

  /** Returns the keys of {@code stated} and the recorded ones, without the provider's own. */
  private Set<String> listKeys(String provider, Map<String, Object> stated) {
    Set<String> keys = new LinkedHashSet<>(stated.keySet());
    keys.addAll(new TreeSet<>(getRecordedOrigins(provider).getEntriesMap().keySet()));
    keys.remove(PROVIDER_KEY);
    return keys;
  }

  private EntryMerge startMerge(String provider) {
    return new EntryMerge(getRecordedOrigins(provider), fileIndex, isFirstFile);
  }

  private void finishMerge(String provider, EntryMerge merge) {
    ProviderOrigins result = merge.getOrigins();
    if (result.getEntriesCount() == 0) {
      origins.removeProviders(provider);
    } else {
      origins.putProviders(provider, result);
    }
  }

  private ProviderOrigins getRecordedOrigins(String provider) {
    return state.getOrigins().getProvidersOrDefault(provider, ProviderOrigins.getDefaultInstance());
  }

  static @Nullable ProviderDefinition findProvider(
      List<ProviderDefinition> providers, String name) {
    return providers.stream()
        .filter(provider -> provider.getName().equals(name))
        .findAny()
        .orElse(null);
  }
}
