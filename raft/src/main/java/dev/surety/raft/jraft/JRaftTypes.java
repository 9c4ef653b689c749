package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.surety.raft.proto.LogPosition;
import dev.surety.raft.proto.Voters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between our types and JRaft's. A node id takes the place of a peer's host. */
public final class JRaftTypes {
  private static final int PORT = 1;

  private JRaftTypes() {}

  public static PeerId toPeerId(String nodeId) {
    return new PeerId(nodeId, PORT);
  }

  static List<PeerId> toPeerIds(Collection<String> nodeIds) {
    List<PeerId> peerIds = new ArrayList<>();
    nodeIds.forEach(nodeId -> peerIds.add(toPeerId(nodeId)));
    return peerIds;
  }

  public static Configuration toConfiguration(Collection<String> nodeIds) {
    return new Configuration(toPeerIds(nodeIds));
  }

  static Voters toVoters(List<PeerId> peers, @Nullable List<PeerId> oldPeers) {
    Voters.Builder voters = Voters.newBuilder();
    peers.forEach(peer -> voters.addNodeIds(peer.getIp()));
    if (oldPeers != null) {
      oldPeers.forEach(peer -> voters.addOldNodeIds(peer.getIp()));
    }
    return voters.build();
  }

  static Voters toVoters(ConfigurationEntry entry) {
    return toVoters(entry.getConf().listPeers(), entry.getOldConf().listPeers());
  }

  public static LogPosition toPosition(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  static LogPosition toPosition(LogId id) {
    return toPosition(id.getTerm(), id.getIndex());
  }

  static SnapshotMeta toSnapshotMeta(LogPosition position, Voters voters) {
    SnapshotMeta.Builder meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(position.getTerm())
            .setLastIncludedIndex(position.getIndex());
    voters.getNodeIdsList().forEach(nodeId -> meta.addPeers(toPeerId(nodeId).toString()));
    voters.getOldNodeIdsList().forEach(nodeId -> meta.addOldPeers(toPeerId(nodeId).toString()));
    return meta.build();
  }
}
