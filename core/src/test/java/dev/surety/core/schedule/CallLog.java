package dev.surety.core.schedule;

import dev.surety.core.port.PermitRequest;
import dev.surety.protocol.EvidenceKind;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/** The calls that a provider saw, in order of arrival. Times are in seconds. */
record CallLog(List<Call> calls) {
  record Call(PermitRequest request, int nodeIndex, double start, double end, EvidenceKind kind) {}

  CallLog filterCalls(Predicate<Call> predicate) {
    return new CallLog(calls.stream().filter(predicate).toList());
  }

  CallLog selectPeriod(double from, double to) {
    return filterCalls(call -> call.start() >= from && call.start() < to);
  }

  int countCalls() {
    return calls.size();
  }

  int countCalls(EvidenceKind kind) {
    return filterCalls(call -> call.kind() == kind).countCalls();
  }

  /** Returns how many streams had a call with an unknown result. */
  long countStreamsInDoubt() {
    return calls.stream()
        .filter(call -> call.kind() == EvidenceKind.EVIDENCE_KIND_UNKNOWN)
        .map(call -> call.request().stream())
        .distinct()
        .count();
  }

  /** Returns the most calls in any half-open window of {@code windowSeconds}. */
  int getPeakCount(double windowSeconds) {
    int peakCount = 0;
    int firstIndex = 0;
    for (int index = 0; index < calls.size(); index++) {
      while (calls.get(index).start() - calls.get(firstIndex).start() >= windowSeconds - 1e-8) {
        firstIndex++;
      }
      peakCount = Math.max(peakCount, index - firstIndex + 1);
    }
    return peakCount;
  }

  int getPeakConcurrency() {
    var ends = new PriorityQueue<Double>();
    int peakCount = 0;
    for (Call call : calls) {
      while (!ends.isEmpty() && ends.peek() <= call.start()) {
        ends.remove();
      }
      ends.add(call.end());
      peakCount = Math.max(peakCount, ends.size());
    }
    return peakCount;
  }

  double getLongestGap() {
    double longestGap = 0;
    for (int index = 1; index < calls.size(); index++) {
      longestGap = Math.max(longestGap, calls.get(index).start() - calls.get(index - 1).start());
    }
    return longestGap;
  }
}
