package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.Event;
import dev.surety.protocol.ListTimersRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.StreamHead;
import dev.surety.protocol.TimerChange;
import dev.surety.protocol.TimerPage;
import dev.surety.protocol.WorkerProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An event's type is the name of its timer, and its id says whether that is future, past or
 * cancelled.
 */
class ImportedTimerTest extends OperatorTestBase {
  private static final Duration DELAY = Duration.ofMinutes(1);

  ImportedTimerTest() {
    fixture.workerFeatureVersion = WorkerProtocol.FEATURE_VERSION;
    fixture.restart();
    code =
        (event, output) -> {
          if (event.getType().equals("surety.timer.fired")) {
            output.addObligations(createObligation("invoice"));
            return;
          }
          output.addObligations(createObligation(event.getId()));
          TimerChange.Builder timer = output.addTimerChangesBuilder().setName(event.getType());
          if (!event.getId().startsWith("cancel")) {
            timer.setDueAtMs(
                event.getId().startsWith("past") ? 1 : fixture.getWallMs() + DELAY.toMillis());
          }
        };
  }

  @Test
  void keptTimerFiresAndOverdueOneIsOnlyListed() {
    importEvents(
        true,
        createEvent("past1", "a"),
        createEvent("future1", "a"),
        createEvent("future2", "b"),
        createEvent("cancel1", "b"),
        createEvent("future3", "c"),
        createEvent("past2", "c"));
    runWorker();
    assertThat(listTimers(false)).containsExactly("a");
    assertThat(listTimers(true)).containsExactly("c");
    assertThat(getHead().getOverdueTimerCount()).isEqualTo(1);
    assertThat(getHead().getDiscardedTimerCount()).isZero();

    passDelay();

    assertThat(listCalledTargets()).containsExactly("invoice");
    assertThat(listTimers(false)).isEmpty();
  }

  @Test
  void importCountsTheFutureTimersThatWouldBePending() {
    importEvents(
        false,
        createEvent("future1", "a"),
        createEvent("future2", "a"),
        createEvent("future3", "b"),
        createEvent("cancel1", "b"),
        createEvent("past1", "c"),
        createEvent("future4", "d"));
    runWorker();
    assertThat(getHead().getDiscardedTimerCount()).isEqualTo(2);

    fixture.append(STREAM, createEvent("cancel2", "d"));
    runWorker();
    passDelay();

    assertThat(listTimers(true)).containsExactly("a", "c");
    assertThat(getHead().getDiscardedTimerCount()).isEqualTo(1);
    assertThat(listCalledTargets()).containsExactly("cancel2");
  }

  @Test
  void overdueTimerOfAPlainImportFiresOnlyIfItIsRestored() {
    importEvents(false, createEvent("past1", "a"));
    runWorker();
    assertThat(getHead().getOverdueTimerCount()).isOne();
    assertThat(runAction(BulkAction.BULK_ACTION_RESTORE_TIMERS)).containsExactly("overdue");
    assertThat(listCalledTargets()).isEmpty();

    sendPages(createBulkRequest(BulkAction.BULK_ACTION_RESTORE_TIMERS).setIncludesOverdue(true));
    passDelay();

    assertThat(listCalledTargets()).containsExactly("invoice");
  }

  @Test
  void restoreSetsADiscardedTimerOnceAndReplacesNoPendingOne() {
    fixture.append(STREAM, createEvent("future1", "a"));
    importEvents(false, createEvent("future2", "a"), createEvent("future3", "b"));
    importEvents(true, createEvent("past1", "c"));
    runWorker();
    importEvents(false, createEvent("cancel1", "d"));
    assertThat(runAction(BulkAction.BULK_ACTION_RESTORE_TIMERS))
        .containsExactly("behind", "behind", "overdue");
    runWorker();

    assertThat(runAction(BulkAction.BULK_ACTION_RESTORE_TIMERS))
        .containsExactly("pending", "", "overdue");
    assertThat(listTimers(false)).containsExactly("a", "b");
    assertThat(
            sendPages(
                createBulkRequest(BulkAction.BULK_ACTION_RESTORE_TIMERS).setIncludesOverdue(true)))
        .containsExactly("pending", "");
    passDelay();

    assertThat(listCalledTargets()).containsExactly("future1", "invoice", "invoice", "invoice");
    assertThat(listActions("restore_timer")).hasSize(2);
  }

  @Test
  void workerOfAnEarlierReleaseCannotLoseAKeptTimer() {
    fixture.workerFeatureVersion = 0;
    fixture.restart();
    importEvents(true, createEvent("future1", "a"));
    answerDelivery();

    assertThat(getFailure().getError()).contains("Upgrade the workers");
  }

  private void importEvents(boolean keepsTimers, Event... events) {
    var append =
        AppendRequest.newBuilder()
            .addAllEvents(List.of(events))
            .setImported(true)
            .setKeepsTimers(keepsTimers);
    assertThat(
            fixture
                .send(PartitionRequest.newBuilder().setStream(STREAM).setAppend(append))
                .hasAppend())
        .isTrue();
  }

  private void passDelay() {
    runWorker();
    fixture.advanceTime(DELAY);
    runWorker();
  }

  private StreamHead getHead() {
    return fixture.partition.getState().getHead(new StreamKeys(STREAM));
  }

  /** Reads pages of one timer. */
  private List<String> listTimers(boolean discarded) {
    List<String> names = new ArrayList<>();
    var request = ListTimersRequest.newBuilder().setDiscarded(discarded).setLimit(1);
    do {
      TimerPage page =
          fixture.send(PartitionRequest.newBuilder().setListTimers(request)).getTimers();
      page.getTimersList().forEach(timer -> names.add(timer.getName()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return names;
  }
}
