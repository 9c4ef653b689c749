package dev.surety.archive;

import java.util.regex.Pattern;

/** The layout of an archive, which docs/internals/storage-format.md describes. */
final class Keys {
  static final String HISTORIES = "histories/";
  static final String ERASURES = "erasures/";
  static final String REUSED_CHUNKS_NAME = "reused";

  private static final Pattern BASE_NAME = Pattern.compile("[0-9]{1,18}-[\\w-]+/?");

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

  static String getStopRequestKey(long history, long run) {
    return formatNumber(history) + "/stop/" + formatNumber(run);
  }

  static String getDisabledKey(long history) {
    return formatNumber(history) + "/disabled";
  }

  static String getBasesPrefix(long history, int group) {
    return formatNumber(history) + "/bases/" + group + "/";
  }

  static String getChunksPrefix(long history, int group) {
    return formatNumber(history) + "/chunks/" + group + "/";
  }

  static String getErasuresPrefix(long history, int group) {
    return ERASURES + formatNumber(history) + "/" + group + "/";
  }

  static String formatNumber(long number) {
    return padNumber(number, 6);
  }

  static String padNumber(long number, int digitCount) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
  }

  /** Returns the name of a base's manifest, and of the prefix of its chunks. */
  static String getBaseName(long index, String uploadId) {
    return index + "-" + uploadId;
  }

  /** Returns the index in the name of a base, or -1 if {@code name} is none. */
  static long parseBaseIndex(String name) {
    return BASE_NAME.matcher(name).matches()
        ? Long.parseLong(name.substring(0, name.indexOf('-')))
        : -1;
  }
}
