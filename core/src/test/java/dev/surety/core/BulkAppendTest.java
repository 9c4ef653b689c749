package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Large appends that reach a partition faster than it applies them. */
class BulkAppendTest {
  private static final ByteString LARGE_DATA = ByteString.copyFrom(new byte[1 << 20]);

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private final List<CompletableFuture<PartitionResponse>> responses = new ArrayList<>();

  @Test
  void storesASmallAppendBeforeTheWaitingLargeOnes() {
    submitAppends(5, LARGE_DATA);
    submitAppends(1, ByteString.EMPTY);
    fixture.runUntilIdle();

    assertThat(responses)
        .extracting(response -> response.resultNow().getAppend().getOffsets(0))
        .containsExactly(0L, 1L, 3L, 4L, 5L, 2L);
  }

  @Test
  void refusesOnlyLargeAppendsWhileTheirQueueIsFull() {
    submitAppends(35, LARGE_DATA);
    submitAppends(1, ByteString.EMPTY);
    fixture.runUntilIdle();
    submitAppends(1, LARGE_DATA);
    fixture.runUntilIdle();

    assertThat(responses.remove(34).resultNow().getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_OVERLOADED);
    assertThat(responses).allMatch(response -> response.resultNow().hasAppend());
  }

  @Test
  void answersEveryAppendAtTheEndOfTheTerm() {
    submitAppends(3, LARGE_DATA);
    fixture.partition.stopLeading();

    assertThat(responses)
        .extracting(response -> response.resultNow().getError().getCode())
        .containsExactly(
            ErrorCode.ERROR_CODE_UNAVAILABLE,
            ErrorCode.ERROR_CODE_UNAVAILABLE,
            ErrorCode.ERROR_CODE_NOT_LEADER);
  }

  private void submitAppends(int appendCount, ByteString data) {
    for (int index = 0; index < appendCount; index++) {
      var response = new CompletableFuture<PartitionResponse>();
      responses.add(response);
      Event.Builder event =
          Event.newBuilder().setId("e" + responses.size()).setType("t").setData(data);
      fixture.partition.handleRequest(
          PartitionRequest.newBuilder()
              .setStream("s")
              .setAppend(AppendRequest.newBuilder().addEvents(event))
              .build(),
          response::complete);
    }
  }
}
