package dev.surety.raft.node;

import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Gives each group's data to one user at a time: its replica, or a change while it is closed. */
final class GroupClaims {
  private static final Pattern GROUP_ID = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");

  /** Shared by changes to different groups; exclusive for compaction and closing. */
  private final ReadWriteLock storageLock = new ReentrantReadWriteLock();

  /** The groups that are open, or whose data is being changed. */
  private final Set<String> claimedGroupIds = ConcurrentHashMap.newKeySet();

  private final BooleanSupplier isClosed;
  private final Consumer<String> onRelease;

  /** {@code onRelease} runs before another user can claim that group. */
  GroupClaims(BooleanSupplier isClosed, Consumer<String> onRelease) {
    this.onRelease = onRelease;
    this.isClosed = isClosed;
  }

  /** Claims a closed group and takes the shared storage lock. */
  void claimGroup(String groupId) throws IOException {
    if (!GROUP_ID.matcher(groupId).matches()) {
      throw new IllegalArgumentException(
          "groupId must match " + GROUP_ID + ", but is '" + groupId + "'");
    }
    storageLock.readLock().lock();
    if (isClosed.getAsBoolean() || !claimedGroupIds.add(groupId)) {
      storageLock.readLock().unlock();
      throw new IOException(
          isClosed.getAsBoolean() ? "the node is closed" : "group " + groupId + " is open");
    }
  }

  void releaseSharedLock() {
    storageLock.readLock().unlock();
  }

  void releaseGroup(String groupId) {
    onRelease.accept(groupId);
    claimedGroupIds.remove(groupId);
  }

  /** Claims a group until the result is closed. */
  Closeable claimClosedGroup(String groupId) throws IOException {
    claimGroup(groupId);
    return () -> {
      releaseGroup(groupId);
      releaseSharedLock();
    };
  }

  Lock getExclusiveLock() {
    return storageLock.writeLock();
  }
}
