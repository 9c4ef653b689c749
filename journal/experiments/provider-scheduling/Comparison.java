package dev.surety.core.schedule;

import static dev.surety.core.schedule.SimulatedLanes.getLatencyQuantile;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_APPLIED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_THROTTLED;
import static dev.surety.protocol.EvidenceKind.EVIDENCE_KIND_UNKNOWN;

import dev.surety.core.schedule.SimulatedLanes.Lane;
import dev.surety.core.schedule.SimulatedLanes.Reply;
import java.util.List;
import java.util.function.Consumer;

/** Prints the figures of journal/provider-scheduling.md. Arguments: suite, then design. */
final class Comparison extends SchedulingFixture {
  private static String design;

  public static void main(String[] arguments) {
    design = arguments.length > 1 ? arguments[1] : "tokens";
    switch (arguments[0]) {
      case "budget" -> compareBudgets();
      case "fairness" -> compareFairness();
      case "reactions" -> measureReactions();
      default -> throw new IllegalArgumentException("suite: " + arguments[0]);
    }
  }

  private static void compareBudgets() {
    runBacklog("3 busy nodes", 3, 3, test -> {});
    runBacklog("1 busy node of 3", 3, 1, test -> {});
    runBacklog("50 busy nodes", 50, 50, test -> {});
    runBacklog("1 busy node of 50", 50, 1, test -> {});
    runBacklog(
        "commits of 1-50 ms", 3, 3, t -> t.lanes.commitSeconds = n -> t.random.nextDouble(.001, .05));
    runBacklog(
        "2 s commit stall every 20 s",
        3,
        3,
        t -> t.lanes.commitSeconds = n -> Math.max(0.002, t.time.getSeconds() % 20 > 18 ? 20 - t.time.getSeconds() % 20 : 0));
    for (int nodeCount : new int[] {3, 12, 50}) {
      Comparison test = start(nodeCount, 200);
      List<Lane> arrivals = test.lanes.addArrivals(100, 60, nodeCount);
      test.runFor(62);
      System.out.printf(
          "half load, %d nodes: on hand %.3f, p99 %.0f ms%n",
          nodeCount,
          1 - (double) test.lanes.queuedCount / arrivals.size(),
          1000 * getLatencyQuantile(arrivals, 0.99));
    }
    Comparison test = start(12, 1);
    test.lanes.addBacklog(1000, 12);
    CallLog calls = test.runFor(120);
    System.out.printf("1/s, 12 nodes: %d calls in 120 s, peak %d%n", calls.countCalls(), calls.getPeakCount(1));
  }

  private static void runBacklog(String name, int nodeCount, int busyCount, Consumer<Comparison> setUp) {
    Comparison test = start(nodeCount, 200);
    setUp.accept(test);
    test.lanes.addBacklog(50_000, busyCount);
    List<Lane> quiet = test.lanes.addArrivals(10, 55, nodeCount);
    CallLog calls = test.runFor(60);
    System.out.printf(
        "%s: used %.3f, peak/1 s %d, peak/0.1 s %d, quiet p99 %.0f ms, requests/s %d%n",
        name,
        calls.countCalls() / 12_000.0,
        calls.getPeakCount(1),
        calls.getPeakCount(0.1),
        1000 * getLatencyQuantile(quiet, 0.99),
        test.cluster == null ? 0 : test.cluster.requestCount / 62);
  }

  private static void compareFairness() {
    runFairness("old backlog after a restart", test -> test.lanes.addBacklog(50_000, 3));
    runFairness(
        "backlog that is just as new",
        t -> t.lanes.addBacklog(50_000, 3).forEach(lane -> lane.recordedSeconds = t.time.getSeconds()));
    runFairness(
        "one stream with 100,000 lanes",
        test -> {
          for (int index = 0; index < 100_000; index++) {
            test.lanes.addLane(0, "large").streamOpenCount = 100_000;
          }
        });
  }

  private static void runFairness(String name, Consumer<Comparison> addBacklog) {
    Comparison test = start(3, 200);
    addBacklog.accept(test);
    test.runFor(0.01);
    List<Lane> quiet = test.lanes.addArrivals(10, 60, 3);
    test.runFor(330);
    System.out.printf(
        "%s: quiet p50 %.3f s, p99 %.3f s%n",
        name, getLatencyQuantile(quiet, 0.5), getLatencyQuantile(quiet, 0.99));
  }

  private static void measureReactions() {
    int[][] cases = {{200, 100, 1000}, {200, 100, 0}, {200, 180, 1000}, {1000, 20, 1000}, {0, 100, 1000}};
    for (int[] rates : cases) {
      var test = new Comparison();
      test.startCluster(3, rates[0] == 0 ? createProvider() : createProvider(rates[0]));
      test.lanes.provider = new TokenBucketProvider(test.time, rates[1], rates[2]);
      test.lanes.addBacklog(60_000, 3);
      for (int seconds : new int[] {30, 240}) {
        CallLog calls = test.runFor(seconds);
        System.out.printf(
            "configured %d, real %d, Retry-After %d ms, next %d s: used %.3f, throttled %.4f%n",
            rates[0], rates[1], rates[2], seconds,
            (double) calls.countCalls(EVIDENCE_KIND_APPLIED) / seconds / rates[1],
            (double) calls.countCalls(EVIDENCE_KIND_THROTTLED) / calls.countCalls());
      }
    }
    for (double failureSeconds : new double[] {0.01, 2}) {
      Comparison test = start(3, 200);
      test.lanes.addBacklog(50_000, 3);
      test.runFor(5);
      test.lanes.provider = request -> new Reply(EVIDENCE_KIND_UNKNOWN, failureSeconds);
      CallLog outage = test.runFor(30);
      test.lanes.provider = request -> new Reply(EVIDENCE_KIND_APPLIED, 0.05);
      System.out.printf(
          "30 s outage, calls fail after %.2f s: %d calls, %d obligations in doubt, recovery costs %.1f s%n",
          failureSeconds,
          outage.countCalls(),
          outage.calls().stream().map(call -> call.request().stream()).distinct().count(),
          20 - test.runFor(20).countCalls() / 200.0);
    }
  }

  private static Comparison start(int nodeCount, int ratePerSecond) {
    var test = new Comparison();
    if (design.equals("tokens")) {
      test.startCluster(nodeCount, createProvider(ratePerSecond));
    } else {
      var shares = new RateShareCluster(test.time, nodeCount, ratePerSecond, design.equals("leases"));
      test.lanes = new SimulatedLanes(test.time, test.random, shares.nodes::get);
      test.time.runFor(2);
    }
    return test;
  }
}
