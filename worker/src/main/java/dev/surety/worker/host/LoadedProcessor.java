package dev.surety.worker.host;

import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.WorkerProtocol;
import dev.surety.sdk.Processor;
import dev.surety.sdk.ProcessorSpec;
import java.util.List;

/**
 * A processor and its registration.
 *
 * @param buildId a hash of its code, or 0
 */
public record LoadedProcessor(
    ProcessorDefinition definition, Processor processor, int maxConcurrency, long buildId) {
  public LoadedProcessor(ProcessorDefinition definition, Processor processor, int maxConcurrency) {
    this(definition, processor, maxConcurrency, 0);
  }

  public LoadedProcessor(ProcessorDefinition definition, Processor processor) {
    this(definition, processor, Integer.MAX_VALUE);
  }

  public LoadedProcessor withBuildId(long id) {
    return new LoadedProcessor(definition, processor, maxConcurrency, id);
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
            .build();
    try {
      WorkerProtocol.validateProcessor(definition);
    } catch (InvalidInputException e) {
      throw new IllegalArgumentException(className + ": " + e.getMessage(), e);
    }
    return new LoadedProcessor(definition, processor, spec.maxConcurrency());
  }
}
