package dev.surety.harness.chaos;

import dev.surety.harness.cluster.LocalCluster;
import dev.surety.harness.cluster.Topology;
import java.util.EnumMap;
import java.util.Map;

/** The nodes of a run: one for each replica, or six in three zones. */
record ClusterShape(int replicaCount, boolean hasZones) {
  static final int ZONE_COUNT = 3;

  /** Short enough for a repair to run within a fault. */
  private static final String REPLACE_AFTER = "15s";

  int getNodeCount() {
    return hasZones ? 2 * ZONE_COUNT : replicaCount;
  }

  /** Returns how many machines or disks can fail at once. */
  int getToleratedCount() {
    return replicaCount / 2;
  }

  void configureCluster(LocalCluster cluster) {
    if (replicaCount > 3) {
      Topology.setInitialReplicaCount(cluster, replicaCount);
    }
    if (hasZones) {
      Topology.assignZones(cluster, ZONE_COUNT);
      cluster
          .getNodes()
          .forEach(node -> node.getSpec().setOption("--replace-after", REPLACE_AFTER));
    }
  }

  Map<Fault, String> listUnavailableFaults() {
    Map<Fault, String> faults = new EnumMap<>(Fault.class);
    if (!hasZones) {
      faults.put(Fault.LOSE_ZONE, "it needs --zones");
    }
    if (replicaCount < 5) {
      faults.put(Fault.LOSE_TWO_DISKS, "it needs --replicas 5");
      faults.put(Fault.CHANGE_REPLICA_COUNT, "it needs --replicas 5");
    }
    return faults;
  }
}
