package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.PartitionRequest;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotLaneTest {
  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);
  private int eventCount;

  @ParameterizedTest
  @CsvSource({"3, 10, 2", "2, 10, 1", "3, 200, 1"})
  void nextAttemptIsPipelinedOnlyWithABacklogAndUnderModerateLoad(
      int obligationCount, int commandsPerEntry, int expectedInFlightCount) {
    fixture.processor =
        event -> Collections.nCopies(obligationCount, createObligation("target").build());
    fixture.stallsCall = call -> true;
    fixture.append("hot", createEvent("first", "type"));
    fixture.workerResponds = false;
    for (int index = 0; index < 30; index++) {
      proposeAppends(commandsPerEntry);
    }
    int committedCount = fixture.entryCount;
    fixture.commitsStalled = true;
    proposeAppends(commandsPerEntry);

    fixture.finishStalledCalls();
    proposeAppends(commandsPerEntry);

    assertThat(fixture.entryCount - committedCount).isEqualTo(expectedInFlightCount);
    assertThat(fixture.calls).hasSize(1);
    fixture.stallsCall = call -> false;
    fixture.resumeCommits();
    assertThat(fixture.calls)
        .extracting(call -> call.id().offset())
        .hasSize(obligationCount)
        .doesNotHaveDuplicates()
        .isSorted();
  }

  private void proposeAppends(int count) {
    for (int index = 0; index < count; index++) {
      var append = AppendRequest.newBuilder().addEvents(createEvent("id-" + eventCount++, "type"));
      fixture.partition.handleRequest(
          PartitionRequest.newBuilder().setStream("other").setAppend(append).build(),
          response -> {});
    }
    fixture.runUntilIdle();
  }
}
