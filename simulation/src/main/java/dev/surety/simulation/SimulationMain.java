package dev.surety.simulation;

import dev.surety.protocol.Contract;
import dev.surety.simulation.cluster.SimulatedCluster;
import dev.surety.simulation.consensus.ConsensusSimulation;
import dev.surety.simulation.explore.Explorer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs many seeds, or a deeper exploration than the tests do. Exits with 1 on a violation. */
public final class SimulationMain {
  private static final String USAGE =
      """
      Usage: bin/simulate seeds FIRST_SEED SEED_COUNT
             bin/simulate consensus FIRST_SEED SEED_COUNT
             bin/simulate explore ATTEMPT_COUNT MESSAGE_COUNT [RESTORE_COUNT]

      For seeds, FIRST_SEED is the start of a range, plus an offset, plus any number below 1000000.

        Range       Workload
        0           Faults and deploys, and restores from copies in a fifth of the seeds
        800000000   The loss of every disk, or disk images, with an archive
        900000000   Restores from copies with timers, chained outcomes and supersede keys
        1000000000  Imports, pauses, bulk cancellations, resubmits and reruns
        1024000000  The same, with processors that deduplicate, carry forward and compensate
        1024500000  The same, with versions that carry alike, and the override earlier_output
        9000000000  Reruns, and the rollback and removal of a processor

        Offset      Adds
        5000000     Five nodes and replicas, also on top of an offset of whole tens of millions
        22000000    A repeatable provider
        40000000    Waits, kept timers and traces
        50000000    Retention rules of seconds
        51000000    Retention rules and erasures
        60000000    Erasures
        70000000    Sent events and rollouts
        71000000    Sent events, rollouts, and bulk denials after a restore from copies
        90000000    Sent events, rollouts and erasures

      For consensus, the wall clocks stand still from seed 100000000 on. From 200000000 on, there
      are seven machines, mostly five voters, and two faulty disks at once.""";

  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final AtomicLong violationCount = new AtomicLong();

  private SimulationMain() {}

  public static void main(String[] arguments) {
    if (!String.join(" ", arguments)
        .matches("((seeds|consensus) [0-9]{1,18}|explore( [0-9]{1,9}){1,2}) [0-9]{1,9}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    long first = Long.parseLong(arguments[1]);
    int second = Integer.parseInt(arguments[2]);
    var run = new SimulationMain();
    if (!arguments[0].equals("explore")) {
      LongFunction<Map<String, Long>> simulation =
          arguments[0].equals("seeds")
              ? SimulationMain::simulateCluster
              : ConsensusSimulation::runSeed;
      LongStream.range(first, first + second)
          .parallel()
          .forEach(seed -> run.runSeed(simulation, seed));
    } else {
      int restoreCount = arguments.length > 3 ? Integer.parseInt(arguments[3]) : 0;
      for (var replies : List.of(Explorer.Replies.ALL, Explorer.Replies.OF_COPY)) {
        var bounds = new Explorer.Bounds((int) first, second, restoreCount, replies);
        Explorer.listContracts().parallelStream()
            .filter(
                contract ->
                    replies == Explorer.Replies.ALL
                        || contract.hasLookupLagMs()
                        || contract.hasKeyRetentionMs())
            .forEach(contract -> run.explore(contract, bounds));
      }
    }
    System.out.println(run.violationCount + " violations; " + run.totals);
    System.exit(run.violationCount.get() == 0 ? 0 : 1);
  }

  private static Map<String, Long> simulateCluster(long seed) {
    SimulatedCluster.Result result = SimulatedCluster.runSeed(seed);
    Map<String, Long> counts = new HashMap<>(result.counts());
    counts.put("steps", result.stepCount());
    return counts;
  }

  private void runSeed(LongFunction<Map<String, Long>> simulation, long seed) {
    totals.merge("seeds", 1L, Long::sum);
    try {
      simulation.apply(seed).forEach((name, count) -> totals.merge(name, count, Long::sum));
    } catch (AssertionError e) {
      violationCount.incrementAndGet();
      System.out.println(String.valueOf(e.getMessage()).replaceAll("\\s+", " "));
      if (e.getCause() instanceof RuntimeException cause) {
        cause.printStackTrace(System.out);
      }
    }
  }

  private void explore(Contract contract, Explorer.Bounds bounds) {
    Explorer.Result result = new Explorer(contract, bounds).explore();
    totals.merge("contracts", 1L, Long::sum);
    totals.merge("states", (long) result.stateCount(), Long::sum);
    if (result.violation() != null) {
      violationCount.incrementAndGet();
    }
    System.out.println(contract.toString().replace('\n', ' ') + bounds.replies() + " " + result);
  }
}
