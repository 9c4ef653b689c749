package dev.surety.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.cluster.ClusterException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/**
 * Copies records through the API before they are trimmed, so that the checker still judges every
 * stream's whole history. A trimmed record without a copy makes its stream unreadable.
 */
public final class RecordCopies implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern READ_PATH = Pattern.compile("(.*)/events\\?from=(\\d+)(&.*)?");

  /** The JSON array with the records up to {@code endOffset}, in the file. */
  private record Page(long endOffset, long position, int length) {}

  private final RandomAccessFile file;

  /** By the stream's path, and then by first offset. A page hides the rest of its predecessor. */
  private final Map<String, NavigableMap<Long, Page>> pages = new ConcurrentHashMap<>();

  public RecordCopies(Path directory) throws IOException {
    file = new RandomAccessFile(directory.resolve("record-copies.bin").toFile(), "rw");
  }

  /** Lets {@code client} answer its reads of trimmed records from the copies. */
  public void attachClient(ClusterClient client) {
    client.setGoneHandler(path -> readCopies(client, path));
  }

  /**
   * Copies the streams with {@code prefix} up to their ends.
   *
   * @param rereads whether a restore may have replaced records, so that all retained ones are read
   */
  public void copyStreams(ClusterClient client, String prefix, boolean rereads, int concurrency) {
    listStreams(client, prefix).stream()
        .map(ClusterClient::getStreamPath)
        .gather(Gatherers.mapConcurrent(concurrency, path -> copyStream(client, path, rereads)))
        .forEach(_ -> {});
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static List<String> listStreams(ClusterClient client, String prefix) {
    String path =
        "/v1/streams?limit=1000&prefix=" + URLEncoder.encode(prefix, StandardCharsets.UTF_8);
    List<String> streams = new ArrayList<>();
    for (JsonNode page = client.getJson(path); ; ) {
      streams.addAll(page.path("streams").findValuesAsText("stream"));
      if (!page.hasNonNull("next_page_token")) {
        return streams;
      }
      page = client.getJson(path + "&page_token=" + page.path("next_page_token").asText());
    }
  }

  private boolean copyStream(ClusterClient client, String streamPath, boolean rereads) {
    NavigableMap<Long, Page> copies =
        pages.computeIfAbsent(streamPath, _ -> new ConcurrentSkipListMap<>());
    String query =
        rereads || copies.isEmpty() ? "" : "?from=" + copies.lastEntry().getValue().endOffset();
    while (true) {
      JsonNode page = client.getJson(streamPath + "/events" + query);
      JsonNode records = page.path("records");
      long endOffset = page.path("next_offset").asLong();
      copies.tailMap(endOffset - records.size()).clear();
      if (!records.isEmpty()) {
        copies.put(endOffset - records.size(), writePage(endOffset, records));
      }
      if (endOffset >= page.path("end_offset").asLong()) {
        return true;
      }
      query = "?from=" + endOffset;
    }
  }

  /** Returns one page of the copies below the stream's first offset. */
  private JsonNode readCopies(ClusterClient client, String path) {
    Matcher read = READ_PATH.matcher(path);
    NavigableMap<Long, Page> copies = read.matches() ? pages.get(read.group(1)) : null;
    long offset = copies == null ? 0 : Long.parseLong(read.group(2));
    Map.Entry<Long, Page> page = copies == null ? null : copies.floorEntry(offset);
    if (copies == null || page == null || offset >= page.getValue().endOffset()) {
      throw new ClusterException("GET " + path + ": status 410, and no copy has the records");
    }
    JsonNode head = client.getJson(read.group(1));
    Long nextPageOffset = copies.higherKey(offset);
    long endOffset =
        Math.min(
            head.path("first_offset").asLong(),
            nextPageOffset == null ? Long.MAX_VALUE : nextPageOffset);
    if (endOffset <= offset) {
      throw new ClusterException("GET " + path + ": status 410, but the stream has " + head);
    }
    ObjectNode reply = JSON.createObjectNode().put("end_offset", head.path("next_offset").asLong());
    ArrayNode records = reply.putArray("records");
    readPage(page.getValue())
        .valueStream()
        .dropWhile(record -> record.path("offset").asLong() < offset)
        .takeWhile(record -> record.path("offset").asLong() < endOffset)
        .forEach(records::add);
    return reply;
  }

  private Page writePage(long endOffset, JsonNode records) {
    try {
      byte[] bytes = JSON.writeValueAsBytes(records);
      synchronized (file) {
        long position = file.length();
        file.seek(position);
        file.write(bytes);
        return new Page(endOffset, position, bytes.length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonNode readPage(Page page) {
    byte[] bytes = new byte[page.length()];
    try {
      synchronized (file) {
        file.seek(page.position());
        file.readFully(bytes);
      }
      return JSON.readTree(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
