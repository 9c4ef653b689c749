package dev.surety.core.leader;

import dev.surety.core.leader.CommandQueue.Submission;
import dev.surety.core.port.Clock;
import dev.surety.core.port.LeaderLog;
import dev.surety.core.port.TimeRange;
import dev.surety.core.state.CommandResult;
import dev.surety.core.store.BufferedStore;
import dev.surety.protocol.BudgetReservation;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.HeapSizes;
import dev.surety.protocol.ResourceBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Collects one leader's commands into few log entries, in the order of a {@link CommandQueue}. An
 * entry costs far more than a command, so under load only one entry is in flight and the next grows
 * meanwhile. A slow commit is overlapped by further large entries, so that a command does not wait
 * for two.
 */
public final class CommandBatcher {
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_BATCH_COMMAND_COUNT = 2048;
  private static final int MAX_IN_FLIGHT_COUNT = 3;

  /** While entries stay this small the log is nearly idle, and waiting would only add latency. */
  private static final int LIGHT_LOAD_COMMAND_COUNT = 2;

  /** Larger entries mean a saturated node, where an extra entry would cost throughput. */
  private static final int MODERATE_LOAD_COMMAND_COUNT = 64;

  /** Appends pass a backlog of other commands for up to an entry divided by this. */
  private static final int APPEND_SHARE_DIVISOR = 2;

  private static final int OVERLOAD_BYTES = 32 << 20;
  private static final int OVERLOAD_COMMAND_COUNT = 32_768;

  /** Smaller commands are bounded by their count, and skip the shared counter. */
  private static final int MIN_BUDGETED_BYTES = 4 << 10;

  private static final Command ERASED = Command.newBuilder().setErased(true).build();

  private final LeaderLog log;
  private final Clock clock;
  private final EntryPacer pacer;
  private final BudgetReservation reservation;
  private final ResourceBudget budget;
  private final ToLongFunction<Command> estimateWrittenBytes;
  private final CommandQueue queue = new CommandQueue();

  /** These precede the queue, in an entry of their own. */
  private final List<Submission> laneCycles = new ArrayList<>();

  private final Deque<List<Submission>> inFlight = new ArrayDeque<>();
  private final CommitTimer commitTimer = new CommitTimer(MAX_IN_FLIGHT_COUNT);
  private Predicate<String> isErased = stream -> false;
  private BooleanSupplier mayAppendsPass = () -> false;
  private int featureVersion;
  private long lastAppendNs = Long.MIN_VALUE;
  private long queuedBytes;
  private long queuedCostBytes;
  private double meanCommandCount;
  private boolean expedited;
  private boolean closed;

  /**
   * @param budget counts the commands other than appends, which the node counts as requests
   * @param featureVersion that of the partition at the start of the term
   * @param estimateWrittenBytes what applying a command costs beyond its size. An entry is bounded
   *     by the sum of both
   */
  public CommandBatcher(
      LeaderLog log,
      Clock clock,
      BudgetReservation reservation,
      ResourceBudget budget,
      int featureVersion,
      ToLongFunction<Command> estimateWrittenBytes) {
    this.estimateWrittenBytes = estimateWrittenBytes;
    this.featureVersion = featureVersion;
    this.reservation = reservation;
    this.budget = budget;
    this.log = log;
    this.clock = clock;
    pacer = new EntryPacer(log.getLanePriority());
  }

  /** Keeps the name and data of each stream that matches {@code check} out of later entries. */
  public void setErasureCheck(Predicate<String> check) {
    isErased = check;
  }

  /** Lets appends pass a backlog of other commands while {@code condition} holds. */
  public void setAppendPriority(BooleanSupplier condition) {
    mayAppendsPass = condition;
  }

  public EntryPacer getPacer() {
    return pacer;
  }

  /**
   * Calls {@code onResult} after the whole entry is applied, or at the term's end. It is called
   * once, unless it throws: the term then ends, and it is called again with UNKNOWN.
   */
  public void submit(Command.Builder builder, Consumer<CommandResult> onResult) {
    submit(builder, /* writtenBytes= */ 0, onResult);
  }

  /**
   * @param writtenBytes a cost of applying the command that only the caller knows
   */
  public void submit(Command.Builder builder, long writtenBytes, Consumer<CommandResult> onResult) {
    if (closed) {
      onResult.accept(CommandResult.UNKNOWN);
      return;
    }
    Command command = normalizeText(builder.build());
    long costBytes =
        command.getSerializedSize() + writtenBytes + estimateWrittenBytes.applyAsLong(command);
    long heapBytes = estimateBudgetedBytes(command);
    long nowNs = clock.getMonotonicNs();
    queue.addSubmission(new Submission(command, costBytes, heapBytes, onResult), nowNs);
    if (command.hasAppend()) {
      lastAppendNs = nowNs;
    }
    queuedCostBytes += costBytes;
    queuedBytes += command.getSerializedSize();
    addBudgetedBytes(heapBytes);
  }

