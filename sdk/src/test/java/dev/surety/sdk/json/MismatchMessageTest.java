package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spans export the first line of an error, and must have no data. */
class MismatchMessageTest {
  record Payout(long iban) {}

  @ParameterizedTest
  @ValueSource(strings = {"\"DE4242\"", "4242.4242", "42424242424242424242424242"})
  void quotesTheValueOnlyAfterTheFirstLine(String value) {
    byte[] json = ("{\"iban\":" + value + "}").getBytes(UTF_8);

    String message =
        catchIllegalArgumentException(() -> DataCodec.decode("data", json, Payout.class))
            .getMessage();

    assertThat(message.lines().toList().getFirst())
        .contains("iban", "Payout")
        .doesNotContain("4242");
    assertThat(message).contains("4242");
  }
}
