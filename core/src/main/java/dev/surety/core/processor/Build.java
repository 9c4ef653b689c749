package dev.surety.core.processor;

import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.WorkerHello;

/**
 * One build of a processor, with what its own code declares.
 *
 * @param id never 0, and compared only for equality
 */
public record Build(ProcessorDefinition definition, long id) {
  /** A worker that reports no id for {@code definition} has one build for each version. */
  public static Build of(WorkerHello hello, ProcessorDefinition definition) {
    long id = hello.getBuildIdsOrDefault(definition.getId(), 0);
    return new Build(definition, id != 0 ? id : Long.MIN_VALUE + definition.getVersion());
  }

  public int getVersion() {
    return definition.getVersion();
  }
}
