package dev.surety.node.archive;

import com.google.protobuf.ByteString;
import dev.surety.archive.Archive;
import dev.surety.archive.ErasureLists;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.Groups;
import dev.surety.protocol.Erasure;
import dev.surety.protocol.ErasurePage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads the erasures that a restore has to repeat. */
final class ArchivedErasures {
  private ArchivedErasures() {}

  /**
   * Returns, by partition, the erasures of the histories up to {@code newestNumber} that the cuts
   * of {@code plan} are not known to include. Blocks.
   */
  static Map<Integer, ErasurePage> readMissing(Archive archive, History plan, long newestNumber)
      throws IOException {
    long firstNumber = findRootNumber(archive, plan);
    Map<Integer, ErasurePage> pages = new TreeMap<>();
    for (int group : plan.getGroupsList()) {
      Map<ByteString, Erasure> missing = new LinkedHashMap<>();
      Set<ByteString> includedIds = new HashSet<>();
      for (long number = firstNumber;
          number <= newestNumber && group != Groups.METADATA;
          number++) {
        for (Erasure erasure : readErasures(archive, number, group)) {
          missing.putIfAbsent(erasure.getId(), erasure);
          if (number == plan.getParentNumber()
              && erasure.getEntryIndex() <= plan.getCutsOrThrow(group).getIndex()) {
            includedIds.add(erasure.getId());
          }
        }
      }
      missing.keySet().removeAll(includedIds);
      if (!missing.isEmpty()) {
        pages.put(group, ErasurePage.newBuilder().addAllErasures(missing.values()).build());
      }
    }
    return pages;
  }

  /**
   * Returns the ancestor of {@code plan} that began with a running cluster's own state. That state
   * has every earlier erasure, except those that a recovery gave up, whose names may be in use.
   */
  private static long findRootNumber(Archive archive, History plan) throws IOException {
    History history = plan;
    while (history.getParentNumber() > 0) {
      history = archive.readHistory(history.getParentNumber());
    }
    return history.getNumber();
  }

  private static List<Erasure> readErasures(Archive archive, long historyNumber, int group)
      throws IOException {
    List<Erasure> erasures = new ArrayList<>();
    for (ByteString list : archive.getErasureLists().readLists(historyNumber, group)) {
      for (Erasure erasure : ErasurePage.parseFrom(list).getErasuresList()) {
        long nextNumber = erasures.size() + 1L;
        if (erasure.getNumber() > nextNumber) {
          throw ErasureLists.createMissingError(historyNumber, group, nextNumber);
        }
        if (erasure.getNumber() == nextNumber) {
          erasures.add(erasure);
        }
      }
    }
    return erasures;
  }
}
