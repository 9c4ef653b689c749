package dev.surety.node.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.Event;
import dev.surety.protocol.EventOutput;
import java.io.IOException;

/** Counts the objects that parsing the outputs of an encoded result would create. */
final class ResultItems {
  /** The fields that lead from a result to the attributes of its emitted events. */
  private static final int[] FIELD_PATH = {
    DeliveryResult.OUTPUTS_FIELD_NUMBER,
    EventOutput.EMITTED_EVENTS_FIELD_NUMBER,
    Event.ATTRIBUTES_FIELD_NUMBER
  };

  private static final int OUTPUT_DEPTH = 1;

  private ResultItems() {}

  /** Returns the number of event outputs, of the items in them, and of attributes. */
  static long countItems(ByteString result) throws IOException {
    return countFields(result.newCodedInput(), 0);
  }

  private static long countFields(CodedInputStream input, int depth) throws IOException {
    long count = 0;
    for (int tag; (tag = input.readTag()) != 0; ) {
      boolean isObject = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      boolean isOnPath = isObject && WireFormat.getTagFieldNumber(tag) == FIELD_PATH[depth];
      count += isOnPath || (isObject && depth == OUTPUT_DEPTH) ? 1 : 0;
      if (isOnPath && depth + 1 < FIELD_PATH.length) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count += countFields(input, depth + 1);
        input.popLimit(outerLimit);
      } else {
        input.skipField(tag);
      }
    }
    return count;
  }
}
