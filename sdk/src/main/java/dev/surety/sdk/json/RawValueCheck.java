package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.IOException;

/** Refuses raw text that is not one JSON value, which could add keys to the enclosing object. */
final class RawValueCheck extends JsonGeneratorDelegate {
  RawValueCheck(JsonGenerator delegate) {
    super(delegate, false);
  }

  @Override
  public void writeRawValue(String text) throws IOException {
    DataCodec.checkSyntax("raw value", text.getBytes(UTF_8));
    super.writeRawValue(text);
  }

  @Override
  public void writeRawValue(String text, int offset, int length) throws IOException {
    writeRawValue(text.substring(offset, offset + length));
  }

  @Override
  public void writeRawValue(char[] text, int offset, int length) throws IOException {
    writeRawValue(new String(text, offset, length));
  }
}
