package dev.surety.node.http.event;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.surety.protocol.Event;
import dev.surety.protocol.StreamRecord;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class RecordWriterTest {
  @Test
  void rendersTheMalformedDataOfAnEmittedEventAsAString() throws IOException {
    Event.Builder event =
        Event.newBuilder().setSource("surety.processor").setData(ByteString.copyFromUtf8("{a"));
    var text = new StringWriter();

    try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
      new RecordWriter("s").writeRecord(json, 0, StreamRecord.newBuilder().setEvent(event).build());
    }

    assertThat(text.toString()).endsWith("\"data\":\"{a\"}}");
  }
}
