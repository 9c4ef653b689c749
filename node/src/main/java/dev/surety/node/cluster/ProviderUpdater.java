package dev.surety.node.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.MetadataService;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.ApplyConfigurationFile;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ProviderStatistics;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a provider configuration, without removing a provider that has open obligations. */
public record ProviderUpdater(MetadataService metadata, RequestRouter router) {
  private static final Logger LOG = LoggerFactory.getLogger(ProviderUpdater.class);

  /** Applies an operator's configuration, or refuses all of it. */
  public CompletableFuture<MetadataResponse> replaceProviders(
      List<ProviderDefinition> providers, long deadlineMs) {
    return checkOmitted(
        providers,
        inUse ->
            inUse.isEmpty()
                ? submitFile(
                    ApplyConfigurationFile.newBuilder().addAllProviders(providers), deadlineMs)
                : CompletableFuture.completedFuture(
                    MetadataRules.createError(
                        ErrorCode.ERROR_CODE_CONFLICT,
                        "The configuration omits providers that have open obligations: " + inUse)));
  }

  /** Applies a node's file if it has changed. Completes with whether it is now committed. */
  CompletableFuture<Boolean> applyFile(String nodeId, List<ProviderDefinition> providers) {
    ByteString digest = computeDigest(providers);
    if (digest.equals(metadata.getMetadata().getConfigurationFileDigestsMap().get(nodeId))) {
      return CompletableFuture.completedFuture(true);
    }
    return checkOmitted(
            providers,
            inUse -> {
              if (!inUse.isEmpty()) {
                LOG.atWarn()
                    .addKeyValue("providers", inUse)
                    .log("Keeping providers that the file omits: they have open obligations");
              }
              return submitFile(
                  ApplyConfigurationFile.newBuilder()
                      .setNodeId(nodeId)
                      .setDigest(digest)
                      .addAllProviders(providers)
                      .addAllRetainedProviders(inUse),
                  /* deadlineMs= */ 0);
            })
        .thenApply(MetadataResponse::hasMetadata);
  }

  private CompletableFuture<MetadataResponse> submitFile(
      ApplyConfigurationFile.Builder file, long deadlineMs) {
    return metadata.submitCommand(
        MetadataCommand.newBuilder()
            .setApplyConfigurationFile(file)
            .setDeadlineMs(deadlineMs)
            .build());
  }

  /** Passes {@code next} the providers that {@code providers} omits although they are in use. */
  private CompletableFuture<MetadataResponse> checkOmitted(
      List<ProviderDefinition> providers,
      Function<List<String>, CompletableFuture<MetadataResponse>> next) {
    List<String> names = providers.stream().map(ProviderDefinition::getName).toList();
    List<String> omitted =
        metadata.getMetadata().getDeclaredProvidersList().stream()
            .map(ProviderDefinition::getName)
            .filter(name -> !names.contains(name))
            .toList();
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

  /** Covers the meaning of the file, so that its comments and its order do not count. */
  private static ByteString computeDigest(List<ProviderDefinition> providers) {
    String text =
        providers.stream()
            .sorted(Comparator.comparing(ProviderDefinition::getName))
            .map(provider -> TextFormat.printer().printToString(provider))
            .collect(Collectors.joining("\n"));
    return ByteString.copyFromUtf8(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString());
  }
}
