package dev.surety.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * The built-in provider through which a processor appends an event to another stream. The target of
 * such an obligation is that stream, its operation the event's type, and its payload the data.
 */
public final class SentEvents {
  public static final String PROVIDER_NAME = "surety.streams";

  /** Only the rules for withheld work read its contract and timeouts. */
  public static final ProviderDefinition PROVIDER =
      ProviderDefinition.newBuilder()
          .setName(PROVIDER_NAME)
          .setContract(Contract.newBuilder().setLookupLagMs(0))
          .setDoubtTimeoutMs(3_600_000)
          .build();

  private SentEvents() {}

  public static boolean isProvider(String name) {
    return name.equals(PROVIDER_NAME);
  }

  /** Returns the configured providers and the built-in one. */
  public static List<ProviderDefinition> listProviders(ClusterConfiguration configuration) {
    return Stream.concat(configuration.getProvidersList().stream(), Stream.of(PROVIDER)).toList();
  }

  /** Returns the event that {@code obligation} of {@code sourceStream} appends. */
  public static Event createEvent(String sourceStream, ObligationRecorded obligation) {
    Event.Builder event =
        Event.newBuilder()
            .setId(obligation.getIdempotencyKey())
            .setSource("surety.stream")
            .setType(obligation.getRequest().getOperation())
            .setData(obligation.getRequest().getPayloadJson())
            .putAttributes("sourcestream", sourceStream);
    if (!obligation.getTraceparent().isEmpty()) {
      event.putAttributes("traceparent", obligation.getTraceparent());
      if (!obligation.getTracestate().isEmpty()) {
        event.putAttributes("tracestate", obligation.getTracestate());
      }
    }
    return event.build();
  }
}
