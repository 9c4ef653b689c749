package dev.surety.core.leader;

import dev.surety.core.state.CommandResult;
import dev.surety.protocol.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commands that wait for a log entry. They are in the order of their arrival, but a stream has
 * only a window of them in that order, and its others join the end as entries are proposed. So one
 * stream's backlog delays another stream by one window.
 *
 * <p>Appends, which have had their turn in admission, keep their order among themselves. They pass
 * the commands beyond a window, and any others through {@link #removeAppend}, which equals an
 * earlier arrival. The other commands of a stream keep their order, and none passes a command
 * without a stream, or is passed by it.
 */
final class CommandQueue {
  private static final int WINDOW_COMMAND_COUNT = 256;
  private static final int WINDOW_COST_BYTES = 1 << 20;

  record Submission(
      Command command, long costBytes, long budgetedBytes, Consumer<CommandResult> onResult) {}

  private record Ready(
      Submission submission, @Nullable StreamWindow window, long sinceNs, long sequence) {}

  private static final class StreamWindow {
    final String stream;
    final Deque<Submission> excess = new ArrayDeque<>(0);
    int readyCount;
    long readyCostBytes;

    StreamWindow(String stream) {
      this.stream = stream;
    }

    boolean isFull() {
      return readyCount >= WINDOW_COMMAND_COUNT || readyCostBytes >= WINDOW_COST_BYTES;
    }
  }

  private final Deque<Ready> ready = new ArrayDeque<>();
  private final Deque<Ready> appends = new ArrayDeque<>();
  private final Map<String, StreamWindow> windows = new HashMap<>();
  private final Set<StreamWindow> windowsWithExcess = new LinkedHashSet<>();
  private int size;
  private long nextSequence;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns how long the next command has been ready, which excludes its own stream's backlog. */
  long computeDelayNs(long nowNs) {
    return hasReadySubmission() ? nowNs - selectOldestQueue().getFirst().sinceNs() : 0;
  }

  /** Returns how long the oldest append has waited. */
  long computeAppendDelayNs(long nowNs) {
    return appends.isEmpty() ? 0 : nowNs - appends.getFirst().sinceNs();
  }

  void addSubmission(Submission submission, long nowNs) {
    size++;
    String stream = submission.command().getStream();
    if (stream.isEmpty()) {
      promoteExcess(/* ignoresWindows= */ true, nowNs);
    }
    if (stream.isEmpty() || submission.command().hasAppend()) {
      (submission.command().hasAppend() ? appends : ready)
          .addLast(new Ready(submission, null, nowNs, nextSequence++));
      return;
    }
    StreamWindow window = windows.computeIfAbsent(stream, StreamWindow::new);
    if (window.isFull() || !window.excess.isEmpty()) {
      window.excess.addLast(submission);
      windowsWithExcess.add(window);
    } else {
      addReady(submission, window, nowNs);
    }
  }

  boolean hasReadySubmission() {
    return !ready.isEmpty() || !appends.isEmpty();
  }

  Submission removeReadySubmission() {
    return releaseReady(selectOldestQueue().removeFirst());
  }

  /** Removes the oldest append, unless it costs more than {@code maxCostBytes}. */
  @Nullable Submission removeAppend(long maxCostBytes) {
    return appends.isEmpty() || appends.getFirst().submission().costBytes() > maxCostBytes
        ? null
        : releaseReady(appends.removeFirst());
  }

  private Deque<Ready> selectOldestQueue() {
    return appends.isEmpty()
            || (!ready.isEmpty() && ready.getFirst().sequence() < appends.getFirst().sequence())
        ? ready
        : appends;
  }

  /**
   * Removes the last two commands if they are a lane's outcome and its next attempt, and if they
   * would pass only other streams' commands, appends and commits. Otherwise returns null.
   */
  @Nullable List<Submission> removeLaneCycle() {
    if (ready.size() < 2 || size > WINDOW_COMMAND_COUNT || size != ready.size() + appends.size()) {
      return null;
    }
    Iterator<Ready> newestFirst = ready.descendingIterator();
    Command attempt = newestFirst.next().submission().command();
    Command outcome = newestFirst.next().submission().command();
    String stream = attempt.getStream();
    boolean mayPass =
        attempt.hasStartAttempt()
            && outcome.hasRecordEvidence()
            && outcome.getStream().equals(stream);
    while (mayPass && newestFirst.hasNext()) {
      Command passed = newestFirst.next().submission().command();
      mayPass =
          passed.hasCommit()
              || !(passed.getStream().isEmpty() || passed.getStream().equals(stream));
    }
    if (!mayPass) {
      return null;
    }
    Submission last = releaseReady(ready.removeLast());
    return List.of(releaseReady(ready.removeLast()), last);
  }

  private Submission releaseReady(Ready next) {
    size--;
    StreamWindow window = next.window();
    if (window != null) {
      window.readyCostBytes -= next.submission().costBytes();
      if (--window.readyCount == 0 && window.excess.isEmpty()) {
        windows.remove(window.stream);
      }
    }
    return next.submission();
  }

  /** Refills the windows. Called once for each entry. */
  void promoteSubmissions(long nowNs) {
    promoteExcess(/* ignoresWindows= */ false, nowNs);
  }

  List<Submission> removeAll() {
    promoteExcess(/* ignoresWindows= */ true, 0);
    List<Submission> submissions = new ArrayList<>();
    while (hasReadySubmission()) {
      submissions.add(removeReadySubmission());
    }
    return submissions;
  }

  private void promoteExcess(boolean ignoresWindows, long nowNs) {
    if (windowsWithExcess.isEmpty()) {
      return;
    }
    for (StreamWindow window : windowsWithExcess) {
      while (!window.excess.isEmpty() && (ignoresWindows || !window.isFull())) {
        addReady(window.excess.removeFirst(), window, nowNs);
      }
    }
    windowsWithExcess.removeIf(window -> window.excess.isEmpty());
  }

  private void addReady(Submission submission, StreamWindow window, long nowNs) {
    window.readyCount++;
    window.readyCostBytes += submission.costBytes();
    ready.addLast(new Ready(submission, window, nowNs, nextSequence++));
  }
}
