package dev.surety.core.processor;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import dev.surety.protocol.StateEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Hashes each key of a state, and the path to each field of its values. The elements of an array
 * share their paths. An array is often a set of ids, so its length and its scalars count too. The
 * hashes are stored, so they can never change.
 */
final class StatePaths {
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  /** Follows each name. No char has this value. */
  private static final int SEPARATOR = 0x10000;

  private StatePaths() {}

  /** Returns false if a value cannot be parsed, or {@code hashes} exceeds {@code maxCount}. */
  static boolean addHashes(List<StateEntry> entries, Set<Long> hashes, int maxCount) {
    for (StateEntry entry : entries) {
      long pathHash = extendHash(FNV_OFFSET_BASIS, entry.getKey());
      hashes.add(pathHash);
      Deque<Long> objectHashes = new ArrayDeque<>();
      try (JsonParser parser = JSON.createParser(entry.getValueJson().newInput())) {
        for (JsonToken token; hashes.size() <= maxCount && (token = parser.nextToken()) != null; ) {
          JsonStreamContext parent =
              token.isStructStart()
                  ? parser.getParsingContext().getParent()
                  : parser.getParsingContext();
          if (parent.inArray() && !token.isStructEnd()) {
            hashes.add(extendHash(pathHash, "[" + parent.getCurrentIndex()));
            if (token.isScalarValue()) {
              hashes.add(extendHash(pathHash, "=" + parser.getText()));
            }
          }
          if (token == JsonToken.START_OBJECT) {
            objectHashes.push(pathHash);
          } else if (token == JsonToken.END_OBJECT) {
            pathHash = objectHashes.pop();
          } else if (token == JsonToken.FIELD_NAME) {
            pathHash = extendHash(objectHashes.getFirst(), parser.currentName());
            hashes.add(pathHash);
          }
        }
      } catch (IOException e) {
        return false;
      }
      if (hashes.size() > maxCount) {
        return false;
      }
    }
    return true;
  }

  private static long extendHash(long hash, String name) {
    for (int index = 0; index < name.length(); index++) {
      hash = (hash ^ name.charAt(index)) * FNV_PRIME;
    }
    return (hash ^ SEPARATOR) * FNV_PRIME;
  }
}
