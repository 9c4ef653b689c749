package dev.surety.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.protocol.Event;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.StreamRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The first 64 bits of SHA-256 digests. Partitions and clients store them: they never change. */
public final class RecordDigests {
  private RecordDigests() {}

  /** Identifies a record across recoveries, by its commit time, source and id. */
  public static long digestIdentity(String stream, long offset, StreamRecord record) {
    byte[] source = RecordEvents.getSource(record).getBytes(UTF_8);
    MessageDigest digest = createDigest();
    digest.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(record.getTimeMs())
            .putInt(source.length)
            .array());
    digest.update(source);
    digest.update(RecordEvents.getId(stream, offset, record).getBytes(UTF_8));
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** Is equal for an event and each repeat of it, which has the same source and id. */
  public static long digestContent(Event event) {
    Event envelope = RecordEvents.getEnvelope(event);
    MessageDigest digest = createDigest();
    addText(digest, envelope.getType());
    addText(digest, envelope.getDataContentType());
    addText(digest, Integer.toString(envelope.getAttributesCount()));
    new TreeMap<>(envelope.getAttributesMap())
        .forEach(
            (name, value) -> {
              addText(digest, name);
              addText(digest, value);
            });
    String canonicalForm = findCanonicalForm(event);
    digest.update((byte) (canonicalForm == null ? 0 : 1));
    if (canonicalForm == null) {
      digest.update(event.getData().asReadOnlyByteBuffer());
    } else {
      addText(digest, canonicalForm);
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** Returns null unless the data is unambiguous JSON. Only its bytes are compared then. */
  private static @Nullable String findCanonicalForm(Event event) {
    try {
      return JsonContent.isJsonType(event.getDataContentType())
          ? JsonContent.getCanonicalForm(event.getData())
          : null;
    } catch (IOException | InvalidInputException e) {
      return null;
    }
  }

  /** Digests UTF-16 units, because UTF-8 cannot tell unpaired surrogates apart. */
  private static void addText(MessageDigest digest, String text) {
    ByteBuffer units = ByteBuffer.allocate(Integer.BYTES + Character.BYTES * text.length());
    units.putInt(text.length()).asCharBuffer().put(text);
    digest.update(units.array());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform has SHA-256", e);
    }
  }
}
