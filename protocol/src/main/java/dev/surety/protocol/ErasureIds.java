package dev.surety.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Identifies an erased stream without its name, which may be personal data. An id is the SHA-256 of
 * the name, with the {@link StreamHash} in place of its first 4 bytes. It can never change.
 */
public final class ErasureIds {
  private ErasureIds() {}

  public static ByteString computeId(String stream) {
    byte[] name = stream.getBytes(UTF_8);
    byte[] id = createDigest().digest(name);
    ByteBuffer.wrap(id).putInt(StreamHash.hashStream(name));
    return ByteString.copyFrom(id);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static int getStreamHash(ByteString id) {
    return id.asReadOnlyByteBuffer().getInt();
  }

  public static int getPartition(ByteString id, int partitionCount) {
    return StreamHash.getPartitionOfHash(getStreamHash(id), partitionCount);
  }

  public static String formatId(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }
}
