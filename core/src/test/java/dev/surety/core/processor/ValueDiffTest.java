package dev.surety.core.processor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.state.SpilledValues;
import dev.surety.protocol.SpilledValue;
import dev.surety.protocol.Splice;
import dev.surety.protocol.StateEntry;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueDiffTest {
  private final Random random = new Random(1);

  /** With few letters, anchors match by chance. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 26})
  void splicesReproduceTheNewValueWithinTheLimit(int letterCount) {
    int splicedCount = 0;
    for (int count = 0; count < 5_000; count++) {
      String oldText = createText(random.nextInt(2_000), letterCount);
      var newText = new StringBuilder(oldText);
      for (int editCount = random.nextInt(5); editCount > 0; editCount--) {
        int start = random.nextInt(newText.length() + 1);
        newText.replace(
            start, start + random.nextInt(40), createText(random.nextInt(40), letterCount));
      }
      int maxBytes = random.nextInt(1_000);

      List<Splice> splices = findSplices(oldText, newText.toString(), maxBytes);

      if (splices != null) {
        splicedCount++;
        assertThat(ValueDiff.measureSplices(splices)).isLessThanOrEqualTo(maxBytes);
        assertThat(applySplices(oldText, splices)).isEqualTo(newText.toString());
      }
    }
    assertThat(splicedCount).isGreaterThan(3_500);
  }

  @Test
  void findsACounterAndAnAppendedElement() {
    String files = createText(60_000, 26);

    assertThat(findSplices("{9," + files + "]}", "{10," + files + ",new]}", 100))
        .extracting(splice -> splice.getInsertion().toStringUtf8())
        .containsExactly("10", ",new");
  }

  @Test
  void findsNothingForUnrelatedValues() {
    assertThat(findSplices(createText(5_000, 26), createText(5_000, 26), 1_000)).isNull();
  }

  private String createText(int length, int letterCount) {
    var text = new StringBuilder();
    random.ints(length, 'a', 'a' + letterCount).forEach(text::appendCodePoint);
    return text.toString();
  }

  private static List<Splice> findSplices(String oldText, String newText, int maxBytes) {
    return ValueDiff.findSplices(
        ByteString.copyFromUtf8(oldText), ByteString.copyFromUtf8(newText), maxBytes);
  }

  private static String applySplices(String text, List<Splice> splices) {
    return SpilledValues.applySplices(
            SpilledValue.newBuilder().addAllSplices(splices).build(),
            StateEntry.newBuilder().setValueJson(ByteString.copyFromUtf8(text)).build())
        .getValueJson()
        .toStringUtf8();
  }
}
