package dev.surety.node.cluster;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.connectors.ConnectorRegistry;
import dev.surety.connectors.ProviderEntries;
import dev.surety.core.metadata.DeclarationGate;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.MetadataTables;
import dev.surety.node.MetadataService;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.NodeFile;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.Rule;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Commits a provider configuration, without removing a provider that has open obligations. */
public record ProviderUpdater(MetadataService metadata, RequestRouter router) {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderUpdater.class);

  private static final int MAX_LOGGED_CHANGE_COUNT = 20;

  /**
   * Applies an operator's configuration with the other fields of {@code template}, or refuses all
   * of it.
   */
  public CompletableFuture<MetadataResponse> replaceProviders(
      List<ProviderDefinition> providers, ConnectorRegistry registry, MetadataCommand template) {
    return withCurrentMetadata(
        current ->
            withReplacement(current, providers, registry, template, metadata::submitCommand));
  }

  /** Returns what {@link #replaceProviders} would make of {@code current}, and commits nothing. */
  public CompletableFuture<MetadataResponse> previewProviders(
      ClusterMetadata current,
      List<ProviderDefinition> providers,
      ConnectorRegistry registry,
      MetadataCommand template) {
    return withReplacement(
        current,
        providers,
        registry,
        template,
        command ->
            CompletableFuture.completedFuture(
                DeclarationGate.findRefusal(current, command)
                    .orElseGet(() -> previewCommand(current, command))));
  }

  private static MetadataResponse previewCommand(ClusterMetadata current, MetadataCommand command) {
    int version = MetadataRules.selectFeatureVersion(current, command);
    return MetadataRules.applyCommand(
        current, command.toBuilder().setFeatureVersion(version).build());
  }

  /** Whether the cluster can record {@code file}, and has not. */
  public boolean isFilePending(String nodeId, ConfigurationFile file) {
    ClusterMetadata local = metadata.getMetadata();
    return recordsOrigins(local) && findRecord(local, nodeId, file).isEmpty();
  }

  /**
   * Applies what has changed in a node's file. Completes with false if that has to be repeated
   * before the node is ready. Below feature version 3 the file waits.
   */
  public CompletableFuture<Boolean> applyFile(String nodeId, ConfigurationFile file) {
    ClusterMetadata local = metadata.getMetadata();
    if (!recordsOrigins(local)
        || findRecord(local, nodeId, file).filter(record -> !record.getIncomplete()).isPresent()) {
      return CompletableFuture.completedFuture(true);
    }
    return withCurrentMetadata(current -> mergeFile(current, nodeId, file))
        .thenApply(MetadataResponse::hasMetadata);
  }

  private CompletableFuture<MetadataResponse> mergeFile(
      ClusterMetadata current, String nodeId, ConfigurationFile file) {
    ClusterMetadata maps = MetadataTables.convertToMaps(current);
    var merge = new ConfigurationMerge(maps, nodeId, file, List.of());
    ApplyConfigurationFile command = merge.createCommand();
    return checkOmitted(
        command.getMerge().getRemovedProvidersList(),
        inUse -> {
          if (inUse.isEmpty()) {
            return submitMerge(merge, command);
          }
          var retaining = new ConfigurationMerge(maps, nodeId, file, inUse);
          return submitMerge(retaining, retaining.createCommand());
        });
  }

  private CompletableFuture<MetadataResponse> submitMerge(
      ConfigurationMerge merge, ApplyConfigurationFile command) {
    return metadata
        .submitCommand(MetadataCommand.newBuilder().setApplyConfigurationFile(command).build())
        .thenApply(
            response -> {
              if (response.hasMetadata()) {
                logChanges(
                    Level.INFO,
                    merge.appliedChanges,
                    "Applied the changes of the configuration file");
                logChanges(
                    Level.WARN,
                    merge.refusedChanges,
                    "The cluster keeps providers or keys that differ from the configuration file, because a file changes only what it"
                        + " stated before. Compare them with `surety providers apply --dry-run FILE`, and change them with `providers apply`");
              }
              return response;
            });
  }

  private static void logChanges(Level level, List<String> changes, String message) {
    if (!changes.isEmpty()) {
      LOG.atLevel(level)
          .addKeyValue("count", changes.size())
          .addKeyValue("keys", changes.stream().limit(MAX_LOGGED_CHANGE_COUNT).toList())
          .log(message);
    }
  }

  /** Passes {@code next} the command that replaces the providers of {@code current}. */
  private CompletableFuture<MetadataResponse> withReplacement(
      ClusterMetadata current,
      List<ProviderDefinition> providers,
      ConnectorRegistry registry,
      MetadataCommand template,
      Function<MetadataCommand, CompletableFuture<MetadataResponse>> next) {
    ApplyConfigurationFile.Builder file = ApplyConfigurationFile.newBuilder();
    for (ProviderDefinition provider : providers) {
      ProviderDefinition stored =
          ConfigurationMerge.findProvider(
              current.getConfiguration().getProvidersList(), provider.getName());
      file.addProviders(
          stored == null
              ? provider
              : ProviderEntries.keepUnchangedParts(provider, stored, registry));
    }
    List<String> omitted =
        current.getDeclaredProvidersList().stream()
            .map(ProviderDefinition::getName)
            .filter(name -> ConfigurationMerge.findProvider(providers, name) == null)
            .toList();
    file.getRemovableProvidersBuilder().addAllNames(omitted);
    return checkOmitted(
        omitted,
        inUse ->
            inUse.isEmpty()
                ? next.apply(template.toBuilder().setApplyConfigurationFile(file).build())
                : CompletableFuture.completedFuture(
                    MetadataRules.createError(
                        ErrorCode.ERROR_CODE_CONFLICT,
                        "The configuration omits providers that have open obligations: " + inUse)));
  }

  /** Runs {@code next} on another thread, because a large configuration takes seconds. */
  private CompletableFuture<MetadataResponse> withCurrentMetadata(
      Function<ClusterMetadata, CompletableFuture<MetadataResponse>> next) {
    return metadata
        .readCurrentMetadata()
        .thenComposeAsync(
            response ->
                response.hasError()
                    ? CompletableFuture.completedFuture(response)
                    : next.apply(response.getMetadata()));
  }

  /** Passes {@code next} those of the {@code omitted} providers that are in use. */
  private CompletableFuture<MetadataResponse> checkOmitted(
      List<String> omitted, Function<List<String>, CompletableFuture<MetadataResponse>> next) {
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setGetStatistics(GetStatisticsRequest.getDefaultInstance())
            .build();
    List<CompletableFuture<PartitionResponse>> results =
        IntStream.range(0, omitted.isEmpty() ? 0 : router.getPartitionCount())
            .mapToObj(partition -> router.routeRequest(partition, request))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList())
        .thenCompose(
            responses -> {
              for (PartitionResponse response : responses) {
                if (response.hasError()) {
                  return CompletableFuture.completedFuture(
                      MetadataResponse.newBuilder().setError(response.getError()).build());
                }
              }
              return next.apply(omitted.stream().filter(name -> isInUse(name, responses)).toList());
            });
  }

  private static boolean isInUse(String name, List<PartitionResponse> responses) {
    return responses.stream()
        .map(PartitionResponse::getStatistics)
        .map(each -> each.getProvidersOrDefault(name, ProviderStatistics.getDefaultInstance()))
        .anyMatch(statistics -> statistics.getCounts().getOpenCount() > 0);
  }

  private static boolean recordsOrigins(ClusterMetadata metadata) {
    return Rule.CONFIGURATION_ORIGINS.holdsAt(
        FeatureVersions.getCommitted(metadata.getConfiguration()));
  }

  private static Optional<NodeFile> findRecord(
      ClusterMetadata metadata, String nodeId, ConfigurationFile file) {
    return metadata.getOrigins().getFilesList().stream()
        .filter(record -> record.getNodeId().equals(nodeId) && record.getDigest() == file.digest())
        .findAny();
  }
}
