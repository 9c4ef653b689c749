package dev.surety.node;

import com.google.protobuf.ByteString;
import dev.surety.protocol.RangeDigest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A replica whose state is in a database of its own, which the scrub reads. Thread-safe. */
public interface ScrubbedReplica extends Replica {
  /**
   * @param digest null if the state was not at the requested index
   */
  record Capture(long appliedIndex, @Nullable CompletableFuture<RangeDigest> digest) {}

  /** Starts a digest of the current state, if its applied index passes {@code isRequested}. */
  CompletableFuture<Capture> captureRange(LongPredicate isRequested, ByteString fromKey);

  /** A compaction may delete any of the files at any time. */
  CompletableFuture<List<Path>> listTableFiles();
}
