package dev.surety.node.http.cluster;

import dev.surety.core.memory.NodeMemory;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What each kind of owner holds of each stage of the node's memory pools. */
final class MemoryMetrics {
  private final NodeMemory memory;
  private final MultiGauge reservedBytes;

  MemoryMetrics(NodeMemory memory, MeterRegistry registry) {
    this.memory = memory;
    reservedBytes =
        MultiGauge.builder("surety.memory.reserved.bytes")
            .description("Bytes that one kind of owner holds of one stage of a memory pool")
            .register(registry);
    for (NodeMemory.Stage stage : memory.listStages()) {
      Gauge.builder("surety.memory.limit.bytes", stage.budget()::getLimit)
          .description("Bytes that one stage of a memory pool may hold now")
          .tags(createTags(stage))
          .register(registry);
    }
  }

  /** Called before each scrape. */
  void updateReservations() {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    for (NodeMemory.Stage stage : memory.listStages()) {
      stage
          .budget()
          .getUsedByOwner()
          .forEach(
              (owner, byteCount) ->
                  rows.add(MultiGauge.Row.of(createTags(stage).and("owner", owner), byteCount)));
    }
    reservedBytes.register(rows, /* overwrite= */ true);
  }

  private static Tags createTags(NodeMemory.Stage stage) {
    return Tags.of("pool", stage.pool().name().toLowerCase(Locale.ROOT), "stage", stage.name());
  }
}
