package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.query.Responses;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reads from a partition in which one large state is being merged. */
class PageReaderTest implements RequestRouter {
  private static final StateEntry ENTRY = StateEntry.newBuilder().setKey("key").build();

  private final CompletableFuture<Boolean> mergeEnd = new CompletableFuture<>();

  @Test
  void readOfAMergingStateDoesNotDelayOtherLargeReads() {
    var pages = new PageReader(this);
    CompletableFuture<List<StateEntry>> state =
        pages
            .readState("merging", new PageReader.Processor("main", 0, false), "")
            .thenApply(PageReader.State::entries);

    assertThat(pages.readLargeRecords("other", 0, 1)).isCompleted();

    assertThat(state).isNotDone();
    mergeEnd.complete(true);
    assertThat(state).isCompletedWithValue(List.of(ENTRY));
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(PartitionRequest request) {
    PartitionResponse.Builder response = PartitionResponse.newBuilder();
    if (!request.getGetStream().getStateProcessorId().isEmpty()) {
      response.getStreamBuilder().addState(ENTRY);
      return mergeEnd.thenApply(_ -> response.build());
    }
    if (!request.getGetStream().getMergingProcessorId().isEmpty()) {
      return mergeEnd.thenApply(_ -> response.build());
    }
    if (request.hasGetStream()) {
      response
          .getStreamBuilder()
          .getHeadBuilder()
          .addCheckpointsBuilder()
          .setProcessorId("main")
          .setStateBytes(2 * Responses.MAX_PAGE_BYTES)
          .getUnmergedChangesBuilder()
          .setChangeCount(100_000);
    }
    return CompletableFuture.completedFuture(response.build());
  }

  @Override
  public CompletableFuture<PartitionResponse> routeRequest(
      int partition, PartitionRequest request) {
    return routeRequest(request);
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public @Nullable String getLeaderId(int partition) {
    return null;
  }
}
