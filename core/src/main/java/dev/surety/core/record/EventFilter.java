package dev.surety.core.record;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.Limits;
import dev.surety.protocol.ObligationSettled;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorDeployment;
import dev.surety.protocol.StreamRecord;
import java.util.List;

/** Decides which records a processor sees. */
public final class EventFilter {
  private static final StreamRecord ANY_OUTCOME =
      StreamRecord.newBuilder()
          .setObligationSettled(ObligationSettled.getDefaultInstance())
          .build();

  private EventFilter() {}

  public static boolean hasOutcomeProcessor(ClusterConfiguration configuration) {
    return configuration.getProcessorsList().stream()
        .anyMatch(processor -> matches(processor, ANY_OUTCOME));
  }

  /** A timer goes to its own processor and no other, whatever the patterns are. */
  public static boolean matches(ProcessorDefinition processor, StreamRecord record) {
    if (record.hasTimerFired()) {
      return record.getTimerFired().getProcessorId().equals(processor.getId());
    }
    return processor.getEventTypesCount() == 0
        ? record.hasEvent()
        : matchesAnyPattern(processor.getEventTypesList(), record);
  }

  /** Whether the registered declaration or an earlier one matches {@code record}. */
  public static boolean wasDeclared(
      ProcessorDefinition processor, ProcessorDeployment deployment, StreamRecord record) {
    return matches(processor, record)
        || matchesAnyPattern(deployment.getFormerEventTypesList(), record);
  }

  /**
   * Whether a rolled-back version declares {@code record}. That excludes the records which parking
   * and skipping append, because each skip would otherwise park the stream again.
   */
  public static boolean matchesRolledBackType(ProcessorDeployment deployment, StreamRecord record) {
    return deployment.getRolledBackEventTypesCount() > 0
        && !record.hasProcessorParked()
        && !record.hasOperatorAction()
        && matchesAnyPattern(deployment.getRolledBackEventTypesList(), record);
  }

  /** No pattern matches a timer. */
  public static boolean matchesAnyPattern(List<String> patterns, StreamRecord record) {
    if (record.hasTimerFired()) {
      return false;
    }
    String type = RecordEvents.getType(record);
    for (int index = 0; index < patterns.size(); index++) {
      String pattern = patterns.get(index);
      if ((record.hasEvent() || pattern.startsWith(Limits.RESERVED_PREFIX))
          && Declarations.matchesPattern(pattern, type)) {
        return true;
      }
    }
    return false;
  }
}
