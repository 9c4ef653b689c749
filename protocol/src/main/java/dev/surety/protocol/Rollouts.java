package dev.surety.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the canary rollouts and the barred versions of a configuration. */
public final class Rollouts {
  private Rollouts() {}

  public static @Nullable Rollout findRollout(
      ClusterConfigurationOrBuilder configuration, String processorId) {
    for (int index = 0; index < configuration.getRolloutsCount(); index++) {
      if (configuration.getRollouts(index).getProcessorId().equals(processorId)) {
        return configuration.getRollouts(index);
      }
    }
    return null;
  }

  public static List<Integer> listBarredVersions(
      ClusterConfigurationOrBuilder configuration, String processorId) {
    return configuration.getAbortedRolloutsList().stream()
        .filter(aborted -> aborted.getProcessorId().equals(processorId))
        .map(Rollout::getVersion)
        .toList();
  }

  public static @Nullable Rollout findLastAbort(
      ClusterConfigurationOrBuilder configuration, String processorId) {
    return configuration.getAbortedRolloutsList().reversed().stream()
        .filter(aborted -> aborted.getProcessorId().equals(processorId))
        .findFirst()
        .orElse(null);
  }

  public static boolean isBarred(
      ClusterConfigurationOrBuilder configuration, String processorId, int version) {
    return configuration.getAbortedRolloutsCount() > 0
        && listBarredVersions(configuration, processorId).contains(version);
  }

  /** Whether {@code offered} may not replace {@code registered}, even with a higher version. */
  public static boolean preventsRegistration(
      ClusterConfigurationOrBuilder configuration,
      ProcessorDefinition registered,
      ProcessorDefinition offered) {
    Rollout rollout = findRollout(configuration, offered.getId());
    return offered.getVersion() != registered.getVersion()
        && ((rollout != null && !isRollback(configuration, rollout, registered, offered))
            || isBarred(configuration, offered.getId(), offered.getVersion()));
  }

  /** A higher percent only adds streams. Each version has another share. */
  public static boolean selectsStream(Rollout rollout, String stream) {
    String key = rollout.getVersion() + "/" + rollout.getProcessorId() + "/" + stream;
    return Integer.remainderUnsigned(StreamHash.hashStream(key.getBytes(UTF_8)), 100)
        < rollout.getPercent();
  }

  /** Returns why a rollout or its abort keeps all events from {@code offered}, or null. */
  public static @Nullable String findStandbyReason(
      ClusterConfigurationOrBuilder configuration,
      ProcessorDefinition registered,
      ProcessorDefinition offered) {
    String id = offered.getId();
    int version = offered.getVersion();
    if (isBarred(configuration, id, version)) {
      return "version %d of processor '%s' was aborted; only a new rollout of it gives it events"
          .formatted(version, id);
    }
    Rollout rollout = findRollout(configuration, id);
    if (rollout == null
        || version <= registered.getVersion()
        || isRollback(configuration, rollout, registered, offered)) {
      return null;
    }
    if (version != rollout.getVersion()) {
      return "processor '%s' has version %d, and the rollout of version %d is neither promoted nor aborted"
          .formatted(id, version, rollout.getVersion());
    }
    return Declarations.areCompatible(registered, offered)
        ? null
        : "version %d of processor '%s' has other eventTypes or another stateVersion than version %d, so it gets no events until it is promoted"
            .formatted(version, id, registered.getVersion());
  }

  /** Includes the return of a rolled-back version, whose workers may only have restarted. */
  private static boolean isRollback(
      ClusterConfigurationOrBuilder configuration,
      Rollout rollout,
      ProcessorDefinition registered,
      ProcessorDefinition offered) {
    return Rule.ROLLOUT_CHECKS.holdsAt(configuration.getFeatureVersion())
        && offered.getVersion() < rollout.getVersion()
        && (offered.getVersion() < registered.getVersion()
            || configuration.getRolledBackProcessorsList().stream()
                .anyMatch(
                    each ->
                        each.getId().equals(offered.getId())
                            && each.getVersion() == offered.getVersion()));
  }
}