  /** Whether the last submitted command would be the only reason for an entry. */
  public boolean canDeferLastCommand() {
    return pacer.canDefer(queue.size());
  }

  /** Lets the last submitted command, which is for {@code stream}, wait briefly for another. */
  public void deferLastCommand(String stream) {
    pacer.deferCommand(stream, clock.getMonotonicNs());
  }

  /**
   * Lets the queued commands be proposed at once, and up to a moderate load beside an entry. While
   * entries are spaced for a lagging lane, a lane's outcome and next attempt go ahead alone.
   */
  public void expediteQueue() {
    boolean isAlone =
        laneCycles.size() < MODERATE_LOAD_COMMAND_COUNT && pacer.isSpacing(clock.getMonotonicNs());
    List<Submission> cycle = isAlone ? queue.removeLaneCycle() : null;
    if (cycle == null) {
      expedited = true;
    } else {
      laneCycles.addAll(cycle);
    }
  }

  /** Whether clients must be refused. Workers and providers are bounded by credits and permits. */
  public boolean isOverloaded() {
    return queuedBytes >= OVERLOAD_BYTES || queue.size() >= OVERLOAD_COMMAND_COUNT;
  }

  /** Returns how long the next command has waited for its entry. */
  public long getQueueDelayNs() {
    return queue.computeDelayNs(clock.getMonotonicNs());
  }

  /** Returns how long the next append has waited for its entry. */
  public long getAppendDelayNs() {
    return queue.computeAppendDelayNs(clock.getMonotonicNs());
  }

  /** Returns the monotonic time at which the last append was submitted, or the minimum. */
  public long getLastAppendNs() {
    return lastAppendNs;
  }

  /** Returns the number of commands that are queued or in flight. */
  public int getPendingCount() {
    int count = queue.size() + laneCycles.size();
    for (List<Submission> entry : inFlight) {
      count += entry.size();
    }
    return count;
  }

  /** Returns the recent time from an entry's proposal to its results. */
  public long getCommitNs() {
    return commitTimer.getMeanNs();
  }

  /** Whether a full entry is waiting, so that background work should hold back. */
  public boolean hasFullBatch() {
    return queuedCostBytes >= MAX_BATCH_BYTES || queue.size() >= MAX_BATCH_COMMAND_COUNT;
  }

  /** Whether this term has had any command. */
  boolean hasProposed() {
    return meanCommandCount > 0;
  }

  /** Returns the monotonic time of the next entry, or the maximum if that waits for an input. */
  public long getNextProposalNs(long nowNs) {
    if (!laneCycles.isEmpty()) {
      return inFlight.size() < MAX_IN_FLIGHT_COUNT ? nowNs : Long.MAX_VALUE;
    }
    if (queue.isEmpty() || inFlight.size() >= MAX_IN_FLIGHT_COUNT) {
      return Long.MAX_VALUE;
    }
    long earliestNs = nowNs;
    if (!inFlight.isEmpty() && !overlapsEntries()) {
      if (queue.size() < MODERATE_LOAD_COMMAND_COUNT) {
        return Long.MAX_VALUE;
      }
      earliestNs = Math.max(nowNs, commitTimer.getOverlapNs());
    }
    return expedited || hasFullBatch()
        ? earliestNs
        : Math.max(earliestNs, pacer.getProposalNs(queue.size(), nowNs));
  }

  public void proposeBatches() {
    if (queue.isEmpty() && laneCycles.isEmpty()) {
      return;
    }
    long nowNs = clock.getMonotonicNs();
    while (getNextProposalNs(nowNs) <= nowNs) {
      int laneLagMs = pacer.takeLaneLag(nowNs);
      if (laneCycles.isEmpty()) {
        List<Submission> submissions = takeQueuedCommands(nowNs);
        // Commands that did not fit into this entry do not wait for a gap.
        pacer.recordProposal(queue.isEmpty() ? submissions.size() : 0, nowNs);
        proposeEntry(submissions, laneLagMs);
      } else {
        List<Submission> submissions = List.copyOf(laneCycles);
        laneCycles.clear();
        proposeEntry(submissions, laneLagMs);
      }
    }
  }

