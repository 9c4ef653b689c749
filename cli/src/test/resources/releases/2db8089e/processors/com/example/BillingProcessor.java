package com.example;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.type.TypeReference;
import dev.surety.sdk.*;
import java.time.*;
import java.util.*;
import java.util.stream.LongStream;

/** Numbers the charges of each stream, and checks that its stored state comes back equal. */
@ProcessorSpec(id = "billing", start = StartPosition.EARLIEST, version = 2, stateVersion = 2, eventTypes = {"charge.*", "profile.*", "timer.*"})
public final class BillingProcessor implements Processor {
  private static final StateKey<Long> CHARGE_COUNT = StateKey.of("charge_count", Long.class);
  private static final StateKey<Profile> PROFILE = StateKey.of("profile", Profile.class);
  private static final StateKey<List<Long>> HISTORY = StateKey.of("history", new TypeReference<List<Long>>() {});
  private static final StateKey<String> TEMPORARY = StateKey.of("temporary", String.class);

  record Request(String provider, String target) {}

  record TimerRequest(String name, @JsonProperty("delay_seconds") long delaySeconds) {}

  /** Its private field must never reach a provider. */
  static final class Charge {
    public final long sequence;
    private final String internalNote = "confidential";

    Charge(long sequence) {
      this.sequence = sequence;
    }
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    switch (event.type()) {
      case "charge.requested" -> recordCharge(context, event.dataAs(Request.class));
      case dev.surety.sdk.Timer.EVENT_TYPE -> recordCharge(context, event.timer().orElseThrow().dataAs(Request.class));
      case "charge.scheduled" ->
          context.recordObligation(
              Obligation.of("keyed", "scheduled", Map.of("offset", event.offset()))
                  .withNotBefore(Instant.parse("2200-01-01T00:00:00Z"))
                  .withSupersedeKey("scheduled")
                  .withoutExpiry());
      case "charge.cancelled" -> context.cancelObligation("scheduled");
      case "timer.requested" -> {
        TimerRequest request = event.dataAs(TimerRequest.class);
        context.setTimer(request.name(), event.time().plusSeconds(request.delaySeconds()), new Request("keyless", request.name()));
        context.setTimer("cancelled", event.time());
        context.cancelTimer("cancelled");
      }
      case "profile.stored" -> {
        context.set(PROFILE, Profile.createSample());
        context.set(HISTORY.forId(event.stream()), createHistory(event));
        context.set(TEMPORARY, event.id() + event.source() + event.dataContentType() + event.attributes());
      }
      case "profile.verified" -> verifyProfile(event, context);
      default -> throw new IllegalArgumentException("type: unsupported value " + event.type());
    }
  }

  private static void recordCharge(ProcessorContext context, Request request) {
    long sequence = context.get(CHARGE_COUNT).orElse(0L) + 1;
    context.set(CHARGE_COUNT, sequence);
    context.recordObligation(
        Obligation.of(request.provider(), request.target(), new Charge(sequence))
            .withTtl(Duration.ofDays(36_500))
            .withTag("charge-" + sequence)
            .withOverduePolicy(OverduePolicy.FINISH));
  }

  private static void verifyProfile(Event event, ProcessorContext context) {
    Profile profile = context.get(PROFILE).orElseThrow();
    checkEqual(Profile.createSample(), profile);
    checkEqual(createHistory(event), context.get(HISTORY.forId(event.stream())).orElseThrow());
    checkEqual(false, context.isRebuilding());
    context.remove(TEMPORARY);
    checkEqual(Set.of(PROFILE.name(), "history/" + event.stream()), context.getStateKeyNames());
    context.set(PROFILE, profile);
    context.emitEvent("audit.profile", profile);
    context.recordObligation(Obligation.of("keyed", "profile", profile).withAccount("acme"));
  }

  private static List<Long> createHistory(Event event) {
    return LongStream.range(0, event.data().required("history_size").asLong()).boxed().toList();
  }

  static void checkEqual(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new IllegalStateException("expected " + expected + ", actual " + actual);
    }
  }
}
