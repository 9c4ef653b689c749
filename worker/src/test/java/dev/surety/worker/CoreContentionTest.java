package dev.surety.worker;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreContentionTest {
  @Test
  void handlersThatShareACoreWaitForEachOther() {
    assertThat(CoreContention.computeWaitFraction(nCopies(100, 10L), 1000, 100, 1)).isEqualTo(0.99);
  }

  @Test
  void handlersThatBlockInNativeCodeWaitForNoCore() {
    List<Long> usedNs = new ArrayList<>(nCopies(100, 1L));
    assertThat(CoreContention.computeWaitFraction(usedNs, 1000, 100, 2)).isZero();
    usedNs.add(1000L);
    assertThat(CoreContention.computeWaitFraction(usedNs, 1000, 100, 2)).isZero();
  }
}
