package dev.surety.node.partition;

import dev.surety.node.storage.StoreRewriter;
import dev.surety.protocol.Erasure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A partition's replica, as the purge of its files and the archive use it. Thread-safe. */
public interface PurgedReplica {
  /**
   * A database that has been handed every deletion up to {@code generation}.
   *
   * @param appliedIndex after a restart, this can exceed the index that the log has delivered
   */
  record FlushedStore(StoreRewriter rewriter, long generation, long appliedIndex) {}

  /**
   * @param minRetentionMs the shortest retention, or the maximum without one
   */
  record TrimProgress(long trimmedBytes, long minRetentionMs) {}

  CompletableFuture<FlushedStore> flushStore();

  /** Returns what the replica has applied. */
  TrimProgress getTrimProgress();

  /** Returns null while no database is open. An installed snapshot has another rewriter. */
  @Nullable StoreRewriter findRewriter();

  /** Returns up to {@code limit} of the applied erasures, from {@code firstNumber} on. */
  CompletableFuture<List<Erasure>> listErasures(long firstNumber, int limit);
}
