package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.PartitionRequest;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each replica applies an entry in one task, on the thread that sends its heartbeats. */
class EntrySizeTest {
  private static final int STREAM_COUNT = 40;
  private static final int OBLIGATIONS_PER_EVENT = 1000;

  /** One event can record this many, so no entry has to have more. */
  private static final int MAX_OBLIGATION_COUNT = 10_000;

  @Test
  @ExpectedToFail(
      value = "CommandCosts charges an output only for the bytes of its stream's name",
      withExceptions = AssertionError.class)
  void boundsTheObligationsOfAnEntryWithShortStreamNames() {
    assertThat(computeMaxObligationCount("s")).isLessThanOrEqualTo(MAX_OBLIGATION_COUNT);
  }

  /** The control of the test above. */
  @Test
  void boundsTheObligationsOfAnEntryWithLongStreamNames() {
    assertThat(computeMaxObligationCount("s".repeat(128)))
        .isLessThanOrEqualTo(MAX_OBLIGATION_COUNT);
  }

  /**
   * Appends an event to each stream while commits stall, and returns the maximum of the entries.
   */
  private static int computeMaxObligationCount(String streamPrefix) {
    var fixture = new PartitionFixture(KEYS_ONLY);
    fixture.permitsAvailable = false;
    fixture.processor =
        event -> Collections.nCopies(OBLIGATIONS_PER_EVENT, createObligation("target").build());
    fixture.commitsStalled = true;
    for (int index = 0; index < STREAM_COUNT; index++) {
      fixture.partition.handleRequest(
          PartitionRequest.newBuilder()
              .setStream(streamPrefix + index)
              .setAppend(AppendRequest.newBuilder().addEvents(createEvent("1", "requested")))
              .build(),
          response -> {});
    }
    fixture.runUntilIdle();
    fixture.resumeCommits();

    IntSummaryStatistics counts =
        fixture.entries.stream().mapToInt(EntrySizeTest::countObligations).summaryStatistics();
    if (counts.getSum() != STREAM_COUNT * OBLIGATIONS_PER_EVENT) {
      throw new IllegalStateException("not every event was committed: " + counts);
    }
    return counts.getMax();
  }

  private static int countObligations(CommandBatch entry) {
    return entry.getCommandsList().stream()
        .flatMap(command -> command.getCommit().getOutputsList().stream())
        .mapToInt(EventOutput::getObligationsCount)
        .sum();
  }
}
