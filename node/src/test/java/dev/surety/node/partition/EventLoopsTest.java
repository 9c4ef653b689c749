package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.partition.EventLoops.Loop;
import dev.surety.protocol.Placement;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
  private final List<Loop> loops = IntStream.range(0, 4).mapToObj(this::createLoop).toList();

  @Test
  void noOtherReplicaSharesALoopWithAPreferredLeader() {
    assertThat(listLoopIndexes("a")).containsExactly(0, 2, 3, 1, 2, 3);
    assertThat(listLoopIndexes("c")).containsExactly(2, 3, 0, 2, 3, 1);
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
    List<Placement> partitions =
        Stream.of("abc", "bca", "cab", "acb", "bac", "cba")
            .map(ids -> Placement.newBuilder().addAllReplicaIds(List.of(ids.split(""))).build())
            .toList();
    return new EventLoops(loops.subList(0, 2), loops.subList(2, 4))
        .assignLoops(partitions, nodeId).stream().map(loops::indexOf).toList();
  }

  private Loop createLoop(int index) {
    return new Loop(
        null,
        (call, onEvidence) -> {
          throw new AssertionError("Unexpected call on loop " + index);
        });
  }
}
