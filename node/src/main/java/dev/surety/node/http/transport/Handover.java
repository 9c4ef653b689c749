package dev.surety.node.http.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a connection from a handshake thread to its event loop when its first request starts. On an
 * event loop, a burst of TLS handshakes would stall the partitions that share it.
 */
final class Handover extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  private final SocketChannel channel;
  private final EventLoop eventLoop;
  private final RequestHandler handler;
  private final List<Object> receivedBuffers = new ArrayList<>();
  private boolean inputEnded;

  Handover(SocketChannel channel, EventLoop eventLoop, RequestHandler handler) {
    this.channel = channel;
    this.eventLoop = eventLoop;
    this.handler = handler;
    // The end of the input must not close the connection before its requests are answered.
    channel.config().setAllowHalfClosure(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object buffer) {
    receivedBuffers.add(buffer);
    if (receivedBuffers.size() == 1) {
      channel.config().setAutoRead(false);
      channel
          .deregister()
          .addListener(_ -> eventLoop.register(channel).addListener(_ -> startHttp(context)));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      if (receivedBuffers.isEmpty()) {
        context.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Connection failed", cause);
    context.close();
  }

  private void startHttp(ChannelHandlerContext context) {
    if (!channel.isActive()) {
      receivedBuffers.forEach(ReferenceCountUtil::release);
      return;
    }
    var _ = new HttpConnection(channel, handler);
    channel.config().setAutoRead(true);
    receivedBuffers.forEach(context::fireChannelRead);
    context.fireChannelReadComplete();
    channel.pipeline().remove(this);
    if (inputEnded) {
      channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }
}
