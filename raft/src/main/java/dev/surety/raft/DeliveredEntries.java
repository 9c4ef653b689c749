package dev.surety.raft;

import java.nio.ByteBuffer;
import java.util.NavigableMap;

/**
 * A range of committed entries, which is empty if {@code lastIndex} is below {@code firstIndex}.
 *
 * @param proposals by index. The range's other entries are internal to Raft
 * @param deliveredIndex the last index that the listener had received at the time of the read
 */
public record DeliveredEntries(
    long firstIndex,
    long lastIndex,
    NavigableMap<Long, ByteBuffer> proposals,
    long deliveredIndex) {
  public boolean isEmpty() {
    return lastIndex < firstIndex;
  }
}
