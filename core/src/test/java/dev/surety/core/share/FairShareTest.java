package dev.surety.core.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairShareTest {
  private final FairShare<String, String> share = new FairShare<>();

  @Test
  void ownersTakeTurnsInProportionToCost() {
    for (int index = 0; index < 8; index++) {
      share.add("large", "L" + index, 40);
      share.add("small", "s" + index, 10);
    }

    assertThat(Stream.generate(() -> share.poll(10)).limit(10))
        .containsExactly("s0", "s1", "s2", "L0", "s3", "s4", "s5", "s6", "L1", "s7");
  }

  @Test
  void newestItemOfTheHeaviestOwnerGivesWayOnlyToALighterOwner() {
    share.add("a", "a0", 10);
    var second = share.add("a", "a1", 10);
    var other = share.add("b", "b0", 15);

    assertThat(share.findVictim("c", 19)).isSameAs(second);
    assertThat(share.findVictim("c", 20)).isNull();
    assertThat(share.findVictim("b", 5)).isNull();
    assertThat(share.findVictim("a", 1)).isNull();

    share.remove(second);
    assertThat(share.findVictim("a", 1)).isSameAs(other);
    share.remove(other);
    assertThat(share.poll(1)).isEqualTo("a0");
    assertThat(share.getTotalCost()).isZero();
    assertThat(share.findHeaviest()).isNull();
  }
}
