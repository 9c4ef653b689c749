package dev.surety.node.partition;

import static java.util.stream.Collectors.toMap;

import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.Placement;
import dev.surety.protocol.SpanSink;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.internal.VertxInternal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's event loops. A partition keeps its loop for the life of the process.
 *
 * @param primary serve HTTP, and the partitions whose preferred leader is this node
 * @param standby serve its other replicas, so that one that is elected does not share a thread with
 *     a preferred leader. See journal/scale.md
 * @param spans takes the spans of all partitions, or is null while tracing is off
 */
public record EventLoops(List<Loop> primary, List<Loop> standby, @Nullable SpanSink spans) {
  /** An event loop, and the connections to providers that belong to it. */
  public record Loop(Context context, ProviderGateway providers) {}

  public EventLoops(List<Loop> primary, List<Loop> standby) {
    this(primary, standby, null);
  }

  public EventLoops withSpans(@Nullable SpanSink sink) {
    return new EventLoops(primary, standby, sink);
  }

  public static int getThreadCount(int primaryCount) {
    return 2 * primaryCount;
  }

  /**
   * @param vertx has {@link #getThreadCount} event loop threads
   */
  public static EventLoops create(
      Vertx vertx, int primaryCount, Function<Context, ProviderGateway> createGateway) {
    // Vert.x assigns threads round robin, also to the context that an HTTP client creates. So all
    // of these contexts are created first, or they would get only every second thread.
    List<Context> contexts =
        Stream.<Context>generate(((VertxInternal) vertx)::createEventLoopContext)
            .limit(getThreadCount(primaryCount))
            .toList();
    List<Loop> loops =
        contexts.stream().map(context -> new Loop(context, createGateway.apply(context))).toList();
    return new EventLoops(
        loops.subList(0, primaryCount), loops.subList(primaryCount, loops.size()));
  }

  /**
   * Returns the loop of each partition. The replicas that the loss of one node or zone can make
   * leaders get different standby loops.
   */
  List<Loop> assignLoops(ClusterMetadata metadata, String nodeId) {
    List<Placement> partitions = metadata.getPartitionsList();
    Map<String, String> zones =
        metadata.getMembersList().stream().collect(toMap(Member::getId, Member::getZone));
    IntFunction<String> getLeaderId =
        index -> partitions.get(index).getReplicaIdsList().stream().findFirst().orElse("");
    Function<Integer, Integer> getRank =
        index -> partitions.get(index).getReplicaIdsList().indexOf(nodeId);
    List<Integer> indexes =
        IntStream.range(0, partitions.size())
            .boxed()
            .sorted(
                Comparator.comparing((Integer index) -> getRank.apply(index) < 0)
                    .thenComparing(index -> zones.getOrDefault(getLeaderId.apply(index), ""))
                    .thenComparing(getLeaderId::apply))
            .toList();
    List<Loop> allLoops = Stream.concat(primary.stream(), standby.stream()).toList();
    Loop[] assigned = new Loop[partitions.size()];
    int leaderCount = 0;
    int followerCount = 0;
    for (int index : indexes) {
      int rank = getRank.apply(index);
      if (rank == 0) {
        assigned[index] = primary.get(leaderCount++ % primary.size());
      } else if (rank > 0 || leaderCount >= primary.size()) {
        assigned[index] = standby.get(followerCount++ % standby.size());
      } else {
        assigned[index] = allLoops.get(index % allLoops.size()); // It may move here.
      }
    }
    return List.of(assigned);
  }
}
