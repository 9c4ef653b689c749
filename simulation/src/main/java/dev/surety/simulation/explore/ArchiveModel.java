package dev.surety.simulation.explore;

import dev.surety.core.effect.EffectRules;
import dev.surety.core.effect.Reservations;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.LostSuffix;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.simulation.explore.World.Archive;
import dev.surety.simulation.explore.World.Item;
import dev.surety.simulation.explore.World.KeyRecord;
import dev.surety.simulation.explore.World.Message;
import dev.surety.simulation.explore.World.Remote;
import dev.surety.simulation.explore.World.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Reservations, uploads and restores. An upload takes the whole log and is known at once. That
 * covers a slower archive, because a leader may also wait with any request.
 */
record ArchiveModel(ProviderDefinition provider, int maxRestoreCount) {
  private static final Reservations.Use USE = new Reservations.Use(0, TimeRange.of(0), 0, 0);

  /** Matches no attempt of the restored history. */
  private static final int LOST_ATTEMPT_NUMBER = -1;

  static boolean permitsRequest(World world, OpenObligation open) {
    return world.archive() == null || Reservations.permitsRequest(open, USE, 0);
  }

  static OpenObligation awaitHandle(World world, OpenObligation before, OpenObligation after) {
    return world.archive() == null
        ? after
        : Reservations.awaitHandle(before, after, World.UNARCHIVED_INDEX);
  }

  void listSteps(World world, BiConsumer<String, World> steps) {
    Archive archive = world.archive();
    if (archive == null) {
      return;
    }
    for (int index = 0; index < world.lane().size(); index++) {
      Item item = world.lane().get(index);
      OpenObligation open = item.open();
      if (open != null && !Reservations.isReserved(open, USE)) {
        OpenObligation reserved = Reservations.reserve(open, USE, World.UNARCHIVED_INDEX);
        steps.accept("reserve " + index, world.withItem(index, item.withOpen(reserved)));
      }
    }
    steps.accept("upload", uploadLog(world, archive));
    steps.accept("restore", restoreArchive(world, archive));
  }

  private static World uploadLog(World world, Archive archive) {
    List<Item> lane = new ArrayList<>();
    for (Item item : world.lane()) {
      OpenObligation open = item.open();
      lane.add(open == null ? item : item.withOpen(open.toBuilder().clearBarrierIndex().build()));
    }
    List<Item> archived = lane.stream().map(item -> item.withRemote(Remote.UNTOUCHED)).toList();
    return new World(
        List.copyOf(lane),
        world.messages(),
        world.reordered(),
        new Archive(archived, archive.restoreCount()));
  }

  /** The requests of the old cluster can still arrive. The last restore ends the barrier. */
  private World restoreArchive(World world, Archive archive) {
    List<Item> lane = new ArrayList<>();
    for (int index = 0; index < archive.lane().size(); index++) {
      lane.add(restoreItem(archive.lane().get(index), world.lane().get(index).remote()));
    }
    Set<Message> messages = new HashSet<>();
    for (Message message : world.messages()) {
      if (message instanceof Request old
          && (old.kind() == CallKind.CALL_KIND_SEND || old.kind() == CallKind.CALL_KIND_ABORT)) {
        messages.add(new Request(old.index(), old.kind(), LOST_ATTEMPT_NUMBER, 0, old.handle()));
      }
    }
    int count = archive.restoreCount() + 1;
    return new World(
        List.copyOf(lane),
        Set.copyOf(messages),
        world.reordered(),
        count < maxRestoreCount ? new Archive(archive.lane(), count) : null);
  }

  private Item restoreItem(Item archived, Remote remote) {
    OpenObligation open = archived.open();
    if (open == null) {
      return archived.withRemote(remote);
    }
    if (Reservations.isValidInEpoch(open, USE.epoch())) {
      open = Reservations.assumeLostAttempt(open, provider, LostSuffix.getDefaultInstance());
    }
    if (remote.effectCount() > 0 && remote.key() != KeyRecord.APPLIED) {
      // The provider has pruned the key, so the window that the reservation opened is over.
      open = EffectRules.advanceTime(open, provider.getContract(), USE.now(), true);
    }
    return archived.withOpen(open).withRemote(remote);
  }
}
