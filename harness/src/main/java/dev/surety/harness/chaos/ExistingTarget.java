package dev.surety.harness.chaos;

import dev.surety.harness.check.ClockOffsets;
import dev.surety.harness.cluster.ClusterClient;
import dev.surety.harness.provider.MockProviders;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A cluster that someone else runs, and whose nodes and workers they inject faults into. */
record ExistingTarget(
    ClusterClient client, MockProviders mocks, List<String> providers, Timeline timeline)
    implements ChaosTarget {

  @Override
  public void start() throws IOException {
    mocks.getStatuses();
    client.getJson("/v1/cluster");
  }

  @Override
  public ClusterClient getClient() {
    return client;
  }

  @Override
  public MockProviders getMocks() {
    return mocks;
  }

  @Override
  public String getStreamSuffix() {
    return "-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  }

  @Override
  public Duration measureClockLag() {
    return ClockOffsets.measureMaxLag(client);
  }

  @Override
  public Map<Fault, String> getUnavailableFaults() {
    return Arrays.stream(Fault.values())
        .filter(fault -> fault.track != Fault.Track.PROVIDERS)
        .collect(Collectors.toMap(Function.identity(), _ -> "the cluster is not this run's own"));
  }

  @Override
  public void injectFaults(FaultSchedule schedule, Duration duration, Clients clients)
      throws IOException {
    // The faults that others inject are unknown, and any of them may be an outage.
    schedule.getOutages().startOutage(Fault.Track.NODES, System.currentTimeMillis());
    schedule.runTracks(
        Map.of(Fault.Track.PROVIDERS, new ProviderFaults(mocks, providers, timeline)), duration);
  }

  /** A destroyed node may stay away, so the appends and reads that follow are the only test. */
  @Override
  public void waitForRecovery() {}

  /** The processes are not visible from here. */
  @Override
  public void reportCrashes() {}

  @Override
  public void close() {}
}
