package dev.surety.simulation.cluster;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.worker.host.LoadedProcessor;
import java.util.SplittableRandom;

/**
 * A processor whose output depends on what a restore forgets. Each tag names the work of its
 * obligation, so that {@link RestoreChecker} can compare histories.
 */
final class SimulatedBilling {
  /** What follows the first obligation of an order. */
  enum Plan {
    /** Charges at the later of the outcome and a timer, which it tells by its state. */
    JOIN,
    /** Charges at a timer, with the number of orders so far. */
    COUNT,
    /** Reports the kind of the outcome. */
    REPORT,
    /** Charges for the outcome and for a timer under one supersede key. */
    SUPERSEDE
  }

  /**
   * @param detail is {@link #FIRST_STEP} for the obligation that the order itself causes
   */
  record Work(Plan plan, String orderId, String detail) {
    static Work parseTag(String tag) {
      String[] fields = tag.split(":", 3);
      return new Work(Plan.valueOf(fields[0]), fields[1], fields[2]);
    }

    String formatTag() {
      return plan + ":" + orderId + ":" + detail;
    }
  }

  static final String ID = "billing";
  static final String FIRST_STEP = "first";

  private static final long MAX_TIMER_DELAY_MS = 4_000;

  /** Such a timer can outlast a restore, so that an operator confirms it. */
  private static final long MAX_LONG_TIMER_DELAY_MS = 60_000;

  private static final String PROVIDER = "provider-0";
  private static final StateKey<Long> ORDER_COUNT = StateKey.of("order_count", Long.class);

  private SimulatedBilling() {}

  static LoadedProcessor loadProcessor() {
    return new LoadedProcessor(
        ProcessorDefinition.newBuilder()
            .setId(ID)
            .setVersion(1)
            .setStateVersion(1)
            .setStartPosition(StartPosition.START_POSITION_EARLIEST)
            .addEventTypes(SimulatedProcessors.ORDER_TYPE)
            .addEventTypes(Outcome.EVENT_TYPE)
            .build(),
        SimulatedBilling::processEvent);
  }

  static SplittableRandom createRandom(String orderId) {
    return new SplittableRandom(orderId.hashCode());
  }

  static Plan drawPlan(SplittableRandom random) {
    return Plan.values()[random.nextInt(Plan.values().length)];
  }

  private static void processEvent(Event event, ProcessorContext context) {
    if (event.type().equals(SimulatedProcessors.ORDER_TYPE)) {
      startWork(event, context);
    } else if (event.timer().isPresent()) {
      continueWork(Work.parseTag(event.timer().orElseThrow().name()), "timer", context);
    } else {
      Outcome outcome = event.outcome().orElseThrow();
      String tag = outcome.obligation().tag();
      // A resubmitted copy has a second outcome.
      StateKey<Boolean> hasOutcome = StateKey.of(tag, Boolean.class);
      if (tag.endsWith(":" + FIRST_STEP) && context.get(hasOutcome).isEmpty()) {
        context.set(hasOutcome, true);
        continueWork(Work.parseTag(tag), outcome.getClass().getSimpleName(), context);
      }
    }
  }

  private static void startWork(Event event, ProcessorContext context) {
    context.set(ORDER_COUNT, context.get(ORDER_COUNT).orElse(0L) + 1);
    SplittableRandom random = createRandom(event.id());
    var work = new Work(drawPlan(random), event.id(), FIRST_STEP);
    if (work.plan() != Plan.COUNT) {
      context.recordObligation(createObligation(work, FIRST_STEP));
    }
    if (work.plan() != Plan.REPORT) {
      context.setTimer(
          work.formatTag(),
          event
              .time()
              .plusMillis(
                  random.nextLong(
                      random.nextInt(4) == 0 ? MAX_LONG_TIMER_DELAY_MS : MAX_TIMER_DELAY_MS)));
    }
  }

  private static void continueWork(Work work, String cause, ProcessorContext context) {
    switch (work.plan()) {
      case JOIN -> {
        StateKey<String> firstCause = StateKey.of(work.orderId(), String.class);
        if (context.get(firstCause).isPresent()) {
          context.recordObligation(createObligation(work, "charge"));
        }
        context.set(firstCause, cause);
      }
      case COUNT ->
          context.recordObligation(
              createObligation(work, context.get(ORDER_COUNT).orElseThrow().toString()));
      case REPORT -> context.recordObligation(createObligation(work, cause));
      case SUPERSEDE ->
          context.recordObligation(createObligation(work, cause).withSupersedeKey(work.orderId()));
    }
  }

  private static Obligation createObligation(Work work, String detail) {
    return Obligation.of(PROVIDER, ID + work.orderId(), 0)
        .withTag(new Work(work.plan(), work.orderId(), detail).formatTag());
  }
}
