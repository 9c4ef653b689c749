package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.surety.protocol.FlushedChanges;
import dev.surety.protocol.FlushedChangesPart;
import dev.surety.raft.PeerNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeSenderTest implements PeerNetwork {
  private static final Set<String> VOTER_IDS = Set.of("leader", "follower");

  private record Request(FlushedChangesPart part, CompletableFuture<byte[]> reply) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private final ChangeSender sender = new ChangeSender(3, "leader", this);
  private final ChangeAssembler assembler = new ChangeAssembler();

  @Test
  void sendsOneSmallPartAtATime() {
    sender.sendChanges(createChanges(1), VOTER_IDS);

    assertThat(requests).hasSize(1);
    assertThat(requests.getFirst().part().getData().size()).isEqualTo(256 << 10);
    assertThat(deliverRequests()).containsExactly(createChanges(1));
  }

  @Test
  void sendsOnePartAtATimeForEachMebibyte() {
    FlushedChanges changes = createChanges(1, 6 << 20);
    sender.sendChanges(changes, VOTER_IDS);

    assertThat(requests).hasSize(6);
    assertThat(deliverRequests()).containsExactly(changes);
  }

  @Test
  void sendsOnlyTheIndexesWhileAFollowerHasTwoTransfers() {
    sender.sendChanges(createChanges(1), VOTER_IDS);
    sender.sendChanges(createChanges(2), VOTER_IDS);
    assertThat(requests).hasSize(1);
    sender.sendChanges(createChanges(3), VOTER_IDS);

    assertThat(deliverRequests())
        .containsExactly(
            createChanges(3).toBuilder().clearChanges().build(),
            createChanges(1),
            createChanges(2));
  }

  @Test
  void continuesAfterAFailedPart() {
    sender.sendChanges(createChanges(1), VOTER_IDS);
    assembler.addPart(requests.getFirst().part());
    requests.removeFirst().reply().completeExceptionally(new IOException("closed"));
    sender.sendChanges(createChanges(2), VOTER_IDS);

    assertThat(deliverRequests()).containsExactly(createChanges(2));
  }

  @Test
  void neverJoinsThePartsOfTwoLeaders() {
    sender.sendChanges(createChanges(1), VOTER_IDS);
    new ChangeSender(3, "successor", this).sendChanges(createChanges(2), Set.of("follower"));

    assertThat(deliverRequests()).containsExactly(createChanges(2));
  }

  private static FlushedChanges createChanges(long index) {
    return createChanges(index, 1_000_000);
  }

  private static FlushedChanges createChanges(long index, int byteCount) {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(index).nextBytes(bytes);
    return FlushedChanges.newBuilder()
        .setAppliedIndex(index)
        .setChanges(ByteString.copyFrom(bytes))
        .build();
  }

  private List<FlushedChanges> deliverRequests() {
    List<FlushedChanges> received = new ArrayList<>();
    while (!requests.isEmpty()) {
      Request request = requests.removeFirst();
      FlushedChanges changes = assembler.addPart(request.part());
      if (changes != null) {
        received.add(changes);
      }
      request.reply().complete(new byte[0]);
    }
    return received;
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      String nodeId, int serviceId, byte[] request, Duration timeout) {
    FlushedChangesPart part = ChangeAssembler.parsePart(request);
    requests.addLast(new Request(part, new CompletableFuture<>()));
    return requests.getLast().reply();
  }

  @Override
  public void setAddress(String nodeId, InetSocketAddress address) {}

  @Override
  public void removeAddress(String nodeId) {}

  @Override
  public void registerHandler(int serviceId, Handler handler) {}

  @Override
  public boolean isReachable(String nodeId) {
    return true;
  }
}
