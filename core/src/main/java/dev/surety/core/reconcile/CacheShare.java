package dev.surety.core.reconcile;

import dev.surety.core.share.FairShare;
import dev.surety.core.share.IndexedHeap;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.LaneHead.Level;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree that divides a full {@link LaneCache} among providers, each provider's part
 * among phases, each phase's among accounts, and each account's among streams. The leaves are the
 * lanes.
 */
@SuppressWarnings("ReferenceEquality") // Nodes are compared by identity.
final class CacheShare extends IndexedHeap.Element {
  private static final List<Level> LEVELS =
      List.of(Level.TABLE, Level.PROVIDER, Level.PHASE, Level.ACCOUNT, Level.STREAM);
  private static final int PHASE_DEPTH = LEVELS.indexOf(Level.PHASE);
  private static final int ACCOUNT_DEPTH = LEVELS.indexOf(Level.ACCOUNT);
  private static final int STREAM_DEPTH = LEVELS.indexOf(Level.STREAM);

  /** A search for a victim gives up after this many lanes. The next one continues behind them. */
  private static final int MAX_PROBE_COUNT = 8;

  private static final Comparator<CacheShare> LARGEST_FIRST =
      Comparator.comparingInt(share -> -share.cost);

  private final @Nullable CacheShare parent;
  private final int depth;

  /** The provider, phase, account or stream, or the lane of a leaf. */
  private final Object owner;

  /** Both are null from {@link #STREAM_DEPTH} on. */
  private final @Nullable Map<Object, CacheShare> children;

  private final @Nullable IndexedHeap<CacheShare> largestFirst;

  /** A phase also counts each stream, which can spread its lanes over many small accounts. */
  private final @Nullable FairShare<String, CacheShare> leavesByStream;

  /** A leaf's item in {@link #leavesByStream} of its phase. */
  private FairShare.@Nullable Item<String, CacheShare> streamItem;

  /** The hand of the CLOCK algorithm in the ring of children. A new child is inserted before it. */
  private @Nullable CacheShare hand;

  private CacheShare previous = this;
  private CacheShare next = this;
  private int cost;

  private CacheShare(@Nullable CacheShare parent, Object owner) {
    this.parent = parent;
    this.owner = owner;
    depth = parent == null ? 0 : parent.depth + 1;
    children = depth < STREAM_DEPTH ? new HashMap<>() : null;
    leavesByStream = depth == PHASE_DEPTH ? new FairShare<>() : null;
    largestFirst = depth < STREAM_DEPTH ? new IndexedHeap<>(LARGEST_FIRST) : null;
  }

  static CacheShare createRoot() {
    return new CacheShare(null, Level.TABLE);
  }

  Level getLevel() {
    return LEVELS.get(depth);
  }

  /** Returns the leaf of {@code lane}. */
  CacheShare addLane(Lane lane) {
    CacheShare share = this;
    while (share.children != null) {
      share = share.children.computeIfAbsent(share.getChildOwner(lane.head), share::linkChild);
    }
    CacheShare leaf = share.linkChild(lane);
    leaf.addCost(lane.id.getCost());
    leaf.streamItem = leaf.getPhaseLeaves().add(lane.id.stream(), leaf, lane.id.getCost());
    return leaf;
  }

  /** Removes this leaf, and each ancestor that then has no lane. */
  void removeLeaf() {
    getPhaseLeaves().remove(Objects.requireNonNull(streamItem));
    addCost(-cost);
  }

  /**
   * Returns a lane of a share that exceeds its sibling on the path of {@code head} by more than
   * {@code tolerance}, or null. Each such replacement narrows a gap, so they cannot form a cycle.
   */
  @Nullable Lane findLaneOfLargerShare(LaneHead head, int tolerance) {
    CacheShare share = this;
    while (share != null && share.largestFirst != null && !share.largestFirst.isEmpty()) {
      CacheShare own = share.findChild(head);
      CacheShare largest = share.largestFirst.getFirst();
      if (largest.cost > (own == null ? 0 : own.cost) + tolerance) {
        Lane lane = largest.findLargestShare(tolerance).findLane(Lane::isEvictable);
        lane = lane != null ? lane : largest.findLane(Lane::isEvictable);
        if (lane != null) {
          return lane;
        }
      }
      share = own;
    }
    return null;
  }

