package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Command;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A leader bounds an entry by what applying it writes. */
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

  private List<Long> countCommands(Predicate<Command> isCounted) {
    return fixture.entries.stream()
        .map(entry -> entry.getCommandsList().stream().filter(isCounted).count())
        .filter(count -> count > 0)
        .toList();
  }
}
