package dev.surety.worker.host;

import com.google.protobuf.ByteString;
import dev.surety.protocol.DeliveredEvent;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.Event;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.sdk.Processor;
import java.util.List;

/** Builds deliveries for a processor with the id "test". */
public final class Deliveries {
  private Deliveries() {}

  public static HostRunner createRunner(Processor processor, StateCache cache) {
    var definition = ProcessorDefinition.newBuilder().setId("test").build();
    return new HostRunner(List.of(new LoadedProcessor(definition, processor)), cache);
  }

  /** Returns a delivery with an empty state and one event of each type. */
  public static Delivery.Builder createDelivery(String stream, long epoch, String... types) {
    Delivery.Builder delivery =
        Delivery.newBuilder()
            .setStream(stream)
            .setProcessorId("test")
            .setEpoch(epoch)
            .setStateIncluded(true);
    for (String type : types) {
      delivery.addEvents(
          DeliveredEvent.newBuilder()
              .setOffset(delivery.getEventsCount())
              .setEvent(Event.newBuilder().setType(type).setData(ByteString.copyFromUtf8("{}"))));
    }
    return delivery;
  }
}
