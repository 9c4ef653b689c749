package dev.surety.simulation.explore;

import dev.surety.core.effect.Observation;
import dev.surety.core.effect.ReplyRules;
import dev.surety.core.restore.RestorePolicy;
import dev.surety.protocol.Contract;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.OpenObligation;
import dev.surety.simulation.explore.Explorer.Replies;
import dev.surety.simulation.explore.World.Item;
import dev.surety.simulation.explore.World.KeyRecord;
import dev.surety.simulation.explore.World.Remote;
import dev.surety.simulation.explore.World.Reply;
import dev.surety.simulation.explore.World.Request;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Everything that a provider may do without breaking its contract. */
final class ProviderModel {
  private final Contract contract;
  private final Replies replies;

  /** The observations for a reply of a provider that has forgotten nothing. */
  private final Map<Observation, Boolean> retained;

  ProviderModel(Contract contract, Replies replies) {
    this.contract = contract;
    this.replies = replies;
    retained = replies == Replies.ALL ? Map.of() : Map.of(Observation.EFFECT_RETAINED, true);
  }

  /** Lists the ways to handle {@code request}, which {@code world} no longer has in flight. */
  void listDeliveries(World world, Request request, BiConsumer<String, World> steps) {
    Remote remote = world.lane().get(request.index()).remote();
    BiConsumer<EvidenceKind, Remote> answer =
        (kind, after) ->
            listReplies(
                world, request, createEvidence(request, kind).build(), after, retained, steps);
    switch (request.kind()) {
      case CALL_KIND_SEND -> {
        listSendReplies(selectObject(remote, request), answer);
        listUnconfirmedReplies(world, request, selectObject(remote, request), steps);
        if (replies == Replies.ALL) {
          Evidence.Builder decline = createEvidence(request, EvidenceKind.EVIDENCE_KIND_DECLINED);
          listReplies(
              world,
              request,
              decline.setAttemptOnly(true).build(),
              selectObject(remote, request),
              retained,
              steps);
        }
        if (request.number()
            > 1) { // Without an earlier attempt, the rules treat it like THROTTLED.
          answer.accept(EvidenceKind.EVIDENCE_KIND_REFUSED, selectObject(remote, request));
        }
      }
      case CALL_KIND_LOOKUP -> {
        listLookupReplies(remote, answer);
        OpenObligation open = world.lane().get(request.index()).open();
        if (replies == Replies.ALL && open != null && open.getAccepted()) {
          answer.accept(EvidenceKind.EVIDENCE_KIND_REFUSED, remote);
        }
        listForgetfulReply(world, request, EvidenceKind.EVIDENCE_KIND_ABSENT, remote, steps);
      }
      case CALL_KIND_ABORT -> {
        listAbortReplies(selectObject(remote, request), answer);
        Remote barred = selectObject(remote, request).withKey(KeyRecord.ABORTED);
        listForgetfulReply(world, request, EvidenceKind.EVIDENCE_KIND_ABORTED, barred, steps);
      }
      case CALL_KIND_PREPARE -> {
        answer.accept(EvidenceKind.EVIDENCE_KIND_INVALID, remote);
        for (String handle : List.of("first", "second")) {
          Evidence.Builder prepared =
              createEvidence(request, EvidenceKind.EVIDENCE_KIND_PREPARED).setHandle(handle);
          steps.accept(
              "provider prepares " + handle,
              world.addMessage(new Reply(request.index(), prepared.build())));
        }
      }
      case CALL_KIND_CLEANUP, UNRECOGNIZED ->
          throw new IllegalArgumentException("kind: " + request.kind());
    }
  }

