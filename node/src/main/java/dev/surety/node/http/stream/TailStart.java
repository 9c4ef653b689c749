package dev.surety.node.http.stream;

import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a live tail begins.
 *
 * @param previousId of the record before {@code firstOffset}. Null if the stream has none
 * @param recoveryCount from before the reads, so that a recovery during them ends the tail
 */
record TailStart(long firstOffset, long endOffset, @Nullable TailId previousId, int recoveryCount) {
  /** Reads the stream, so that an outage is answered with a status. */
  static CompletableFuture<TailStart> locateOffset(ApiContext api, String stream, long fromOffset) {
    int recoveryCount = api.getMetadata().getConfiguration().getRecoveryCount();
    // An empty read fixes a negative offset.
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setRead(ReadRequest.newBuilder().setFromOffset(fromOffset))
            .build();
    return api.runRequest(request)
        .thenApply(PartitionResponse::getRead)
        .thenCompose(
            position ->
                findPreviousId(api, stream, position)
                    .thenApply(
                        id ->
                            new TailStart(
                                position.getFirstOffset(),
                                position.getEndOffset(),
                                id.orElse(null),
                                recoveryCount)));
  }

  /** A node of release 0.3.0 refuses an id with a hash. */
  static boolean usesHashes(ClusterConfiguration configuration) {
    return FeatureVersions.getCommitted(configuration) >= FeatureVersions.THIRD;
  }

  /** Throws a 409 unless {@code lastId} identifies the record before {@link #firstOffset}. */
  void requirePreviousRecord(TailId lastId, ClusterConfiguration configuration) {
    if (lastId.offset() < 0) {
      return;
    }
    if (previousId == null) {
      throw createConflict(
          "expected an offset below %d, actual %s. The stream may have been restored from a backup"
              .formatted(endOffset, lastId));
    }
    if (!lastId.hash().isEmpty() && !lastId.equals(previousId)) {
      throw createConflict(
          "%s is not the record that the stream has at offset %d. A restore or forced recovery has removed it"
              .formatted(lastId, lastId.offset()));
    }
    if (lastId.hash().isEmpty()
        && configuration.getRecoveryCount() > 0
        && usesHashes(configuration)) {
      throw createConflict(
          "the bare offset %s identifies no record, because the cluster has had a restore or forced recovery. Send the event's whole id"
              .formatted(lastId));
    }
  }

  private static CompletableFuture<Optional<TailId>> findPreviousId(
      ApiContext api, String stream, ReadResponse position) {
    long offset = position.getFirstOffset() - 1;
    if (offset < 0 || offset >= position.getEndOffset()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (offset < position.getRetainedOffset()) {
      return CompletableFuture.completedFuture(
          Optional.of(TailId.createId(offset, position.getLastTrimmedDigest())));
    }
    return api.pages()
        .readRecords(stream, offset, 1)
        .thenApply(
            page ->
                page.getRecordsList().stream()
                    .findFirst()
                    .map(record -> TailId.createId(stream, offset, record)));
  }

  private static ApiException createConflict(String problem) {
    return new ApiException(
        409,
        TailId.HEADER
            + ": "
            + problem
            + ". To start again, omit the header and choose an offset with ?from=");
  }
}
