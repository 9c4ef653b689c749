package dev.surety.node.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.node.Messages;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.FlushedChangesPart;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins the parts that a {@link ChangeSender} sends. Thread-safe. */
final class ChangeAssembler {
  private record Prefix(long messageId, ByteString data) {}

  private final Map<Integer, Prefix> prefixByPartition = new HashMap<>();

  /** The result shares its data with {@code request}. */
  static FlushedChangesPart parsePart(byte[] request) {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(request).newCodedInput();
    input.enableAliasing(true);
    try {
      return FlushedChangesPart.parser().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the message that {@code part} completes, if it completes one. */
  @Nullable FlushedChanges addPart(FlushedChangesPart part) {
    ByteString data = joinPart(part);
    if (data == null) {
      return null;
    }
    int headerEnd = 1 + data.byteAt(0);
    return Messages.parseMessage(FlushedChanges.parser(), data.substring(1, headerEnd)).toBuilder()
        .setChanges(data.substring(headerEnd))
        .build();
  }

  private synchronized @Nullable ByteString joinPart(FlushedChangesPart part) {
    ByteString data = part.getData();
    if (part.getOffset() > 0) {
      Prefix prefix = prefixByPartition.get(part.getPartition());
      if (prefix == null
          || prefix.messageId() != part.getMessageId()
          || prefix.data().size() != part.getOffset()) {
        return null;
      }
      prefixByPartition.remove(part.getPartition());
      data = prefix.data().concat(data);
    }
    if (data.size() == part.getMessageSize()) {
      return data;
    }
    prefixByPartition.put(part.getPartition(), new Prefix(part.getMessageId(), data));
    return null;
  }
}
