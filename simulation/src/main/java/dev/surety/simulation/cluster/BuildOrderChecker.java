package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.state.PartitionState;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Commit;
import dev.surety.protocol.ConnectedBuild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Compares each partition's order of builds with the true order of deploys. A build is newer than
 * all that the metadata group or that partition had recorded before its first worker started. Any
 * order is valid for builds whose deploys overlap.
 */
final class BuildOrderChecker {
  /** A build of {@link LedgerRelease}. */
  record Build(int version, long id) {
    Build(ConnectedBuild build) {
      this(build.getVersion(), build.getBuildId());
    }
  }

  private static final class PartitionHistory {
    /** The builds that a command of the log has listed. */
    final Set<Build> knownBuilds = new HashSet<>();

    /** The builds that left the configuration before the log listed them. They count as new. */
    final Set<Build> missedBuilds = new HashSet<>();

    /**
     * For each build that a configuration brought, those that it listed later. The partition may
     * follow that order although it is wrong: see journal/bugs/late-record-reverses-two-builds.md.
     */
    final Map<Build, List<Build>> listedSuccessors = new HashMap<>();

    /** For each build, {@link #knownBuilds} at its first deploy. */
    final Map<Build, Set<Build>> predecessors = new HashMap<>();

    /** As the partition has numbered them, the oldest first. */
    final List<Build> orderedBuilds = new ArrayList<>();
  }

  private final Set<Build> recordedBuilds = new HashSet<>();

  /** For each build, {@link #recordedBuilds} at its first deploy. */
  private final Map<Build, Set<Build>> predecessors = new HashMap<>();

  /** For each build that has left the configuration, the first version without it. */
  private final Map<Build, Long> evictionVersions = new HashMap<>();

  private final Map<Integer, PartitionHistory> partitions = new HashMap<>();

  /** Returns a live view of the order that {@link #checkBatch} has accepted, the oldest first. */
  List<Build> getOrderedBuilds(int partition) {
    return getHistory(partition).orderedBuilds;
  }

  void recordDeploy(ConnectedBuild deployed) {
    var build = new Build(deployed);
    if (predecessors.putIfAbsent(build, Set.copyOf(recordedBuilds)) == null) {
      partitions
          .values()
          .forEach(history -> history.predecessors.put(build, Set.copyOf(history.knownBuilds)));
    }
  }

  void recordConfiguration(ClusterConfiguration configuration) {
    List<Build> listed = configuration.getBuildsList().stream().map(Build::new).toList();
    recordedBuilds.addAll(listed);
    recordedBuilds.stream()
        .filter(build -> !listed.contains(build))
        .forEach(build -> evictionVersions.putIfAbsent(build, configuration.getVersion()));
  }

  /** The restored logs are then checked again. */
  void clearHistory() {
    partitions.clear();
  }

  /**
   * @param state that after {@code batch}
   */
  void checkBatch(int partition, CommandBatch batch, PartitionState state) {
    PartitionHistory history = getHistory(partition);
    batch.getCommandsList().forEach(command -> checkCommand(history, command));
    if (history.orderedBuilds.size() == history.knownBuilds.size()) {
      return;
    }
    List<Build> ordered = history.orderedBuilds;
    ordered.clear();
    state
        .getDeployment(LedgerRelease.ID)
        .getBuildsList()
        .forEach(build -> ordered.add(new Build(build.getVersion(), build.getId())));
    for (int index = 0; index < ordered.size(); index++) {
      for (Build later : ordered.subList(index + 1, ordered.size())) {
        require(
            !isPredecessor(history, later, ordered.get(index)),
            "older build counts as newer",
            later + " in " + ordered);
      }
    }
  }

  private void checkCommand(PartitionHistory history, Command command) {
    if (command.hasConfigure()) {
      evictionVersions.forEach(
          (build, version) -> {
            if (version <= command.getConfigure().getVersion()
                && !history.knownBuilds.contains(build)) {
              history.missedBuilds.add(build);
            }
          });
      List<Build> listed = command.getConfigure().getBuildsList().stream().map(Build::new).toList();
      for (int index = 0; index < listed.size(); index++) {
        if (!history.knownBuilds.contains(listed.get(index))) {
          history.listedSuccessors.put(listed.get(index), listed.subList(index + 1, listed.size()));
        }
      }
    }
    for (List<ConnectedBuild> builds :
        List.of(
            command.getConfigure().getBuildsList(), command.getRecordBuilds().getBuildsList())) {
      builds.forEach(build -> history.knownBuilds.add(new Build(build)));
    }
    Commit commit = command.getCommit();
    if (commit.getBuildId() != 0) {
      require(
          history.knownBuilds.contains(
              new Build(commit.getProcessorVersion(), commit.getBuildId())),
          "commit precedes the record of its build",
          command);
    }
  }

  private boolean isPredecessor(PartitionHistory history, Build first, Build second) {
    return first.version() == second.version()
        && !history.missedBuilds.contains(first)
        && !history.listedSuccessors.getOrDefault(second, List.of()).contains(first)
        && (predecessors.getOrDefault(second, Set.of()).contains(first)
            || history.predecessors.getOrDefault(second, Set.of()).contains(first));
  }

  private PartitionHistory getHistory(int partition) {
    return partitions.computeIfAbsent(partition, index -> new PartitionHistory());
  }
}
