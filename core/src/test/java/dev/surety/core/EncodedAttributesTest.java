package dev.surety.core;

import static dev.surety.core.PartitionFixture.createEvent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.StreamKeys;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.Event;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.ReadRequest;
import dev.surety.protocol.StreamRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader holds few parsed attributes, and treats both forms alike. */
class EncodedAttributesTest {
  private static final String TRACEPARENT = "00-" + "1".repeat(32) + "-" + "2".repeat(16) + "-01";

  private final PartitionFixture fixture = new PartitionFixture(PartitionFixture.KEYS_ONLY);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pagesAndDeliveriesEncodeTheAttributesThatAnEarlierReleaseStored(boolean isFlushed) {
    fixture.partition.removeWorker(fixture);
    List<Event> events = IntStream.range(0, 40).mapToObj(id -> createLargeEvent("e" + id)).toList();
    fixture.append("s", events.toArray(Event[]::new));
    if (isFlushed) {
      fixture.partition.flushChanges();
    }
    fixture.workerResponds = false;
    fixture.partition.addWorker(fixture);

    var read = ReadRequest.newBuilder().setLimit(40);
    List<StreamRecord> records =
        fixture
            .send(PartitionRequest.newBuilder().setStream("s").setRead(read))
            .getRead()
            .getRecordsList();

    assertEncoded(records.stream().map(StreamRecord::getEvent).toList(), events);
    assertEncoded(
        fixture.deliveries.getFirst().getEventsList().stream()
            .map(DeliveredEvent::getEvent)
            .toList(),
        events);
  }

  @Test
  void repeatIsRecognizedInEitherForm() {
    Event event = createLargeEvent("a");
    fixture.append("parsed", event);
    fixture.append("encoded", encodeEvent(event));

    assertThat(fixture.append("parsed", encodeEvent(event)).getAppend().getOffsetsList())
        .containsExactly(0L);
    assertThat(fixture.append("encoded", event).getAppend().getOffsetsList()).containsExactly(0L);
    Event changed = event.toBuilder().putAttributes("a7", "other").build();
    assertThat(fixture.append("encoded", encodeEvent(changed)).getError().getCode())
        .isEqualTo(ErrorCode.ERROR_CODE_CONFLICT);
  }

  @Test
  void obligationHasTheEncodedTraceparentOfItsEvent() {
    Event event =
        createEvent("a", "t").toBuilder().putAttributes("traceparent", TRACEPARENT).build();

    fixture.append("s", encodeEvent(event));

    assertThat(fixture.calls.getFirst().obligation().getTraceparent()).isEqualTo(TRACEPARENT);
  }

  @Test
  void importedEventHasItsEncodedTime() {
    Event event =
        createEvent("a", "t").toBuilder().putAttributes("time", "1970-01-01T00:00:07Z").build();
    var append = AppendRequest.newBuilder().setImported(true).addEvents(encodeEvent(event));

    fixture.send(PartitionRequest.newBuilder().setStream("s").setAppend(append));

    assertThat(fixture.deliveries.getFirst().getEvents(0).getTimeMs()).isEqualTo(7_000);
  }

  @Test
  void emittedEventWithEncodedAttributesFails() {
    Event forged = createEvent("", "t").toBuilder().putAttributes("id", "x").build();
    fixture.emittedEvents =
        event -> event.getId().equals("a") ? List.of(encodeEvent(forged)) : List.of();

    fixture.append("s", createEvent("a", "t"));

    var checkpoint = fixture.partition.getState().findCheckpoint(new StreamKeys("s"), "main");
    assertThat(checkpoint.getFailure().getError()).startsWith("encoded_attributes");
  }

  @Test
  void encodingKeepsEveryFieldOfAnEvent() {
    Event event =
        createLargeEvent("a").toBuilder()
            .setSource("source")
            .setData(ByteString.copyFromUtf8("text"))
            .setDataContentType("text/plain")
            .build();

    assertThat(event.getAllFields()).hasSize(Event.getDescriptor().getFields().size() - 1);
    assertThat(EncodedAttributes.decodeEvent(encodeEvent(event))).isEqualTo(event);
  }

  private static void assertEncoded(List<Event> actual, List<Event> expected) {
    assertThat(actual.stream().mapToInt(Event::getAttributesCount).sum()).isLessThanOrEqualTo(256);
    assertThat(actual.stream().map(EncodedAttributes::decodeEvent)).isEqualTo(expected);
  }

  private static Event encodeEvent(Event event) {
    return EncodedAttributes.encodeEvent(event, ByteString.EMPTY);
  }

  private static Event createLargeEvent(String id) {
    Event.Builder event = createEvent(id, "t").toBuilder();
    IntStream.range(0, 100).forEach(index -> event.putAttributes("a" + index, "1"));
    return event.build();
  }
}
