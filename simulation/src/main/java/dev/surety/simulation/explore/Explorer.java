package dev.surety.simulation.explore;

import dev.surety.core.effect.Attempts;
import dev.surety.core.effect.Contracts;
import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.EvidenceRules;
import dev.surety.core.effect.Step;
import dev.surety.core.effect.StepRules;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.Sender;
import dev.surety.simulation.LegalContracts;
import dev.surety.simulation.explore.World.Item;
import dev.surety.simulation.explore.World.KeyRecord;
import dev.surety.simulation.explore.World.Message;
import dev.surety.simulation.explore.World.Remote;
import dev.surety.simulation.explore.World.Reply;
import dev.surety.simulation.explore.World.Request;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explores every interleaving of the production effect rules with a provider, within bounds. Any
 * request or reply can be lost or delayed without limit, and a reply can be applied twice, which
 * also covers crashed and paused leaders. It checks each state for safety, and for progress.
 */
public final class Explorer {
  private static final long DEADLINE_MS = 1_000;
  private static final long FAR_FUTURE_MS = 1L << 50;

  /** Which replies are explored. A leader's steps are always explored with every observation. */
  public enum Replies {
    BASIC,
    /** Also unconfirmed sends, rejected polls, and proofs that a leader discounts without need. */
    ALL,
    /** As BASIC, for a copy that has kept its original's key after a restore. */
    OF_COPY
  }

  /**
   * @param attemptCount for the head of the lane; the obligation behind it gets one
   * @param messageCount requests and replies in flight at once
   * @param restoreCount restores from an archive. With 0, there is no barrier
   */
  public record Bounds(int attemptCount, int messageCount, int restoreCount, Replies replies) {
    public Bounds(int attemptCount, int messageCount, int restoreCount) {
      this(attemptCount, messageCount, restoreCount, Replies.BASIC);
    }

    public Bounds(int attemptCount, int messageCount) {
      this(attemptCount, messageCount, 0);
    }
  }

  /**
   * @param violation the broken promise and the shortest trace to it, or null
   */
  public record Result(int stateCount, @Nullable String violation) {}

  /** All that the choice of a step depends on. */
  private record Situation(OpenObligation open, int lapsedThrough, boolean isQuiet) {}

  private final Map<Situation, Set<Step>> stepsBySituation = new HashMap<>();
  private final Contract contract;
  private final ProviderDefinition provider;
  private final ProviderModel providerModel;
  private final ArchiveModel archiveModel;
  private final Bounds bounds;

  /** The durations in {@code contract} must be longer than one second. */
  public Explorer(Contract contract, Bounds bounds) {
    this.contract = contract;
    this.bounds = bounds;
    provider =
        ProviderDefinition.newBuilder().setContract(contract).setDoubtTimeoutMs(1L << 40).build();
    providerModel = new ProviderModel(contract, bounds.replies());
    archiveModel = new ArchiveModel(provider, bounds.restoreCount());
  }

  /** The rules ignore enforces_deadline, which only changes how the leader learns of a lapse. */
  public static List<Contract> listContracts() {
    return Stream.concat(
            Stream.of(LegalContracts.createRepeatable(5_000)),
            LegalContracts.listContracts(100_000, 5_000, 5_000).stream())
        .filter(contract -> !contract.getEnforcesDeadline())
        .toList();
  }

  public Result explore() {
    OpenObligation head = OpenObligation.newBuilder().setExpiresAtMs(DEADLINE_MS).build();
    OpenObligation second = head.toBuilder().setPreviousOffset(0).build();
    List<Item> lane =
        List.of(
            new Item(head, null, 0, Remote.UNTOUCHED), new Item(second, null, 0, Remote.UNTOUCHED));
    var initial =
        new World(
            lane, Set.of(), false, bounds.restoreCount() > 0 ? new World.Archive(lane, 0) : null);
    var visited = new VisitedWorlds();
    visited.addWorld(initial, /* parentIndex= */ 0);
    for (int index = 0; index < visited.getCount(); index++) {
      World world = visited.getWorld(index);
      String violation = world.findViolation(contract);
      if (violation == null && isStalled(world)) {
        violation = "no progress";
      }
      if (violation != null) {
        return new Result(visited.getCount(), violation + " after " + getTrace(visited, index));
      }
      int parentIndex = index;
      listSteps(
          world,
          (label, next) -> {
            if (next.messages().size() <= bounds.messageCount()) {
              visited.addWorld(next, parentIndex);
            }
          });
    }
    return new Result(visited.getCount(), null);
  }

