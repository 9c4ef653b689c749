package dev.surety.core.port;

import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.Sender;
import java.util.function.Consumer;

/** Messages from a past or present leader to other leaders. Any may be lost. */
public interface PeerGateway {
  /**
   * Asks the node of {@code sender}, which may be this one, for {@code Partition.hasStopped}. Runs
   * {@code onStopped} later, on the partition's thread, only if the answer is yes.
   */
  void probeSender(Sender sender, Runnable onStopped);

  /**
   * Sends {@code request} to the partition's current leader. Calls {@code onResponse} exactly once,
   * later, on the partition's thread, with an error if there was no answer.
   */
  void forwardToLeader(PartitionRequest request, Consumer<PartitionResponse> onResponse);

  /** The same for the leader of whichever partition has the stream of {@code request}. */
  void sendToStream(PartitionRequest request, Consumer<PartitionResponse> onResponse);
}
