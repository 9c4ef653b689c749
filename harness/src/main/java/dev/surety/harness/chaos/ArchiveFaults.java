package dev.surety.harness.chaos;

import static dev.surety.harness.chaos.FaultInjector.sleepBetween;

import dev.surety.harness.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A slow, failing or hung archive directory, for one node or for all. */
final class ArchiveFaults implements FaultInjector {
  private final DiskShim shim;
  private final Timeline timeline;

  ArchiveFaults(DiskShim shim, Timeline timeline) {
    this.shim = shim;
    this.timeline = timeline;
  }

  @Override
  public void injectFault(Fault fault, Random random, Outages outages) throws IOException {
    List<Integer> indexes = random.nextBoolean() ? List.of(0, 1, 2) : List.of(random.nextInt(3));
    timeline.record(fault + ": " + indexes.stream().map(LocalCluster::getNodeId).toList());
    outages.startOutage(fault.track, System.currentTimeMillis());
    for (int index : indexes) {
      switch (fault) {
        // An upload syncs its file and four directories.
        case SLOW_ARCHIVE -> shim.setSyncDelay(index, Duration.ofMillis(20L << random.nextInt(5)));
        case HUNG_ARCHIVE -> shim.setSyncDelay(index, Duration.ofDays(1));
        case FAILING_ARCHIVE -> shim.setFull(index);
        default -> throw new IllegalArgumentException("fault: not an archive fault: " + fault);
      }
    }
    sleepBetween(2_000, 8_000, random);
    for (int index : indexes) {
      shim.clearFault(index);
    }
    outages.endOutage(fault.track, System.currentTimeMillis());
    sleepBetween(8_000, 20_000, random);
  }
}
