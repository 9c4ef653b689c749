package dev.surety.worker.host;

import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.WorkerHello;
import dev.surety.protocol.WorkerProtocol;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The logic of a worker's hosts: a delivery in, a result out. It has no thread, I/O or clock, so
 * the simulation and the test kit run it as a worker does. Thread-safe.
 */
public final class HostRunner {
  /**
   * A smaller state normally travels with each delivery, so a cached copy would never be read. This
   * is only a hint: the state of a host that had to ask for it is cached at any size.
   */
  private static final int MIN_CACHED_STATE_BYTES = 2048;

  private final Map<String, LoadedProcessor> processors = new LinkedHashMap<>();
  private final StateCache cache;

  /** Throws IllegalArgumentException if two processors have the same id. */
  public HostRunner(List<LoadedProcessor> processors, StateCache cache) {
    this.cache = cache;
    for (LoadedProcessor loaded : processors) {
      String id = loaded.definition().getId();
      LoadedProcessor other = this.processors.put(id, loaded);
      if (other != null) {
        throw new IllegalArgumentException(
            "processor id \"%s\": declared by both %s and %s"
                .formatted(
                    id,
                    other.processor().getClass().getName(),
                    loaded.processor().getClass().getName()));
      }
    }
  }

  public StateCache getCache() {
    return cache;
  }

  public WorkerHello createHello(String workerId) {
    WorkerHello.Builder hello =
        WorkerHello.newBuilder().setProtocolVersion(WorkerProtocol.VERSION).setWorkerId(workerId);
    for (LoadedProcessor loaded : processors.values()) {
      hello.addProcessors(loaded.definition());
    }
    return hello.build();
  }

  /** Processes the whole delivery, up to its first failed event or the output limit. */
  public DeliveryResult runDelivery(Delivery delivery) {
    DeliveryRun run = startDelivery(delivery);
    boolean hasNextEvent = true;
    while (hasNextEvent) {
      hasNextEvent = run.processNextEvent();
    }
    return Objects.requireNonNull(run.finish());
  }

  /** For a caller that may stop between events or abandon one. */
  public DeliveryRun startDelivery(Delivery delivery) {
    LoadedProcessor loaded = processors.get(delivery.getProcessorId());
    if (loaded == null) {
      throw new IllegalArgumentException(
          "processor_id: expected one of %s, actual \"%s\""
              .formatted(processors.keySet(), delivery.getProcessorId()));
    }
    HostId host = HostId.of(delivery);
    StateCache.Entry cached = cache.takeEntry(host);
    HostState state;
    if (delivery.getStateIncluded()) {
      state = new HostState(delivery.getStateList());
    } else {
      state = cached != null && cached.epoch() == delivery.getBaseEpoch() ? cached.state() : null;
    }
    boolean omittedByNode =
        !delivery.getStateIncluded() || (cached != null && cached.state() == null);
    return new DeliveryRun(
        delivery,
        loaded.processor(),
        state,
        result -> {
          if (state == null || omittedByNode || state.getByteCount() > MIN_CACHED_STATE_BYTES) {
            boolean advanced = result.getProcessedCount() > 0;
            cache.putEntry(host, state, advanced ? delivery.getEpoch() : delivery.getBaseEpoch());
          }
        });
  }
}
