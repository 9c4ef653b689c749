package dev.surety.node.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Times requests by route template and status, so that no client's text becomes a label. */
public final class RequestMetrics {
  interface Recorder {
    void recordRequest(int status, long durationNs);
  }

  private static final Duration[] BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry registry;

  public RequestMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  Recorder createRecorder(String method, String template) {
    Map<Integer, Timer> timers = new ConcurrentHashMap<>();
    return (status, durationNs) -> {
      Timer timer = timers.get(status);
      if (timer == null) {
        timer = registerTimer(method, template, status);
        timers.put(status, timer);
      }
      timer.record(durationNs, TimeUnit.NANOSECONDS);
    };
  }

  private Timer registerTimer(String method, String template, int status) {
    return Timer.builder("surety.http.requests")
        .description("Time from a request's headers to its response")
        .tags("method", method, "route", template, "status", Integer.toString(status))
        .serviceLevelObjectives(BUCKETS)
        .register(registry);
  }
}
