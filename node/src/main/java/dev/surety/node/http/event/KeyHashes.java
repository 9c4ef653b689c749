package dev.surety.node.http.event;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;

/** Rules out a repeated key in a JSON value, without a hash set for each of its objects. */
final class KeyHashes {
  /** Each has the index of an object and the hash code of one of its keys. */
  private long[] hashes = new long[16];

  private int keyCount;
  private int objectCount;

  void addToken(JsonParser parser) throws IOException {
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      parser.assignCurrentValue(objectCount++);
    } else if (parser.hasToken(JsonToken.FIELD_NAME)) {
      if (keyCount == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * keyCount);
      }
      long objectIndex = (Integer) parser.currentValue();
      hashes[keyCount++] =
          (objectIndex << 32) | Integer.toUnsignedLong(parser.currentName().hashCode());
    }
  }

  /** Returns whether two keys of one object have the same hash code. */
  boolean hasCollision() {
    Arrays.sort(hashes, 0, keyCount);
    for (int index = 1; index < keyCount; index++) {
      if (hashes[index] == hashes[index - 1]) {
        return true;
      }
    }
    return false;
  }
}
