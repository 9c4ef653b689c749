package dev.surety.node.http;

import dev.surety.core.share.UsageFigure;
import dev.surety.protocol.GetStatisticsRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.ProcessorStatistics;
import dev.surety.protocol.ProviderStatistics;
import dev.surety.protocol.StreamUsage;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The statistics of every partition's leader.
 *
 * @param partitions by index, without those that did not answer in time
 */
public record ClusterStatistics(int partitionCount, Map<Integer, PartitionStatistics> partitions) {
  private static final long TIMEOUT_MS = 2000;

  public static CompletableFuture<ClusterStatistics> collectStatistics(ApiContext api) {
    return collectStatistics(api, 0, "");
  }

  /** Also asks each partition for its {@code streamCount} heaviest streams with the prefix. */
  public static CompletableFuture<ClusterStatistics> collectStatistics(
      ApiContext api, int streamCount, String streamPrefix) {
    return collectStatistics(
        api,
        GetStatisticsRequest.newBuilder()
            .setTopStreamCount(streamCount)
            .setTopStreamPrefix(streamPrefix));
  }

  public static CompletableFuture<ClusterStatistics> collectStatistics(
      ApiContext api, GetStatisticsRequest.Builder query) {
    PartitionRequest request = PartitionRequest.newBuilder().setGetStatistics(query).build();
    int partitionCount = api.backend().router().getPartitionCount();
    List<CompletableFuture<PartitionResponse>> responses =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> api.backend().router().routeRequest(partition, request))
            .toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenApply(
            ignored -> {
              SortedMap<Integer, PartitionStatistics> partitions = new TreeMap<>();
              for (int index = 0; index < partitionCount; index++) {
                var response = responses.get(index).getNow(PartitionResponse.getDefaultInstance());
                if (response.hasStatistics()) {
                  partitions.put(index, response.getStatistics());
                }
              }
              return new ClusterStatistics(partitionCount, partitions);
            });
  }

  public List<Integer> listMissingPartitions() {
    return IntStream.range(0, partitionCount)
        .filter(index -> !partitions.containsKey(index))
        .boxed()
        .toList();
  }

  /** Every partition answered, and each leader has read its indexes. */
  public boolean isComplete() {
    return partitions.size() == partitionCount
        && partitions.values().stream().allMatch(PartitionStatistics::getRecovered);
  }

  /** Like {@link #isComplete}, and each leader has memory for all hosts that are behind. */
  public boolean hasCompleteHostCounts() {
    return isComplete()
        && partitions.values().stream().noneMatch(PartitionStatistics::getOmitsHosts);
  }

  /** Every partition answered, and no leader is of a release that measures no usage. */
  public boolean hasCompleteUsage() {
    return partitions.size() == partitionCount
        && partitions.values().stream().allMatch(PartitionStatistics::hasTotalUsage);
  }

  public List<StreamUsage> listHeaviestStreams(UsageFigure figure, int maxCount) {
    return figure.selectHeaviest(
        partitions.values().stream().flatMap(it -> it.getTopStreamsList().stream()).toList(),
        maxCount);
  }

  public StreamUsage sumUsage() {
    return UsageFigure.createUsage(
        "",
        figure ->
            partitions.values().stream()
                .mapToDouble(it -> figure.getRate(it.getTotalUsage()))
                .sum());
  }

  public long sumPartitions(ToLongFunction<PartitionStatistics> figure) {
    return partitions.values().stream().mapToLong(figure).sum();
  }

  public long getOldestOpenAgeMs(String provider) {
    return partitions.values().stream()
        .mapToLong(
            partition ->
                partition
                    .getProvidersOrDefault(provider, ProviderStatistics.getDefaultInstance())
                    .getOldestOpenAgeMs())
        .max()
        .orElse(0);
  }

  /** Returns an error of the provider's resolver that delays work, or an empty string. */
  public String getCredentialsError(String provider) {
    return partitions.values().stream()
        .map(
            partition ->
                partition
                    .getProvidersOrDefault(provider, ProviderStatistics.getDefaultInstance())
                    .getCredentialsError())
        .filter(error -> !error.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Returns the figure of each partition. */
  public LongStream listProcessorFigures(
      String processorId, ToLongFunction<ProcessorStatistics> figure) {
    return partitions.values().stream()
        .map(
            partition ->
                partition.getProcessorsOrDefault(
                    processorId, ProcessorStatistics.getDefaultInstance()))
        .mapToLong(figure);
  }

  public long getLagMs(String processorId) {
    return listProcessorFigures(processorId, ProcessorStatistics::getLagMs).max().orElse(0);
  }

  public long sumProvider(String provider, ToLongFunction<ProviderStatistics> figure) {
    return sumPartitions(
        partition ->
            figure.applyAsLong(
                partition.getProvidersOrDefault(
                    provider, ProviderStatistics.getDefaultInstance())));
  }
}
