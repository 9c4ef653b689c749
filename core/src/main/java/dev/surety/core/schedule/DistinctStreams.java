package dev.surety.core.schedule;

import java.util.ArrayList;
import java.util.List;

/**
 * The streams whose calls show a fault. If they are few, it may be theirs, and the breakers of
 * their partitions' leaders contain it without stopping the account's other streams.
 */
final class DistinctStreams {
  private static final int MIN_STREAM_COUNT = 4;

  private final List<String> streams = new ArrayList<>(0);

  void addStream(String stream) {
    if (!areSeveral() && !streams.contains(stream)) {
      streams.add(stream);
    }
  }

  boolean areSeveral() {
    return streams.size() >= MIN_STREAM_COUNT;
  }

  void clear() {
    streams.clear();
  }
}
