package dev.surety.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.surety.protocol.SharedProviders;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Parses the messages that nodes wrote themselves, for which a failure is unexpected. */
public final class Messages {
  private Messages() {}

  public static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    return parseMessage(parser, ByteBuffer.wrap(bytes));
  }

  public static <T> T parseMessage(Parser<T> parser, ByteBuffer bytes) {
    return parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes));
  }

  public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    try {
      return SharedProviders.parseMessage(parser, bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
