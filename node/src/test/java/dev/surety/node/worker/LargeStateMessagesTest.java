package dev.surety.node.worker;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EncodedStateEntries;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.StateEntry;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerMessage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeStateMessagesTest {
  private static final List<StateEntry> ENTRIES =
      IntStream.range(0, 20_000)
          .mapToObj(
              index ->
                  StateEntry.newBuilder()
                      .setKey("k" + index)
                      .setValueJson(ByteString.copyFromUtf8("1".repeat(index % 200)))
                      .build())
          .toList();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leavesTheChangesOfALargeResultEncoded(boolean hasChecksum) throws Exception {
    DeliveryResult small = DeliveryResult.newBuilder().addStateChanges(ENTRIES.get(1)).build();
    DeliveryResult.Builder large =
        DeliveryResult.newBuilder()
            .setEpoch(7)
            .addOutputs(EventOutput.newBuilder().setSourceOffset(3));
    WorkerMessage sent =
        WorkerMessage.newBuilder()
            .addResults(large.clone().addAllStateChanges(ENTRIES))
            .addResults(small)
            .setDraining(true)
            .build();
    ByteBuffer frame =
        ByteBuffer.wrap(WorkerFrames.encodeFrame(sent, hasChecksum)).position(Integer.BYTES);

    WorkerMessage parsed = LargeStateMessages.parseMessage(new WorkerFrames(), frame, 1);

    assertThat(parsed.getDraining()).isTrue();
    assertThat(parsed.getResults(1)).isEqualTo(small);
    assertThat(parsed.getResults(0).toBuilder().clearEncodedStateChanges().build())
        .isEqualTo(large.build());
    assertThat(EncodedStateEntries.listChanges(parsed.getResults(0))).isEqualTo(ENTRIES);
  }

  @Test
  void parsesNoMoreOutputsAndAttributesThanItsLimit() throws Exception {
    Event.Builder event = Event.newBuilder().setType("t");
    IntStream.range(0, 998).forEach(index -> event.putAttributes("a" + index, ""));
    EventOutput thousandItems = EventOutput.newBuilder().addEmittedEvents(event).build();
    DeliveryResult.Builder header = DeliveryResult.newBuilder().setPartition(3).setEpoch(7);
    DeliveryResult.Builder result = header.clone().setProcessedCount(10);
    DeliveryResult fitting = result.clone().addAllOutputs(nCopies(10, thousandItems)).build();
    DeliveryResult oneItem = result.clone().addOutputs(EventOutput.getDefaultInstance()).build();
    WorkerMessage sent =
        WorkerMessage.newBuilder()
            .addResults(fitting.toBuilder().mergeFrom(oneItem).addAllStateChanges(ENTRIES))
            .addResults(fitting)
            .addResults(oneItem.toBuilder().addStateChanges(ENTRIES.get(1)).setError("failed"))
            .addResults(result)
            .build();
    ByteBuffer frame =
        ByteBuffer.wrap(WorkerFrames.encodeFrame(sent, true)).position(Integer.BYTES);

    assertThat(LargeStateMessages.parseMessage(new WorkerFrames(), frame, 10_000).getResultsList())
        .containsExactly(
            result
                .clone()
                .setSizeError(
                    "outputs and attributes: the limit for this node's heap is 10000 items, actual 10001")
                .build(),
            fitting,
            header.setDeclined(true).build(),
            result.build());
  }

  @Test
  void sendsAnEncodedStateAsOrdinaryEntries() throws Exception {
    Delivery.Builder delivery = Delivery.newBuilder().setEpoch(7).addState(ENTRIES.get(1));
    NodeMessage sent =
        LargeStateMessages.createMessage(
                List.of(
                    delivery.build(),
                    delivery
                        .clone()
                        .setEncodedState(EncodedStateEntries.encodeEntries(ENTRIES))
                        .build()))
            .build();

    assertThat(NodeMessage.parseFrom(sent.toByteArray()).getDeliveriesList())
        .containsExactly(delivery.build(), delivery.addAllState(ENTRIES).build());
  }
}
