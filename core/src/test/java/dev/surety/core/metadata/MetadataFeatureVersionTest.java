package dev.surety.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.Member;
import dev.surety.protocol.MemberState;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.NewerFeatureException;
import org.junit.jupiter.api.Test;

class MetadataFeatureVersionTest {
  private static final int NEWER_VERSION = FeatureVersions.LATEST + 1;

  private final MetadataFixture group = new MetadataFixture(3, 0, 3);

  @Test
  void raisesTheVersionOnlyOnceEveryMemberHasAnnouncedIt() {
    announceNewerVersion("n0");
    announceNewerVersion("n1");
    group.setMemberState("n2", MemberState.MEMBER_STATE_DEAD);
    group.applyCommand(command -> command.setRaiseFeatureVersion(NEWER_VERSION));
    assertThat(FeatureVersions.getCommitted(group.state.getConfiguration())).isEqualTo(1);

    announceNewerVersion("n2");

    // This replica is of a node that was rolled back and has not announced that yet.
    assertStops(MetadataCommand.newBuilder().setRaiseFeatureVersion(NEWER_VERSION));
  }

  @Test
  void stopsAtAKnownCommandOfANewerVersion() {
    assertStops(
        MetadataCommand.newBuilder()
            .setRecordPartitionsStarted(true)
            .setFeatureVersion(NEWER_VERSION));
  }

  @Test
  void stopsAtAnUnknownCommandButRefusesAnEmptyOne() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();

    assertStops(
        MetadataCommand.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, field).build()));
    assertThat(group.getRefusal(command -> {}).getMessage()).contains("empty");
  }

  private void announceNewerVersion(String id) {
    group.applyCommand(
        command ->
            command.setAnnounceMember(
                Member.newBuilder().setId(id).setFeatureVersion(NEWER_VERSION)));
  }

  private void assertStops(MetadataCommand.Builder command) {
    assertThatThrownBy(() -> MetadataRules.applyCommand(group.state, command.build()))
        .isInstanceOf(NewerFeatureException.class)
        .hasMessageContaining("upgrade this node");
  }

  @Test
  void replicaCountChangesOnlyFromVersionThree() {
    ClusterMetadata old = new MetadataFixture(5, 0, 4).state;
    MetadataCommand command = MetadataCommand.newBuilder().setSetReplicaCount(5).build();

    assertThat(ReplicaCounts.findRefusal(old, command)).isPresent();
    assertThat(
            MetadataRules.applyCommand(old, command.toBuilder().setFeatureVersion(2).build())
                .getError()
                .getMessage())
        .contains("Finish upgrading");
    assertThat(
            MetadataRules.applyCommand(old, command.toBuilder().setFeatureVersion(3).build())
                .getMetadata()
                .getReplicaCount())
        .isEqualTo(5);
  }
}
