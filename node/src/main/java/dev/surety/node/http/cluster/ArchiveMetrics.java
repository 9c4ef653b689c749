package dev.surety.node.http.cluster;

import dev.surety.node.http.ApiBackend;
import dev.surety.protocol.ArchiveProgress;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupProgress;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The archive's state, and this node's uploads. */
record ArchiveMetrics(ApiBackend backend, MeterRegistry registry) {
  void registerMeters() {
    addFlag("archive.enabled", "1 if an archive is enabled", ClusterMetadata::hasArchive);
    addFlag(
        "archive.exact",
        "1 once a restore to the archive's end is exact",
        metadata -> metadata.getArchive().getExactFromMs() > 0);
    addFlag(
        "restore.unconfirmed",
        "1 while a restored cluster waits for `surety recovery confirm`",
        metadata -> metadata.getConfiguration().getArchive().getAwaitsConfirmation());
    addMaxSeconds(
        "archive.lag.seconds",
        "For how long a committed entry of this node's leaders has waited for the archive",
        GroupProgress::getLagMs);
    addMaxSeconds(
        "archive.snapshot.age.seconds",
        "The age of the oldest of the newest base snapshots of this node's leaders",
        group ->
            group.getBaseTimeMs() == 0 ? 0 : backend.clock().getWallMs() - group.getBaseTimeMs());
    addCounter(
        "archive.uploads", "Log objects that this node stored", ArchiveProgress::getUploadCount);
    addCounter("archive.uploaded.bytes", "Their size", ArchiveProgress::getUploadedBytes);
  }

  private void addFlag(String name, String description, Predicate<ClusterMetadata> isSet) {
    addGauge(name, description, () -> isSet.test(backend.metadata().getMetadata()) ? 1 : 0);
  }

  private void addMaxSeconds(String name, String description, ToLongFunction<GroupProgress> getMs) {
    addGauge(
        name,
        description,
        () ->
            getProgress().getGroupsMap().values().stream().mapToLong(getMs).max().orElse(0) / 1e3);
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder("surety." + name, value).description(description).register(registry);
  }

  private void addCounter(String name, String description, ToLongFunction<ArchiveProgress> get) {
    FunctionCounter.builder("surety." + name, backend, _ -> (double) get.applyAsLong(getProgress()))
        .description(description)
        .register(registry);
  }

  private ArchiveProgress getProgress() {
    return backend.status().getLocalStatus().getArchive();
  }
}
