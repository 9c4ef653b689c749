package dev.surety.core;

import static dev.surety.core.PartitionFixture.KEYS_ONLY;
import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Reads of long ranges, of which the base store has a part and the write-back buffer the rest. */
class CatchUpTest {
  private final PartitionFixture fixture = new PartitionFixture(KEYS_ONLY);

  @Test
  void growsDeliveriesAndDeliversEachEventOnceInOrder() {
    fixture.processor = event -> List.of();
    fixture.partition.removeWorker(fixture);
    appendEvents(0, 9000);
    fixture.partition.flushChanges();
    appendEvents(9000, 13_000);

    fixture.partition.addWorker(fixture);
    fixture.runUntilIdle();

    assertThat(fixture.deliveries)
        .extracting(Delivery::getEventsCount)
        .containsExactly(256, 512, 1024, 2048, 4096, 4096, 968);
    assertThat(
            fixture.deliveries.stream()
                .flatMap(delivery -> delivery.getEventsList().stream())
                .map(DeliveredEvent::getOffset)
                .toList())
        .isEqualTo(LongStream.range(0, 13_000).boxed().toList());
  }

  @Test
  void keepsDeliveriesSmallWhenEachEventHasAnOutput() {
    fixture.permitsAvailable = false;

    appendEvents(0, 768);

    assertThat(fixture.deliveries)
        .extracting(Delivery::getEventsCount)
        .containsExactly(256, 256, 256);
  }

  @Test
  void readsTheBufferedVersionOfAWrittenRecord() {
    fixture.permitsAvailable = false;
    appendEvents(0, 50);
    fixture.permitsAvailable = true;
    fixture.restart();

    List<StreamRecord> records =
        fixture
            .send(
                PartitionRequest.newBuilder()
                    .setStream("s")
                    .setRead(ReadRequest.newBuilder().setLimit(1000)))
            .getRead()
            .getRecordsList();

    assertThat(records).hasSize(150);
    assertThat(records.subList(50, 100))
        .allMatch(record -> record.getObligationRecorded().getSettledOffset() >= 100);
  }

  private void appendEvents(int startIndex, int endIndex) {
    fixture.append(
        "s",
        IntStream.range(startIndex, endIndex)
            .mapToObj(index -> createEvent("id-" + index, "t"))
            .toArray(Event[]::new));
  }
}
