package dev.surety.core.metadata;

import dev.surety.protocol.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The failure domains of a cluster's members. A member without a zone shares none. */
public final class Zones {
  private final Map<String, String> zonesById = new HashMap<>();

  public Zones(List<Member> members) {
    members.stream()
        .filter(member -> !member.getZone().isEmpty())
        .forEach(member -> zonesById.put(member.getId(), member.getZone()));
  }

  /** Returns the zone that has more than half of {@code nodeIds}. */
  public Optional<String> findMajorityZone(List<String> nodeIds) {
    return nodeIds.stream()
        .filter(id -> 2 * countInZoneOf(id, nodeIds) > nodeIds.size())
        .map(zonesById::get)
        .findAny();
  }

  /** Returns how many pairs of {@code nodeIds} share a zone. An even spread has the fewest. */
  int countSharedPairs(List<String> nodeIds) {
    int pairCount = 0;
    for (int index = 1; index < nodeIds.size(); index++) {
      pairCount += countInZoneOf(nodeIds.get(index), nodeIds.subList(0, index));
    }
    return pairCount;
  }

  private int countInZoneOf(String nodeId, List<String> nodeIds) {
    String zone = zonesById.get(nodeId);
    int count = 0;
    for (String id : nodeIds) {
      count += zone != null && zone.equals(zonesById.get(id)) ? 1 : 0;
    }
    return count;
  }
}
