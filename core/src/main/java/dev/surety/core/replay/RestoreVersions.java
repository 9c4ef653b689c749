package dev.surety.core.replay;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.Commit;
import dev.surety.protocol.PartitionHeader;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.RecoveredProcessors;
import dev.surety.protocol.RecoveredVersion;
import dev.surety.protocol.StreamRecord;

/**
 * Tells whether a forgotten history may have run a record with another version of its processor. A
 * key depends on the index of its output, which versions can assign differently.
 */
public final class RestoreVersions {
  private static final RecoveredVersion FIRST_VERSION =
      RecoveredVersion.newBuilder().setVersion(1).build();

  private RestoreVersions() {}

  /** {@code header} is that from before the recovery. */
  public static RecoveredProcessors recordRecovery(PartitionHeader header) {
    return recordVersions(header, header.getConfiguration().getRecoveryCount());
  }

  /** Feature version 1 stored no versions at its recoveries, so the current ones stand for them. */
  public static RecoveredProcessors recordEarlierRecoveries(PartitionHeader header) {
    return recordVersions(header, 0);
  }

  private static RecoveredProcessors recordVersions(PartitionHeader header, int sinceCount) {
    RecoveredProcessors.Builder result = header.getRecoveredProcessors().toBuilder();
    for (ProcessorDefinition processor : header.getConfiguration().getProcessorsList()) {
      if (result.getVersionsOrDefault(processor.getId(), FIRST_VERSION).getVersion()
          != processor.getVersion()) {
        result.putVersions(
            processor.getId(),
            RecoveredVersion.newBuilder()
                .setVersion(processor.getVersion())
                .setSinceCount(sinceCount)
                .build());
      }
    }
    return result.build();
  }

  static boolean mayDiffer(PartitionState state, Commit commit, StreamRecord source) {
    String processorId = commit.getCondition().getProcessorId();
    RecoveredVersion recovered =
        state.getHeader().getRecoveredProcessors().getVersionsOrDefault(processorId, FIRST_VERSION);
    return state.getHeader().hasRecoveredProcessors()
        && (recovered.getSinceCount() > source.getRecoveryCount()
            || recovered.getVersion() != state.getProcessor(processorId).getVersion()
            || (commit.hasProcessorVersion()
                && recovered.getVersion() != commit.getProcessorVersion()));
  }
}
