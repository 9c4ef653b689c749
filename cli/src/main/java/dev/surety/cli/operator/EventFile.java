package dev.surety.cli.operator;

import static dev.surety.protocol.TerminalText.neutralizeText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import dev.surety.client.NewEvent;
import dev.surety.node.http.event.AppendParser;
import dev.surety.node.http.event.JsonInput;
import dev.surety.protocol.AppendRequest;
import dev.surety.protocol.Event;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.Limits;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the events of a file: one JSON object, an array of them, or JSON Lines. */
final class EventFile implements AutoCloseable {
  /** The exact text of one event, and where it starts. */
  static final class Entry {
    final int line;
    final byte[] json;

    Entry(int line, byte[] json) {
      this.line = line;
      this.json = json;
    }

    NewEvent toEvent() {
      return NewEvent.parse(new String(json, UTF_8));
    }
  }

  private static final HttpHeaders NO_HEADERS = EmptyHttpHeaders.INSTANCE;

  private static final Pattern ZONED_TIME =
      Pattern.compile("(\"\\d{4}-\\d\\d-\\d\\d)[ T]([\\d:.]+) ?(?:Z|UTC|([+-]\\d\\d):?(\\d\\d))\"");

  private final String name;

  /** Follows the parser, to copy the exact bytes of each event. */
  private final DataInputStream file;

  private final JsonParser parser;
  private long filePosition;
  private int eventLine;

  /** {@code name} is how errors refer to the file. */
  EventFile(Path path, String name) throws IOException {
    this.name = name;
    file = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)));
    parser =
        JsonFactory.builder()
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build()
            .createParser(path.toFile());
  }

  /** Returns null at the end of the file. */
  @Nullable Entry readEntry() throws IOException {
    try {
      eventLine = 0;
      JsonToken token;
      do {
        token = parser.nextToken();
      } while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.getParsingContext().getParent().inRoot()));
      return token == null ? null : copyEvent();
    } catch (JsonEOFException e) {
      int line = eventLine == 0 ? parser.currentLocation().getLineNr() : eventLine;
      throw createError(line, "the file ends inside the JSON value");
    } catch (JsonProcessingException e) {
      int line = (e.getLocation() == null ? parser.currentLocation() : e.getLocation()).getLineNr();
      String start =
          eventLine == 0 || eventLine == line ? "" : " in the event of line " + eventLine;
      throw createError(line, "malformed JSON" + start + ": " + JsonInput.describeError(e));
    }
  }

  /** Applies the node's own checks, so that a bad event is found before any is sent. */
  Event validateEntry(String stream, Entry entry) throws IOException {
    try {
      AppendRequest request =
          AppendParser.parseAppend(stream, AppendParser.Mode.PLAIN, NO_HEADERS, entry.json).build();
      InputValidator.validateAppend(stream, request);
      return request.getEvents(0);
    } catch (InvalidInputException e) {
      throw createError(entry.line, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      parser.close();
    }
  }

  private Entry copyEvent() throws IOException {
    long start = parser.currentTokenLocation().getByteOffset();
    eventLine = parser.currentTokenLocation().getLineNr();
    if (start < 0) {
      throw createError(1, "the file is UTF-16 or UTF-32. Save it as UTF-8");
    }
    if (!parser.isExpectedStartObjectToken()) {
      throw createError(eventLine, "expected a JSON object with id, type and data");
    }
    long timeStart = 0;
    long timeEnd = 0;
    while (parser.nextFieldName() != null) {
      if (parser.nextToken() == JsonToken.VALUE_STRING && parser.currentName().equals("time")) {
        parser.finishToken();
        timeStart = parser.currentTokenLocation().getByteOffset() - start;
        timeEnd = parser.currentLocation().getByteOffset() - start;
      }
      parser.skipChildren();
    }
    long byteCount = parser.currentLocation().getByteOffset() - start;
    if (byteCount > Limits.MAX_BATCH_BYTES / 2) {
      throw createError(
          eventLine, "event: the limit of its data is " + Limits.MAX_DATA_BYTES + " bytes");
    }
    byte[] json = new byte[(int) byteCount];
    file.skipNBytes(start - filePosition);
    file.readFully(json);
    filePosition = start + byteCount;
    return new Entry(
        eventLine, timeEnd == 0 ? json : normalizeTime(json, (int) timeStart, (int) timeEnd));
  }

  /** Respells a time with a zone as RFC 3339. Any other is ambiguous, and is refused later. */
  private static byte[] normalizeTime(byte[] json, int start, int end) {
    Matcher time = ZONED_TIME.matcher(new String(json, start, end - start, UTF_8));
    if (!time.matches()) {
      return json;
    }
    String zone = time.group(3) == null ? "Z" : time.group(3) + ":" + time.group(4);
    byte[] text = (time.group(1) + "T" + time.group(2) + zone + '"').getBytes(UTF_8);
    return ByteBuffer.allocate(start + text.length + json.length - end)
        .put(json, 0, start)
        .put(text)
        .put(json, end, json.length - end)
        .array();
  }

  IOException createError(int line, String cause) {
    return new IOException(neutralizeText(name + ", line " + line + ": " + cause));
  }
}
