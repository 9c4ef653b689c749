package dev.surety.node.http.stream;

import dev.surety.core.record.RecordDigests;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.StreamRecord;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The id of a live tail's event, OFFSET-HASH. A recovery can give an offset to another record, so
 * the hash covers the record's commit time, source and id. Clients store ids: it can never change.
 *
 * @param hash 16 hexadecimal digits, or empty for a bare offset
 */
record TailId(long offset, String hash) {
  static final String HEADER = "last-event-id";

  private static final Pattern FORMAT = Pattern.compile("(\\d{1,18})(?:-([0-9a-f]{16}))?");

  static TailId parseId(String text) {
    if (text.equals("-1")) {
      return new TailId(-1, "");
    }
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw Refusals.createUnexpected(HEADER, "the id of an event, as OFFSET-HASH", text);
    }
    return new TailId(
        Long.parseLong(matcher.group(1)), matcher.group(2) == null ? "" : matcher.group(2));
  }

  static TailId createId(String stream, long offset, StreamRecord record) {
    return createId(offset, RecordDigests.digestIdentity(stream, offset, record));
  }

  static TailId createId(long offset, long digest) {
    return new TailId(offset, HexFormat.of().toHexDigits(digest));
  }

  @Override
  public String toString() {
    return hash.isEmpty() ? Long.toString(offset) : offset + "-" + hash;
  }
}
