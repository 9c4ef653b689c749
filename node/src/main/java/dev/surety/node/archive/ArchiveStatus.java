package dev.surety.node.archive;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.ArchiveProgress;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.GroupProgress;
import dev.surety.protocol.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What the reachable nodes report about the current history.
 *
 * @param groups lacks the groups without a reachable leader
 * @param errors by node id
 */
public record ArchiveStatus(
    ClusterMetadata metadata, Map<Integer, GroupProgress> groups, Map<String, String> errors) {
  public static ArchiveStatus mergeStatuses(ClusterMetadata metadata, List<NodeStatus> nodes) {
    Map<Integer, GroupProgress> groups = new TreeMap<>();
    Map<String, String> errors = new TreeMap<>();
    for (NodeStatus node : nodes) {
      ArchiveProgress progress = node.getArchive();
      if (!progress.getRequestId().equals(metadata.getArchive().getRequestId())) {
        continue;
      }
      progress
          .getGroupsMap()
          .forEach(
              (group, reported) ->
                  groups.merge(
                      group,
                      reported,
                      BinaryOperator.maxBy(
                          Comparator.comparingLong(GroupProgress::getArchivedIndex))));
      if (!progress.getError().isEmpty()) {
        errors.put(node.getNodeId(), progress.getError());
      }
    }
    return new ArchiveStatus(metadata, groups, errors);
  }

  public GroupProgress getProgress(int group) {
    return groups.getOrDefault(group, GroupProgress.getDefaultInstance());
  }

  /** Also has the groups without a reachable leader. */
  Map<Integer, GroupProgress> getAllProgress() {
    return Groups.listGroups(metadata).stream()
        .collect(Collectors.toMap(group -> group, this::getProgress));
  }

  boolean holdsForAllGroups(Predicate<GroupProgress> condition) {
    return Groups.listGroups(metadata).stream().map(this::getProgress).allMatch(condition);
  }
}
