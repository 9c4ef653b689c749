package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ClusterMetadataOrBuilder;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.Rule;
import java.util.Optional;

/** The number of voters that each group of a cluster should have. */
public final class ReplicaCounts {
  public static final int DEFAULT = 3;
  public static final int MAX = 5;

  static final String UPGRADE_MESSAGE =
      "The replica count can change from feature version 3. Finish upgrading the nodes";

  private ReplicaCounts() {}

  public static boolean isSupported(int replicaCount) {
    return replicaCount == DEFAULT || replicaCount == MAX;
  }

  public static int getCount(ClusterMetadataOrBuilder metadata) {
    return resolveCount(metadata.getReplicaCount());
  }

  /** Returns the default for a {@code storedCount} of zero. */
  public static int resolveCount(int storedCount) {
    return storedCount == 0 ? DEFAULT : storedCount;
  }

  /** The submitting node checks this, because a leader of release 0.3.0 lacks the command. */
  public static Optional<MetadataResponse> findRefusal(
      ClusterMetadata state, MetadataCommand command) {
    return command.hasSetReplicaCount()
            && !Rule.REPLICA_COUNT.holdsAt(state.getConfiguration().getFeatureVersion())
        ? Optional.of(MetadataRules.createError(ErrorCode.ERROR_CODE_CONFLICT, UPGRADE_MESSAGE))
        : Optional.empty();
  }
}
