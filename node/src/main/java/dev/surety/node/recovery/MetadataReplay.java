package dev.surety.node.recovery;

import dev.surety.core.metadata.Groups;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.node.Messages;
import dev.surety.node.cluster.MetadataReplica;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import dev.surety.raft.node.RaftNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Rebuilds the lost metadata file of a survivor, which may have no peer to fetch it from. */
public final class MetadataReplay {
  private ClusterMetadata state = ClusterMetadata.getDefaultInstance();

  private MetadataReplay() {}

  /** Includes uncommitted commands, as a forced recovery from this log would. */
  public static ClusterMetadata replayLog(RaftNode raft) throws IOException {
    var replay = new MetadataReplay();
    String name = Groups.getName(Groups.METADATA);
    if (raft.getStoredGroupIds().contains(name)) {
      raft.getStoredLogs().readLog(name, replay::loadSnapshot, replay::applyEntry);
    }
    return replay.state;
  }

  private void loadSnapshot(Path directory) {
    try {
      state = MetadataReplica.readSnapshot(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void applyEntry(ByteBuffer data) {
    MetadataResponse response =
        MetadataRules.applyCommand(state, Messages.parseMessage(MetadataCommand.parser(), data));
    state = response.hasMetadata() ? response.getMetadata() : state;
  }
}
