package dev.surety.node.cluster;

import dev.surety.connectors.ConfigurationFile;
import dev.surety.core.effect.ReplyDeclarations;
import dev.surety.core.metadata.FileChanges;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.MetadataService;
import dev.surety.node.RequestRouter;
import dev.surety.node.cluster.LegacyFileDigests.Comparison;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderDigests;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.Rule;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a provider configuration, without removing a provider that has open obligations. */
public record ProviderUpdater(MetadataService metadata, RequestRouter router) {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderUpdater.class);

  /**
   * Applies an operator's configuration with the other fields of {@code template}, or refuses all
   * of it.
   */
  public CompletableFuture<MetadataResponse> replaceProviders(
      List<ProviderDefinition> providers, MetadataCommand template) {
    return withCurrentMetadata(
        current ->
            submitFile(
                current, ApplyConfigurationFile.newBuilder().addAllProviders(providers), template));
  }

  /** Whether the cluster can store the digests of {@code file}, and lacks them. */
  public boolean lacksDigests(String nodeId, ConfigurationFile file) {
    ClusterMetadata local = metadata.getMetadata();
    return hasSecondVersion(local)
        && canStore(local, file)
        && !Objects.equals(getDigests(file), local.getNodeProviderDigestsMap().get(nodeId));
  }

  /** Applies what has changed in a node's file. Completes with whether that is now committed. */
  public CompletableFuture<Boolean> applyFile(String nodeId, ConfigurationFile file) {
    ClusterMetadata local = metadata.getMetadata();
    boolean isRecorded =
        hasSecondVersion(local)
            ? !lacksDigests(nodeId, file)
            : LegacyFileDigests.computeDigest(file.providers())
                .equals(local.getConfigurationFileDigestsMap().get(nodeId));
    return isRecorded || !canStore(local, file)
        ? CompletableFuture.completedFuture(true)
        : withCurrentMetadata(current -> submitNodeFile(current, nodeId, file))
            .thenApply(MetadataResponse::hasMetadata);
  }

  private CompletableFuture<MetadataResponse> submitNodeFile(
      ClusterMetadata current, String nodeId, ConfigurationFile file) {
    Comparison comparison =
        current.containsNodeProviderDigests(nodeId)
            ? Comparison.CHANGED
            : LegacyFileDigests.compareFile(current, nodeId, file.providers());
    ApplyConfigurationFile.Builder command =
        ApplyConfigurationFile.newBuilder().setNodeId(nodeId).addAllProviders(file.providers());
    if (comparison == Comparison.UNKNOWN) {
      LOG.warn(
          "The configuration file may have changed during the upgrade. It replaces no provider, so"
              + " that `surety providers apply` is not undone. Use that command to apply it");
    }
    if (hasSecondVersion(current)) {
      command.setProviderDigests(getDigests(file)).setAddsOnly(comparison != Comparison.CHANGED);
    } else if (comparison == Comparison.CHANGED) {
      command.setDigest(LegacyFileDigests.computeDigest(file.providers()));
    } else {
      return CompletableFuture.completedFuture(
          MetadataResponse.newBuilder().setMetadata(current).build());
    }
    return submitFile(current, command, MetadataCommand.getDefaultInstance());
  }

  private CompletableFuture<MetadataResponse> withCurrentMetadata(
      Function<ClusterMetadata, CompletableFuture<MetadataResponse>> next) {
    return metadata
        .readCurrentMetadata()
        .thenCompose(
            response ->
                response.hasError()
                    ? CompletableFuture.completedFuture(response)
                    : next.apply(response.getMetadata()));
  }

  private CompletableFuture<MetadataResponse> submitFile(
      ClusterMetadata current, ApplyConfigurationFile.Builder file, MetadataCommand template) {
    List<String> omitted = FileChanges.listRemovals(current, file.build());
    List<ProviderDefinition> declared = current.getDeclaredProvidersList();
    if (hasSecondVersion(current)) {
      file.getRemovableProvidersBuilder().addAllNames(omitted);
    } else if (LegacyFileDigests.clearInheritance(declared).equals(declared)) {
      // The old rule would take an account's new fields for a change of that account.
      List<ProviderDefinition> providers =
          LegacyFileDigests.clearInheritance(file.getProvidersList());
      file.clearProviders().addAllProviders(providers);
    }
    return checkOmitted(
        omitted,
        inUse -> {
          if (!inUse.isEmpty() && file.getNodeId().isEmpty()) {
            return CompletableFuture.completedFuture(
                MetadataRules.createError(
                    ErrorCode.ERROR_CODE_CONFLICT,
                    "The configuration omits providers that have open obligations: " + inUse));
          }
          if (!inUse.isEmpty()) {
            LOG.atWarn()
                .addKeyValue("providers", inUse)
                .log("Keeping providers that the file omits: they have open obligations");
          }
          return metadata.submitCommand(
              template.toBuilder()
                  .setApplyConfigurationFile(file.addAllRetainedProviders(inUse))
                  .build());
        });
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

  private static boolean canStore(ClusterMetadata metadata, ConfigurationFile file) {
    return Rule.REPLY_DECLARATIONS.holdsAt(
            FeatureVersions.getCommitted(metadata.getConfiguration()))
        || file.providers().stream().noneMatch(ReplyDeclarations::hasDeclarations);
  }

  private static boolean hasSecondVersion(ClusterMetadata metadata) {
    return FeatureVersions.getCommitted(metadata.getConfiguration()) >= FeatureVersions.SECOND;
  }

  private static ProviderDigests getDigests(ConfigurationFile file) {
    return ProviderDigests.newBuilder().putAllDigests(file.digests()).build();
  }
}
