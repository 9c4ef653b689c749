package dev.surety.node.http.cluster;

import dev.surety.core.obligation.EffectLatency;
import dev.surety.core.schedule.ProviderStatus;
import dev.surety.core.share.UsageFigure;
import dev.surety.node.ProcessLimits;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ClusterStatistics;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.Route;
import dev.surety.node.http.provider.ProviderFigure;
import dev.surety.node.http.provider.ProviderJson;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.PartitionStatistics;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.ProcessorStatistics;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.ReplicaStatus;
import dev.surety.protocol.SentEvents;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.search.Search;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.vertx.core.buffer.Buffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Serves Prometheus metrics. Configuration adds only the names of providers and processors as
 * labels, and {@link UsageMetrics} those of a few streams.
 */
public final class MetricsRoute {
  private static final String MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final double[] LATENCY_BOUNDS_SECONDS =
      EffectLatency.BOUNDS_MS.stream()
          .mapToDouble(
              boundMs -> boundMs == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : boundMs / 1e3)
          .toArray();

  private final ApiContext api;
  private final MemoryMetrics memory;
  private final PrometheusMeterRegistry registry;
  private final Set<String> registeredProviders = new HashSet<>();
  private final Set<String> registeredProcessors = new HashSet<>();

  // What the gauges read during a scrape.
  private ClusterStatistics statistics = new ClusterStatistics(0, Map.of());
  private ClusterStatistics latestStatistics = statistics;
  private int missingPartitionCount;
  private NodeStatus status = NodeStatus.getDefaultInstance();
  private List<ProviderStatus> providerStatuses = List.of();
  private final Map<String, ProviderDefinition> providers = new HashMap<>();
  private boolean registered;

  public MetricsRoute(ApiContext api, PrometheusMeterRegistry registry) {
    this.api = api;
    this.registry = registry;
    memory = new MemoryMetrics(ProcessLimits.MEMORY, registry);
  }

  public Route createRoute() {
    return Route.get(
        "/metrics",
        Route.Access.READ,
        exchange ->
            exchange.whenComplete(
                ClusterStatistics.collectStatistics(api, UsageMetrics.MAX_STREAM_COUNT, "")
                    .thenApplyAsync(this::scrapeMetrics, Exchange.BACKGROUND),
                text -> exchange.sendBody(MEDIA_TYPE, Buffer.buffer(text))));
  }

  private synchronized String scrapeMetrics(ClusterStatistics latest) {
    // The first scrape registers the meters, because the JVM's take time to load.
    if (!registered) {
      registered = true;
      registerNodeMeters();
      new ArchiveMetrics(api.backend(), registry).registerMeters();
      new RedundancyMetrics(api.backend(), registry).registerMeters();
      registry.getPrometheusRegistry().register((Collector) this::collectEffectLatency);
      for (UsageFigure figure : UsageFigure.values()) {
        registry
            .getPrometheusRegistry()
            .register((Collector) () -> UsageMetrics.collectFigure(figure, latestStatistics));
      }
    }
    latestStatistics = latest;
    // A partition that did not answer keeps its last figures, so that no counter decreases.
    Map<Integer, PartitionStatistics> partitions = new HashMap<>(statistics.partitions());
    partitions.putAll(latest.partitions());
    statistics = new ClusterStatistics(latest.partitionCount(), partitions);
    missingPartitionCount = latest.listMissingPartitions().size();
    status = api.backend().status().getLocalStatus();
    providerStatuses = api.backend().providerStatuses().get();
    for (ProviderDefinition provider :
        SentEvents.listProviders(api.backend().metadata().getMetadata().getConfiguration())) {
      providers.put(provider.getName(), provider);
      if (statistics.listMissingPartitions().isEmpty()
          && registeredProviders.add(provider.getName())) {
        registerProviderMeters(provider.getName());
      }
    }
    ClusterConfiguration configuration = api.backend().metadata().getMetadata().getConfiguration();
    for (ProcessorDefinition processor : configuration.getProcessorsList()) {
      String id = processor.getId();
      if (!configuration.getRemovedProcessorIdsList().contains(id)) {
        if (registeredProcessors.add(id)) {
          registerProcessorMeters(id);
        }
      } else if (registeredProcessors.remove(id)) {
        Search.in(registry).tag("processor", id).meters().forEach(registry::remove);
      }
    }
    memory.updateReservations();
    return registry.scrape();
  }

