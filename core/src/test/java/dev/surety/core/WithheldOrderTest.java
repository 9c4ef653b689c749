package dev.surety.core;

import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CONFIRM_TIMERS;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RESUBMIT;
import static dev.surety.protocol.ObligationFilter.OBLIGATION_FILTER_WITHHELD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens between a recovery and the operator's decision about its withheld work. */
class WithheldOrderTest extends RestoreTestBase {
  @BeforeEach
  void recordInOneLane() {
    code = (event, output) -> output.addObligations(createObligation("plan").setTag(event.getId()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bulkResubmitOmitsWorkThatNewWorkHasOvertaken(boolean isOldWorkStillOpen) {
    startHistory(KEYS_AND_LOOKUP);
    processEvents("order1");
    recordRestore();
    if (!isOldWorkStillOpen) {
      withholdOpenWork();
    }
    processEvents("order2");
    withholdOpenWork();
    denyObligation(FIRST);

    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("overtaken");
    var recheck = OperatorRequest.newBuilder().setResubmitOffset(FIRST).setKeepsOrder(true);
    assertThat(fixture.operate(STREAM, recheck).getError().getMessage()).contains("overtaken");
    assertThat(listSentTags()).containsExactly("order2");

    assertThat(sendPages(createBulkRequest(BULK_ACTION_RESUBMIT).setIncludesOvertaken(true)))
        .containsExactly("");
    assertThat(listSentTags()).containsExactly("order2", "order1");
  }

  @Test
  void bulkResubmitOmitsWorkBeforeAnEffectOfTheLostHistory() {
    processEvents("order1", "order2");
    recordRestore();
    withholdOpenWork();
    denyObligation(listOffsets(OBLIGATION_FILTER_WITHHELD).getFirst());
    resolveObligation(listOffsets(OBLIGATION_FILTER_WITHHELD).getFirst(), FULFILMENT);

    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("overtaken");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledWithheldWorkIsNotResubmitted(boolean isBulk) {
    processEvents("order1");
    recordRestore();
    withholdOpenWork();

    if (isBulk) {
      assertThat(runAction(BULK_ACTION_CANCEL)).containsExactly("");
    } else {
      fixture.operate(STREAM, OperatorRequest.newBuilder().setCancelOffset(FIRST));
    }

    assertThat(resolveSelection(DENIAL)).containsExactly("");
    assertThat(runAction(BULK_ACTION_RESUBMIT)).containsExactly("withdrawn");
    assertThat(appliedSends).isEmpty();
  }

  @Test
  void listingOfWithheldWorkWaitsForTheEntriesThatAreDated() {
    appendEvents("order1");
    recordRestore();
    fixture.commitsStalled = true;
    answerDelivery();
    List<PartitionResponse> responses = new ArrayList<>();
    var listing =
        ListObligationsRequest.newBuilder().setFilter(OBLIGATION_FILTER_WITHHELD).setLimit(10);

    fixture.partition.handleRequest(
        PartitionRequest.newBuilder().setListObligations(listing).build(), responses::add);
    fixture.runUntilIdle();
    fixture.resumeCommits();

    assertThat(responses.getFirst().getObligations().getObligationsList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerThatWasSetAfterTheDivergenceIsRescheduled(boolean isSetOnAnImage) {
    code =
        (event, output) ->
            output.addTimerChanges(
                TimerChange.newBuilder()
                    .setName("fee")
                    .setDueAtMs(fixture.getWallMs() + 3_600_000));
    appendEvents("order1");
    fixture.advanceTime(Duration.ofSeconds(1));
    if (isSetOnAnImage) {
      fixture.configure(next -> next.setAwaitsDiskConfirmation(true));
      runWorker();
    }
    recordRestore();
    runWorker();

    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).containsExactly("rescheduled");
    selector.setTimerName("fee");
    assertThat(runAction(BULK_ACTION_CONFIRM_TIMERS)).containsExactly("");
  }

  private void withholdOpenWork() {
    fixture.advanceTime(Duration.ofMinutes(15));
    resumeProvider();
  }

  private List<String> listSentTags() {
    resumeProvider();
    return appliedSends.stream().map(call -> call.obligation().getRequest().getTag()).toList();
  }
}
