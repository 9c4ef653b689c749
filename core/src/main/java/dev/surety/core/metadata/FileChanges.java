package dev.surety.core.metadata;

import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ClusterMetadataOrBuilder;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderDigests;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The providers that a configuration changes. An operator's configuration covers all of them. A
 * node's file from before feature version 3 covers those that differ from the node's previous file,
 * unless another node's file has brought the same change, so that a restart undoes nothing that an
 * operator did meanwhile.
 */
final class FileChanges {
  /** The applied digest of a provider that a file omitted while it had open obligations. */
  private static final String RETAINED_DIGEST = "retained";

  private FileChanges() {}

  /** Returns the names of the providers that {@code file} removes, unless they are retained. */
  static List<String> listRemovals(ClusterMetadataOrBuilder state, ApplyConfigurationFile file) {
    List<String> names = file.getProvidersList().stream().map(ProviderDefinition::getName).toList();
    return state.getDeclaredProvidersList().stream()
        .map(ProviderDefinition::getName)
        .filter(name -> !names.contains(name) && isRemoved(state, file, name))
        .toList();
  }

  static List<ProviderDefinition> listChanges(
      ClusterMetadataOrBuilder state, ApplyConfigurationFile file) {
    return file.getProvidersList().stream()
        .filter(provider -> isChanged(state, file, provider.getName()))
        .toList();
  }

  static void recordDigests(
      ClusterMetadata.Builder state,
      ApplyConfigurationFile file,
      List<ProviderDefinition> changes,
      List<String> removals) {
    if (!file.hasProviderDigests()) {
      changes.stream()
          .map(ProviderDefinition::getName)
          .filter(name -> isRetained(state, name))
          .forEach(name -> state.getAppliedProviderDigestsBuilder().putDigests(name, ""));
      return;
    }
    Map<String, String> digests = file.getProviderDigests().getDigestsMap();
    ProviderDigests.Builder applied = state.getAppliedProviderDigestsBuilder();
    if (!isKnownFile(state, file) && !state.containsNodeProviderDigests(file.getNodeId())) {
      digests.forEach(
          (name, digest) -> applied.putDigests(name, applied.getDigestsOrDefault(name, digest)));
    }
    changes.forEach(
        provider ->
            applied.putDigests(provider.getName(), digests.getOrDefault(provider.getName(), "")));
    removals.forEach(applied::removeDigests);
    file.getRetainedProvidersList().forEach(name -> applied.putDigests(name, RETAINED_DIGEST));
    state.putNodeProviderDigests(file.getNodeId(), file.getProviderDigests());
  }

  private static boolean isChanged(
      ClusterMetadataOrBuilder state, ApplyConfigurationFile file, String name) {
    if (!file.hasProviderDigests()) {
      return true;
    }
    if (file.getAddsOnly()) {
      return state.getConfiguration().getProvidersList().stream()
          .noneMatch(provider -> provider.getName().equals(name));
    }
    String digest = file.getProviderDigests().getDigestsOrDefault(name, "");
    ProviderDigests previous = state.getNodeProviderDigestsMap().get(file.getNodeId());
    // A new node that brings another node's definition, however old, has nothing new to say.
    Collection<ProviderDigests> known =
        previous == null
            ? state.getNodeProviderDigestsMap().values()
            : List.of(previous, state.getAppliedProviderDigests());
    return known.stream().noneMatch(each -> digest.equals(each.getDigestsMap().get(name)));
  }

  private static boolean isRemoved(
      ClusterMetadataOrBuilder state, ApplyConfigurationFile file, String name) {
    if (!file.hasProviderDigests()) {
      return true;
    }
    if (file.getAddsOnly()) {
      return false;
    }
    ProviderDigests previous = state.getNodeProviderDigestsMap().get(file.getNodeId());
    return state.getNodeProviderDigestsCount() == 0
        || isRetained(state, name)
        || (state.getAppliedProviderDigests().containsDigests(name)
            && (previous == null ? !isKnownFile(state, file) : previous.containsDigests(name)));
  }

  private static boolean isRetained(ClusterMetadataOrBuilder state, String name) {
    return RETAINED_DIGEST.equals(state.getAppliedProviderDigests().getDigestsMap().get(name));
  }

  private static boolean isKnownFile(ClusterMetadataOrBuilder state, ApplyConfigurationFile file) {
    return state.getNodeProviderDigestsMap().containsValue(file.getProviderDigests());
  }
}
