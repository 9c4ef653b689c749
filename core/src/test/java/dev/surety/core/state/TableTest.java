package dev.surety.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableTest {
  private static final byte UNDO_LOG_TAG = 'z';

  @Test
  void usesEachTagOnce() {
    assertThat(Table.values())
        .extracting(Table::getTag)
        .doesNotHaveDuplicates()
        .doesNotContain(UNDO_LOG_TAG);
  }
}
