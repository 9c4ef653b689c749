package dev.surety.core.schedule;

import dev.surety.protocol.ScopeReport;
import java.util.ArrayDeque;
import java.util.List;

/** The slots of one scope that the issuer has given this node in the current session. */
final class ScopeSlots {
  private final ArrayDeque<Long> startsNs = new ArrayDeque<>(1);
  private int reportedPermitCount;

  /** The issuer counts at least this many permits, whether or not it has the last report. */
  private int permitCount;

  void recordStart(ScopeLimit limit, long nowNs) {
    if (limit.hasRate()) {
      long windowStartNs = nowNs - limit.getWindowNs();
      while (!startsNs.isEmpty() && startsNs.getFirst() <= windowStartNs) {
        startsNs.removeFirst();
      }
      startsNs.addLast(nowNs);
    }
  }

  void recordReport(ScopeReport report) {
    reportedPermitCount =
        report.getTokenCount() + report.getUnstartedCount() + report.getInFlightCount();
    permitCount = Math.min(permitCount, reportedPermitCount);
  }

  void recordAcceptance() {
    permitCount = reportedPermitCount;
  }

  int getPermitCount() {
    return permitCount;
  }

  List<Long> listStartsAfter(long timeNs) {
    return startsNs.stream().filter(startNs -> startNs > timeNs).toList();
  }

  void clear() {
    startsNs.clear();
    reportedPermitCount = 0;
    permitCount = 0;
  }
}
