package dev.surety.node;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Parses the messages that nodes wrote themselves, for which a failure is unexpected. */
public final class Messages {
  private Messages() {}

  public static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    return parseMessage(parser, ByteBuffer.wrap(bytes));
  }

  public static <T> T parseMessage(Parser<T> parser, ByteBuffer bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
