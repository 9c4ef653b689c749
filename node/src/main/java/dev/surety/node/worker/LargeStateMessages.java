package dev.surety.node.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Converts between the worker protocol and messages whose state entries stay encoded. */
final class LargeStateMessages {
  /** The entries of a smaller message are few enough to be parsed. */
  private static final int MIN_LARGE_BYTES = 64 << 10;

  private LargeStateMessages() {}

  /** Returns a message that a worker parses as {@code deliveries} with their whole states. */
  static NodeMessage.Builder createMessage(List<Delivery> deliveries) {
    if (deliveries.stream().allMatch(delivery -> delivery.getEncodedState().isEmpty())) {
      return NodeMessage.newBuilder().addAllDeliveries(deliveries);
    }
    var field = UnknownFieldSet.Field.newBuilder();
    for (Delivery delivery : deliveries) {
      ByteString header = delivery.toBuilder().clearEncodedState().build().toByteString();
      field.addLengthDelimited(header.concat(delivery.getEncodedState()));
    }
    return NodeMessage.newBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(NodeMessage.DELIVERIES_FIELD_NUMBER, field.build())
                .build());
  }

  /**
   * @param maxItemCount bounds the outputs and attributes that are parsed. A result with more gets
   *     a {@code size_error}, and one that only does not fit beside earlier ones is declined
   */
  static WorkerMessage parseMessage(WorkerFrames frames, ByteBuffer frame, long maxItemCount)
      throws IOException {
    if (frame.remaining() < MIN_LARGE_BYTES) {
      return frames.parseMessage(WorkerMessage.parser(), frame);
    }
    // Every field of an Empty is unknown, and so stays encoded.
    UnknownFieldSet fields = frames.parseMessage(Empty.parser(), frame).getUnknownFields();
    int number = WorkerMessage.RESULTS_FIELD_NUMBER;
    WorkerMessage.Builder message =
        WorkerMessage.newBuilder()
            .mergeFrom(fields.toBuilder().clearField(number).build().toByteString());
    long remainingCount = maxItemCount;
    for (ByteString result : fields.getField(number).getLengthDelimitedList()) {
      long itemCount = ResultItems.countItems(result);
      if (itemCount > maxItemCount) {
        message.addResults(
            parseHeader(result)
                .setSizeError(
                    "outputs and attributes: the limit for this node's heap is %d items, actual %d"
                        .formatted(maxItemCount, itemCount)));
      } else if (itemCount > remainingCount) {
        message.addResults(parseHeader(result).clearProcessedCount().setDeclined(true));
      } else {
        remainingCount -= itemCount;
        message.addResults(
            result.size() < MIN_LARGE_BYTES
                ? DeliveryResult.parseFrom(result)
                : parseResult(result));
      }
    }
    return message.build();
  }

  private static DeliveryResult.Builder parseHeader(ByteString result) throws IOException {
    DeliveryResult.Builder header = DeliveryResult.newBuilder();
    CodedInputStream input = result.newCodedInput();
    for (int tag; (tag = input.readTag()) != 0; ) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case DeliveryResult.PARTITION_FIELD_NUMBER -> header.setPartition(input.readInt32());
        case DeliveryResult.EPOCH_FIELD_NUMBER -> header.setEpoch(input.readInt64());
        case DeliveryResult.PROCESSED_COUNT_FIELD_NUMBER ->
            header.setProcessedCount(input.readInt32());
        default -> input.skipField(tag);
      }
    }
    return header;
  }

  private static DeliveryResult parseResult(ByteString result) throws IOException {
    ByteString.Output changes = ByteString.newOutput();
    ByteString.Output rest = ByteString.newOutput();
    CodedInputStream input = result.newCodedInput();
    for (int start = 0; !input.isAtEnd(); start = input.getTotalBytesRead()) {
      int tag = input.readTag();
      input.skipField(tag);
      boolean isChange =
          WireFormat.getTagFieldNumber(tag) == DeliveryResult.STATE_CHANGES_FIELD_NUMBER
              && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      result.substring(start, input.getTotalBytesRead()).writeTo(isChange ? changes : rest);
    }
    return DeliveryResult.newBuilder()
        .mergeFrom(rest.toByteString())
        .setEncodedStateChanges(changes.toByteString())
        .build();
  }
}
