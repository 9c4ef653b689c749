package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import dev.surety.core.port.ProviderCall;
import dev.surety.protocol.Rate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Checks the calls of all nodes against each provider's rate limit. */
final class RateChecker {
  private final int nodeCount;
  private final Map<String, Deque<Long>> recentCalls = new HashMap<>();

  RateChecker(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /** No window of one period may hold more calls than the limit and a tenth, plus one a node. */
  void checkRate(ProviderCall call, long nowNs) {
    if (call.provider().getLimit().hasRate()) {
      Rate rate = call.provider().getLimit().getRate();
      Deque<Long> startTimesNs =
          recentCalls.computeIfAbsent(call.provider().getName(), name -> new ArrayDeque<>());
      startTimesNs.addLast(nowNs);
      while (startTimesNs.getFirst() <= nowNs - rate.getPeriodMs() * Timeline.NS_PER_MS) {
        startTimesNs.removeFirst();
      }
      long maxCount = rate.getRequestCount() * 11 / 10 + nodeCount;
      require(startTimesNs.size() <= maxCount, "burst above the rate limit", startTimesNs.size());
    }
  }
}
