package dev.surety.simulation.explore;

import dev.surety.core.effect.Reservations;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.Outcome;
import dev.surety.simulation.Promises;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One state of the exploration: a lane of two obligations, their provider and the network.
 *
 * @param archive null without the barrier
 */
record World(List<Item> lane, Set<Message> messages, boolean reordered, @Nullable Archive archive) {
  /** Stands for every entry that is not archived. All others have the index 0. */
  static final long UNARCHIVED_INDEX = 1;

  /** The lane at the archive's end, without the provider's side. */
  record Archive(List<Item> lane, int restoreCount) {}

  /** What the provider remembers under a key. */
  enum KeyRecord {
    NONE,
    PENDING,
    APPLIED,
    DECLINED,
    ABORTED
  }

  /**
   * The provider's side of one obligation.
   *
   * @param workingCount requests that were accepted and have not finished
   * @param visible lookups no longer lag behind
   * @param handle the prepared object that was sent or aborted
   */
  record Remote(KeyRecord key, int effectCount, int workingCount, boolean visible, String handle) {
    static final Remote UNTOUCHED = new Remote(KeyRecord.NONE, 0, 0, false, "");

    Remote withKey(KeyRecord newKey) {
      return new Remote(newKey, effectCount, workingCount, visible, handle);
    }
  }

  /**
   * @param open the production state, or null once there is an outcome
   * @param lapsedThrough the attempts up to this number can no longer reach the provider
   */
  record Item(
      @Nullable OpenObligation open, @Nullable Outcome outcome, int lapsedThrough, Remote remote) {
    Item withOpen(OpenObligation newOpen) {
      return new Item(newOpen, outcome, lapsedThrough, remote);
    }

    Item withRemote(Remote newRemote) {
      return new Item(open, outcome, lapsedThrough, newRemote);
    }
  }

  /** A request or a reply for the obligation at {@code index}. */
  sealed interface Message {
    int index();
  }

  /**
   * @param number the last attempt when the request was made
   * @param lapsedThrough for a lookup, the last attempt that had lapsed
   */
  record Request(int index, CallKind kind, int number, int lapsedThrough, String handle)
      implements Message {}

  record Reply(int index, Evidence evidence) implements Message {}

  World withItem(int index, Item item) {
    return new World(
        index == 0 ? List.of(item, lane.get(1)) : List.of(lane.get(0), item),
        messages,
        reordered,
        archive);
  }

  World addMessage(Message message) {
    boolean matters = lane.get(message.index()).open() != null || isSend(message);
    Set<Message> result = new HashSet<>(messages);
    if (matters) {
      result.add(message);
    }
    return new World(lane, Set.copyOf(result), reordered, archive);
  }

  World removeMessage(Message message) {
    Set<Message> result = new HashSet<>(messages);
    result.remove(message);
    return new World(lane, Set.copyOf(result), reordered, archive);
  }

  World settle(int index, Outcome outcome) {
    return settle(index, outcome, /* isRepeatable= */ false, /* holdsLane= */ false);
  }

  /** Records an outcome. Only a send can still matter after it. */
  World settle(int index, Outcome outcome, boolean isRepeatable, boolean holdsLane) {
    Set<Message> remaining = new HashSet<>(messages);
    remaining.removeIf(message -> message.index() == index && !isSend(message));
    World result =
        new World(lane, Set.copyOf(remaining), reordered, archive)
            .withItem(index, new Item(null, outcome, 0, lane.get(index).remote()));
    OpenObligation next = lane.get(1).open();
    if (index > 0 || next == null) {
      return result;
    }
    OpenObligation.Builder head = next.toBuilder();
    if (!holdsLane) {
      head.clearPreviousOffset();
    }
    if (archive != null) {
      Reservations.inheritBarrier(
          Objects.requireNonNull(lane.get(0).open()),
          outcome,
          isRepeatable,
          UNARCHIVED_INDEX,
          head);
    }
    return result.withItem(1, lane.get(1).withOpen(head.build()));
  }

  /** The model keeps the second obligation behind the first for as long as that holds the lane. */
  boolean isLaneHeld() {
    OpenObligation next = lane.get(1).open();
    return lane.get(0).open() == null && next != null && next.hasPreviousOffset();
  }

  World releaseLane() {
    OpenObligation next = Objects.requireNonNull(lane.get(1).open());
    return withItem(1, lane.get(1).withOpen(next.toBuilder().clearPreviousOffset().build()));
  }

  boolean hasSendInFlight(int index) {
    return messages.stream().anyMatch(message -> message.index() == index && isSend(message));
  }

  /** Returns the promise that this state breaks, or null. */
  @Nullable String findViolation(Contract contract) {
    for (Item item : lane) {
      int effectCount =
          Math.min(item.remote().effectCount(), contract.getRepeatable() ? 1 : Integer.MAX_VALUE);
      Outcome outcome = item.outcome();
      if (effectCount > 1) {
        return "duplicate effect";
      }
      if (outcome != null && !Promises.isTrueOutcome(outcome, effectCount)) {
        return outcome.getKind() + " " + outcome.getCause() + " with " + effectCount + " effects";
      }
    }
    return reordered ? "reordered" : null;
  }

  private static boolean isSend(Message message) {
    return message instanceof Request request && request.kind() == CallKind.CALL_KIND_SEND;
  }
}
