package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Command;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.StreamRecord;
import dev.surety.protocol.TimerChange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many timers that are due together. */
class TimerTest {
  private static final Duration DELAY = Duration.ofSeconds(1);

  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  void scansEachIndexEntryABoundedNumberOfTimes() {
    List<String> names = IntStream.range(10_000, 15_000).mapToObj(Integer::toString).toList();
    setTimers(names);
    fixture.restart();
    fixture.scannedEntryCount = 0;

    fixture.advanceTime(DELAY);

    assertThat(fixture.scannedEntryCount).isBetween(names.size(), 3 * names.size());
    assertThat(listFiredNames()).isEqualTo(names);
  }

  @Test
  void firesALaterTimerWhoseKeyIsBeforeTheScanPosition() {
    setTimers(List.of("b"));
    fixture.restart();
    setTimers(List.of("a"));

    fixture.advanceTime(DELAY);

    assertThat(listFiredNames()).containsExactly("a", "b");
  }

  @Test
  void backlogOfOneStreamDelaysNoLaterTimerOfAnother() {
    List<String> names = IntStream.range(10_000, 19_000).mapToObj(Integer::toString).toList();
    long dueAtMs = fixture.getWallMs() + DELAY.toMillis();
    setTimers("s", names, dueAtMs - 2);
    setTimers("quiet", List.of("quiet"), dueAtMs - 1);
    setTimers("s", List.of("last"), dueAtMs);

    fixture.wallStepMs = DELAY.toMillis();
    fixture.advanceTime(DELAY);

    List<String> firedNames =
        fixture.entries.stream()
            .flatMap(entry -> entry.getCommandsList().stream())
            .filter(Command::hasFireTimer)
            .map(command -> command.getFireTimer().getName())
            .toList();
    assertThat(firedNames.indexOf("quiet")).isBetween(0, 512);
    assertThat(listFiredNames()).hasSize(names.size() + 1).isSorted();
  }

  private void setTimers(List<String> names) {
    setTimers("s", names, fixture.getWallMs() + DELAY.toMillis());
  }

  private void setTimers(String stream, List<String> names, long dueAtMs) {
    List<TimerChange> changes =
        names.stream()
            .map(name -> TimerChange.newBuilder().setName(name).setDueAtMs(dueAtMs).build())
            .toList();
    fixture.processor = event -> List.of();
    fixture.timerChanges = event -> event.getType().equals("schedule") ? changes : List.of();
    fixture.append(stream, createEvent(names.getFirst(), "schedule"));
  }

  private List<String> listFiredNames() {
    return fixture
        .send(
            PartitionRequest.newBuilder()
                .setStream("s")
                .setRead(ReadRequest.newBuilder().setLimit(10_000)))
        .getRead()
        .getRecordsList()
        .stream()
        .filter(StreamRecord::hasTimerFired)
        .map(record -> record.getTimerFired().getName())
        .toList();
  }
}
