package dev.surety.archive;

import java.util.Locale;

/** The layout of an archive, which docs/storage-format.md describes. */
final class Keys {
  static final String HISTORIES = "histories/";
  static final String REUSED_CHUNKS_NAME = "reused";

  private Keys() {}

  static String getRunsPrefix(long history) {
    return formatNumber(history) + "/runs/";
  }

  static String getRetentionPrefix(long history) {
    return formatNumber(history) + "/retention/";
  }

  static String getLogPrefix(long history, long run) {
    return formatNumber(history) + "/log/" + formatNumber(run) + "/";
  }

  static String getBasesPrefix(long history, int group) {
    return formatNumber(history) + "/bases/" + group + "/";
  }

  static String getChunksPrefix(long history, int group) {
    return formatNumber(history) + "/chunks/" + group + "/";
  }

  static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%06d", number);
  }

  /** Returns the name of a base's manifest, and of the prefix of its chunks. */
  static String getBaseName(long index, String uploadId) {
    return index + "-" + uploadId;
  }

  /** Returns the index in the name of a base, or -1 if {@code name} is none. */
  static long parseBaseIndex(String name) {
    return name.matches("[0-9]{1,18}-[\\w-]+/?")
        ? Long.parseLong(name.substring(0, name.indexOf('-')))
        : -1;
  }
}
