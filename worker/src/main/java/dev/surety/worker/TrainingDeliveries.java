package dev.surety.worker;

import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Event;
import dev.surety.protocol.StateEntry;
import dev.surety.sdk.Outcome;

/** Creates varied input for {@link TrainingProcessor}. */
final class TrainingDeliveries {
  private static final String LEDGER_JSON =
      "{\"revision\":0,\"entries\":[{\"id\":\"a\",\"type\":\"b\",\"size_bytes\":1}]}";

  private TrainingDeliveries() {}

  static Delivery createDelivery(int number) {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setPartition(number % 12)
            .setEpoch((1L << 60) + number)
            .setBaseEpoch(1L << 59)
            .setStream("stream-" + number)
            .setProcessorId("training")
            .setStartTimeoutMs(60_000)
            .setStateIncluded(true)
            .addState(createStateEntry("count", Integer.toString(number)))
            .addState(createStateEntry("note", '"' + "x".repeat(number % 2200) + '"'))
            .addState(createStateEntry("ledger", LEDGER_JSON));
    for (int index = 0; index < (number % 10 == 0 ? 3 : 1); index++) {
      delivery.addEvents(
          DeliveredEvent.newBuilder()
              .setOffset((long) number + index)
              .setTimeMs(1L << 40)
              .setEvent(createEvent(number + index)));
    }
    return delivery.build();
  }

  private static Event createEvent(int number) {
    Event.Builder event = Event.newBuilder().setId("event-" + number);
    if (number % 50 == 1) {
      String data = "{\"outcome\":\"fulfilled\",\"result\":{\"id\":1.5},\"late\":false}";
      return event.setType(Outcome.EVENT_TYPE).setData(ByteString.copyFromUtf8(data)).build();
    }
    String data =
        "{\"items\":[{\"target\":\"a\",\"cents\":5,\"details\":{\"text\":\""
            + "y".repeat(number % 400)
            + "\",\"sizes\":[1,true]}"
            + (number % 3 == 0 ? ",\"ttl_ms\":5000}]" : "}]")
            + (number % 4 == 0 ? ",\"note\":\"text\",\"ignored\":{\"a\":[\"b\"]}" : "");
    if (number % 50 == 2) {
      event.putAttributes("subject", "order");
      data +=
          ",\"summary\":{\"status\":\"OPEN\",\"time\":\"2000-01-01T00:00:00Z\",\"paid\":true,"
              + "\"counts\":{\"a\":1}}";
    }
    return event.setType("order.placed").setData(ByteString.copyFromUtf8(data + "}")).build();
  }

  private static StateEntry createStateEntry(String key, String json) {
    return StateEntry.newBuilder().setKey(key).setValueJson(ByteString.copyFromUtf8(json)).build();
  }
}
