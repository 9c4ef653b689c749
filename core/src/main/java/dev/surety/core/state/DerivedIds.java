package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.StreamRecord;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The idempotency keys and event ids of one processor's output for one source event: the first 128
 * bits of a SHA-256 over length-prefixed fields, in hexadecimal. The derivation can never change.
 */
public final class DerivedIds {
  /** A copy costs far less than the lookup of the algorithm. */
  private static final MessageDigest EMPTY_DIGEST = lookUpDigest();

  private final String[] scope;
  private final long idGeneration;

  public DerivedIds(
      StreamWriter stream, String processorId, long sourceOffset, StreamRecord source) {
    String name = stream.keys.getStream();
    idGeneration = source.getIdGeneration();
    scope =
        new String[] {
          stream.state.getConfiguration().getClusterId(),
          name,
          processorId,
          RecordEvents.getSource(source),
          RecordEvents.getId(name, sourceOffset, source)
        };
  }

  public String getSourceEventId() {
    return scope[scope.length - 1];
  }

  public String deriveIdempotencyKey(int index) {
    return deriveId('o', index);
  }

  public String deriveEventId(int index) {
    return deriveId('e', index);
  }

  public String deriveTimerId(int index) {
    return deriveId('t', index);
  }

  private String deriveId(char kind, int index) {
    MessageDigest digest = createDigest();
    ByteBuffer number = ByteBuffer.allocate(Integer.BYTES);
    for (String field : scope) {
      byte[] bytes = field.getBytes(UTF_8);
      digest.update(number.putInt(0, bytes.length).array());
      digest.update(bytes);
    }
    digest.update((byte) kind);
    if (idGeneration != 0) {
      digest.update(ByteBuffer.allocate(Long.BYTES).putLong(idGeneration).array());
    }
    return HexFormat.of().formatHex(digest.digest(number.putInt(0, index).array()), 0, 16);
  }

  public static MessageDigest createDigest() {
    try {
      return (MessageDigest) EMPTY_DIGEST.clone();
    } catch (CloneNotSupportedException e) {
      return lookUpDigest();
    }
  }

  private static MessageDigest lookUpDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform has SHA-256", e);
    }
  }
}
