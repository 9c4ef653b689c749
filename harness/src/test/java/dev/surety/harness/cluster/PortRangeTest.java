package dev.surety.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortRangeTest {
  @Test
  void reservesARangeBeforeItsClusterListens() {
    PortRange range = PortRange.findFreeRange();

    assertThat(PortRange.reserveRange(range.basePort())).isFalse();
    range.requireFree(range.getHttpPort(0));
    range.requireFree(range.getProviderPort());
    range.requireFree(range.getSparePort(0));
  }
}