  /** Lists what the provider does by itself: finish accepted work and prune keys. */
  void listOwnSteps(World world, int index, BiConsumer<String, World> steps) {
    Item item = world.lane().get(index);
    Remote remote = item.remote();
    if (remote.workingCount() > 0) {
      for (KeyRecord result : List.of(KeyRecord.APPLIED, KeyRecord.DECLINED)) {
        int effectCount = remote.effectCount() + (result == KeyRecord.APPLIED ? 1 : 0);
        var after =
            new Remote(
                result, effectCount, remote.workingCount() - 1, remote.visible(), remote.handle());
        steps.accept(
            "provider finishes " + index + " as " + result, updateRemote(world, index, after));
      }
    }
    OpenObligation open = item.open();
    boolean prunable = remote.key() == KeyRecord.APPLIED || remote.key() == KeyRecord.DECLINED;
    // The margin of half of key_retention outlasts every request.
    if (contract.hasKeyRetentionMs()
        && prunable
        && (open == null || open.getKeyWindowClosed())
        && !world.hasSendInFlight(index)) {
      steps.accept(
          "provider prunes key " + index,
          updateRemote(world, index, remote.withKey(KeyRecord.NONE)));
    }
  }

  /** The model has no clock, so it assumes that the leader notices the end of the retention. */
  private void listForgetfulReply(
      World world,
      Request request,
      EvidenceKind kind,
      Remote after,
      BiConsumer<String, World> steps) {
    Remote before = world.lane().get(request.index()).remote();
    if (before.effectCount() > 0
        && (before.key() == KeyRecord.NONE || !contract.hasKeyRetentionMs())) {
      Evidence reply = createEvidence(request, kind).build();
      listReplies(world, request, reply, after, Map.of(Observation.EFFECT_RETAINED, false), steps);
    }
  }

  /** A 2xx that proves nothing comes from a proxy, or from a provider that has queued the work. */
  private void listUnconfirmedReplies(
      World world, Request request, Remote remote, BiConsumer<String, World> steps) {
    if (replies != Replies.ALL || !contract.hasLookupLagMs() || request.index() > 0) {
      return;
    }
    // A leader sets the field unconfirmed only from feature version 4.
    for (boolean isMarked : new boolean[] {false, true}) {
      Evidence reply =
          createEvidence(request, EvidenceKind.EVIDENCE_KIND_PENDING)
              .setAcknowledged(true)
              .setUnconfirmed(isMarked)
              .build();
      listReplies(world, request, reply, remote, retained, steps);
      listSendReplies(
          remote,
          (kind, after) -> {
            if (kind == EvidenceKind.EVIDENCE_KIND_PENDING) {
              listReplies(world, request, reply, after, retained, steps);
            }
          });
    }
  }

  /** Lists the evidence that a leader with any observations makes of {@code reply}. */
  private void listReplies(
      World world,
      Request request,
      Evidence reply,
      Remote after,
      Map<Observation, Boolean> fixed,
      BiConsumer<String, World> steps) {
    OpenObligation open = world.lane().get(request.index()).open();
    World answered = updateRemote(world, request.index(), after);
    String label = "provider answers " + request + " with " + reply.getKind();
    if (open == null) {
      steps.accept(label, answered);
      return;
    }
    Evidence received = replies == Replies.OF_COPY ? discountForCopy(open, request, reply) : reply;
    for (Evidence evidence :
        Observations.listResults(
            fixed, observed -> ReplyRules.interpretReply(open, contract, received, observed))) {
      steps.accept(
          label + ", which counts as " + evidence.getKind(),
          answered.addMessage(new Reply(request.index(), evidence)));
    }
  }

  private Evidence discountForCopy(OpenObligation copy, Request request, Evidence reply) {
    Evidence discounted =
        RestorePolicy.discountDeclineOfCopy(copy, contract, request.kind(), reply);
    return createEvidence(request, discounted.getKind())
        .setAttemptOnly(discounted.getAttemptOnly())
        .build();
  }

