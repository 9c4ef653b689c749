package dev.surety.core.state;

import com.google.protobuf.ByteString;
import dev.surety.protocol.EncodedAttributes;
import dev.surety.protocol.Rule;
import dev.surety.protocol.StreamRecord;

/** Bounds the parsed attributes of one page of records, whichever form they were stored in. */
final class PageAttributeEncoder {
  private static final int MAX_PARSED_COUNT = 256;

  private final boolean enabled;
  private int attributeCount;

  /** Before {@code featureVersion} 2, the page may go to a node that drops encoded attributes. */
  PageAttributeEncoder(int featureVersion) {
    enabled = Rule.ENCODED_ATTRIBUTES.holdsAt(featureVersion);
  }

  /** Returns the page's next record. */
  StreamRecord encodeExcess(StreamRecord record) {
    int count = record.getEvent().getAttributesCount();
    attributeCount += count;
    return enabled && count > 0 && attributeCount > MAX_PARSED_COUNT
        ? record.toBuilder()
            .setEvent(EncodedAttributes.encodeEvent(record.getEvent(), ByteString.EMPTY))
            .build()
        : record;
  }
}
