package dev.surety.harness.chaos;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.load.EventData;
import dev.surety.harness.provider.PlatformMock;
import dev.surety.harness.provider.RestMocks;
import dev.surety.harness.provider.StandardMocks;
import dev.surety.harness.vendor.VendorMocks;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The providers that a run's relay events name and that its faults hit. */
enum ProviderSet {
  MOCK,
  VENDOR,
  REST,
  /** The platform example has the load, and the probes use the standard mocks. */
  PLATFORM;

  private static final List<String> MOCK_NAMES =
      List.of(
          StandardMocks.PAYMENTS,
          StandardMocks.SANDBOXES,
          StandardMocks.REVIEWS,
          StandardMocks.CHAT,
          StandardMocks.CHAT_NO_DEADLINE);

  List<String> listNames() {
    return switch (this) {
      case MOCK, PLATFORM -> MOCK_NAMES;
      case VENDOR -> VendorMocks.NAMES;
      case REST -> RestMocks.NAMES;
    };
  }

  /** Returns the providers that the load calls. */
  List<String> listLoadedNames() {
    return this == PLATFORM ? PlatformMock.NAMES : listNames();
  }

  /** Returns the mocks that faults hit. */
  List<String> listMockNames() {
    return this == REST || this == PLATFORM
        ? Stream.concat(listLoadedNames().stream(), Stream.of(RestMocks.RESOLVER)).toList()
        : listNames();
  }

  /** Returns the options of {@code surety mock-providers} that add these providers. */
  List<String> listMockOptions() {
    return this == MOCK ? List.of() : List.of("--" + name().toLowerCase(Locale.ROOT));
  }

  /** Returns an entry of a relay event's effects, without a TTL. */
  ObjectNode createEffect(RandomGenerator random, String provider, String stream, int targetIndex) {
    if (this == VENDOR) {
      return VendorMocks.createEffect(random, provider, stream, targetIndex);
    }
    ObjectNode effect =
        JsonNodeFactory.instance
            .objectNode()
            .put("provider", provider)
            .put("target", "target-" + targetIndex)
            .put("payload", EventData.createText(random, 16));
    return this == REST
        ? effect
            .put("account", stream)
            .put("operation", RestMocks.OPERATIONS.get(random.nextInt(RestMocks.OPERATIONS.size())))
        : effect;
  }
}
