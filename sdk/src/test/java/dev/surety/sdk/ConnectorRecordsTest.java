package dev.surety.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Contract;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.ProviderRequest;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConnectorRecordsTest {
  @Test
  void refusesAPathWithADotSegment() {
    for (String target : new String[] {".", "..", "a/../b"}) {
      String path = "/customers/" + ProviderRequest.encodeComponent(target) + "/entries";
      assertThatThrownBy(() -> ProviderRequest.post(path))
          .isInstanceOf(InvalidObligationException.class);
    }
    assertThat(ProviderRequest.get("/customers/a..b?name=/..").getPath()).endsWith("..");
  }

  @Test
  void keepsTheConstructorsOfTheFirstRelease() {
    var contract =
        new Contract(
            Optional.empty(),
            Optional.empty(),
            false,
            Optional.empty(),
            false,
            false,
            false,
            Set.of());
    var call =
        new Call(
            "key",
            "s",
            "t",
            "{}",
            "",
            1,
            2,
            "",
            "",
            OptionalLong.empty(),
            contract,
            Map.of("a", "b"));

    assertThat(call.contract()).isEqualTo(Contract.NONE);
    assertThat(call.sendAges()).isEmpty();
    assertThat(call.getSetting("a")).isEqualTo("b");
  }
}
