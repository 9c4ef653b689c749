package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;

/** The inverse of what an event with {@code "rewrite": true} does to a workspace's files. */
final class FileRewrites {
  private static final String ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  private static final int MIN_SIZE_BYTES = 100_000;
  private static final int SIZE_RANGE_BYTES = 900_000;
  private static final int SIZE_STEP_BYTES = 111_111;

  private FileRewrites() {}

  /** Returns {@code files} as they were {@code rewriteCount} rewrites earlier. */
  static JsonNode undoRewrites(JsonNode files, long rewriteCount) {
    if (rewriteCount == 0) {
      return files;
    }
    ArrayNode originals = JsonNodeFactory.instance.arrayNode();
    for (JsonNode file : files) {
      long sizeOffset =
          file.path("size_bytes").asLong() - MIN_SIZE_BYTES - rewriteCount * SIZE_STEP_BYTES;
      originals
          .addObject()
          .put("digest", rotateText(file.path("digest").asText(), -rewriteCount))
          .put("path", rotateText(file.path("path").asText(), -rewriteCount))
          .put("size_bytes", MIN_SIZE_BYTES + Math.floorMod(sizeOffset, SIZE_RANGE_BYTES));
    }
    return originals;
  }

  private static String rotateText(String text, long distance) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      int digit = ALPHABET.indexOf(characters[index]);
      if (digit >= 0) {
        characters[index] = ALPHABET.charAt(Math.floorMod(digit + distance, ALPHABET.length()));
      }
    }
    return new String(characters);
  }
}
