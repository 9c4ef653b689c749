package dev.surety.raft.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalAddress;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RedialTest {
  @Test
  void endsADialWhoseSocketCannotBeCreated() {
    ChannelFuture connecting =
        new Bootstrap()
            .group(new EmbeddedChannel().eventLoop())
            .channelFactory(
                () -> {
                  throw new ChannelException("Too many open files");
                })
            .handler(new ChannelInboundHandlerAdapter())
            .connect(new LocalAddress("peer"));
    var ended = new CompletableFuture<Void>();

    PeerTransport.runAfterConnectionEnds(connecting, () -> ended.complete(null));

    assertThat(ended).succeedsWithin(Duration.ofSeconds(60));
    assertThat(connecting.channel().closeFuture().isDone()).as("the channel has closed").isFalse();
  }

  @Test
  void triesEachAddressOfANameInTurn() {
    InetAddress[] hosts = {InetAddress.ofLiteral("127.0.0.1"), InetAddress.ofLiteral("::1")};

    assertThat(IntStream.range(0, 3).mapToObj(index -> PeerTransport.selectHost(hosts, index)))
        .containsExactly(hosts[0], hosts[1], hosts[0]);
  }
}