  private List<Submission> takeQueuedCommands(long nowNs) {
    List<Submission> submissions = new ArrayList<>(Math.min(queue.size(), MAX_BATCH_COMMAND_COUNT));
    long batchBytes =
        hasFullBatch() && mayAppendsPass.getAsBoolean() ? takeAppends(submissions) : 0;
    while (queue.hasReadySubmission()
        && batchBytes < MAX_BATCH_BYTES
        && submissions.size() < MAX_BATCH_COMMAND_COUNT) {
      Submission submission = queue.removeReadySubmission();
      submissions.add(submission);
      batchBytes += submission.costBytes();
    }
    queue.promoteSubmissions(nowNs);
    expedited &= !queue.isEmpty();
    meanCommandCount += (submissions.size() - meanCommandCount) / 8;
    return submissions;
  }

  /** Moves the appends that pass a backlog to {@code submissions}, and returns their cost. */
  private long takeAppends(List<Submission> submissions) {
    long costBytes = 0;
    while (submissions.size() < MAX_BATCH_COMMAND_COUNT / APPEND_SHARE_DIVISOR) {
      Submission append = queue.removeAppend(MAX_BATCH_BYTES / APPEND_SHARE_DIVISOR - costBytes);
      if (append == null) {
        break;
      }
      submissions.add(append);
      costBytes += append.costBytes();
    }
    return costBytes;
  }

  private void proposeEntry(List<Submission> submissions, int laneLagMs) {
    TimeRange now = clock.getTimeRange();
    CommandBatch.Builder batch =
        CommandBatch.newBuilder()
            .setLaneLagMs(laneLagMs)
            .setTimeMs(now.latestMs())
            .setTimeUncertaintyMs(now.getUncertaintyMs());
    for (Submission submission : submissions) {
      Command command = submission.command();
      batch.addCommands(isErased.test(command.getStream()) ? ERASED : command);
      // The entry that raises the version is the first one of the new version.
      featureVersion =
          Math.max(featureVersion, submission.command().getConfigure().getFeatureVersion());
      queuedCostBytes -= submission.costBytes();
      queuedBytes -= submission.command().getSerializedSize();
    }
    inFlight.addLast(submissions);
    commitTimer.recordProposal(clock.getMonotonicNs());
    log.propose(batch.setFeatureVersion(featureVersion).build(), submissions);
  }

  /** Passes on the results of an applied entry, if this batcher proposed it. */
  @SuppressWarnings("ReferenceEquality") // The list is the entry's attachment.
  public void completeBatch(Object attachment, List<CommandResult> results) {
    if (inFlight.peekFirst() != attachment) {
      return;
    }
    List<Submission> submissions = inFlight.removeFirst();
    commitTimer.recordCommit(clock.getMonotonicNs());
    for (Submission submission : submissions) {
      addBudgetedBytes(-submission.budgetedBytes());
    }
    int index = 0;
    try {
      for (; index < submissions.size(); index++) {
        submissions.get(index).onResult().accept(results.get(index));
      }
    } catch (RuntimeException e) {
      inFlight.addFirst(submissions.subList(index, submissions.size()));
      throw e;
    }
  }

  public void close() {
    closed = true;
    inFlight.addLast(List.copyOf(laneCycles));
    laneCycles.clear();
    inFlight.addLast(queue.removeAll());
    while (!inFlight.isEmpty()) {
      inFlight.removeFirst().forEach(each -> each.onResult().accept(CommandResult.UNKNOWN));
    }
  }

  /**
   * The leader applies the object and followers its encoding, in which an unpaired surrogate is
   * "?". Only providers' replies and operators' requests have text that was never validated.
   */
  private static Command normalizeText(Command command) {
    if (command.hasRecordEvidence() || command.hasRecordProgress() || command.hasOperator()) {
      byte[] encoded = command.toByteArray();
      for (byte value : encoded) {
        if (value == '?') {
          return BufferedStore.decodeValue(encoded, Command.parser());
        }
      }
    }
    return command;
  }

  private static long estimateBudgetedBytes(Command command) {
    long heapBytes = command.hasAppend() ? 0 : HeapSizes.estimateBytes(command);
    return heapBytes >= MIN_BUDGETED_BYTES ? heapBytes : 0;
  }

  /** Changes what this term holds of the node's budget of commands. Its end releases the rest. */
  public void addBudgetedBytes(long byteCount) {
    if (byteCount != 0) {
      reservation.forceReserve(budget, byteCount);
    }
  }

  /** Whether an entry may follow the ones in flight at once. */
  private boolean overlapsEntries() {
    int maxCommandCount = expedited ? MODERATE_LOAD_COMMAND_COUNT : LIGHT_LOAD_COMMAND_COUNT;
    return meanCommandCount <= maxCommandCount || hasFullBatch();
  }
}
