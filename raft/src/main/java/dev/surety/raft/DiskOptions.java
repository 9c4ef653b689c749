package dev.surety.raft;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about its data directory from outside it.
 *
 * @param witnessDirectory on a memory file system that is never restored, or null for no witness
 * @param isRestored an operator states that the directory is a copy
 */
public record DiskOptions(@Nullable Path witnessDirectory, boolean isRestored) {
  public static final DiskOptions NONE = new DiskOptions(null, false);
}
