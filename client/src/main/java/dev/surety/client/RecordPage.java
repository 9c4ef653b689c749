package dev.surety.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive records of a stream. A page of large records has fewer than were asked for.
 *
 * @param nextOffset where the next page starts
 * @param endOffset the stream's length when the page was read
 */
public record RecordPage(List<StreamRecord> records, long nextOffset, long endOffset) {
  public boolean hasMore() {
    return nextOffset < endOffset;
  }

  static RecordPage parsePage(String document) {
    List<StreamRecord> records = new ArrayList<>();
    long nextOffset = 0;
    long endOffset = 0;
    try (JsonParser parser = ClientJson.RESPONSE_FACTORY.createParser(document)) {
      parser.nextToken();
      String field;
      while ((field = parser.nextFieldName()) != null) {
        parser.nextToken();
        switch (field) {
          case "records" -> {
            while (parser.nextToken() == JsonToken.START_OBJECT) {
              records.add(StreamRecord.readRecord(parser, document));
            }
          }
          case "next_offset" -> nextOffset = parser.getLongValue();
          case "end_offset" -> endOffset = parser.getLongValue();
          default -> parser.skipChildren();
        }
      }
    } catch (IOException e) {
      throw ClientJson.createUnreadable(e);
    }
    return new RecordPage(List.copyOf(records), nextOffset, endOffset);
  }
}
