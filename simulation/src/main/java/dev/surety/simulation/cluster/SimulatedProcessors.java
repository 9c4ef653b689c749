package dev.surety.simulation.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.sdk.Event;
import dev.surety.sdk.Obligation;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import dev.surety.worker.host.LoadedProcessor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** The user code of the simulation, in three releases. */
final class SimulatedProcessors {
  static final String MAIN_ID = "main";
  static final String FOLLOWER_ID = "follower";
  static final String CHAIN_ID = "chain";
  static final String ORDER_TYPE = "order";
  static final String ECHO_TYPE = "echo";
  static final int LAST_RELEASE = 3;

  /** A hash of the offsets of all processed events, in order. */
  static final StateKey<Long> OFFSET_HASH = StateKey.of("offset_hash", Long.class);

  /** A hash of the random numbers in all recorded payloads, which differ on each try. */
  static final StateKey<Long> NONCE_SUM = StateKey.of("nonce_sum", Long.class);

  /** One obligation that an order asks for. A negative duration is absent. */
  record Effect(String provider, String target, long ttlMs, long delayMs, String supersedeKey) {}

  /** The data of a client's event. */
  record Order(
      List<Effect> effects,
      String cancelledKey,
      int paddingLength,
      long timerMs,
      boolean emitsEcho,
      boolean failsInFirstRelease) {
    private static final ObjectMapper JSON = new ObjectMapper();

    static Order decode(ByteString data) {
      try {
        return JSON.readValue(data.newInput(), Order.class);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    ByteString encode() {
      return ByteString.copyFromUtf8(JSON.valueToTree(this).toString());
    }
  }

  private SimulatedProcessors() {}

  static long addOffset(long hash, long offset) {
    return hash * 31 + offset + 1;
  }

  /**
   * Release 2 fixes a bug and adds a processor. Release 3 may rebuild the state.
   *
   * @param isUpgraded whether the cluster accepts the declarations of feature version 3
   */
  static List<LoadedProcessor> loadRelease(
      int release, boolean rebuilds, boolean isUpgraded, Timeline timeline) {
    ProcessorDefinition.Builder definition =
        ProcessorDefinition.newBuilder()
            .setVersion(release)
            .setStateVersion(release == LAST_RELEASE && rebuilds ? 2 : 1)
            .setStartPosition(StartPosition.START_POSITION_EARLIEST);
    if (isUpgraded) {
      definition.addTimerNames("timer-*").setOnStateVersionChange(StateChange.STATE_CHANGE_REBUILD);
    }
    var main =
        new LoadedProcessor(
            definition.setId(MAIN_ID).addEventTypes(ORDER_TYPE).build(),
            (event, context) -> processOrder(event, context, release, timeline));
    var follower =
        new LoadedProcessor(
            definition
                .setId(FOLLOWER_ID)
                .setEventTypes(0, ECHO_TYPE)
                .addEventTypes(Outcome.EVENT_TYPE)
                .build(),
            SimulatedProcessors::countEvent);
    return release == 1 ? List.of(main) : List.of(main, follower);
  }

  /** Follows each fulfilled obligation of an order with one of its own. It has no state. */
  static LoadedProcessor loadChain() {
    return new LoadedProcessor(
        ProcessorDefinition.newBuilder()
            .setId(CHAIN_ID)
            .setVersion(1)
            .setStateVersion(1)
            .setStartPosition(StartPosition.START_POSITION_EARLIEST)
            .addEventTypes(Outcome.EVENT_TYPE)
            .build(),
        (event, context) -> {
          if (event.outcome().orElseThrow() instanceof Outcome.Fulfilled fulfilled
              && !fulfilled.obligation().target().equals(CHAIN_ID)
              && !fulfilled.obligation().processorId().equals(SimulatedCourier.ID)) {
            context.recordObligation(
                Obligation.of(fulfilled.obligation().provider(), CHAIN_ID, 0)
                    .withTag(CHAIN_ID + "/" + fulfilled.obligation().tag()));
          }
        });
  }

  private static void countEvent(Event event, ProcessorContext context) {
    context.set(OFFSET_HASH, addOffset(context.get(OFFSET_HASH).orElse(0L), event.offset()));
  }

  private static void processOrder(
      Event event, ProcessorContext context, int release, Timeline timeline) {
    countEvent(event, context);
    if (!event.type().equals(ORDER_TYPE)) {
      return;
    }
    Order order = event.dataAs(Order.class);
    if (!order.cancelledKey().isEmpty()) {
      context.cancelObligation(order.cancelledKey());
    }
    for (int index = 0; index < order.effects().size(); index++) {
      long nonce = timeline.random.nextInt(1_000_000);
      context.set(NONCE_SUM, context.get(NONCE_SUM).orElse(0L) + nonce);
      context.recordObligation(
          createObligation(event, order.effects().get(index), nonce)
              .withTag(event.id() + "/" + index));
    }
    // Large values move the state, the hashes included, between the checkpoint and its own keys.
    StateKey<String> padding = StateKey.of("padding-" + event.offset() % 3, String.class);
    if (order.paddingLength() == 0) {
      context.remove(padding);
    } else {
      context.set(padding, createPadding(order.paddingLength(), event.offset()));
    }
    if (order.timerMs() >= 0) {
      context.setTimer("timer-" + event.offset(), event.time().plusMillis(order.timerMs()));
    }
    if (order.emitsEcho()) {
      context.emitEvent(ECHO_TYPE, event.offset());
    }
    if (order.failsInFirstRelease() && release == 1) {
      throw new IllegalStateException("The first release cannot process " + event.id());
    }
  }

  /** Two values of one {@code length} differ in a few bytes, so a commit can have splices. */
  private static String createPadding(int length, long offset) {
    String half = "x".repeat(length / 2 - 2);
    return offset + half + offset % 7 + half;
  }

  private static Obligation createObligation(Event event, Effect effect, long nonce) {
    Obligation obligation = Obligation.of(effect.provider(), effect.target(), nonce);
    if (effect.ttlMs() >= 0) {
      obligation = obligation.withTtl(Duration.ofMillis(effect.ttlMs()));
    }
    if (effect.delayMs() >= 0) {
      obligation = obligation.withNotBefore(event.time().plusMillis(effect.delayMs()));
    }
    return effect.supersedeKey().isEmpty()
        ? obligation
        : obligation.withSupersedeKey(effect.supersedeKey());
  }
}
