package dev.surety.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonSyntaxTest {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final List<String> DOCUMENTS =
      List.of(
          "{\"a long name of a field\" : [1, -0.5e+10, true, false, null, {}, []],\"b\":{\"c\":0}}",
          "[\"\\u00e4\\n\\\\\\\"\\/ and some more text\", \"\u00e4\u20ac\ud83d\ude00!#[]\u007f\"]",
          " -10.25E-3\r\n",
          "\"\"",
          "0",
          "null");
  private static final String CHARACTERS =
      "\"\\,:[]{}019-+.eEutrfalsn/bA#!' \t\n\r\f\0\u001f\u007f\u00a0\u00a2\u0720\ufeff";

  @Test
  void acceptsWhatJacksonAccepts() {
    var random = new Random(1);
    int validCount = 0;
    for (int count = 0; count < 100_000; count++) {
      var text = new StringBuilder(DOCUMENTS.get(random.nextInt(DOCUMENTS.size())));
      for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
        int start = random.nextInt(text.length() + 1);
        int index = random.nextInt(CHARACTERS.length());
        text.replace(
            start,
            start + random.nextInt(3),
            CHARACTERS.substring(index, index + random.nextInt(2)));
      }
      ByteString json = ByteString.copyFromUtf8(text.toString());

      boolean isValid = JsonSyntax.isOneValue(json);

      assertThat(isValid).as(text::toString).isEqualTo(parseWithJackson(json.toStringUtf8()));
      validCount += isValid ? 1 : 0;
    }
    assertThat(validCount).isBetween(30_000, 70_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_001, 500_000})
  void hasJacksonsLimitOfNesting(int depth) {
    String text = "[".repeat(depth) + "]".repeat(depth);

    assertThat(StoredJson.isValid(ByteString.copyFromUtf8(text)))
        .isEqualTo(depth == 1_000)
        .isEqualTo(parseWithJackson(text));
  }

  @Test
  void refusesMalformedUtf8() {
    assertThat(StoredJson.isValid(ByteString.copyFrom(new byte[] {'"', (byte) 0xc3, '"'})))
        .isFalse();
  }

  private static boolean parseWithJackson(String text) {
    try (JsonParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }
}
