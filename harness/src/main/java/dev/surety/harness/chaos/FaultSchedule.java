package dev.surety.harness.chaos;

import dev.surety.harness.cluster.Waits;
import dev.surety.harness.digest.Digests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs each track's faults in shuffled rounds, so that a fault repeats only after all the others.
 * The seed fixes the order and the parameters, but not the timing of the processes.
 */
final class FaultSchedule {
  private final long seed;
  private final List<Fault> faults;
  private final boolean injectsEachFault;
  private final Outages outages = new Outages();
  private final Map<Fault, Integer> injectionCounts = new ConcurrentSkipListMap<>();
  private volatile boolean hasFailed;

  /**
   * @param injectsEachFault whether the tracks go on past the duration until each fault has run
   */
  FaultSchedule(long seed, List<Fault> faults, boolean injectsEachFault) {
    this.seed = seed;
    this.faults = faults;
    this.injectsEachFault = injectsEachFault;
  }

  /** Starts faults for {@code duration}, and returns when the last one has been removed. */
  void runTracks(Map<Fault.Track, FaultInjector> injectors, Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> tracks = new ArrayList<>();
      injectors.forEach(
          (track, injector) ->
              tracks.add(
                  CompletableFuture.runAsync(
                      () -> runTrack(track, injector, deadlineNanos), executor)));
      tracks.forEach(CompletableFuture::join);
      Waits.sleep(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  Outages getOutages() {
    return outages;
  }

  Map<Fault, Integer> getInjectionCounts() {
    return injectionCounts;
  }

  private void runTrack(Fault.Track track, FaultInjector injector, long deadlineNanos) {
    Random random = new Random(Digests.combine(seed, Digests.hashText(track.name())));
    List<Fault> round = new ArrayList<>(faults.stream().filter(it -> it.track == track).toList());
    for (int index = 0; !round.isEmpty() && !isFinished(deadlineNanos); index++) {
      if (index % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      Fault fault = round.get(index % round.size());
      try {
        injector.injectFault(fault, new Random(random.nextLong()), outages);
      } catch (IOException e) {
        hasFailed = true;
        throw new UncheckedIOException(fault + ": " + e.getMessage(), e);
      } catch (RuntimeException e) {
        hasFailed = true;
        throw e;
      }
      injectionCounts.merge(fault, 1, Integer::sum);
    }
  }

  private boolean isFinished(long deadlineNanos) {
    return hasFailed
        || (System.nanoTime() - deadlineNanos >= 0
            && (!injectsEachFault || injectionCounts.keySet().containsAll(faults)));
  }
}
