package dev.surety.node.partition;

import dev.surety.core.port.PeerGateway;
import dev.surety.core.reconcile.EvidenceOutbox;
import dev.surety.node.Messages;
import dev.surety.node.PeerServices;
import dev.surety.node.RequestRouter;
import dev.surety.protocol.PartitionRequest;
import dev.surety.protocol.PartitionResponse;
import dev.surety.protocol.Sender;
import dev.surety.protocol.SenderProbe;
import dev.surety.protocol.SenderProbeReply;
import dev.surety.raft.PeerNetwork;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Carries one partition's messages between its past and present leaders. */
record SenderMessages(
    int partition,
    Executor partitionThread,
    PeerNetwork network,
    RequestRouter router,
    EvidenceFile evidenceFile)
    implements PeerGateway {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  @Override
  public void probeSender(Sender sender, Runnable onStopped) {
    SenderProbe probe = SenderProbe.newBuilder().setPartition(partition).setSender(sender).build();
    network
        .sendRequest(
            sender.getNodeId(), PeerServices.PROBE_SENDER, probe.toByteArray(), PROBE_TIMEOUT)
        .thenAccept(
            reply -> {
              if (Messages.parseMessage(SenderProbeReply.parser(), reply).getStopped()) {
                partitionThread.execute(onStopped);
              }
            });
  }

  @Override
  public void sendToStream(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    router
        .routeRequest(request)
        .thenAccept(response -> partitionThread.execute(() -> onResponse.accept(response)));
  }

  @Override
  public void forwardToLeader(PartitionRequest request, Consumer<PartitionResponse> onResponse) {
    evidenceFile.addRequest(request);
    router
        .routeRequest(partition, request)
        .thenAccept(
            response -> {
              if (EvidenceOutbox.isCommitted(response)) {
                evidenceFile.removeRequest(request);
              }
              partitionThread.execute(() -> onResponse.accept(response));
            });
  }
}
