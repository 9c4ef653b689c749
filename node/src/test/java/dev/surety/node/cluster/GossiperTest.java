package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.core.time.ClusterClock;
import dev.surety.node.server.SystemClock;
import dev.surety.protocol.AccountDefinition;
import dev.surety.protocol.Accounts;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.Member;
import dev.surety.protocol.NodeStatus;
import dev.surety.protocol.ProviderDefinition;
import dev.surety.protocol.RestoreSource;
import dev.surety.raft.PeerNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GossiperTest {
  private static final RestoreSource SOURCE =
      RestoreSource.newBuilder().setUrl("file:///archive").build();

  private record ServiceId(String nodeId, int number) {}

  private final Map<ServiceId, PeerNetwork.Handler> handlers = new ConcurrentHashMap<>();

  @TempDir Path directory;

  /** The metadata with 30,000 accounts is fetched, and the other is part of the gossip's reply. */
  @ParameterizedTest
  @CsvSource({"1, b, 1", "30000, b, 1", "1, '', 0", "30000, '', 0"})
  void emptiedNodeWithRestoreOptionRejoinsAnUnlistedPeerOnlyIfThatHasAMetadataLeader(
      int accountCount, String metadataLeaderId, long expectedVersion) throws IOException {
    try (MetadataCopy emptiedCopy = openCopy("a");
        MetadataCopy peerCopy = openCopy("b")) {
      Gossiper emptied = createGossiper("a", emptiedCopy);
      Gossiper peer = createGossiper("b", peerCopy);
      peerCopy.offerMetadata(createMetadata(accountCount)).join();
      NodeStatus.Builder peerStatus =
          NodeStatus.newBuilder().setNodeId("b").setClusterId("cluster").setMetadataVersion(1);
      peer.sendStatus(peerStatus.setMetadataLeaderId(metadataLeaderId).build()).join();

      emptied.sendStatus(NodeStatus.newBuilder().setNodeId("a").build()).join();

      assertThat(emptiedCopy.get().getVersion()).isEqualTo(expectedVersion);
    }
  }

  private MetadataCopy openCopy(String nodeId) throws IOException {
    Path file = Files.createDirectory(directory.resolve(nodeId)).resolve("metadata");
    return new MetadataCopy(nodeId, file, (_, _) -> {}, (_, _) -> {});
  }

  private Gossiper createGossiper(String nodeId, MetadataCopy copy) {
    var options =
        new ClusterOptions(
            createMember(nodeId),
            new TreeMap<>(),
            /* partitionCount= */ null,
            /* replicaCount= */ 3,
            /* configurationFile= */ null,
            /* survivorIds= */ List.of(),
            /* replaceAfter= */ Duration.ofMinutes(1),
            SOURCE,
            /* memberFiles= */ List.of());
    return new Gossiper(
        options,
        new LocalNetwork(nodeId),
        new ClusterView(nodeId, _ -> true),
        copy,
        new ClusterClock(new SystemClock()),
        /* awaitsRestore= */ () -> false);
  }

  private static Member createMember(String nodeId) {
    return Member.newBuilder().setId(nodeId).setPeerAddress("127.0.0.1:1").build();
  }

  private static ClusterMetadata createMetadata(int accountCount) {
    ProviderDefinition.Builder provider = ProviderDefinition.newBuilder().setName("p");
    for (int index = 0; index < accountCount; index++) {
      provider.putAccounts("account-" + index, AccountDefinition.getDefaultInstance());
    }
    ClusterMetadata.Builder metadata =
        ClusterMetadata.newBuilder()
            .setVersion(1)
            .addMembers(createMember("a"))
            .addMembers(createMember("b"));
    metadata.getArchiveRestoreBuilder().setSource(SOURCE);
    metadata
        .getConfigurationBuilder()
        .setClusterId("cluster")
        .addProviders(Accounts.convertToTable(provider.build()));
    return metadata.build();
  }

  /** Calls the recipient's handler directly, and opens no socket. */
  private final class LocalNetwork implements PeerNetwork {
    private final String ownId;

    LocalNetwork(String ownId) {
      this.ownId = ownId;
    }

    @Override
    public void setAddress(String nodeId, InetSocketAddress address) {}

    @Override
    public void removeAddress(String nodeId) {}

    @Override
    public void registerHandler(int serviceId, Handler handler) {
      handlers.put(new ServiceId(ownId, serviceId), handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        String nodeId, int serviceId, byte[] request, Duration timeout) {
      return handlers.get(new ServiceId(nodeId, serviceId)).handleRequest(ownId, request);
    }

    @Override
    public boolean isReachable(String nodeId) {
      return true;
    }
  }
}
