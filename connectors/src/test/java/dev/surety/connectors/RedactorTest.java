package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedactorTest {
  private static final String SECRET = "q3Zx/8VbN1kLm+Tr7YwE0pAs???>>>DfGhJkLzXcVbNm4Q5u8=";

  private final Redactor redactor = new Redactor(List.of(SECRET));

  @ParameterizedTest
  @CsvSource({
    "/, %2B",
    "%2f, %2b",
    "%252F, %252B",
    "\\/, \\u002B",
    "\\\\\\/, \\\\u002b",
    "&#47;, &#043;",
    "&#x2F;, &#X2b;",
    "&sol;, &plus;",
    "&amp;#x2f;, &amp;#43;"
  })
  void redactsAnyMixOfEscapes(String slash, String plus) {
    String echo = SECRET.replace("/", slash).replace("+", plus);

    assertThat(redactor.redactText("100% " + echo + '.')).isEqualTo("100% [redacted].");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "Bearer ",
        "{\"authorization\": \"Bearer ",
        "a longer prefix, so that a line ends"
      })
  void redactsBase64AtAnyPositionInTheData(String prefix) {
    byte[] data = (prefix + SECRET + "\"}").getBytes(UTF_8);
    int maxKeptLength = (prefix.length() + 2) * 4 / 3 + 6;

    for (Base64.Encoder encoder :
        List.of(Base64.getEncoder(), Base64.getUrlEncoder(), Base64.getMimeEncoder())) {
      assertThat(redactor.redactText(encoder.encodeToString(data)).replace("[redacted]", ""))
          .hasSizeLessThanOrEqualTo(maxKeptLength);
    }
  }

  @ParameterizedTest
  @CsvSource({"%2F, %2B", "%2f, +", "\\/, +", "/, \\u002B", "&#x2F;, &#43;"})
  void redactsBase64OfAnEscapedSecret(String slash, String plus) {
    String escaped = SECRET.replace("/", slash).replace("+", plus);

    for (String prefix : List.of("", "a", "token=", "{\"authorization\": \"Bearer ")) {
      byte[] data = (prefix + escaped + "\"}").getBytes(UTF_8);
      String base64 = Base64.getEncoder().encodeToString(data);
      for (String echo :
          List.of(
              base64,
              "x/" + base64,
              base64.replace("/", "\\/").replace("+", "%2B"),
              Base64.getUrlEncoder().encodeToString(data),
              Base64.getMimeEncoder().encodeToString(data),
              Base64.getEncoder().encodeToString(base64.getBytes(UTF_8)))) {
        assertThat(redactor.redactText("id: " + echo + '.')).matches("id: \\[redacted]=*\\.");
      }
    }
  }

  @Test
  void redactsTheKeptPrefixWhereverALongRunIsCut() {
    String echo = Base64.getEncoder().encodeToString(SECRET.replace("/", "%2F").getBytes(UTF_8));

    for (int keptLength = 20; keptLength < 30; keptLength++) {
      assertThat(
              redactor.redactPrefix(
                  "id: " + echo.replace("=", "") + "%2B".repeat(9_000), keptLength))
          .isEqualTo("id: [redacted]");
    }
  }

  /** A search that rereads the run at each backslash needs over 10^12 steps for this input. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void searchesALongRunOfBackslashes() {
    String backslashes = "\\".repeat(2_000_000);

    assertThat(redactor.redactText(backslashes + ' ' + SECRET).substring(backslashes.length()))
        .isEqualTo(" [redacted]");
  }

  @Test
  void searchesNoBinaryDataInBase64() {
    byte[] image = new byte[90_000];
    new Random(1).nextBytes(image);

    List<String> searchedTexts = redactor.decodeRun(Base64.getEncoder().encodeToString(image));

    assertThat(searchedTexts.stream().mapToInt(String::length).sum()).isZero();
  }

  @Test
  void decodesNoBase64BeyondTheKeptLength() {
    String escaped = SECRET.replace("/", "&#47;").replace("3", "&#51;").replace("G", "&#71;");
    String echo = Base64.getEncoder().withoutPadding().encodeToString(escaped.getBytes(UTF_8));
    String text = "error: " + echo;

    assertThat(redactor.redactPrefix(text, 8)).isEqualTo("error: [redacted]");
    assertThat(redactor.redactPrefix(text, 7)).isEqualTo(text);
  }

  @Test
  void redactsHexadecimalBytes() {
    String echo = HexFormat.of().formatHex(SECRET.getBytes(UTF_8));

    assertThat(redactor.redactText(echo)).isEqualTo("[redacted]");
  }

  @Test
  void keepsLongBase64WithoutASecret() {
    String text = Base64.getMimeEncoder().encodeToString("data ".repeat(20_000).getBytes(UTF_8));

    assertThat(redactor.redactText(text)).isEqualTo(text);
  }

  @Test
  void keepsOrdinaryTextBesideAShortSecret() {
    assertThat(new Redactor(List.of("abc")).redactText("Fi 100%\n\\u00 hYm"))
        .isEqualTo("Fi 100%\n\\u00 hYm");
  }
}
