package dev.surety.harness.chaos;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumSet;
import java.util.Locale;

/** The faults of a run. Those of one track take turns, and the tracks run at the same time. */
enum Fault {
  /** SIGKILL, and a start up to 4 s later. */
  KILL_NODE(Track.NODES),
  KILL_TWO_NODES(Track.NODES),
  KILL_ALL_NODES(Track.NODES),
  /** SIGTERM and a start. */
  RESTART_NODE(Track.NODES),
  /** SIGSTOP for up to 9 s. */
  PAUSE_NODE(Track.NODES),
  PAUSE_TWO_NODES(Track.NODES),
  PAUSE_ALL_NODES(Track.NODES),
  /** Holds the bytes between nodes for 2 to 8 s, then delivers them or drops the connections. */
  ISOLATE_NODE(Track.NODES),
  ISOLATE_NODE_ONE_WAY(Track.NODES),
  CUT_LINK(Track.NODES),
  ISOLATE_ALL_NODES(Track.NODES),
  /** Each sync takes 20 ms to 2.5 s longer, on one to three nodes. */
  SLOW_DISK(Track.NODES),
  /** Writes fail with ENOSPC, until the node shrinks its reserve or throughout. */
  FULL_DISK(Track.NODES),
  /** Truncates, zeroes or garbles the end of the log, including acknowledged entries. */
  TORN_LOG_TAIL(Track.NODES),
  /** Overwrites a part of a log segment, a table file or another file. */
  CORRUPT_FILE(Track.NODES),
  /** A table file of a running node gives EIO. The node must rebuild the replica. */
  READ_ERROR(Track.NODES),
  /** One bit changes in a table file of a running node, which must rebuild the replica. */
  FLIPPED_BIT(Track.NODES),
  /** A node returns without its data directory. */
  WIPED_DISK(Track.NODES),
  /** A node returns with a copy from before its last start. */
  OLD_DISK(Track.NODES),
  /** A node returns with a copy from after its last start. */
  OLD_DISK_FROM_LAST_RUN(Track.NODES),
  /** Two nodes acknowledge writes that the third misses. One loses them while the other is down. */
  WIPED_DISK_WITH_LAGGING_REPLICA(Track.NODES),
  OLD_DISK_WITH_LAGGING_REPLICA(Track.NODES),
  /** One node is killed, and stays down until a second has restarted and is ready. */
  RESTART_NODE_WHILE_ONE_IS_DOWN(Track.NODES),
  KILL_NODE_WHILE_ONE_IS_DOWN(Track.NODES),
  /** Stops each node in turn for 1 to 2 s, four times over. */
  LEADER_CHURN(Track.NODES),
  /** Stops a node for 700 ms of every 800. */
  STUTTER_NODE(Track.NODES),
  /** A dead node is drained to a spare one, which dies during a move. A second spare follows. */
  REPLACEMENT_DIES(Track.NODES),
  /** With --zones: isolates a zone, which may return with one empty and one old disk. */
  LOSE_ZONE(Track.NODES),
  /** With five replicas: one node returns with an empty disk, and one with an old disk. */
  LOSE_TWO_DISKS(Track.NODES),
  /** With five replicas: changes to three and back, and kills a node during each change. */
  CHANGE_REPLICA_COUNT(Track.NODES),
  /** Sets a retention of 1 s for the history so far, and injects a node fault at once. */
  TRIM(Track.NODES),
  /** Kills every node, and restores it from the archive on an empty directory. */
  LOSE_ALL_DISKS(Track.NODES),
  /** Also kills one node or all twice during the restore, with or without their disks. */
  INTERRUPTED_RESTORE(Track.NODES),
  /** Restores on 1, 2, 3 or 5 other nodes, which then lose their disks too. */
  RESTORE_ON_OTHER_NODES(Track.NODES),
  /** Restores while the old cluster keeps its load or is paused. One of its nodes must exit. */
  RESTORE_BESIDE_OLD_CLUSTER(Track.NODES),
  /** Every node reboots on an image that lacks an archived entry, so a node must exit. */
  OLD_IMAGES(Track.NODES),
  /** Every node reboots on a recent image, without --restore, and a restore follows. */
  RECENT_IMAGES(Track.NODES),
  /** Every node loses its process and its witness. Effects must resume without an operator. */
  REBOOT_ALL_NODES(Track.NODES),
  /** Disables and enables the archive, which takes new base snapshots. */
  REENABLE_ARCHIVE(Track.NODES),
  SLOW_ARCHIVE(Track.ARCHIVE),
  FAILING_ARCHIVE(Track.ARCHIVE),
  HUNG_ARCHIVE(Track.ARCHIVE),
  /** Restarts a worker with an idle timeout of 1 s or a memory budget of 1 MiB. */
  EVICT(Track.WORKERS),
  /** SIGKILL of all workers. */
  DEPLOY(Track.WORKERS),
  /** SIGTERM of each worker in turn. */
  ROLLING_DEPLOY(Track.WORKERS),
  KILL_WORKER(Track.WORKERS),
  PAUSE_WORKER(Track.WORKERS),
  PAUSE_ALL_WORKERS(Track.WORKERS),
  /** One provider or all answer 503, close connections or stay silent. */
  PROVIDER_OUTAGE(Track.PROVIDERS),
  /** The real limit drops to a tenth of the configured one. */
  PROVIDER_THROTTLING(Track.PROVIDERS),
  /** 30% of calls end without a definite reply. */
  AMBIGUOUS_CALLS(Track.PROVIDERS),
  /** Calls take effect after their timeout, and often after their TTL. */
  LATE_EFFECTS(Track.PROVIDERS),
  /** Providers answer 400 to everything, which must fail no obligation. */
  PROVIDER_REFUSALS(Track.PROVIDERS),
  /** Pads replies by 1 MB. */
  LARGE_REPLIES(Track.PROVIDERS),
  /** A burst of obligations of 1 MB each. */
  LARGE_PAYLOADS(Track.CLIENTS),
  /** Opens as many connections without a token as the node has descriptors. */
  IDLE_CONNECTIONS(Track.CLIENTS),
  /** Erases a stream whose producer repeats its append. At the end, no file may have its data. */
  ERASE_STREAM(Track.ERASURES);

  enum Track {
    NODES,
    ARCHIVE,
    WORKERS,
    PROVIDERS,
    CLIENTS,
    ERASURES
  }

  final Track track;

  Fault(Track track) {
    this.track = track;
  }

  /** Returns whether the fault is one of {@link DisasterFaults}. */
  boolean isDisaster() {
    return EnumSet.range(LOSE_ALL_DISKS, REENABLE_ARCHIVE).contains(this);
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