  /**
   * Whether the head can only wait for doubt_timeout, although its requests were lost, the provider
   * answers, and the table in docs/guarantees.md promises an outcome.
   */
  private boolean isStalled(World world) {
    Item head = world.lane().getFirst();
    OpenObligation open = head.open();
    if (open == null
        || !world.messages().isEmpty()
        || head.lapsedThrough() < open.getHistory().getAttemptCount()
        || head.remote().key() != KeyRecord.NONE
        || head.remote().effectCount() > 0
        || !isProgressPromised(open)) {
      return false;
    }
    if (contract.hasLookupLagMs()) {
      var lookup =
          new Request(0, CallKind.CALL_KIND_LOOKUP, head.lapsedThrough(), head.lapsedThrough(), "");
      Evidence absent =
          ProviderModel.createEvidence(lookup, EvidenceKind.EVIDENCE_KIND_ABSENT).build();
      open =
          listEvidence(
              open, EvidenceRules.applyEvidence(open, contract, absent).obligation(), absent);
    }
    var situation = new Situation(open, head.lapsedThrough(), /* isQuiet= */ false);
    return EnumSet.of(Step.LOOKUP, Step.WAIT)
        .containsAll(stepsBySituation.computeIfAbsent(situation, this::decideSteps));
  }

  private boolean isProgressPromised(OpenObligation open) {
    List<Evidence> listed = open.getHistory().getEvidenceList();
    if (open.getAccepted() && (listed.isEmpty() || !listed.getFirst().getUnconfirmed())) {
      return false; // The provider has lost work that it reported, or release 0.4.0 accepted it.
    }
    boolean mayResend =
        Contracts.allowsResends(contract)
            && !open.getKeyWindowClosed()
            && (!EffectRules.isWithdrawn(open)
                || open.getWithdrawalCause() == Cause.CAUSE_DEADLINE);
    return mayResend
        || contract.getAbort()
        || (contract.hasRequestLifetimeMs() && !open.getAccepted());
  }

  private void listSteps(World world, BiConsumer<String, World> steps) {
    for (int index = 0; index < world.lane().size(); index++) {
      OpenObligation open = world.lane().get(index).open();
      if (open != null) {
        listReconcilerSteps(world, index, open, steps);
        listClockSteps(world, index, open, steps);
      }
      providerModel.listOwnSteps(world, index, steps);
    }
    if (world.isLaneHeld() && !world.hasSendInFlight(0)) {
      steps.accept("the attempts of the hold lapse", world.releaseLane());
    }
    archiveModel.listSteps(world, steps);
    for (Message message : world.messages()) {
      World rest = world.removeMessage(message);
      steps.accept("network loses a message", rest);
      switch (message) {
        case Request request -> {
          providerModel.listDeliveries(rest, request, steps);
          listSenderReports(world, request, steps);
        }
        case Reply reply -> {
          steps.accept("reply is applied", applyReply(rest, reply));
          steps.accept("reply is applied and stays in flight", applyReply(world, reply));
        }
      }
    }
  }