  private void registerNodeMeters() {
    List.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    addGauge(
        "node.ready", "1 if the node is ready", () -> status.getNotReadyReason().isEmpty() ? 1 : 0);
    addGauge("node.replicas", "Replicas on this node", () -> status.getReplicasCount());
    addGauge(
        "node.leaders",
        "Partitions that this node leads",
        () -> countReplicas(ReplicaStatus::getLeading));
    addGauge(
        "node.leader.penalty",
        "Above 0 while this node gets fewer leaders because it is slow",
        () -> status.getControl().getLeaderPenalty());
    addGauge(
        "node.sick",
        "1 while this node should lead nothing",
        () -> status.getSickReason().isEmpty() ? 0 : 1);
    addGauge(
        "node.quarantined.replicas",
        "Replicas on this node that may not vote yet",
        () -> countReplicas(replica -> !replica.getQuarantineReason().isEmpty()));
    addGauge(
        "node.stored.bytes",
        "Size of this node's replicas",
        () -> status.getReplicasList().stream().mapToLong(ReplicaStatus::getStoredBytes).sum());
    addGauge(
        "node.disk.free.bytes",
        "Free space beside the data directory",
        () -> status.getDiskFreeBytes());
    addGauge(
        "node.disk.full",
        "1 if the disk has no space for appends",
        () -> status.getDiskFull() ? 1 : 0);
    addGauge(
        "node.damaged.replicas",
        "Replicas on this node in which the scrub found damage, until they are rebuilt",
        () -> countReplicas(replica -> !replica.getDamage().isEmpty()));
    addGauge(
        "node.scrubbed.timestamp.seconds",
        "When the last scrub ended, or 0",
        () -> status.getScrubbedAtMs() / 1000);
    FunctionCounter.builder(
            "surety.node.replica.rebuilds", this, self -> self.status.getRebuildCount())
        .description("Damaged replicas that this process discarded")
        .register(registry);
    addGauge(
        "node.clock.offset.seconds",
        "How far this node's wall clock is ahead of the time that a majority confirms",
        () -> status.getClockOffsetMs() / 1e3);
    addGauge(
        "node.clock.uncertainty.seconds",
        "By how much the clocks disagree without a majority, which delays expiry and timers",
        () -> status.getClockUncertaintyMs() / 1e3);
    addGauge(
        "disks.unconfirmed",
        "1 while providers are paused because most disks may be old images",
        () -> api.getMetadata().getConfiguration().getAwaitsDiskConfirmation() ? 1 : 0);
    addGauge("node.workers", "Workers connected to this node", () -> status.getWorkersCount());
    addGauge(
        "unavailable.partitions",
        "Partitions whose leader did not answer this scrape",
        () -> missingPartitionCount);
    addGauge(
        "behind.hosts",
        "Pairs of stream and processor with unprocessed events",
        () -> omitUnknownZero(statistics.sumPartitions(PartitionStatistics::getBehindHostCount)));
    addGauge(
        "parked.hosts",
        "Pairs of stream and processor that are parked",
        () -> omitUnknownZero(statistics.sumPartitions(PartitionStatistics::getParkedHostCount)));
    addGauge(
        "undeclared.events",
        "Events that were passed over because only a replaced version declared their type",
        () ->
            omitUnknownZero(
                statistics.sumPartitions(PartitionStatistics::getUndeclaredEventCount)));
    addGauge("http.request.bytes", "Bytes held for requests", api.requestBudget()::getUsed);
    addGauge("http.response.bytes", "Bytes held for responses", api.responseBudget()::getUsed);
  }

