package dev.surety.harness.chaos;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumSet;
import java.util.Locale;

/** The faults of a run. Those of one track take turns, and the tracks run at the same time. */
enum Fault {
  KILL_NODE(Track.NODES),
  KILL_TWO_NODES(Track.NODES),
  KILL_ALL_NODES(Track.NODES),
  RESTART_NODE(Track.NODES),
  PAUSE_NODE(Track.NODES),
  PAUSE_TWO_NODES(Track.NODES),
  PAUSE_ALL_NODES(Track.NODES),
  ISOLATE_NODE(Track.NODES),
  ISOLATE_NODE_ONE_WAY(Track.NODES),
  CUT_LINK(Track.NODES),
  ISOLATE_ALL_NODES(Track.NODES),
  SLOW_DISK(Track.NODES),
  FULL_DISK(Track.NODES),
  TORN_LOG_TAIL(Track.NODES),
  CORRUPT_FILE(Track.NODES),
  READ_ERROR(Track.NODES),
  FLIPPED_BIT(Track.NODES),
  WIPED_DISK(Track.NODES),
  OLD_DISK(Track.NODES),
  OLD_DISK_FROM_LAST_RUN(Track.NODES),
  WIPED_DISK_WITH_LAGGING_REPLICA(Track.NODES),
  OLD_DISK_WITH_LAGGING_REPLICA(Track.NODES),
  RESTART_NODE_WHILE_ONE_IS_DOWN(Track.NODES),
  KILL_NODE_WHILE_ONE_IS_DOWN(Track.NODES),
  LEADER_CHURN(Track.NODES),
  STUTTER_NODE(Track.NODES),
  REPLACEMENT_DIES(Track.NODES),
  LOSE_ZONE(Track.NODES),
  LOSE_TWO_DISKS(Track.NODES),
  CHANGE_REPLICA_COUNT(Track.NODES),
  TRIM(Track.NODES),
  LOSE_ALL_DISKS(Track.NODES),
  INTERRUPTED_RESTORE(Track.NODES),
  RESTORE_ON_OTHER_NODES(Track.NODES),
  RESTORE_BESIDE_OLD_CLUSTER(Track.NODES),
  OLD_IMAGES(Track.NODES),
  RECENT_IMAGES(Track.NODES),
  REBOOT_ALL_NODES(Track.NODES),
  REENABLE_ARCHIVE(Track.NODES),
  SLOW_ARCHIVE(Track.ARCHIVE),
  FAILING_ARCHIVE(Track.ARCHIVE),
  HUNG_ARCHIVE(Track.ARCHIVE),
  EVICT(Track.WORKERS),
  DEPLOY(Track.WORKERS),
  ROLLING_DEPLOY(Track.WORKERS),
  KILL_WORKER(Track.WORKERS),
  PAUSE_WORKER(Track.WORKERS),
  PAUSE_ALL_WORKERS(Track.WORKERS),
  PROVIDER_OUTAGE(Track.PROVIDERS),
  PROVIDER_THROTTLING(Track.PROVIDERS),
  AMBIGUOUS_CALLS(Track.PROVIDERS),
  LATE_EFFECTS(Track.PROVIDERS),
  PROVIDER_REFUSALS(Track.PROVIDERS),
  LARGE_REPLIES(Track.PROVIDERS),
  LARGE_PAYLOADS(Track.CLIENTS),
  IDLE_CONNECTIONS(Track.CLIENTS),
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
