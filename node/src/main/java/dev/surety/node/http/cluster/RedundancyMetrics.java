package dev.surety.node.http.cluster;

import dev.surety.core.metadata.ReplicaCounts;
import dev.surety.node.http.ApiBackend;
import dev.surety.protocol.ClusterMetadata;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;

/** The replica count and the zones, as of this node's metadata. */
record RedundancyMetrics(ApiBackend backend, PrometheusMeterRegistry registry) {
  void registerMeters() {
    Gauge.builder("surety.replicas.expected", () -> ReplicaCounts.getCount(getMetadata()))
        .description("The replicas that each group should have")
        .register(registry);
    Gauge.builder(
            "surety.under.replicated.groups",
            () -> new Redundancy(getMetadata()).listUnderReplicatedGroups().size())
        .description("Partitions, and the metadata group, with fewer replicas on live members")
        .register(registry);
    String zone = backend.status().getLocalStatus().getMember().getZone();
    Gauge.builder("surety.node.zone", () -> 1)
        .description("1, with this node's zone as a label")
        .tag("zone", zone)
        .register(registry);
    registry.getPrometheusRegistry().register((Collector) this::collectMajorities);
  }

  private GaugeSnapshot collectMajorities() {
    var redundancy = new Redundancy(getMetadata());
    var gauge =
        GaugeSnapshot.builder()
            .name("surety_zone_majority_groups")
            .help("Partitions, and the metadata group, of which the zone holds most replicas");
    for (String zone : redundancy.listZones()) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("zone", zone))
              .value(redundancy.listMajorityGroups(zone).size())
              .build());
    }
    return gauge.build();
  }

  private ClusterMetadata getMetadata() {
    return backend.metadata().getMetadata();
  }
}
