package dev.surety.node.http;

import dev.surety.node.ProcessLimits;
import dev.surety.raft.net.ConnectionLimiter;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ServerChannel;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Vert.x's NIO transport with a {@link ConnectionLimiter} on each listening channel. Vert.x's own
 * connection handler sees a connection only after its TLS handshake.
 */
public final class LimitedTransport implements Transport {
  @Override
  public String name() {
    return NIO.name();
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public NioTransport implementation() {
    return new NioTransport() {
      @Override
      public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domainSocket) {
        return () -> {
          ServerChannel channel = super.serverChannelFactory(domainSocket).newChannel();
          channel
              .pipeline()
              .addFirst(
                  new ConnectionLimiter(
                      ProcessLimits.API_CONNECTION_COUNT,
                      ProcessLimits.ANONYMOUS_CONNECTION_COUNT));
          return channel;
        };
      }
    };
  }
}
