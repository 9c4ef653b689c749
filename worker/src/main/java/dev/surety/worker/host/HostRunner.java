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
  /** A node stores a state of up to this size in the checkpoint, and always includes it. */
  private static final int INLINE_STATE_BYTES = 2048;

  private final int maxUncachedStateBytes;
  private final Map<String, LoadedProcessor> processors = new LinkedHashMap<>();
  private final StateCache cache;

  /** Throws IllegalArgumentException if two processors have the same id. */
  public HostRunner(List<LoadedProcessor> processors, StateCache cache) {
    this(processors, cache, INLINE_STATE_BYTES);
  }

  /**
   * @param maxUncachedStateBytes a state up to this size is requested with each delivery. It is
   *     cached only if a node omits it anyway
   */
  public HostRunner(List<LoadedProcessor> processors, StateCache cache, int maxUncachedStateBytes) {
    this.maxUncachedStateBytes = maxUncachedStateBytes;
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
        WorkerHello.newBuilder()
            .setProtocolVersion(WorkerProtocol.VERSION)
            .setFeatureVersion(WorkerProtocol.FEATURE_VERSION)
            .setWorkerId(workerId)
            .setSupportsRerun(true)
            .setMaxUncachedStateBytes(maxUncachedStateBytes);
    for (LoadedProcessor loaded : processors.values()) {
      hello.addProcessors(loaded.definition());
      if (loaded.buildId() != 0) {
        hello.putBuildIds(loaded.definition().getId(), loaded.buildId());
      }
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

  public LoadedProcessor getProcessor(String processorId) {
    LoadedProcessor loaded = processors.get(processorId);
    if (loaded == null) {
      throw new IllegalArgumentException(
          "processor_id: expected one of %s, actual \"%s\""
              .formatted(processors.keySet(), processorId));
    }
    return loaded;
  }

  /** For a caller that may stop between events or abandon one. */
  public DeliveryRun startDelivery(Delivery delivery) {
    return startDelivery(delivery, OutputMeter.UNLIMITED);
  }

  public DeliveryRun startDelivery(Delivery delivery, OutputMeter meter) {
    LoadedProcessor loaded = getProcessor(delivery.getProcessorId());
    HostId host = HostId.of(delivery);
    StateCache.Entry cached = cache.takeEntry(host);
    HostState state;
    if (delivery.getStateIncluded()) {
      state = new HostState(delivery.getStateList(), delivery.getEncodedState());
    } else {
      state = cached != null && cached.epoch() == delivery.getBaseEpoch() ? cached.state() : null;
    }
    boolean omittedByNode =
        !delivery.getStateIncluded() || (cached != null && cached.state() == null);
    return new DeliveryRun(
        delivery,
        loaded,
        state,
        meter,
        result -> {
          if (state == null || omittedByNode || state.getByteCount() > maxUncachedStateBytes) {
            boolean advanced = result.getProcessedCount() > 0;
            cache.putEntry(host, state, advanced ? delivery.getEpoch() : delivery.getBaseEpoch());
          }
        });
  }
}
