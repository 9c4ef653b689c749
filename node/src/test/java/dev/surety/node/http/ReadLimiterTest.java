package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.ReadResponse;
import dev.surety.protocol.ResourceBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The limiter allows two reads at once, and one for each partition. */
class ReadLimiterTest {
  private static final int READ_BYTES = 10;

  private final ReadLimiter limiter =
      new ReadLimiter(new ResourceBudget(2 * READ_BYTES), READ_BYTES, Runnable::run);
  private final List<String> startedReads = new ArrayList<>();
  private final List<CompletableFuture<PartitionResponse>> calls = new ArrayList<>();

  @Test
  void alternatesBetweenTheStreamsOfAPartition() {
    for (int offset = 0; offset < 4; offset++) {
      var unused = submitRead(0, "a", offset);
    }
    var unused = submitRead(0, "b", 0);
    assertThat(startedReads).containsExactly("a0");

    for (int index = 0; index < 4; index++) {
      completeCall(index);
    }
    assertThat(startedReads).containsExactly("a0", "a1", "b0", "a2", "a3");
  }

  @Test
  void alternatesBetweenPartitionsAtTheTotalLimit() {
    var unused =
        List.of(
            submitRead(0, "a", 0),
            submitRead(0, "a", 1),
            submitRead(1, "b", 0),
            submitRead(2, "c", 0));
    assertThat(startedReads).containsExactly("a0", "b0");

    completeCall(0);
    assertThat(startedReads).containsExactly("a0", "b0", "c0");
    completeCall(1);
    assertThat(startedReads).containsExactly("a0", "b0", "c0", "a1");
  }

  @Test
  void sharesAWaitingReadButNeverARunningOne() {
    var running = submitRead(0, "a", 0);
    var second = submitRead(0, "a", 0);
    var third = submitRead(0, "a", 0);

    assertThat(running).isCompletedWithValue(completeCall(0));
    assertThat(second).isNotDone();
    PartitionResponse laterResponse = completeCall(1);
    assertThat(second).isCompletedWithValue(laterResponse);
    assertThat(third).isCompletedWithValue(laterResponse);
    assertThat(calls).hasSize(2);
  }

  @Test
  void releasesTheBytesOfAFailedRead() {
    var failing = submitRead(0, "a", 0);
    var next = submitRead(0, "a", 1);
    calls.getFirst().completeExceptionally(new IllegalStateException());

    assertThat(failing).isCompletedExceptionally();
    assertThat(next).isCompletedWithValue(completeCall(1));
  }

  @Test
  void failsTheWaitingReadsOfAnUnavailablePartition() {
    var unused = List.of(submitRead(0, "a", 0), submitRead(1, "b", 0));
    var samePartition = submitRead(0, "c", 0);
    var otherPartition = submitRead(1, "b", 1);
    PartitionResponse unavailable = FlowControlTest.UNAVAILABLE.join();
    calls.getFirst().complete(unavailable);

    assertThat(samePartition).isCompletedWithValue(unavailable);
    assertThat(otherPartition).isNotDone();
    assertThat(submitRead(0, "c", 0)).isCompletedWithValue(completeCall(2));
  }

  @Test
  void refusesAReadPastTheQueueLimitUnlessItsStreamHasNone() {
    for (int offset = 0; offset <= ReadLimiter.MAX_WAITING_COUNT; offset++) {
      assertThat(submitRead(0, "a", offset).isDone()).isFalse();
    }
    assertThat(submitRead(0, "a", -1).exceptionNow()).hasMessageContaining("queued reads");
    assertThat(submitRead(0, "b", 0)).isNotDone();
    assertThat(submitRead(0, "b", 1).exceptionNow()).hasMessageContaining("queued reads");

    completeCall(0);
    completeCall(1);
    assertThat(submitRead(0, "a", -1)).isNotDone();
  }

  private CompletableFuture<PartitionResponse> submitRead(
      int partition, String stream, long offset) {
    PartitionRequest request =
        PartitionRequest.newBuilder()
            .setStream(stream)
            .setRead(ReadRequest.newBuilder().setFromOffset(offset))
            .build();
    return limiter.runRead(
        partition,
        request,
        READ_BYTES,
        () -> {
          startedReads.add(stream + offset);
          calls.add(new CompletableFuture<>());
          return calls.getLast();
        });
  }

  private PartitionResponse completeCall(int index) {
    PartitionResponse response =
        PartitionResponse.newBuilder()
            .setRead(ReadResponse.newBuilder().setEndOffset(index))
            .build();
    calls.get(index).complete(response);
    return response;
  }
}
