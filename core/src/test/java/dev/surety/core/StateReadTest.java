package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.query.Checkpoints;
import dev.surety.protocol.Checkpoint;
import dev.surety.protocol.GetStreamRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StreamHead;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The head that a state read gets shows whether the state is whole, and what it includes. */
class StateReadTest extends OperatorTestBase {
  @Test
  void stateIsIncompleteBetweenThePhasesOfARerun() {
    code = (event, output) -> {};
    appendEvents("order1");
    runWorker();
    code =
        (event, output) ->
            output.addObligations(PartitionFixture.createObligation("a").setSupersedeKey("k"));
    runAction(BULK_ACTION_RERUN);
    int betweenCount = 0;

    fixture.commitsStalled = true;
    for (int count = 0; count < 6; count++) {
      if (!fixture.deliveries.isEmpty()) {
        answerDelivery();
      }
      fixture.applyStalledCommits();
      Checkpoint checkpoint = getStoredCheckpoint();
      if (checkpoint.getRebuildRequired()
          && checkpoint.getCursor() >= checkpoint.getRebuildUntilOffset()) {
        betweenCount++;
        assertThat(Checkpoints.isStateIncomplete(checkpoint)).isTrue();
      }
    }
    fixture.resumeCommits();
    runWorker();

    assertThat(betweenCount).isPositive();
    assertThat(Checkpoints.isStateIncomplete(getStoredCheckpoint())).isFalse();
  }

  @Test
  void stateStaysIncompleteIfItsProcessorIsRemovedDuringAReset() {
    stateChanges =
        IntStream.range(0, 9000)
            .mapToObj(index -> StateSpliceTest.createEntry("key-" + index, "1"))
            .toList();
    appendEvents("order1");
    runWorker();
    fixture.commitsStalled = true;
    fixture.configure(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().setStateVersion(9)));
    for (int count = 0; count < 20 && !getStoredCheckpoint().getRebuildRequired(); count++) {
      fixture.advanceTime(Duration.ofMillis(100));
      fixture.applyStalledCommits();
    }

    fixture.configure(next -> next.addRemovedProcessorIds("main"));
    fixture.resumeCommits();
    fixture.advanceTime(Duration.ofSeconds(5));

    Checkpoint checkpoint = Checkpoints.getCheckpoint(readHead(), "main");
    assertThat(checkpoint.getSpilledEntryCount()).isBetween(1, 8000);
    assertThat(Checkpoints.isStateIncomplete(checkpoint)).isTrue();
  }

  @Test
  void stateOfAProcessorThatThePartitionDoesNotKnowIncludesNoEvent() {
    deployVersion(1, "other");
    appendEvents("order1");
    StreamHead head = readHead();

    assertThat(Checkpoints.getStateEndOffset(head, Checkpoint.getDefaultInstance(), 0)).isOne();
    assertThat(Checkpoints.getStateEndOffset(head, Checkpoint.getDefaultInstance(), 1)).isZero();
  }

  private Checkpoint getStoredCheckpoint() {
    var state = fixture.partition.getState();
    return Checkpoints.getCheckpoint(state.getHead(state.getKeys(STREAM)), "main");
  }

  private StreamHead readHead() {
    return fixture
        .send(
            PartitionRequest.newBuilder()
                .setStream(STREAM)
                .setGetStream(GetStreamRequest.getDefaultInstance()))
        .getStream()
        .getHead();
  }
}
