package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ListObligationsRequest;
import dev.surety.protocol.ObligationFilter;
import dev.surety.protocol.ObligationPage;
import dev.surety.protocol.OperatorRequest;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A leader bounds an entry by what applying it writes, and a page by what it reads. */
class EntryCostTest {
  private final PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @Test
  void firesLargeTimersInSmallEntries() {
    TimerChange.Builder timer =
        TimerChange.newBuilder()
            .setDueAtMs(fixture.getWallMs() + 1_000)
            .setDataJson(ByteString.copyFromUtf8("1".repeat(600_000)));
    fixture.processor = event -> List.of();
    fixture.timerChanges =
        event ->
            event.getType().equals("set")
                ? List.of(timer.setName(event.getId()).build())
                : List.of();
    for (int index = 0; index < 10; index++) {
      fixture.append("s", createEvent("" + index, "set"));
    }

    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(countCommands(Command::hasFireTimer)).containsExactly(2L, 2L, 2L, 2L, 2L);
  }

  @Test
  void expiresObligationsWithLargeRecordsInSmallEntries() {
    fixture.permitsAvailable = false;
    fixture.processor =
        event ->
            event.getType().equals("record")
                ? List.of(
                    PartitionFixture.createObligation("target")
                        .setTtlMs(1_000)
                        .setPayloadJson(ByteString.copyFromUtf8("1".repeat(4_000)))
                        .build())
                : List.of();
    for (int index = 0; index < 600; index++) {
      fixture.append("s", createEvent("" + index, "record"));
    }

    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(countCommands(Command::hasReviewObligation)).allMatch(count -> count < 270);
    assertThat(fixture.getObligation("s", 1199).hasSettled()).isTrue();
  }

  @Test
  void cancelsLargeObligationsInSmallEntries() {
    fixture.permitsAvailable = false;
    ByteString payload = ByteString.copyFromUtf8("1".repeat(600_000));
    fixture.processor =
        event ->
            event.getType().equals("record")
                ? Collections.nCopies(
                    6, PartitionFixture.createObligation("target").setPayloadJson(payload).build())
                : List.of();
    fixture.append("s", createEvent("a", "record"));

    for (long offset = 1; offset <= 6; offset++) {
      var cancel = OperatorRequest.newBuilder().setCancelOffset(offset);
      fixture.partition.handleRequest(
          PartitionRequest.newBuilder().setStream("s").setOperator(cancel).build(), response -> {});
    }
    fixture.runUntilIdle();

    assertThat(countCommands(Command::hasOperator)).containsExactly(2L, 2L, 2L);
  }

  @Test
  void proposesWhatFollowersDecode() {
    fixture.provider = call -> EvidenceKind.EVIDENCE_KIND_PENDING;
    fixture.replyHandle = call -> "cut \uD83D";
    fixture.append("s", createEvent("a", "target"));

    assertThat(countCommands(Command::hasRecordEvidence)).isNotEmpty();
    assertThat(fixture.entries)
        .allSatisfy(
            entry -> assertThat(CommandBatch.parseFrom(entry.toByteArray())).isEqualTo(entry));
  }

  @Test
  void endsAPageOfObligationsAtTheSizeOfTheirViews() {
    String comment = "x".repeat(60_000);
    fixture.permitsAvailable = false;
    var obligation = PartitionFixture.createObligation("target").build();
    fixture.processor =
        event ->
            event.getType().equals("record") ? Collections.nCopies(100, obligation) : List.of();
    fixture.append("s", createEvent("a", "record"));
    for (long offset = 1; offset <= 100; offset++) {
      fixture.operate(
          "s", OperatorRequest.newBuilder().setCancelOffset(offset).setComment(comment));
    }

    var request =
        ListObligationsRequest.newBuilder()
            .setFilter(ObligationFilter.OBLIGATION_FILTER_SETTLED)
            .setLimit(1000);
    ObligationPage page =
        fixture
            .send(PartitionRequest.newBuilder().setStream("s").setListObligations(request))
            .getObligations();

    assertThat(page.getSerializedSize()).isBetween(comment.length(), 5 << 20);
    assertThat(page.getNextPageToken()).isNotEmpty();
  }

  private List<Long> countCommands(Predicate<Command> isCounted) {
    return fixture.entries.stream()
        .map(entry -> entry.getCommandsList().stream().filter(isCounted).count())
        .filter(count -> count > 0)
        .toList();
  }
}
