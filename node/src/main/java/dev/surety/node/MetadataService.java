package dev.surety.node;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's access to the metadata group. Thread-safe. */
public interface MetadataService {
  /** Returns the local copy, which may be slightly behind. Its version is 0 until there is one. */
  ClusterMetadata getMetadata();

  /**
   * Whether the local copy has every change that is more than a few seconds old, and any recovery
   * that this start calls for.
   */
  boolean isCopyRecent();

  /**
   * Calls {@code listener} with the current copy, if there is one, and then with each newer one.
   * Calls never overlap, and must not block.
   */
  void addListener(Consumer<ClusterMetadata> listener);

  /**
   * Commits {@code command} on whichever node leads the group. Completes once the local copy
   * includes it, and never exceptionally: failures are error responses.
   */
  CompletableFuture<MetadataResponse> submitCommand(MetadataCommand command);

  /** Returns metadata with every change that was committed before the call, or an error. */
  CompletableFuture<MetadataResponse> readCurrentMetadata();

  /** Returns the node id of the group's leader as far as this node knows, or null. */
  @Nullable String getLeaderId();

  /** Returns the term in which this node leads the group, or 0 if it does not. */
  long getLeaderTerm();
}
