package dev.surety.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionCommandTest {
  @ParameterizedTest
  @CsvSource({"360, 6 minutes", "86400, 1 day", "90000, 25 hours", "61, 61 seconds"})
  void spellsTheUnitOfAPeriod(long seconds, String expected) {
    assertThat(RetentionCommand.spellPeriod(seconds)).isEqualTo(expected);
  }
}
