package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.partition.EventLoops.Loop;
import dev.surety.protocol.ClusterMetadata;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
  private final List<Loop> loops = IntStream.range(0, 4).mapToObj(this::createLoop).toList();

  @Test
  void noOtherReplicaSharesALoopWithAPreferredLeader() {
    assertThat(listLoopIndexes("a")).containsExactly(0, 2, 2, 1, 3, 3);
    assertThat(listLoopIndexes("c")).containsExactly(2, 2, 0, 3, 3, 1);
  }

  @Test
  void replicasWhoseLeadersShareAZoneGetDifferentLoops() {
    ClusterMetadata.Builder metadata = createMetadata("abc", "bac", "cab", "dab", "eab", "abd");
    Map.of("a", "1", "b", "2", "c", "3", "d", "2", "e", "3")
        .forEach((id, zone) -> metadata.addMembersBuilder().setId(id).setZone(zone));

    assertThat(listLoopIndexes(metadata, "a")).containsExactly(0, 2, 2, 3, 3, 1);
  }

  @Test
  void replicaThatMovesInSharesNoLoopWithAPreferredLeader() {
    assertThat(listLoopIndexes(createMetadata("bcd", "cdb", "abc", "acb"), "a"))
        .containsExactly(2, 3, 0, 1);
  }

  @Test
  void nodeWithoutReplicasUsesEveryLoop() {
    assertThat(listLoopIndexes("new")).containsExactly(0, 1, 2, 3, 0, 1);
  }

  @Test
  void everyLoopHasItsOwnThreadAlthoughGatewaysCreateContexts() {
    var vertx =
        (VertxInternal)
            Vertx.vertx(new VertxOptions().setEventLoopPoolSize(EventLoops.getThreadCount(3)));
    try {
      EventLoops created =
          EventLoops.create(
              vertx,
              3,
              _ -> {
                vertx.createEventLoopContext();
                return loops.getFirst().providers();
              });
      assertThat(Stream.concat(created.primary().stream(), created.standby().stream()))
          .map(loop -> ((ContextInternal) loop.context()).nettyEventLoop())
          .hasSize(6)
          .doesNotHaveDuplicates();
    } finally {
      vertx.close().await();
    }
  }

  private List<Integer> listLoopIndexes(String nodeId) {
    return listLoopIndexes(createMetadata("abc", "bca", "cab", "acb", "bac", "cba"), nodeId);
  }

  private List<Integer> listLoopIndexes(ClusterMetadata.Builder metadata, String nodeId) {
    return new EventLoops(loops.subList(0, 2), loops.subList(2, 4))
        .assignLoops(metadata.build(), nodeId).stream().map(loops::indexOf).toList();
  }

  private static ClusterMetadata.Builder createMetadata(String... replicaIds) {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    for (String ids : replicaIds) {
      metadata.addPartitionsBuilder().addAllReplicaIds(List.of(ids.split("")));
    }
    return metadata;
  }

  private Loop createLoop(int index) {
    return new Loop(
        null,
        (call, onEvidence) -> {
          throw new AssertionError("Unexpected call on loop " + index);
        });
  }
}
