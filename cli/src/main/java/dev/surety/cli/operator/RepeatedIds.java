package dev.surety.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.record.JsonContent;
import dev.surety.core.record.RecordEvents;
import dev.surety.protocol.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds two events of a file that have one id and different content. A file can have millions, so
 * the first pass keeps 8 bytes for each, and only a file with a repeat is read again.
 */
final class RepeatedIds {
  private record FirstUse(int line, UUID contentDigest) {}

  private final LongStream.Builder idHashes = LongStream.builder();

  void addEvent(Event event) {
    idHashes.add(digestId(event).getLeastSignificantBits());
  }

  /** Throws if the events that were added conflict. {@code file} must be at its start. */
  void checkRepeats(EventFile file, String stream) throws IOException {
    long[] hashes = idHashes.build().sorted().toArray();
    long[] repeatedHashes =
        IntStream.range(1, hashes.length)
            .filter(index -> hashes[index] == hashes[index - 1])
            .mapToLong(index -> hashes[index])
            .toArray();
    Map<UUID, FirstUse> firstUses = new HashMap<>();
    for (EventFile.Entry entry; repeatedHashes.length > 0 && (entry = file.readEntry()) != null; ) {
      Event event = file.validateEntry(stream, entry);
      UUID id = digestId(event);
      if (Arrays.binarySearch(repeatedHashes, id.getLeastSignificantBits()) >= 0) {
        var use = new FirstUse(entry.line, digestContent(event));
        FirstUse first = firstUses.putIfAbsent(id, use);
        if (first != null && !first.contentDigest().equals(use.contentDigest())) {
          throw file.createError(
              entry.line,
              "id: \"%s\" is already used, on line %d by an event with other content"
                  .formatted(event.getId(), first.line()));
        }
      }
    }
  }

  private static UUID digestId(Event event) {
    return digestTexts(List.of(event.getSource(), event.getId()));
  }

  private static UUID digestContent(Event event) throws IOException {
    Event envelope = RecordEvents.getEnvelope(event);
    List<String> texts =
        new ArrayList<>(List.of(envelope.getType(), envelope.getDataContentType()));
    new TreeMap<>(envelope.getAttributesMap())
        .forEach((name, value) -> texts.add(name + "=" + value));
    texts.add(
        JsonContent.isJsonType(event.getDataContentType())
            ? JsonContent.getCanonicalForm(event.getData())
            : event.getData().toString(ISO_8859_1));
    return digestTexts(texts);
  }

  private static UUID digestTexts(List<String> texts) {
    var joined = new StringBuilder();
    texts.forEach(text -> joined.append(text.length()).append(':').append(text));
    return UUID.nameUUIDFromBytes(joined.toString().getBytes(UTF_8));
  }
}
