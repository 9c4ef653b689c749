package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.core.port.WorkerLink;
import dev.surety.protocol.Delivery;
import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.EventOutput;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import dev.surety.protocol.WorkerHello;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class NodeStopTest {
  private static final String PROVIDERS =
      """
      providers:
        slow:
          connector: http
          success: {statuses: [200, 201, 204]}
          url: http://127.0.0.1:%d/effects
          call_timeout: 5m
          contract: {request_lifetime: 1h}
      """;
  private static final byte[] REPLY =
      "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}".getBytes(StandardCharsets.UTF_8);

  @TempDir Path directory;

  @Test
  void closesItsReplicasWhileACallIsInFlightAndStillKeepsTheReply() throws IOException {
    try (var cluster = new TestCluster(directory);
        var provider = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      provider.setSoTimeout(120_000);
      Path file =
          Files.writeString(
              directory.resolve("providers.yaml"), PROVIDERS.formatted(provider.getLocalPort()));
      cluster.startNode("a", "--config=" + file);
      cluster.waitUntilReady();
      NodeContext node = cluster.getNode("a");
      var worker = new RecordingWorker(node.workers());
      node.workers().registerProcessors(worker.getHello().getProcessorsList()).join();
      node.workers().addWorker(worker);
      cluster.appendEvents("a", 1);
      List<Integer> replicaCounts = new ArrayList<>();

      try (Socket call = provider.accept()) {
        assertThat(call.getInputStream().read()).isPositive();
        cluster.stopNode(
            "a",
            stepWithTimeout -> {
              stepWithTimeout.run();
              replicaCounts.add(node.status().getLocalStatus().getReplicasCount());
              if (replicaCounts.size() == 1) {
                sendReply(call);
              }
            });
      }

      assertThat(replicaCounts).containsExactly(0, 0);
      assertThat(cluster.getDataDirectory("a").resolve("evidence")).isNotEmptyFile();
    }
  }

  private static void sendReply(Socket call) {
    try {
      call.getOutputStream().write(REPLY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records one obligation for the first event of each delivery. */
  private record RecordingWorker(WorkerRegistry registry) implements WorkerLink {
    @Override
    public WorkerHello getHello() {
      return WorkerHello.newBuilder()
          .setWorkerId("worker")
          .addProcessors(
              ProcessorDefinition.newBuilder()
                  .setId("recording")
                  .setStartPosition(StartPosition.START_POSITION_EARLIEST)
                  .addEventTypes("test"))
          .build();
    }

    @Override
    public void sendDeliveries(List<Delivery> deliveries) {
      registry.handleDeliveryResults(
          this, deliveries.stream().map(RecordingWorker::createResult).toList());
    }

    private static DeliveryResult createResult(Delivery delivery) {
      return DeliveryResult.newBuilder()
          .setPartition(delivery.getPartition())
          .setEpoch(delivery.getEpoch())
          .setProcessedCount(1)
          .addOutputs(
              EventOutput.newBuilder()
                  .setSourceOffset(delivery.getEvents(0).getOffset())
                  .addObligations(
                      ObligationRequest.newBuilder()
                          .setProvider("slow")
                          .setTarget("target")
                          .setPayloadJson(ByteString.copyFromUtf8("1"))))
          .build();
    }
  }
}
