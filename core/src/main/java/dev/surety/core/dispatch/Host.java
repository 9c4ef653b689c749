package dev.surety.core.dispatch;

import dev.surety.core.state.StreamKeys;
import dev.surety.core.store.Key;
import dev.surety.protocol.Checkpoint;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The leader's view of one (stream, processor), which exists only while that is behind. */
final class Host {
  record Id(String stream, String processorId) {}

  enum State {
    /** In no collection, for the rest of the current call. */
    UNASSIGNED,
    /** Queued for any worker with credit. */
    READY,
    /** Queued for certain workers: those of one build, or the next one after a failure or loss. */
    WAITING,
    /**
     * A standby version must not take it, until the workers or the registration change. See also
     * {@link Host#awaitsRerun}.
     */
    DEFERRED,
    /** Its state takes several tasks to read. */
    LOADING,
    /** The changes of its last commit are being merged into its state. */
    MERGING,
    DELIVERED,
    /** A command for it is on its way through the log. */
    COMMITTING,
    BACKING_OFF,
    /** A request is reading its state. */
    PAUSED,
    PARKED;

    /** Whether the host is in its {@link ProcessorQueue}, and waits for a turn or a worker. */
    boolean isQueued() {
      return this == READY || this == WAITING || this == DEFERRED;
    }

    /** Whether the host uses the leader or the log, which no worker's credit bounds. */
    boolean occupiesLeader() {
      return this == LOADING || this == MERGING || this == COMMITTING;
    }
  }

  private static final int DEFAULT_EVENT_LIMIT = 256;
  private static final int MAX_EVENT_LIMIT = 4096;

  final Id id;
  final ProcessorQueue queue;

  /** It has only a state to rebuild, and no new event. Changes only while it is unassigned. */
  boolean background;

  final SuspectRange suspects = new SuspectRange();

  /** The part of a large state that has been read for the next delivery. */
  @Nullable StateLoad stateLoad;

  /** Events in this range were in a rejected commit, and are delivered singly to find which. */
  long singleFromOffset;

  long singleUntilOffset;

  /** It is deferred at an outcome that the rerun of another processor may replace. */
  boolean awaitsRerun;

  /** The worker has no cached state, so the next delivery carries all of it. */
  boolean stateNeeded;

  /** At this cursor, the host goes to the registered version even if a rollout selects it. */
  long registeredVersionCursor = -1;

  /** The lowest offset that an unfinished search for the start of a rebuild has reached. */
  long startSearchOffset = Long.MAX_VALUE;

  /** The {@link WorkerSlot#getWeight} of the last worker that failed or declined a failed event. */
  OptionalLong failedWorkerWeight = OptionalLong.empty();

  /** Null until the stream is parked at an event that is retried. */
  ParkedHosts.@Nullable Retry retry;

  /** The key at which a pass over the index has found it, until it is first parked. */
  @Nullable Key scanKey;

  /** The size of the stream's head at the host's last turn. Each of its commands rewrites that. */
  int headBytes;

  private int eventLimit = DEFAULT_EVENT_LIMIT;
  private State state = State.UNASSIGNED;

  Host(Id id, ProcessorQueue queue) {
    this.id = id;
    this.queue = queue;
  }

  State getState() {
    return state;
  }

  /** Throws IllegalStateException unless the host is unassigned, so that it is never used twice. */
  void enterState(State next) {
    checkState(State.UNASSIGNED);
    state = next;
    if (background && next.occupiesLeader()) {
      queue.activeBackgroundCount++;
    }
  }

  /** Makes the host unassigned, and returns it. */
  Host leaveState(State expected) {
    checkState(expected);
    if (background && state.occupiesLeader()) {
      queue.activeBackgroundCount--;
    }
    state = State.UNASSIGNED;
    awaitsRerun = false;
    return this;
  }

  StreamKeys createKeys() {
    return new StreamKeys(id.stream());
  }

  /** Whether the stream is parked, and its event is being retried. */
  boolean isRetrying() {
    return retry != null && retry.running;
  }

  /** Returns the load that has begun for {@code checkpoint}, or a new one. */
  StateLoad takeStateLoad(Checkpoint checkpoint) {
    StateLoad load = stateLoad;
    stateLoad = null;
    return load != null && load.isValidFor(checkpoint)
        ? load
        : new StateLoad(createKeys(), checkpoint);
  }

  /** Returns the most events in a delivery that starts at {@code cursor}. */
  int getEventLimit(long cursor) {
    return suspects.getLevel(cursor).isLimited() || isInRejectedCommit(cursor) ? 1 : eventLimit;
  }

  boolean isInRejectedCommit(long cursor) {
    return singleFromOffset <= cursor && cursor < singleUntilOffset;
  }

  /**
   * Lets a fast processor that is far behind take more events for each commit. Outputs prevent
   * that, because applying them blocks the partition.
   */
  void adaptEventLimit(int processedCount, int outputCount) {
    eventLimit =
        outputCount >= DEFAULT_EVENT_LIMIT / 2
            ? DEFAULT_EVENT_LIMIT
            : Math.clamp(2L * processedCount, DEFAULT_EVENT_LIMIT, MAX_EVENT_LIMIT);
  }

  private void checkState(State expected) {
    if (state != expected) {
      throw new IllegalStateException(
          "state of %s: expected %s, actual %s".formatted(id, expected, state));
    }
  }
}
