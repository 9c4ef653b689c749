package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.load.EventData;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.vendor.VendorMocks;
import java.util.List;
import java.util.random.RandomGenerator;

/** The providers that a run's relay events name and that its faults hit. */
enum ProviderSet {
  MOCK,
  VENDOR;

  private static final List<String> MOCK_NAMES =
      List.of(
          StandardMocks.PAYMENTS,
          StandardMocks.SANDBOXES,
          StandardMocks.REVIEWS,
          StandardMocks.CHAT,
          StandardMocks.CHAT_NO_DEADLINE);

  List<String> listNames() {
    return this == MOCK ? MOCK_NAMES : VendorMocks.NAMES;
  }

  /** Returns an entry of a relay event's effects, without a TTL. */
  ObjectNode createEffect(RandomGenerator random, String provider, String stream, int targetIndex) {
    if (this == VENDOR) {
      return VendorMocks.createEffect(random, provider, stream, targetIndex);
    }
    return JsonNodeFactory.instance
        .objectNode()
        .put("provider", provider)
        .put("target", "target-" + targetIndex)
        .put("payload", EventData.createText(random, 16));
  }
}