  /** Returns the deepest share on the path of {@code head} with {@code minCost}, or the root. */
  CacheShare findEnclosingShare(LaneHead head, int minCost) {
    CacheShare own = findChild(head);
    return own != null && own.cost >= minCost ? own.findEnclosingShare(head, minCost) : this;
  }

  /** Whether this is a phase in which the stream of {@code head} has at least {@code minCost}. */
  boolean hasLargeStream(LaneHead head, int minCost) {
    return leavesByStream != null && leavesByStream.getCost(head.stream()) >= minCost;
  }

  /**
   * If this is a phase, returns a lane of a stream that exceeds that of {@code head} by more than
   * {@code tolerance}, or null. The lane's account is small, so it cannot claim the room back.
   */
  @Nullable Lane findLaneOfLargerStream(LaneHead head, int tolerance) {
    for (int count = 0; count < MAX_PROBE_COUNT && leavesByStream != null; count++) {
      FairShare.Item<String, CacheShare> item = leavesByStream.findVictim(head.stream(), tolerance);
      if (item == null) {
        break;
      }
      CacheShare leaf = item.getValue();
      leavesByStream.skipVictim(item);
      if (leaf.owner instanceof Lane lane
          && lane.isEvictable()
          && leaf.getAncestor(ACCOUNT_DEPTH).cost <= tolerance) {
        return lane;
      }
    }
    return null;
  }

  /** Returns a lane of this share that matches {@code filter}, or null. */
  @Nullable Lane findLane(Predicate<Lane> filter) {
    for (int count = 0; count < MAX_PROBE_COUNT && hand != null; count++) {
      CacheShare share = this;
      for (CacheShare child = hand; child != null; child = share.hand) {
        share.hand = child.next;
        share = child;
      }
      if (share.owner instanceof Lane lane && filter.test(lane)) {
        return lane;
      }
    }
    return null;
  }

  private FairShare<String, CacheShare> getPhaseLeaves() {
    return Objects.requireNonNull(getAncestor(PHASE_DEPTH).leavesByStream);
  }

  private CacheShare getAncestor(int ancestorDepth) {
    return depth == ancestorDepth
        ? this
        : Objects.requireNonNull(parent).getAncestor(ancestorDepth);
  }

  private CacheShare findLargestShare(int tolerance) {
    return largestFirst != null && largestFirst.getFirst().cost > tolerance
        ? largestFirst.getFirst().findLargestShare(tolerance)
        : this;
  }

  private @Nullable CacheShare findChild(LaneHead head) {
    return children == null ? null : children.get(getChildOwner(head));
  }

  private Object getChildOwner(LaneHead head) {
    return switch (LEVELS.get(depth + 1)) {
      case PROVIDER -> head.provider();
      case PHASE -> head.phase();
      case ACCOUNT -> head.account();
      case STREAM -> head.stream();
      case TABLE, DUE_MINUTE -> throw new IllegalStateException("depth: unexpected " + depth);
    };
  }

  private CacheShare linkChild(Object childOwner) {
    var child = new CacheShare(this, childOwner);
    if (hand == null) {
      hand = child;
    } else {
      child.next = hand;
      child.previous = hand.previous;
      hand.previous.next = child;
      hand.previous = child;
    }
    return child;
  }

  private void addCost(int delta) {
    if (parent == null) {
      cost += delta;
      return;
    }
    if (parent.largestFirst != null) {
      parent.largestFirst.remove(this);
    }
    cost += delta;
    if (cost == 0) {
      parent.unlinkChild(this);
    } else if (parent.largestFirst != null) {
      parent.largestFirst.add(this);
    }
    parent.addCost(delta);
  }

  private void unlinkChild(CacheShare child) {
    if (hand == child) {
      hand = child.next == child ? null : child.next;
    }
    child.previous.next = child.next;
    child.next.previous = child.previous;
    if (children != null) {
      children.remove(child.owner);
    }
  }
}
