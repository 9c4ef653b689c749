package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.load.LoadRun;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** When the workers, nodes and partitions finished each phase of a storm, and which were last. */
final class StormPhases {
  /**
   * The event that a storm sent to one stream. Times are epoch times or {@link LoadRun#NEVER}.
   *
   * @param wasHeld whether an earlier event of the stream was in its handler at the kill
   */
  record Probe(
      int partition, String leaderId, boolean wasHeld, long appendMicros, long effectMicros) {}

  private final long killMicros;
  private final List<Probe> probes;

  StormPhases(long killMicros, List<Probe> probes) {
    this.killMicros = killMicros;
    this.probes = probes.stream().sorted(Comparator.comparingLong(Probe::effectMicros)).toList();
  }

  /** {@code workerLogs} has the output of each worker, which may include its earlier starts. */
  void writeTo(ObjectNode timeline, List<String> workerLogs) {
    ObjectNode phases = timeline.putObject("phases");
    if (!workerLogs.isEmpty()) {
      ObjectNode workers = phases.putObject("workers");
      writeLogTimes(workers, "started", workerLogs, "Started ");
      writeLogTimes(workers, "connected", workerLogs, "Connected to ");
    }
    writeGroupTimes(phases.putObject("nodes"), Probe::leaderId);
    writeGroupTimes(phases.putObject("partitions"), Probe::partition);
    ObjectNode cohorts = timeline.putObject("cohorts");
    writeCohort(cohorts.putObject("all"), probes);
    writeCohort(cohorts.putObject("slowest_10_percent"), listSlowest(10));
    writeCohort(cohorts.putObject("slowest_1_percent"), listSlowest(1));
    writeCohort(cohorts.putObject("held"), probes.stream().filter(Probe::wasHeld).toList());
    probes.stream()
        .collect(Collectors.groupingBy(Probe::leaderId, TreeMap::new, Collectors.toList()))
        .forEach((leaderId, cohort) -> writeCohort(cohorts.putObject(leaderId), cohort));
  }

  private List<Probe> listSlowest(int percent) {
    return probes.subList(
        probes.size() - Math.ceilDiv(probes.size() * percent, 100), probes.size());
  }

  /** A worker has finished at its last log entry after the kill that starts with the message. */
  private void writeLogTimes(ObjectNode report, String phase, List<String> logs, String message) {
    var pattern = Pattern.compile("(?m)^(\\d\\S+Z) INFO +worker - " + Pattern.quote(message));
    List<Long> timesMicros =
        logs.stream()
            .map(
                log ->
                    pattern
                        .matcher(log)
                        .results()
                        .map(
                            it ->
                                ChronoUnit.MICROS.between(
                                    Instant.EPOCH, Instant.parse(it.group(1))))
                        .filter(micros -> micros >= killMicros)
                        .reduce(Math::max)
                        .orElse(LoadRun.NEVER))
            .toList();
    measureFromKill(timesMicros).writeTo(report, phase);
  }

  private void writeGroupTimes(ObjectNode report, Function<Probe, Object> getGroup) {
    measureGroups(getGroup, Probe::appendMicros, Math::max).writeTo(report, "appended");
    measureGroups(getGroup, Probe::effectMicros, Math::min).writeTo(report, "first_effect");
    measureGroups(getGroup, Probe::effectMicros, Math::max).writeTo(report, "resumed");
  }

  private Latencies measureGroups(
      Function<Probe, Object> getGroup,
      Function<Probe, Long> getMicros,
      BinaryOperator<Long> merge) {
    return measureFromKill(
        probes.stream().collect(Collectors.toMap(getGroup, getMicros, merge)).values());
  }

  private void writeCohort(ObjectNode report, List<Probe> cohort) {
    Map<Integer, Long> countsByPartition =
        cohort.stream()
            .collect(Collectors.groupingBy(Probe::partition, TreeMap::new, Collectors.counting()));
    report.put("stream_count", cohort.size());
    report.put("held_count", cohort.stream().filter(Probe::wasHeld).count());
    report.set("stream_count_by_partition", Reports.toJson(countsByPartition));
    measureFromKill(cohort.stream().map(Probe::appendMicros).toList()).writeTo(report, "append");
    measureFromKill(cohort.stream().map(Probe::effectMicros).toList()).writeTo(report, "resume");
    List<Probe> acknowledged =
        cohort.stream().filter(probe -> probe.appendMicros() != LoadRun.NEVER).toList();
    new Latencies(
            IntStream.range(0, acknowledged.size()),
            index -> acknowledged.get(index).appendMicros(),
            index -> acknowledged.get(index).effectMicros())
        .writeTo(report, "append_to_effect");
  }

  private Latencies measureFromKill(Collection<Long> timesMicros) {
    List<Long> times = List.copyOf(timesMicros);
    return new Latencies(IntStream.range(0, times.size()), _ -> killMicros, times::get);
  }
}