  private void listReconcilerSteps(
      World world, int index, OpenObligation open, BiConsumer<String, World> steps) {
    Item item = world.lane().get(index);
    int attemptCount = open.getHistory().getAttemptCount();
    // doubt_timeout, and without request_lifetime key_retention, outlast every request.
    // Work that the provider keeps reporting as pending can take longer than any timeout.
    boolean reportedPending = open.getAccepted() && !open.getAcceptanceInDoubt();
    boolean quiet =
        item.lapsedThrough() == attemptCount
            && (item.remote().workingCount() == 0 || reportedPending);
    var situation = new Situation(open, item.lapsedThrough(), quiet);
    for (Step step : stepsBySituation.computeIfAbsent(situation, this::decideSteps)) {
      if ((step == Step.SEND || step == Step.PREPARE)
          && !ArchiveModel.permitsRequest(world, open)) {
        continue;
      }
      String label = step + " " + index;
      String handle = open.getHandle();
      switch (step) {
        case SETTLE_WITHDRAWN ->
            steps.accept(label, world.settle(index, EffectRules.getWithdrawalOutcome(open)));
        case SEND -> {
          long lostCount =
              open.getHistory().getAttemptsList().stream().filter(Attempt::hasLostEpoch).count();
          if (attemptCount - lostCount < (index == 0 ? bounds.attemptCount() : 1)) {
            OpenObligation started =
                Attempts.startAttempt(open, provider, Sender.getDefaultInstance(), TimeRange.of(0));
            Remote remote = item.remote();
            // The new attempt's effect can lag, but an earlier one stays visible.
            boolean visible =
                remote.visible() && (remote.effectCount() > 0 || remote.key() != KeyRecord.NONE);
            var lagging =
                new Remote(
                    remote.key(),
                    remote.effectCount(),
                    remote.workingCount(),
                    visible,
                    remote.handle());
            steps.accept(
                label,
                world
                    .withItem(index, item.withOpen(started).withRemote(lagging))
                    .addMessage(
                        new Request(index, CallKind.CALL_KIND_SEND, attemptCount + 1, 0, handle)));
          }
        }
        case LOOKUP ->
            steps.accept(
                label,
                world.addMessage(
                    new Request(
                        index,
                        CallKind.CALL_KIND_LOOKUP,
                        attemptCount,
                        item.lapsedThrough(),
                        handle)));
        case ABORT ->
            steps.accept(
                label,
                world.addMessage(
                    new Request(index, CallKind.CALL_KIND_ABORT, attemptCount, 0, handle)));
        case PREPARE ->
            steps.accept(
                label, world.addMessage(new Request(index, CallKind.CALL_KIND_PREPARE, 0, 0, "")));
        case GIVE_UP ->
            steps.accept(
                label,
                world.settle(index, EffectRules.createFailure(Cause.CAUSE_OUTCOME_UNKNOWN, "")));
        case WAIT -> {}
      }
    }
  }

  /** Returns the steps that a leader can choose with any observations. */
  private Set<Step> decideSteps(Situation situation) {
    List<Integer> lapsed = IntStream.rangeClosed(1, situation.lapsedThrough()).boxed().toList();
    LongFunction<Set<Step>> decideAt =
        timeMs ->
            Observations.listResults(
                Map.of(),
                observed ->
                    StepRules.decideStep(
                        situation.open(), provider, TimeRange.of(timeMs), lapsed, observed));
    Set<Step> steps = EnumSet.copyOf(decideAt.apply(0));
    steps.addAll(decideAt.apply(contract.getLookupLagMs()));
    if (situation.isQuiet() && decideAt.apply(FAR_FUTURE_MS).contains(Step.GIVE_UP)) {
      steps.add(Step.GIVE_UP);
    }
    return steps;
  }

