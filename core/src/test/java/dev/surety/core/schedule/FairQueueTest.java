package dev.surety.core.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.port.PermitRequest;
import dev.surety.core.port.PermitRequest.Purpose;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final PermitScheduler scheduler =
      new PermitScheduler(new VirtualTime(), new ReportQueue());
  private final FairQueue queue = new FairQueue(stream -> true);

  @Test
  void doubtsGoFirstButLeaveAShareToSends() {
    for (int index = 0; index < 100; index++) {
      addWaiter("s" + index, Purpose.SEND, NO_DEADLINE, 0);
      addWaiter("s" + index, Purpose.DOUBT, NO_DEADLINE, 0);
    }
    List<Purpose> purposes = pollWaiters(22).stream().map(w -> w.request.purpose()).toList();

    assertThat(purposes.subList(0, 6)).containsOnly(Purpose.DOUBT);
    assertThat(Collections.frequency(purposes, Purpose.SEND)).isEqualTo(10);
  }

  @Test
  void streamsTakeTurnsAndEachServesItsEarliestDeadline() {
    Waiter never = addWaiter("a", Purpose.SEND, NO_DEADLINE, 0);
    Waiter late = addWaiter("a", Purpose.SEND, 9000, 0);
    Waiter soon = addWaiter("a", Purpose.SEND, 5000, 0);
    Waiter other = addWaiter("b", Purpose.SEND, NO_DEADLINE, 0);

    assertThat(pollWaiters(4)).containsExactly(soon, other, late, never);
    assertThat(queue.poll(0, FairQueue.Mode.NORMAL)).isNull();
  }

  @Test
  void laneWithoutADeadlineOvertakesDeadlinesAfterTenMinutes() {
    Waiter old = addWaiter("a", Purpose.SEND, NO_DEADLINE, 0);
    Waiter urgent = addWaiter("a", Purpose.SEND, 605_000, 600_000);

    assertThat(pollWaiters(2)).containsExactly(old, urgent);
  }

  @Test
  void removalKeepsTheOrderOfTheRest() {
    var random = new Random(1);
    List<Waiter> waiters = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      waiters.add(addWaiter("a", Purpose.SEND, random.nextInt(500_000), 0));
      if (random.nextInt(3) == 0) {
        queue.remove(waiters.remove(random.nextInt(waiters.size())), 0);
      }
    }

    assertThat(pollWaiters(queue.size()))
        .containsExactlyInAnyOrderElementsOf(waiters)
        .isSortedAccordingTo(Comparator.comparingLong(waiter -> waiter.deadlineMs));
    assertThat(queue.getStreamCount()).isZero();
  }

  /** Adds a lane of a stream with a backlog. Both clocks read {@code nowMs}. */
  private Waiter addWaiter(String stream, Purpose purpose, long expiresAtMs, long nowMs) {
    var request = new PermitRequest("p", "", stream, "t", purpose, expiresAtMs, 60_000, 100, 0);
    var waiter = new Waiter(scheduler, request, permit -> {}, nowMs * 1_000_000, nowMs);
    queue.add(waiter, nowMs * 1_000_000);
    return waiter;
  }

  private List<Waiter> pollWaiters(int count) {
    return Stream.generate(() -> queue.poll(0, FairQueue.Mode.NORMAL)).limit(count).toList();
  }
}
