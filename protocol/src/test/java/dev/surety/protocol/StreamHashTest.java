package dev.surety.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamHashTest {
  /** The values come from a separate implementation. A change would hide every stored stream. */
  @ParameterizedTest
  @CsvSource({
    "123456789, ac7081cc, 8",
    "project-1, a25b877c, 7",
    "project-2, db76122d, 10",
    "プロジェクト/😀, ccff58a8, 9"
  })
  void matchesTheGoldenValues(String stream, String expectedHash, int expectedPartition) {
    assertThat(StreamHash.hashStream(stream.getBytes(UTF_8)))
        .isEqualTo(Integer.parseUnsignedInt(expectedHash, 16));
    assertThat(StreamHash.getPartition(stream, 12)).isEqualTo(expectedPartition);
    assertThat(StreamHash.getPartition(stream, 24) / 2)
        .as("the partition that a split halves")
        .isEqualTo(expectedPartition);
  }
}
