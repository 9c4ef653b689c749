package dev.surety.core.dispatch;

import dev.surety.core.processor.Build;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The active workers of one version. */
record SlotGroup(List<WorkerSlot> slots, Map<Build, List<WorkerSlot>> slotsByBuild) {
  static final SlotGroup EMPTY = of(List.of());

  static SlotGroup of(List<WorkerSlot> slots) {
    return new SlotGroup(
        slots,
        slots.stream()
            .collect(
                Collectors.groupingBy(
                    slot -> slot.build, LinkedHashMap::new, Collectors.toList())));
  }
}
