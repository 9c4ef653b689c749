package dev.surety.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventFileTest {
  private static final String EVENT = "{\"id\":\"é\",\"type\":\"t\",\"data\":[1.10,\"\\u00e9\"]}";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@\n@\n",
        "@\n@",
        "\uFEFF@\r\n@\r\n",
        "@\r@\r",
        "\n\n@\n \t\n@\n\n",
        "[@,@]",
        "\uFEFF[\r\n  @,\r\n  @\r\n]\r\n"
      })
  void readsEachLayoutAlike(String layout) throws IOException {
    assertThat(readEvents(layout.replace("@", EVENT).getBytes(UTF_8)))
        .containsExactly(EVENT, EVENT);
  }

  @Test
  void copiesEventsAcrossTheParsersBuffers() throws IOException {
    assertThat(readEvents(("\uFEFF" + (EVENT + "\r\n").repeat(5000)).getBytes(UTF_8)))
        .isEqualTo(Collections.nCopies(5000, EVENT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":"a"}                                     | type: is required
          {"id":"a","type":"t","time":"1/2/2027 9:30"}   | time: expected an RFC 3339 timestamp
          {"id":"a","type":"t"},                         | malformed JSON
          {"id":"a","type":"t"                           | the file ends inside the JSON value
          "title"                                        | expected a JSON object
          [[{"id":"a","type":"t"}]]                      | expected a JSON object
          """)
  void namesTheLineAndTheCause(String thirdLine, String cause) {
    assertThatThrownBy(() -> readEvents((EVENT + "\r\n\r\n" + thirdLine + "\r\n").getBytes(UTF_8)))
        .hasMessageStartingWith("events.json, line 3: " + cause);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-31 09:30:00Z, 2027-01-31T09:30:00Z",
    "2027-01-31 09:30:00.5 UTC, 2027-01-31T09:30:00.5Z",
    "2027-01-31T09:30:00-0530, 2027-01-31T09:30:00-05:30"
  })
  void respellsOnlyTheTimeAttribute(String time, String expected) throws IOException {
    String event =
        "{\"id\":\"é\",\"time\":\"@\",\"type\":\"t\",\"data\":{\"time\":\"" + time + "\"}}";
    assertThat(readEvents(event.replace("@", time).getBytes(UTF_8)))
        .containsExactly(event.replace("@", expected));
  }

  @Test
  void refusesOtherEncodings() {
    assertThatThrownBy(() -> readEvents(EVENT.getBytes(UTF_16)))
        .hasMessageContaining("Save it as UTF-8");
    assertThatThrownBy(() -> readEvents(EVENT.getBytes(ISO_8859_1)))
        .hasMessageContainingAll("line 1", "UTF-8");
  }

  private List<String> readEvents(byte[] content) throws IOException {
    List<String> events = new ArrayList<>();
    try (var file =
        new EventFile(Files.write(directory.resolve("input"), content), "events.json")) {
      for (var entry = file.readEntry(); entry != null; entry = file.readEntry()) {
        file.validateEntry("stream", entry);
        events.add(entry.toEvent().toString());
      }
    }
    return events;
  }
}
