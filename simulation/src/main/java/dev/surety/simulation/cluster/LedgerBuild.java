package dev.surety.simulation.cluster;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StateChange;
import dev.surety.sdk.Event;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import java.util.List;
import java.util.function.Consumer;

/**
 * One build of the processor that {@link SimulatedDeploys} deploys. Its state lists the offsets of
 * its events and timers, and its output for each event is one receipt.
 *
 * @param fieldCount how many of {@link #FIELDS} its account has
 * @param timerPrefix of the timer that it sets at some events, or empty
 * @param faulty whether it fails on every fourth offset
 * @param onViolation gets what the runtime must never do, since an exception only fails the event
 */
record LedgerBuild(
    long id,
    ProcessorDefinition definition,
    int fieldCount,
    FieldRule fieldRule,
    String timerPrefix,
    boolean faulty,
    Consumer<String> onViolation)
    implements Processor {
  /** What a build declares about the account's fields that it lacks. */
  enum FieldRule {
    NONE,
    REMOVED,
    STABLE_IDENTITY
  }

  record PlainAccount(long offset) {}

  record PaidAccount(long offset, Long paid) {}

  record FullAccount(long offset, Long paid, Long fee) {}

  static final String ID = "ledger";
  static final String RECEIPT_TYPE = "receipt";
  static final String ACCOUNT_KEY = "account";
  static final List<String> FIELDS = List.of("paid", "fee");

  /** Each offset is followed by a comma, as in {@link #TIMER_OFFSETS}. */
  static final StateKey<String> OFFSETS = StateKey.of("offsets", String.class);

  static final StateKey<String> TIMER_OFFSETS = StateKey.of("timer_offsets", String.class);

  private static final StateKey<Integer> STATE_VERSION = StateKey.of("format", Integer.class);
  private static final StateKey<String> PADDING = StateKey.of("padding", String.class);

  /** Independent of the production filter. */
  static boolean declaresType(ProcessorDefinition definition, String type) {
    return definition.getEventTypesList().contains(type)
        || (definition.getEventTypesList().contains("usage.*") && type.startsWith("usage."));
  }

  int getVersion() {
    return definition.getVersion();
  }

  boolean declaresRebuild() {
    return definition.getOnStateVersionChange() == StateChange.STATE_CHANGE_REBUILD;
  }

  /** Every pattern of a build ends in a wildcard. */
  boolean declaresTimer(String name) {
    return definition.getTimerNamesList().stream()
        .anyMatch(pattern -> name.startsWith(pattern.replace("*", "")));
  }

  @Override
  public void migrateState(MigrationContext context) {
    int fromVersion = context.storedStateVersion();
    if (definition.getOnStateVersionChange() != StateChange.STATE_CHANGE_MIGRATE
        || fromVersion >= definition.getStateVersion()
        || context.get(STATE_VERSION).orElse(fromVersion) != fromVersion) {
      onViolation.accept("wrong migration");
    }
    context.set(STATE_VERSION, definition.getStateVersion());
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    int stateVersion = definition.getStateVersion();
    long offset = event.offset();
    if (context.get(STATE_VERSION).orElse(stateVersion) != stateVersion) {
      onViolation.accept("code got the state of another state version");
    }
    context.set(STATE_VERSION, stateVersion);
    if (event.timer().isPresent()) {
      context.set(TIMER_OFFSETS, context.get(TIMER_OFFSETS).orElse("") + offset + ",");
      return;
    }
    if (!declaresType(definition, event.type())) {
      onViolation.accept("code got an undeclared type");
    }
    if (faulty && offset % 4 == 0) {
      throw new IllegalStateException("This build cannot process " + event.id());
    }
    context.set(OFFSETS, context.get(OFFSETS).orElse("") + offset + ",");
    context.set(PADDING, "x".repeat(offset % 5 == 0 ? 3_000 : 1));
    if (offset % 2 == 0) {
      storeAccount(context, offset);
    }
    if (offset % 3 == 0 && !timerPrefix.isEmpty()) {
      context.setTimer(timerPrefix + offset, event.time().plusMillis(500 * (offset % 7)));
    }
    context.emitEvent(RECEIPT_TYPE, offset);
  }

  private void storeAccount(ProcessorContext context, long offset) {
    switch (fieldCount) {
      case 0 -> context.set(createKey(PlainAccount.class), new PlainAccount(offset));
      case 1 -> context.set(createKey(PaidAccount.class), new PaidAccount(offset, offset));
      default ->
          context.set(
              StateKey.of(ACCOUNT_KEY, FullAccount.class), new FullAccount(offset, offset, offset));
    }
  }

  private <T> StateKey<T> createKey(Class<T> type) {
    StateKey<T> key = StateKey.of(ACCOUNT_KEY, type);
    return switch (fieldRule) {
      case NONE -> key;
      case REMOVED ->
          key.withRemovedFields(FIELDS.stream().skip(fieldCount).toArray(String[]::new));
      case STABLE_IDENTITY -> key.withStableIdentity("");
    };
  }
}
