package dev.surety.simulation.cluster;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.sdk.Event;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorContext;
import dev.surety.sdk.StateKey;
import java.util.function.Consumer;

/**
 * One release of the processor that {@link SimulatedDeploys} deploys. Its state lists the offsets
 * of its events, and its output for each is one receipt.
 *
 * @param faulty whether it fails on every fourth offset
 * @param onViolation gets what the runtime must never do, since an exception only fails the event
 */
record LedgerRelease(ProcessorDefinition definition, boolean faulty, Consumer<String> onViolation)
    implements Processor {
  static final String ID = "ledger";
  static final String RECEIPT_TYPE = "receipt";

  /** Each offset is followed by a comma. */
  static final StateKey<String> OFFSETS = StateKey.of("offsets", String.class);

  private static final StateKey<Integer> STATE_VERSION = StateKey.of("format", Integer.class);
  private static final StateKey<String> PADDING = StateKey.of("padding", String.class);

  /** Independent of the production filter. */
  static boolean declaresType(ProcessorDefinition definition, String type) {
    return definition.getEventTypesList().contains(type)
        || (definition.getEventTypesList().contains("usage.*") && type.startsWith("usage."));
  }

  @Override
  public void process(Event event, ProcessorContext context) {
    int stateVersion = definition.getStateVersion();
    if (!declaresType(definition, event.type())) {
      onViolation.accept("code got an undeclared type");
    }
    if (context.get(STATE_VERSION).orElse(stateVersion) != stateVersion) {
      onViolation.accept("code got the state of another state version");
    }
    if (faulty && event.offset() % 4 == 0) {
      throw new IllegalStateException("This release cannot process " + event.id());
    }
    context.set(STATE_VERSION, stateVersion);
    context.set(OFFSETS, context.get(OFFSETS).orElse("") + event.offset() + ",");
    context.set(PADDING, "x".repeat(event.offset() % 5 == 0 ? 3_000 : 1));
    context.emitEvent(RECEIPT_TYPE, event.offset());
  }
}
