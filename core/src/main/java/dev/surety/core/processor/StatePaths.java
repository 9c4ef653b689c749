package dev.surety.core.processor;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import dev.surety.protocol.StateEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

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

  /**
   * Adds the hashes of an entry's elements if {@code hashes} then stays within {@code maxCount},
   * and otherwise the digests of its arrays. Returns false if a value cannot be parsed, or {@code
   * hashes} exceeds twice {@code maxCount}.
   */
  static boolean addHashes(List<StateEntry> entries, Set<Long> hashes, int maxCount) {
    for (StateEntry entry : entries) {
      Set<Long> elementHashes = new HashSet<>();
      List<Long> digests = new ArrayList<>();
      LongConsumer addElement =
          hash -> {
            if (elementHashes.size() <= maxCount) {
              elementHashes.add(hash);
            }
          };
      if (!visitHashes(entry, hashes::add, addElement, digests::add)) {
        return false;
      }
      hashes.addAll(hashes.size() + elementHashes.size() <= maxCount ? elementHashes : digests);
      if (hashes.size() > 2 * maxCount) {
        return false;
      }
    }
    return true;
  }

  /**
   * Removes the paths, elements and digests of {@code entries}. Returns false if a value cannot be
   * parsed.
   */
  static boolean removeHashes(List<StateEntry> entries, Set<Long> hashes) {
    LongConsumer removeHash = hashes::remove;
    return entries.stream()
        .allMatch(entry -> visitHashes(entry, removeHash, removeHash, removeHash));
  }

  /** A digest covers the elements of all arrays with one path, in any order. */
  private static boolean visitHashes(
      StateEntry entry, LongConsumer onPath, LongConsumer onElement, LongConsumer onDigest) {
    long pathHash = extendHash(FNV_OFFSET_BASIS, entry.getKey());
    onPath.accept(pathHash);
    Deque<Long> objectHashes = new ArrayDeque<>();
    Map<Long, Long> digestsByPath = new TreeMap<>();
    try (JsonParser parser = JSON.createParser(entry.getValueJson().newInput())) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        JsonStreamContext parent =
            token.isStructStart()
                ? parser.getParsingContext().getParent()
                : parser.getParsingContext();
        if (parent.inArray() && !token.isStructEnd()) {
          long indexHash = extendHash(pathHash, "[" + parent.getCurrentIndex());
          onElement.accept(indexHash);
          digestsByPath.merge(pathHash, mixHash(indexHash), Long::sum);
          if (token.isScalarValue()) {
            long valueHash = extendHash(pathHash, "=" + parser.getText());
            onElement.accept(valueHash);
            digestsByPath.merge(pathHash, mixHash(valueHash), Long::sum);
          }
        }
        if (token == JsonToken.START_OBJECT) {
          objectHashes.push(pathHash);
        } else if (token == JsonToken.END_OBJECT) {
          pathHash = objectHashes.pop();
        } else if (token == JsonToken.FIELD_NAME) {
          pathHash = extendHash(objectHashes.getFirst(), parser.currentName());
          onPath.accept(pathHash);
        }
      }
    } catch (IOException e) {
      return false;
    }
    digestsByPath.values().forEach(onDigest::accept);
    return true;
  }

  /** The finalizer of SplitMix64. Sums of unmixed FNV hashes collide for similar names. */
  private static long mixHash(long hash) {
    hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return hash ^ (hash >>> 31);
  }

  private static long extendHash(long hash, String name) {
    for (int index = 0; index < name.length(); index++) {
      hash = (hash ^ name.charAt(index)) * FNV_PRIME;
    }
    return (hash ^ SEPARATOR) * FNV_PRIME;
  }
}
