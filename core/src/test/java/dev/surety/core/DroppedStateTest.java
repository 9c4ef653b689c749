package dev.surety.core;

import static dev.surety.protocol.BulkAction.BULK_ACTION_SKIP;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_EVENT_FAILED;
import static dev.surety.protocol.FailureReason.FAILURE_REASON_STATE_REBUILT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.ParkedEvent;
import dev.surety.protocol.StateEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rebuild drops no key, field or event from a state without an operator's decision. */
class DroppedStateTest extends BuildTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          fee; true; other; true; 4; true
          fee; true; other; true; 2; true
          k; {"a":1,"fee":true}; k; {"a":1}; 4; true
          k; [{"a":{"fee":1}}]; k; [{"a":{},"fee":1}]; 4; true
          k; {"a":1}; k; {"a":2,"b":3}; 4; false
          k; [{"a":1},{"a":2}]; k; [{"a":3},{"a":4}]; 4; false
          k; [{"a":1},{"a":2}]; k; [{"a":1}]; 4; true
          k; {"ids":["fee"]}; k; {"ids":["plan"]}; 4; true
          """)
  void nextBuildIsParkedIfARerunHasDroppedAKeyOrAField(
      String key, String value, String newKey, String newValue, int nextVersion, boolean parks) {
    deployWorker(new Worker(2, 0, 2, List.of(createEntry(key, value))));
    processEvents("usage1");
    Worker revert = deployWorker(new Worker(3, 0, 3, List.of(createEntry(newKey, newValue))));
    rerunEvents(revert);
    processEvents("usage2");
    rerunEvents(revert); // Reproduces the state of the first rerun.
    assertStreamIsProcessed();

    deployWorker(new Worker(nextVersion, 0, nextVersion, List.of()));
    processEvents("usage3");

    assertThat(getFailure().getReason() == FAILURE_REASON_STATE_REBUILT).isEqualTo(parks);
    if (parks) {
      assertThat(decideFailure(/* skips= */ true)).isEmpty();
      runWorkers();
    }
    assertStreamIsProcessed();
    assertThat(getCheckpoint().getHasStateFields()).isFalse();
  }

  /** The state is deleted in several pages, and above 8,192 keys it is compared by its hash. */
  @ParameterizedTest
  @CsvSource({"3000, true", "3000, false", "9000, true", "9000, false"})
  void largeStateParksOnlyIfItHasLostAKey(int keyCount, boolean dropsKey) {
    List<StateEntry> entries =
        new ArrayList<>(
            IntStream.range(0, keyCount).mapToObj(index -> createEntry("k" + index, "1")).toList());
    deployWorker(new Worker(2, 0, 2, entries));
    processEvents("usage1");
    rerunEvents(deployWorker(new Worker(3, 0, 3, entries.subList(dropsKey ? 1 : 0, keyCount))));

    deployWorker(new Worker(4, 0, 4, List.of()));
    processEvents("usage2");

    assertThat(getFailure().getParked()).isEqualTo(dropsKey);
  }

  /** The rerun also changes a value. Above 4,094 ids, the list is compared by its digest. */
  @ParameterizedTest
  @CsvSource({
    "4200, 0, 4200, false",
    "20000, 0, 20000, false",
    "4000, 0, 20000, false",
    "4200, 0, 4199, true",
    "4200, 0, 4000, true",
    "4200, 1, 4201, true"
  })
  void longListParksOnlyIfItHasLostAnElement(
      int idCount, int newStartId, int newEndId, boolean parks) {
    deployWorker(new Worker(2, 0, 2, createIdList(20, 0, idCount)));
    processEvents("usage1");
    rerunEvents(deployWorker(new Worker(3, 0, 3, createIdList(2, newStartId, newEndId))));

    deployWorker(new Worker(4, 0, 4, List.of()));
    processEvents("usage2");

    assertThat(getFailure().getParked()).isEqualTo(parks);
  }

  @Test
  void skipOfAReplayNeedsItsReasonAndLastsForOneRebuild() {
    deployWorker(new Worker(1, 1, 1, createCounter(1)));
    processEvents("usage1");
    var broken = new Worker(2, 2, 2, createCounter(1));
    broken.fails = true;
    deployWorker(broken);
    assertStreamIsParked(FAILURE_REASON_EVENT_FAILED);

    assertThat(runAction(BULK_ACTION_SKIP)).containsExactly("needs_reason");
    var skip =
        OperatorRequest.newBuilder().setSkip(ParkedEvent.newBuilder().setProcessorId("main"));
    assertThat(fixture.operate(STREAM, skip).getError().getMessage()).startsWith("failure_id:");
    assertThat(getFailure().getReplay()).isTrue();
    selector.setFailureReason(FAILURE_REASON_EVENT_FAILED);
    assertThat(runAction(BULK_ACTION_SKIP)).containsExactly("");
    runWorkers();
    assertStreamIsProcessed();

    Worker fixed = deployWorker(new Worker(3, 3, 3, createCounter(1)));
    assertThat(fixed.replayedOffsets).containsExactly(0L);
  }

  private static List<StateEntry> createIdList(int total, int startId, int endId) {
    List<Integer> ids = IntStream.range(startId, endId).boxed().toList();
    return List.of(createEntry("k", "{\"total\":%d,\"ids\":%s}".formatted(total, ids)));
  }

  private static StateEntry createEntry(String key, String json) {
    return StateEntry.newBuilder().setKey(key).setValueJson(ByteString.copyFromUtf8(json)).build();
  }
}
