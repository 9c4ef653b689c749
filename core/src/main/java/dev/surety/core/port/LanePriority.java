package dev.surety.core.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.surety.protocol.CommandBatch;
import java.io.IOException;

/**
 * Spaces the log entries of a node's leaders while a lane lags because each of its calls waits for
 * a commit. That commit then finds the log idle. See journal/hot-lane.md.
 *
 * <p>Thread-safe. A lost update lasts until the lane's next entry.
 */
public final class LanePriority {
  /** Other commands wait at most this fraction of the lane's lag. */
  private static final int LAG_DIVISOR = 10;

  private static final long MAX_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** Spans the time between two deliveries on a follower. */
  private static final long RETENTION_NS = MILLISECONDS.toNanos(100);

  private record Interval(long durationNs, long expiryNs) {}

  private volatile Interval interval = new Interval(0, Long.MIN_VALUE);

  /** Takes an encoded CommandBatch that this node has received, without parsing its commands. */
  public void recordEntry(ByteString batch, long nowNs) {
    CodedInputStream input = batch.newCodedInput();
    try {
      for (int tag; (tag = input.readTag()) != 0; input.skipField(tag)) {
        if (WireFormat.getTagFieldNumber(tag) == CommandBatch.LANE_LAG_MS_FIELD_NUMBER) {
          recordLag(input.readInt32(), nowNs);
          return;
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("A log entry is not a valid CommandBatch", e);
    }
  }

  /** Takes the {@code lane_lag_ms} of an entry. */
  public void recordLag(int lagMs, long nowNs) {
    long durationNs = Math.min(MILLISECONDS.toNanos(lagMs) / LAG_DIVISOR, MAX_INTERVAL_NS);
    if (durationNs > 0 && durationNs >= getIntervalNs(nowNs)) {
      interval = new Interval(durationNs, nowNs + RETENTION_NS);
    }
  }

  /** Returns the mean time between a leader's ordinary entries, or 0 if no lane lags. */
  public long getIntervalNs(long nowNs) {
    Interval current = interval;
    return nowNs < current.expiryNs() ? current.durationNs() : 0;
  }
}
