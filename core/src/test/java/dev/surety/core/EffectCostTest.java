package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.leader.PartitionSettings;
import dev.surety.core.state.Table;
import dev.surety.protocol.Event;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the reads that an effect takes. */
class EffectCostTest extends EffectTestBase {
  private int laneReadCount;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsNoLaneFromTheBaseStore(boolean commitHasPermit) {
    fixture = new PartitionFixture(KEYS);
    fixture.isCorrupt = this::countLaneRead;
    fixture.permitsAvailable = commitHasPermit;

    recordObligation("s");
    fixture.partition.flushChanges();
    fixture.grantPermits();
    advanceSeconds(1);

    assertThat(getState("s")).isEqualTo(FULFILLED);
    assertThat(laneReadCount).isZero();
    assertThat(getStatistics().getWaitingLaneCount()).isZero();
  }

  @Test
  void findsTheNextHeadAfterLostMarks() {
    var dropsMarks = new AtomicBoolean();
    fixture =
        new PartitionFixture(KEYS, new PartitionSettings(Duration.ofSeconds(30), dropsMarks::get));
    fixture.stallsCall = call -> true;
    fixture.append("s", createEvent("a", "t"));
    fixture.append("s", createEvent("b", "t"));
    fixture.stallsCall = call -> false;
    fixture.permitsAvailable = false;

    dropsMarks.set(true);
    fixture.finishStalledCalls();
    fixture.grantPermits();
    advanceSeconds(1);

    assertThat(fixture.calls).extracting(call -> call.id().offset()).containsExactly(1L, 3L);
  }

  @Test
  void postponesTheRescanDuringABurstByAThirdOfItsInterval() {
    fixture = new PartitionFixture(KEYS);
    fixture.permitsAvailable = false;
    recordObligation("backlog");
    fixture.partition.flushChanges();
    fixture.connectsWorker = false;
    fixture.restart();
    advanceSeconds(28);
    fixture.scannedLaneCount = 0;

    runBurst(28, 39);
    assertThat(fixture.scannedLaneCount).isZero();
    runBurst(39, 42);
    assertThat(fixture.scannedLaneCount).isEqualTo(1);
  }

  private void runBurst(int startSeconds, int endSeconds) {
    for (int step = 2 * startSeconds; step < 2 * endSeconds; step++) {
      for (int batch = 0; batch < 20; batch++) {
        String prefix = step + "-" + batch + "-";
        fixture.append(
            "burst",
            IntStream.range(0, 100)
                .mapToObj(index -> createEvent(prefix + index, "t"))
                .toArray(Event[]::new));
      }
      fixture.advanceTime(Duration.ofMillis(500));
    }
  }

  private boolean countLaneRead(byte[] key) {
    laneReadCount += key[0] == Table.LANES.createKey().getBytes()[0] ? 1 : 0;
    return false;
  }
}
