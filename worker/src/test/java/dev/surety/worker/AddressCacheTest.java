package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.Security;
import org.junit.jupiter.api.Test;

class AddressCacheTest {
  @Test
  void cachesAnAddressForOneSecondUnlessTheUserHasChosenATime() {
    WorkerMain.limitAddressCache();
    assertThat(Security.getProperty("networkaddress.cache.ttl")).isEqualTo("1");
    assertThat(Security.getProperty("networkaddress.cache.negative.ttl")).isEqualTo("1");

    Security.setProperty("networkaddress.cache.ttl", "2");
    WorkerMain.limitAddressCache();
    assertThat(Security.getProperty("networkaddress.cache.ttl")).isEqualTo("2");
  }
}
