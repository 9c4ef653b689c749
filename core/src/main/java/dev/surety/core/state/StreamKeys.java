package dev.surety.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.store.ByteArrays;
import dev.surety.core.store.Key;
import dev.surety.protocol.StreamHash;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The store keys of one stream: a table byte, the stream's hash, its length-prefixed name, and then
 * the table's own fields. {@link Table} lists the tables.
 */
public final class StreamKeys {
  private static final int NAME_START = 1 + Integer.BYTES;

  private final String stream;

  /** Many users need only the name, so this is encoded on demand. */
  private byte @Nullable [] prefix;

  public StreamKeys(String stream) {
    this.stream = stream;
  }

  public String getStream() {
    return stream;
  }

  /** Returns the stream's key in a table with one entry a stream, else its entries' prefix. */
  public Key createKey(Table table) {
    return new Key(allocateKey(table, 0));
  }

  public Key createKey(Table table, long offset) {
    byte[] key = allocateKey(table, Long.BYTES);
    ByteArrays.putLong(key, key.length - Long.BYTES, offset);
    return new Key(key);
  }

  /** With an empty {@code name}, returns the prefix of all keys in {@code scope}. */
  public Key createKey(Table table, String scope, String name) {
    byte[] scopeBytes = scope.getBytes(UTF_8);
    byte[] nameBytes = name.getBytes(UTF_8);
    int suffixLength = Short.BYTES + scopeBytes.length + nameBytes.length;
    byte[] key = allocateKey(table, suffixLength);
    writeText(key, key.length - suffixLength, scopeBytes);
    ByteArrays.copyBytes(nameBytes, 0, key, key.length - nameBytes.length, nameBytes.length);
    return new Key(key);
  }

  int getHash() {
    return ByteBuffer.wrap(allocateKey(Table.STREAMS, 0)).getInt(1);
  }

  public static String parseStream(Key key) {
    return readText(ByteBuffer.wrap(key.getBytes()).position(NAME_START));
  }

  public static long parseOffset(Key key) {
    return ByteBuffer.wrap(key.getBytes()).getLong(key.getBytes().length - Long.BYTES);
  }

  public static String parseScope(Key key) {
    ByteBuffer buffer = ByteBuffer.wrap(key.getBytes()).position(NAME_START);
    readText(buffer);
    return readText(buffer);
  }

  public static String parseName(Key key) {
    ByteBuffer buffer = ByteBuffer.wrap(key.getBytes()).position(NAME_START);
    readText(buffer);
    readText(buffer);
    return new String(key.getBytes(), buffer.position(), buffer.remaining(), UTF_8);
  }

  private byte[] allocateKey(Table table, int suffixLength) {
    if (prefix == null) {
      byte[] name = stream.getBytes(UTF_8);
      prefix = new byte[NAME_START + Short.BYTES + name.length];
      ByteArrays.putInt(prefix, 1, StreamHash.hashStream(name));
      writeText(prefix, NAME_START, name);
    }
    byte[] key = Arrays.copyOf(prefix, prefix.length + suffixLength);
    key[0] = table.getTag();
    return key;
  }

  private static void writeText(byte[] key, int index, byte[] text) {
    ByteArrays.putShort(key, index, text.length);
    ByteArrays.copyBytes(text, 0, key, index + Short.BYTES, text.length);
  }

  private static String readText(ByteBuffer buffer) {
    byte[] text = new byte[buffer.getShort()];
    buffer.get(text);
    return new String(text, UTF_8);
  }
}