  private void registerProviderMeters(String name) {
    Tags tags = Tags.of("provider", name);
    for (ProviderFigure figure : ProviderFigure.values()) {
      String meterName = "provider." + figure.getName();
      if (figure.monotonic) {
        FunctionCounter.builder(
                "surety." + meterName, this, self -> figure.sumFigure(self.statistics, name))
            .description(figure.description)
            .tags(tags)
            .register(registry);
      } else {
        addGauge(meterName, figure.description, tags, () -> figure.sumFigure(statistics, name));
      }
    }
    addGauge(
        "provider.oldest.open.age.seconds",
        "The age of the oldest open obligation that is due",
        tags,
        () -> statistics.getOldestOpenAgeMs(name) / 1e3);
    Supplier<ProviderStatus> scheduling = () -> ProviderJson.findStatus(name, providerStatuses);
    addGauge(
        "provider.paused",
        "1 if an operator paused the provider",
        tags,
        () -> Objects.requireNonNull(providers.get(name)).getPaused() ? 1 : 0);
    addGauge(
        "provider.breaker.open",
        "1 if only probes are sent",
        tags,
        () ->
            omitLocalZero(
                name,
                status -> status.breakerState() == ProviderStatus.BreakerState.CLOSED ? 0 : 1));
    addGauge(
        "provider.misconfigured.accounts",
        "Accounts whose credentials or URL the provider rejects",
        tags,
        () -> omitLocalZero(name, status -> status.misconfiguredAccounts().size()));
    addGauge(
        "provider.failing.targets",
        "Targets that get only probes",
        tags,
        () -> omitLocalZero(name, ProviderStatus::failingTargetCount));
    addGauge(
        "provider.calls.per.second",
        "Calls started in the last second",
        tags,
        () -> omitLocalZero(name, ProviderStatus::grantedPerSecond));
    addGauge(
        "provider.limit.per.second",
        "The rate limit in effect, or NaN if there is none",
        tags,
        () -> Objects.requireNonNullElse(scheduling.get().effectiveLimitPerSecond(), Double.NaN));
  }

  private void registerProcessorMeters(String id) {
    Tags tags = Tags.of("processor", id);
    addGauge(
        "processor.lag.seconds",
        "The age of an unprocessed event in the streams that have waited longest",
        tags,
        () -> omitUnknownZero(statistics.getLagMs(id) / 1e3));
    addGauge(
        "processor.behind.streams",
        "Streams with unprocessed events",
        tags,
        () ->
            omitUnknownZero(
                statistics
                    .listProcessorFigures(id, ProcessorStatistics::getBehindHostCount)
                    .sum()));
    addGauge(
        "processor.parked.streams",
        "Streams in which the processor is parked",
        tags,
        () ->
            omitUnknownZero(
                statistics
                    .listProcessorFigures(id, ProcessorStatistics::getParkedHostCount)
                    .sum()));
    addGauge(
        "processor.workers",
        "Workers with the processor that are connected to this node and not draining",
        tags,
        () ->
            status.getWorkersList().stream()
                .filter(worker -> !worker.getDraining())
                .flatMap(worker -> worker.getProcessorsList().stream())
                .filter(processor -> processor.getId().equals(id))
                .count());
  }

  /** Micrometer has no histogram whose counts are kept elsewhere. */
  private HistogramSnapshot collectEffectLatency() {
    var histogram =
        HistogramSnapshot.builder()
            .name("surety_provider_effect_latency_seconds")
            .help("Time from an event's commit to the fulfilled outcome of its obligation");
    for (String name : registeredProviders) {
      long[] counts = new long[EffectLatency.BOUNDS_MS.size()];
      Arrays.setAll(
          counts,
          bucket ->
              statistics.sumProvider(
                  name,
                  provider ->
                      bucket < provider.getCounts().getLatencyBucketsCount()
                          ? provider.getCounts().getLatencyBuckets(bucket)
                          : 0));
      histogram.dataPoint(
          HistogramSnapshot.HistogramDataPointSnapshot.builder()
              .labels(Labels.of("provider", name))
              .classicHistogramBuckets(ClassicHistogramBuckets.of(LATENCY_BOUNDS_SECONDS, counts))
              .sum(
                  statistics.sumProvider(name, provider -> provider.getCounts().getLatencySumMs())
                      / 1e3)
              .build());
    }
    return histogram.build();
  }

  /** Returns NaN for a zero that lacks a partition, which has never answered this node. */
  private double omitUnknownZero(Number figure) {
    double value = figure.doubleValue();
    return value == 0 && !statistics.listMissingPartitions().isEmpty() ? Double.NaN : value;
  }

  /** Returns NaN for a zero that covers only this node. */
  private double omitLocalZero(String provider, ToDoubleFunction<ProviderStatus> getFigure) {
    ProviderStatus scheduling = ProviderJson.findStatus(provider, providerStatuses);
    double value = getFigure.applyAsDouble(scheduling);
    return value == 0 && !scheduling.clusterWide() ? Double.NaN : value;
  }

  private long countReplicas(Predicate<ReplicaStatus> condition) {
    return status.getReplicasList().stream().filter(condition).count();
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    addGauge(name, description, Tags.empty(), value);
  }

  private void addGauge(String name, String description, Tags tags, Supplier<Number> value) {
    Gauge.builder("surety." + name, value).description(description).tags(tags).register(registry);
  }
}