  private void listSendReplies(Remote remote, BiConsumer<EvidenceKind, Remote> answer) {
    answer.accept(EvidenceKind.EVIDENCE_KIND_THROTTLED, remote);
    answer.accept(EvidenceKind.EVIDENCE_KIND_INVALID, remote);
    boolean deduplicates = contract.hasKeyRetentionMs();
    if (remote.key() == KeyRecord.ABORTED || (deduplicates && remote.key() != KeyRecord.NONE)) {
      answer.accept(toEvidenceKind(remote.key()), remote);
      return;
    }
    if (replies == Replies.OF_COPY) {
      // The provider replays the decline of a lost request, and then prunes its key.
      answer.accept(EvidenceKind.EVIDENCE_KIND_DECLINED, remote);
    }
    answer.accept(
        EvidenceKind.EVIDENCE_KIND_DECLINED,
        deduplicates ? remote.withKey(KeyRecord.DECLINED) : remote);
    answer.accept(
        EvidenceKind.EVIDENCE_KIND_APPLIED,
        new Remote(
            KeyRecord.APPLIED,
            remote.effectCount() + 1,
            remote.workingCount(),
            remote.visible(),
            remote.handle()));
    if (contract.getAbort()) {
      answer.accept(EvidenceKind.EVIDENCE_KIND_DECLINED_PENDING_ABORT, remote);
    }
    if (contract.hasLookupLagMs()) {
      answer.accept(
          EvidenceKind.EVIDENCE_KIND_PENDING,
          new Remote(
              KeyRecord.PENDING,
              remote.effectCount(),
              remote.workingCount() + 1,
              remote.visible(),
              remote.handle()));
    }
  }

  private static void listLookupReplies(Remote remote, BiConsumer<EvidenceKind, Remote> answer) {
    KeyRecord state = remote.effectCount() > 0 ? KeyRecord.APPLIED : remote.key();
    answer.accept(toEvidenceKind(state), remote);
    if (state == KeyRecord.APPLIED || state == KeyRecord.DECLINED) {
      answer.accept(EvidenceKind.EVIDENCE_KIND_UNTRACEABLE, remote);
    }
    if (!remote.visible() && state != KeyRecord.NONE) {
      answer.accept(EvidenceKind.EVIDENCE_KIND_ABSENT, remote);
    }
  }

  private static void listAbortReplies(Remote remote, BiConsumer<EvidenceKind, Remote> answer) {
    if (remote.effectCount() > 0) {
      answer.accept(EvidenceKind.EVIDENCE_KIND_APPLIED, remote);
      return;
    }
    if (remote.key() == KeyRecord.PENDING || remote.key() == KeyRecord.DECLINED) {
      answer.accept(toEvidenceKind(remote.key()), remote);
    }
    answer.accept(
        EvidenceKind.EVIDENCE_KIND_ABORTED,
        new Remote(KeyRecord.ABORTED, 0, 0, remote.visible(), remote.handle()));
  }

  /** Another prepared object knows nothing of the first one's key. */
  private static Remote selectObject(Remote remote, Request request) {
    boolean sameObject = remote.handle().isEmpty() || remote.handle().equals(request.handle());
    return new Remote(
        sameObject ? remote.key() : KeyRecord.NONE,
        remote.effectCount(),
        remote.workingCount(),
        remote.visible(),
        request.handle());
  }

  private static World updateRemote(World world, int index, Remote after) {
    Item item = world.lane().get(index);
    boolean overtaken =
        index == 0
            && after.effectCount() > item.remote().effectCount()
            && world.lane().get(1).remote().effectCount() > 0;
    return new World(
            world.lane(), world.messages(), world.reordered() || overtaken, world.archive())
        .withItem(index, item.withRemote(after));
  }

  static Evidence.Builder createEvidence(Request request, EvidenceKind kind) {
    Evidence.Builder evidence = Evidence.newBuilder().setKind(kind).setCallKind(request.kind());
    evidence.setAttemptNumber(request.number());
    if (kind == EvidenceKind.EVIDENCE_KIND_ABSENT) {
      for (int number = 1; number <= request.lapsedThrough(); number++) {
        evidence.addLapsedAttemptNumbers(number);
      }
    }
    return evidence;
  }

  private static EvidenceKind toEvidenceKind(KeyRecord key) {
    return switch (key) {
      case NONE -> EvidenceKind.EVIDENCE_KIND_ABSENT;
      case PENDING -> EvidenceKind.EVIDENCE_KIND_PENDING;
      case APPLIED -> EvidenceKind.EVIDENCE_KIND_APPLIED;
      case DECLINED -> EvidenceKind.EVIDENCE_KIND_DECLINED;
      case ABORTED -> EvidenceKind.EVIDENCE_KIND_ABORTED;
    };
  }
}
