package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static dev.surety.core.PartitionFixture.createObligation;
import static dev.surety.protocol.BulkAction.BULK_ACTION_CANCEL;
import static dev.surety.protocol.BulkAction.BULK_ACTION_RERUN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.BulkAction;
import dev.surety.protocol.BulkRequest;
import dev.surety.protocol.Cause;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Event;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.OutcomeKind;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.ResolveDoubt;
import dev.surety.protocol.Selector;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BadDeployTest {
  private final PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);
  private final Selector.Builder selector = Selector.newBuilder().setProcessorId("main");
  private List<String> overrides = List.of();

  @Test
  void importedEventHasNoOutputEvenIfTheWorkerReturnsSome() {
    Event invoice =
        createEvent("old", "a").toBuilder()
            .putAttributes("time", "1970-01-01T01:00:07+01:00")
            .build();
    fixture.timerChanges = BadDeployTest::createDueTimer;
    fixture.send(
        PartitionRequest.newBuilder()
            .setStream("s")
            .setAppend(AppendRequest.newBuilder().setImported(true).addEvents(invoice)));
    assertThat(fixture.append("s", invoice).getAppend().getOffsetsList()).containsExactly(0L);
    assertThat(runAction(BULK_ACTION_RERUN, false)).isEmpty();
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(fixture.deliveries.getFirst().getEvents(0).getTimeMs()).isEqualTo(7_000);
    assertThat(fixture.deliveries).hasSize(1);
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void pauseRefusesAResultInFlightAndResumeLosesNothing() {
    fixture.workerResponds = false;
    fixture.append("s", createEvent("1", "a"));
    fixture.partition.offerConfiguration(
        fixture.entries.getFirst().getCommands(0).getConfigure().toBuilder()
            .setVersion(2)
            .addPausedProcessorIds("main")
            .build());
    fixture.runUntilIdle();
    fixture.workerResponds = true;
    fixture.sendDeliveries(List.copyOf(fixture.deliveries));
    fixture.append("s", createEvent("2", "b"));
    assertThat(fixture.calls).isEmpty();
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    assertThat(listCalledTargets()).containsExactly("a", "b");
  }

  @Test
  void removedProcessorHasNoBacklog() {
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    fixture.append("s", createEvent("1", "a"));
    fixture.configure(next -> next.clearPausedProcessorIds().addRemovedProcessorIds("main"));
    fixture.append("t", createEvent("2", "b"));
    fixture.configure(ClusterConfiguration.Builder::clearRemovedProcessorIds);
    assertThat(fixture.deliveries).isEmpty();
    assertThat(fixture.getStatistics().getBehindHostCount()).isZero();
  }

  @Test
  void cancelsByVersionProviderAndTime() {
    fixture.permitsAvailable = false;
    fixture.append("s", createEvent("1", "good"));
    deployVersion(1);
    fixture.append("s", createEvent("2", "early"));
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.append("t", createEvent("3", "bad"));
    selector.setProcessorVersion(1);
    assertThat(runAction(BULK_ACTION_CANCEL, true)).containsExactly("", "");
    selector.setProvider("other");
    assertThat(runAction(BULK_ACTION_CANCEL, false)).isEmpty();
    selector.clearProvider().setSinceMs(fixture.getWallMs());
    assertThat(runAction(BULK_ACTION_CANCEL, false)).containsExactly("");
    fixture.grantPermits();
    assertThat(listCalledTargets()).containsExactlyInAnyOrder("good", "early");
  }

  @Test
  void rerunsOnlyEventsThatProvablyHadNoEffect() {
    fixture.provider =
        call -> EvidenceKind.valueOf("EVIDENCE_KIND_" + call.obligation().getRequest().getTarget());
    fixture.processor =
        event ->
            Stream.of(event.getType().split(","))
                .filter(target -> !target.equals("none"))
                .map(target -> createObligation(target).build())
                .toList();
    for (String type : List.of("UNKNOWN", "DECLINED", "DECLINED,APPLIED", "none", "NOT_SENT")) {
      fixture.append("s", createEvent(type, type));
    }
    fixture.operate(
        "s",
        OperatorRequest.newBuilder()
            .setResolve(
                ResolveDoubt.newBuilder()
                    .setOffset(1)
                    .setOutcome(
                        Outcome.newBuilder()
                            .setKind(OutcomeKind.OUTCOME_KIND_EXPIRED)
                            .setCause(Cause.CAUSE_CANCELLED))));
    fixture.processor = event -> List.of(createObligation("fixed-" + event.getId()).build());
    fixture.timerChanges = BadDeployTest::createDueTimer;
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_APPLIED;
    deployVersion(1);
    fixture.calls.clear();
    assertThat(runAction(BULK_ACTION_RERUN, false))
        .containsExactly("unproven", "later_output", "fulfilled", "later_output", "open");
    overrides = List.of("later_output");
    assertThat(runAction(BULK_ACTION_RERUN, false))
        .containsExactly("unproven", "earlier_output", "fulfilled", "earlier_output", "open");
    overrides = List.of("earlier_output", "later_output");
    List<String> expected = List.of("unproven", "", "fulfilled", "", "open");
    assertThat(runAction(BULK_ACTION_RERUN, true)).isEqualTo(expected);
    assertThat(fixture.calls).isEmpty();
    assertThat(runAction(BULK_ACTION_RERUN, false)).isEqualTo(expected);
    assertThat(runAction(BULK_ACTION_RERUN, false)).doesNotContain("").contains("already_rerun");
    assertThat(listCalledTargets()).containsExactly("fixed-DECLINED", "fixed-none");
  }

  @Test
  void rerunOfManyPagesRebuildsOnce() {
    fixture.permitsAvailable = false;
    fixture.append(
        "s",
        IntStream.range(0, 5_000)
            .mapToObj(index -> createEvent("e" + index, "a"))
            .toArray(Event[]::new));
    IntStream.range(0, 300).forEach(index -> fixture.append("t" + index, createEvent("e", "a")));
    assertThat(runAction(BULK_ACTION_RERUN, false)).hasSize(5_300).containsOnly("open");
    assertThat(runAction(BULK_ACTION_CANCEL, false)).hasSize(5_300).containsOnly("");
    fixture.deliveries.clear();
    assertThat(runAction(BULK_ACTION_RERUN, false)).hasSize(5_300).containsOnly("");
    assertThat(fixture.deliveries.stream().mapToInt(Delivery::getEventsCount).sum())
        .isEqualTo(5_300);
    assertThat(runAction(BULK_ACTION_CANCEL, true)).hasSize(5_300);
  }

  @Test
  void anotherVersionDoesNotCompleteARerun() {
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_DECLINED;
    fixture.append("s", createEvent("1", "a"));
    fixture.configure(next -> next.addPausedProcessorIds("main"));
    assertThat(runAction(BULK_ACTION_RERUN, false)).containsExactly("");
    deployVersion(1);
    fixture.configure(ClusterConfiguration.Builder::clearPausedProcessorIds);
    assertThat(fixture.calls).hasSize(1);
    assertThat(runAction(BULK_ACTION_RERUN, false)).containsExactly("");
    assertThat(fixture.calls).hasSize(2);
  }

  @Test
  void rerunNeitherRevivesNorPrefersAnOldIntent() {
    overrides = List.of("later_output");
    fixture.permitsAvailable = false;
    fixture.processor = event -> List.of();
    fixture.append("s", createEvent("1", "missed"));
    fixture.processor =
        event -> List.of(createObligation(event.getType()).setSupersedeKey("k").build());
    fixture.append("s", createEvent("2", "old"), createEvent("3", "new"));
    assertThat(runAction(BULK_ACTION_RERUN, false)).containsExactly("", "superseded", "open");
    fixture.grantPermits();
    assertThat(listCalledTargets()).containsExactly("new");
  }

  /** A fired timer sets no other, so that a failing test terminates. */
  private static List<TimerChange> createDueTimer(Event event) {
    return event.getType().equals("surety.timer.fired")
        ? List.of()
        : List.of(TimerChange.newBuilder().setName("t").setDueAtMs(0).build());
  }

  private void deployVersion(int version) {
    fixture.configure(
        next -> next.setProcessors(0, next.getProcessors(0).toBuilder().setVersion(version)));
  }

  private List<String> listCalledTargets() {
    return fixture.calls.stream().map(call -> call.obligation().getRequest().getTarget()).toList();
  }

  /** Returns the refusal of each item of all pages. */
  private List<String> runAction(BulkAction action, boolean dryRun) {
    BulkRequest.Builder request =
        BulkRequest.newBuilder()
            .setAction(action)
            .setSelector(selector)
            .setDryRun(dryRun)
            .addAllOverrides(overrides)
            .setOperator("root")
            .setLimit(500);
    List<String> refusals = new ArrayList<>();
    do {
      PartitionResponse response = fixture.send(PartitionRequest.newBuilder().setBulk(request));
      assertThat(response.hasBulk()).isTrue();
      response.getBulk().getItemsList().forEach(item -> refusals.add(item.getRefusal()));
      request.setPageToken(response.getBulk().getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return refusals;
  }
}
