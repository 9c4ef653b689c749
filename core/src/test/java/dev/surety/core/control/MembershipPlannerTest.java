package dev.surety.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.metadata.Groups;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.Placement;
import dev.surety.protocol.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipPlannerTest {
  /** A survivor that resumes the recovery needs the voters with which it started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsNoGroupUntilTheForcedRecoveryIsFinished(boolean isUnfinished) {
    Placement placement = Placement.newBuilder().addReplicaIds("a").build();
    ClusterMetadata.Builder metadata =
        ClusterMetadata.newBuilder()
            .setVersion(1)
            .setPartitionsStarted(true)
            .setMetadataGroup(placement)
            .addPartitions(placement);
    var nodes = new TreeMap<String, NodeStatus>();
    for (String id : List.of("a", "b", "c")) {
      metadata.addMembers(Member.newBuilder().setId(id).setState(MemberState.MEMBER_STATE_ACTIVE));
      nodes.put(
          id,
          NodeStatus.newBuilder()
              .setNodeId(id)
              .setJoined(true)
              .setMetadataReplica(ReplicaStatus.newBuilder().addVoterIds("a"))
              .setRecoveringFromCount(0)
              .setRecoveryUnfinished(isUnfinished && id.equals("b"))
              .build());
    }
    var observed = new ObservedStatus(nodes, Map.of(Groups.METADATA, "a", 0, "a"));

    List<ControlAction> actions =
        new MembershipPlanner("a", Duration.ofMinutes(1))
            .planMembership(metadata.build(), observed, 0);

    assertThat(
            actions.stream()
                .anyMatch(
                    action ->
                        action instanceof ControlAction.ProposeCommand proposal
                            && proposal.command().hasStartMove()))
        .isEqualTo(!isUnfinished);
  }
}
