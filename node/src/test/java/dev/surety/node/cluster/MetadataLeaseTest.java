package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataLeaseTest {
  @Test
  void needsRecentAnswersOfAMajorityOfTheVoters() {
    ClusterMetadata.Builder builder = ClusterMetadata.newBuilder();
    List.of("a", "b", "c", "d", "e").forEach(id -> builder.addMembersBuilder().setId(id));
    builder.getMetadataGroupBuilder().addAllReplicaIds(List.of("a", "b", "c"));
    ClusterMetadata metadata = builder.build();
    var lease = new MetadataLease("a");
    long endNs = MetadataLease.DURATION_NS;

    lease.recordConfirmation("b", 0);
    assertThat(lease.isValid(metadata, endNs - 1)).isTrue();
    assertThat(lease.isValid(metadata, endNs)).isFalse();

    lease.recordConfirmation("d", endNs);
    assertThat(lease.isValid(metadata, endNs)).isFalse();
    lease.recordConfirmation("e", endNs);
    assertThat(lease.isValid(metadata, endNs)).isFalse();
    lease.recordConfirmation("c", endNs);
    assertThat(lease.isValid(metadata, endNs)).isTrue();
  }
}
