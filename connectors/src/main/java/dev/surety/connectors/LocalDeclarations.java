package dev.surety.connectors;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.protocol.ProviderDefinition;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The reply declarations of a node's own file, for the definitions that were stored without them.
 * Confined to one event loop.
 */
final class LocalDeclarations {
  private final Map<String, ProviderDefinition> providersByName;

  /** A definition can have megabytes of accounts, so it is not copied for each call. */
  private final IdentityHashMap<ProviderDefinition, ProviderDefinition> completedByStored =
      new IdentityHashMap<>();

  LocalDeclarations(List<ProviderDefinition> localProviders) {
    providersByName =
        localProviders.stream()
            .filter(ReplyDeclarations::hasDeclarations)
            .collect(toUnmodifiableMap(ProviderDefinition::getName, provider -> provider));
  }

  ProviderDefinition addDeclarations(ProviderDefinition stored) {
    ProviderDefinition local =
        ReplyDeclarations.lacksDeclarations(stored) ? providersByName.get(stored.getName()) : null;
    return local == null
        ? stored
        : completedByStored.computeIfAbsent(
            stored, unused -> ReplyDeclarations.addMissingDeclarations(stored, local));
  }

  void evictDefinitions() {
    completedByStored.clear();
  }
}
