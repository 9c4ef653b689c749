package dev.surety.worker.host;

import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.StateChange;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.sdk.MigrationContext;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorSpec;
import dev.surety.worker.fields.FieldOption;
import java.util.List;

/**
 * A processor and its registration.
 *
 * @param buildId a hash of its code, or 0
 * @param fieldOptions what an operator has declared about unknown state fields
 * @param requiresTimerNames whether a processor without {@code timerNames} can set no timer
 */
public record LoadedProcessor(
    ProcessorDefinition definition,
    Processor processor,
    int maxConcurrency,
    long buildId,
    List<FieldOption> fieldOptions,
    boolean requiresTimerNames) {
  public LoadedProcessor(ProcessorDefinition definition, Processor processor, int maxConcurrency) {
    this(definition, processor, maxConcurrency, 0, List.of(), false);
  }

  public LoadedProcessor(ProcessorDefinition definition, Processor processor) {
    this(definition, processor, Integer.MAX_VALUE);
  }

  public LoadedProcessor withBuildId(long id) {
    return new LoadedProcessor(
        definition, processor, maxConcurrency, id, fieldOptions, requiresTimerNames);
  }

  /** Takes those of {@code options} that are for this processor. */
  public LoadedProcessor withFieldOptions(List<FieldOption> options) {
    List<FieldOption> ownOptions =
        options.stream().filter(each -> each.processorId().equals(definition.getId())).toList();
    return new LoadedProcessor(
        definition, processor, maxConcurrency, buildId, ownOptions, requiresTimerNames);
  }

  /** {@code wrapper} calls this processor. */
  public LoadedProcessor withWrapper(Processor wrapper) {
    return new LoadedProcessor(
        definition, wrapper, maxConcurrency, buildId, fieldOptions, requiresTimerNames);
  }

  public LoadedProcessor withRequiredTimerNames() {
    return new LoadedProcessor(definition, processor, maxConcurrency, buildId, fieldOptions, true);
  }

  /** Reads the class's annotation. Throws IllegalArgumentException if it is missing or invalid. */
  public static LoadedProcessor of(Processor processor) {
    String className = processor.getClass().getName();
    ProcessorSpec spec = processor.getClass().getAnnotation(ProcessorSpec.class);
    if (spec == null) {
      throw new IllegalArgumentException(
          className
              + ": has no id and no start position. Add @ProcessorSpec(id = \"...\", start ="
              + " StartPosition.EARLIEST or StartPosition.LATEST)");
    }
    if (spec.eventTypes().length == 0) {
      throw new IllegalArgumentException(
          className + ": eventTypes must not be empty. Omit it to receive all types");
    }
    if (spec.maxConcurrency() < 1) {
      throw new IllegalArgumentException(
          className + ": maxConcurrency: expected at least 1, actual " + spec.maxConcurrency());
    }
    if (spec.onStateVersionChange() == dev.surety.sdk.StateChange.MIGRATE
        && !overridesMigrateState(processor.getClass())) {
      throw new IllegalArgumentException(
          className + ": declares StateChange.MIGRATE, so it must override migrateState");
    }
    ProcessorDefinition definition =
        ProcessorDefinition.newBuilder()
            .setId(spec.id())
            .setVersion(spec.version())
            .setStateVersion(spec.stateVersion())
            .setStartPosition(
                switch (spec.start()) {
                  case EARLIEST -> StartPosition.START_POSITION_EARLIEST;
                  case LATEST -> StartPosition.START_POSITION_LATEST;
                })
            .addAllEventTypes(List.of(spec.eventTypes()))
            .addAllTimerNames(List.of(spec.timerNames()))
            .setOnStateVersionChange(
                switch (spec.onStateVersionChange()) {
                  case UNDECLARED -> StateChange.STATE_CHANGE_UNDECLARED;
                  case MIGRATE -> StateChange.STATE_CHANGE_MIGRATE;
                  case REBUILD -> StateChange.STATE_CHANGE_REBUILD;
                })
            .build();
    try {
      WorkerProtocol.validateProcessor(definition);
    } catch (InvalidInputException e) {
      throw new IllegalArgumentException(className + ": " + e.getMessage(), e);
    }
    return new LoadedProcessor(definition, processor, spec.maxConcurrency());
  }

  private static boolean overridesMigrateState(Class<?> type) {
    try {
      return type.getMethod("migrateState", MigrationContext.class).getDeclaringClass()
          != Processor.class;
    } catch (NoSuchMethodException e) {
      return false;
    }
  }
}
