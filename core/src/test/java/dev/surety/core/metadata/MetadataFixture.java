package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CreateCluster;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.protocol.RequestError;
import dev.surety.protocol.SetMemberState;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The state of a metadata group, which also checks that every command is idempotent. */
final class MetadataFixture {
  ClusterMetadata state = ClusterMetadata.getDefaultInstance();

  /** The nodes are n0, n1 and so on, and take turns through {@code zoneCount} zones, if any. */
  MetadataFixture(int nodeCount, int zoneCount, int partitionCount) {
    List<Member> members =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index -> createMember("n" + index, zoneCount == 0 ? "" : "z" + index % zoneCount))
            .toList();
    applyCommand(
        command ->
            command.setCreateCluster(
                CreateCluster.newBuilder()
                    .setClusterId("cluster")
                    .setPartitionCount(partitionCount)
                    .addAllMembers(members)
                    .addAllMetadataVoterIds(
                        members.stream().map(Member::getId).limit(3).toList())));
  }

  static Member createMember(String id, String zone) {
    return Member.newBuilder().setId(id).setZone(zone).build();
  }

  void applyCommand(Consumer<MetadataCommand.Builder> build) {
    MetadataResponse response = runCommand(build);
    assertThat(response.getError().getMessage()).isEmpty();
    state = response.getMetadata();
    assertThat(runCommand(build)).as("the result of a repetition").isEqualTo(response);
  }

  RequestError getRefusal(Consumer<MetadataCommand.Builder> build) {
    MetadataResponse response = runCommand(build);
    assertThat(response.hasError()).isTrue();
    return response.getError();
  }

  void setMemberState(String id, MemberState memberState) {
    applyCommand(
        command ->
            command.setSetMemberState(SetMemberState.newBuilder().setId(id).setState(memberState)));
  }

  private MetadataResponse runCommand(Consumer<MetadataCommand.Builder> build) {
    MetadataCommand.Builder command = MetadataCommand.newBuilder();
    build.accept(command);
    return MetadataRules.applyCommand(state, command.build());
  }
}
