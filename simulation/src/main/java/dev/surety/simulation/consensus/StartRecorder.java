package dev.surety.simulation.consensus;

import static dev.surety.simulation.consensus.ConsensusChecker.require;

import dev.surety.raft.RestoreRecord;
import dev.surety.simulation.cluster.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records unproved starts as the metadata group does, and tells each node after a delay. */
final class StartRecorder {
  private final SimulatedGroup group;
  private final Timeline timeline;
  private final Map<String, Long> startIds = new HashMap<>();
  private final Map<String, Map<String, Long>> knownStartIds = new HashMap<>();

  private boolean mayHaveLostDisk;

  StartRecorder(SimulatedGroup group) {
    this.group = group;
    timeline = group.timeline;
  }

  RestoreRecord getRecord(String nodeId) {
    return new RestoreRecord(
        "metadata", 0, Map.of(), Map.of(), Map.of(), knownStartIds.getOrDefault(nodeId, Map.of()));
  }

  boolean hasRecordedStart() {
    return !startIds.isEmpty();
  }

  /** A machine has rebooted, or its log was replaced, damaged or discarded. */
  void recordDiskRisk() {
    mayHaveLostDisk = true;
  }

  void submitStarts(Map<String, Long> unrecorded) {
    if (group.checker.hasInstalledImages
        || startIds.entrySet().containsAll(unrecorded.entrySet())) {
      return;
    }
    require(
        mayHaveLostDisk || !group.hasWitnesses,
        "a start of %s counts as unproved, although no machine has rebooted",
        unrecorded.keySet());
    startIds.putAll(unrecorded);
    long delayNs = Timeline.NS_PER_MS;
    for (Machine machine : group.listMachines()) {
      delayNs *= 3;
      timeline.schedule(delayNs, () -> knownStartIds.put(machine.nodeId, Map.copyOf(startIds)));
    }
  }

  /** Starts most voters from images, which must elect nobody before that is recorded. */
  void checkImages(GroupOwner owner, Map<String, LogDisk> images) {
    group.checker.hasInstalledImages = true;
    List<String> voterIds = owner.getReplicaIds();
    int imageCount = timeline.random.nextInt(voterIds.size() / 2, voterIds.size()) + 1;

    for (String id : voterIds.subList(0, imageCount)) {
      Machine machine = group.getMachine(id);
      group.cutPower(machine);
      machine.disk = images.getOrDefault(id, machine.disk);
      timeline.schedule(timeline.drawNs(500), () -> owner.startReplica(machine));
    }
    timeline.runFor(4_000);
    for (String id : voterIds.subList(0, imageCount)) {
      ReplicaProcess process = group.getMachine(id).process;
      require(
          process == null || process.getQuarantineReason() != null,
          "the image of %s left its quarantine before its start was recorded",
          id);
    }
  }
}