  private void listClockSteps(
      World world, int index, OpenObligation open, BiConsumer<String, World> steps) {
    Item item = world.lane().get(index);
    BiConsumer<String, OpenObligation> change =
        (label, next) -> steps.accept(label, world.withItem(index, item.withOpen(next)));
    change.accept(
        "deadline passes",
        EffectRules.advanceTime(open, contract, TimeRange.of(DEADLINE_MS), false));
    if (index == 0) {
      change.accept(
          "key window closes", EffectRules.advanceTime(open, contract, TimeRange.of(0), true));
      if (EffectRules.canCancel(open, contract)) {
        change.accept("cancel", EffectRules.withdraw(open, Cause.CAUSE_CANCELLED, ""));
      }
    }
    int attemptCount = open.getHistory().getAttemptCount();
    if (item.lapsedThrough() < attemptCount && !world.hasSendInFlight(index)) {
      Remote remote = item.remote();
      var visible =
          new Remote(
              remote.key(), remote.effectCount(), remote.workingCount(), true, remote.handle());
      steps.accept(
          "attempts lapse", world.withItem(index, new Item(open, null, attemptCount, visible)));
    }
  }

  /** A timeout leaves the request in flight. A request that was never written is gone. */
  private void listSenderReports(World world, Request request, BiConsumer<String, World> steps) {
    if (request.kind() == CallKind.CALL_KIND_SEND) {
      for (boolean written : new boolean[] {true, false}) {
        EvidenceKind kind =
            written ? EvidenceKind.EVIDENCE_KIND_UNKNOWN : EvidenceKind.EVIDENCE_KIND_NOT_SENT;
        var report =
            new Reply(request.index(), ProviderModel.createEvidence(request, kind).build());
        steps.accept(
            "sender reports " + kind,
            applyReply(written ? world : world.removeMessage(request), report));
      }
    }
  }

  private World applyReply(World world, Reply reply) {
    Item item = world.lane().get(reply.index());
    OpenObligation open = item.open();
    if (open == null) {
      return world;
    }
    EvidenceRules.Transition transition =
        EvidenceRules.applyEvidence(open, contract, reply.evidence());
    return transition.outcome() != null
        ? world.settle(
            reply.index(),
            transition.outcome(),
            contract.getRepeatable(),
            EffectRules.holdsLane(transition.obligation(), contract, transition.outcome()))
        : world.withItem(
            reply.index(),
            item.withOpen(
                ArchiveModel.awaitHandle(
                    world, open, listEvidence(open, transition.obligation(), reply.evidence()))));
  }

  /**
   * Keeps what the rules read of the listed evidence: whether the last pending reply was
   * unconfirmed, and if so whether the last reply was absent.
   */
  private static OpenObligation listEvidence(
      OpenObligation before, OpenObligation open, Evidence reply) {
    List<Evidence> listed = open.getHistory().getEvidenceList();
    boolean isUnconfirmed =
        reply.getKind() == EvidenceKind.EVIDENCE_KIND_PENDING
            ? reply.getAcknowledged()
            : !listed.isEmpty();
    if (listed.isEmpty() && (!isUnconfirmed || (before.getAccepted() && reply.getUnconfirmed()))) {
      return open;
    }
    AttemptHistory.Builder history = open.getHistory().toBuilder().clearEvidence();
    if (isUnconfirmed) {
      history
          .addEvidenceBuilder()
          .setKind(EvidenceKind.EVIDENCE_KIND_PENDING)
          .setCallKind(CallKind.CALL_KIND_SEND)
          .setAcknowledged(true)
          .setUnconfirmed(
              listed.isEmpty() ? reply.getUnconfirmed() : listed.getFirst().getUnconfirmed());
      if (reply.getKind() == EvidenceKind.EVIDENCE_KIND_ABSENT) {
        history.addEvidenceBuilder().setKind(EvidenceKind.EVIDENCE_KIND_ABSENT);
      }
    }
    return open.toBuilder().setHistory(history).build();
  }

  private List<String> getTrace(VisitedWorlds visited, int lastIndex) {
    List<String> labels = new ArrayList<>();
    for (int index = lastIndex; index > 0; index = visited.getParentIndex(index)) {
      World child = visited.getWorld(index);
      List<String> candidates = new ArrayList<>();
      listSteps(
          visited.getWorld(visited.getParentIndex(index)),
          (label, next) -> {
            if (next.equals(child)) {
              candidates.add(label);
            }
          });
      labels.addFirst(candidates.getFirst());
    }
    return labels;
  }
}
