package dev.surety.node.http.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.surety.raft.net.ConnectionLimiter;
import dev.surety.raft.net.ConnectionLimiter.Phase;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.net.ProtocolException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's HTTP/1.1 connection, which serves one request at a time. Except for {@link #abort},
 * methods run on its event loop.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Receives a request's body, which is discarded without a listener. */
  public interface BodyListener {
    /** {@code chunk} is valid only during the call. */
    void onContent(ByteBuf chunk);

    /** The body is incomplete after all bytes that have arrived. */
    void onPause();

    void onEnd();

    /** The connection closed, or the body's framing is invalid. */
    void onInterruption();
  }

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int IDLE_TIMEOUT_MINUTES = 10;

  /** The kernel would hold megabytes for each stalled tail, and then drop everybody's packets. */
  private static final int STREAM_SEND_BUFFER_BYTES = 128 << 10;

  private final Channel channel;
  private final RequestHandler handler;
  private final RequestDecoder decoder;
  private final Future<?> idleTimer;
  private ChannelFuture lastWrite;
  private @Nullable BodyListener bodyListener;
  private @Nullable Runnable inputEndListener;
  private String responseHeaders = "";
  private int idleMinuteCount;
  private boolean requestEnded = true;
  private boolean responseEnded = true;
  private boolean keepAlive = true;
  private boolean isHttp10;
  private boolean isHeadRequest;
  private boolean authenticated;
  private boolean inputEnded;
  private boolean streaming;
  private int lastStatus;

  HttpConnection(Channel channel, RequestHandler handler) {
    this.channel = channel;
    this.handler = handler;
    lastWrite = channel.newSucceededFuture();
    decoder = new RequestDecoder(this::canDecode);
    idleTimer =
        channel.eventLoop().scheduleWithFixedDelay(this::checkIdleTime, 1, 1, TimeUnit.MINUTES);
    channel.pipeline().addLast(decoder, this);
  }

  public Channel getChannel() {
    return channel;
  }

  /** Returns the status of the latest response. */
  public int getLastStatus() {
    return lastStatus;
  }

  /** Tells the port's {@link ConnectionLimiter} what this authenticated connection is doing. */
  public void setPhase(Phase phase) {
    authenticated = true;
    ConnectionLimiter.setPhase(channel, phase);
  }

  /** Must be called within {@link RequestHandler#handleRequest}. */
  public void readBody(BodyListener listener) {
    bodyListener = listener;
  }

  /**
   * Runs {@code listener} if the client closes its output or the connection before the current
   * response has ended. The two look the same until something is written.
   */
  public void watchInputEnd(Runnable listener) {
    inputEndListener = listener;
    if (inputEnded || !channel.isActive()) {
      notifyInputEnd();
    }
  }

  /** If the request's body is incomplete, closes after the response without waiting for it. */
  public void abandonBody() {
    if (!requestEnded) {
      requestEnded = true;
      keepAlive = false;
    }
  }

  /** Adds a header to the next response. */
  public void addHeader(CharSequence name, String value) {
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("header " + name + ": has a prohibited character");
    }
    responseHeaders += name + ": " + value + "\r\n";
  }

  public void sendContinue() {
    if (!isHttp10) {
      writeText("HTTP/1.1 100 Continue\r\n\r\n", Unpooled.EMPTY_BUFFER, "");
    }
  }

  /** Sends the whole response, and releases {@code body}. */
  public ChannelFuture sendResponse(int status, String contentType, ByteBuf body) {
    // Gives the connections that wait to be accepted a turn.
    keepAlive &= !ConnectionLimiter.isSaturated(channel);
    StringBuilder head = startHead(status).append("content-type: ").append(contentType);
    head.append("\r\ncontent-length: ").append(body.readableBytes()).append("\r\n\r\n");
    return endResponse(writeText(head.toString(), isHeadRequest ? body.slice(0, 0) : body, ""));
  }

  /** Starts a response of unknown length with the status 200. */
  public void startStream(String contentType) {
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_SNDBUF, STREAM_SEND_BUFFER_BYTES);
    }
    addHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
    if (isHttp10) {
      keepAlive = false;
    } else {
      addHeader(HttpHeaderNames.TRANSFER_ENCODING, "chunked");
    }
    writeHead(200);
    streaming = true;
    scheduleInputCheck();
  }

  /** Releases {@code chunk}, which must not be empty. */
  public ChannelFuture writeChunk(ByteBuf chunk) {
    return isHttp10
        ? writeText("", chunk, "")
        : writeText(Integer.toHexString(chunk.readableBytes()) + "\r\n", chunk, "\r\n");
  }

  public ChannelFuture endStream() {
    streaming = false;
    return endResponse(writeText(isHttp10 ? "" : "0\r\n\r\n", Unpooled.EMPTY_BUFFER, ""));
  }

  /** Answers with 101, and passes all later bytes to the handlers that {@code owner} adds. */
  public void switchProtocol(Consumer<Channel> owner) {
    idleTimer.cancel(false);
    addHeader(HttpHeaderNames.CONNECTION, "upgrade");
    writeHead(101);
    owner.accept(channel);
    channel.pipeline().remove(this).remove(decoder);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    if (inputEnded) {
      channel.close();
    }
  }

  /** Closes the connection without waiting for unsent data. Also works after a protocol switch. */
  public void abort() {
    ConnectionLimiter.abortChannel(channel);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    idleMinuteCount = 0;
    try {
      if (message instanceof HttpRequest request) {
        startRequest(request);
      } else if (message instanceof HttpContent content && !requestEnded) {
        readContent(content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (bodyListener != null) {
      bodyListener.onPause();
    }
    scheduleInputCheck();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      notifyInputEnd();
      scheduleInputCheck();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    decoder.resumeDecoding();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    idleTimer.cancel(false);
    interruptBody();
    notifyInputEnd();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Connection failed", cause);
    abort();
  }

  private void notifyInputEnd() {
    Runnable listener = inputEndListener;
    inputEndListener = null;
    if (listener != null) {
      listener.run();
    }
  }

  /** The check follows any task that decodes waiting bytes. */
  private void scheduleInputCheck() {
    if (inputEnded) {
      channel.eventLoop().execute(this::closeIfAnswered);
    }
  }

  /** A client that has closed its output still gets the responses to its complete requests. */
  private void closeIfAnswered() {
    if (streaming) {
      channel.close();
    } else if (!requestEnded) {
      interruptBody();
    } else if (responseEnded && !decoder.isPaused()) {
      lastWrite.addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void checkIdleTime() {
    if (++idleMinuteCount > IDLE_TIMEOUT_MINUTES) {
      channel.close();
    }
  }

  /** A pipelined request waits until the socket has taken the response before it. */
  private boolean canDecode() {
    if (!requestEnded) {
      return true;
    }
    if (!authenticated && !channel.isWritable()) {
      abort(); // No budget counts the responses to anonymous requests.
    }
    return responseEnded && keepAlive && channel.isWritable();
  }

  private void startRequest(HttpRequest request) {
    requestEnded = false;
    responseEnded = false;
    isHttp10 = request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    isHeadRequest = request.method().equals(HttpMethod.HEAD);
    Throwable failure = request.decoderResult().cause();
    if (failure == null && request.protocolVersion().majorVersion() != 1) {
      failure =
          new ProtocolException("version: expected HTTP/1.1, actual " + request.protocolVersion());
    }
    if (failure == null) {
      keepAlive = HttpUtil.isKeepAlive(request);
      handler.handleRequest(this, request);
    } else {
      abandonBody();
      handler.refuseRequest(this, failure);
    }
  }

  private void readContent(HttpContent content) {
    if (content.decoderResult().isFailure()) {
      interruptBody();
      return;
    }
    BodyListener listener = bodyListener;
    if (listener != null) {
      listener.onContent(content.content());
    }
    if (content instanceof LastHttpContent) {
      requestEnded = true;
      bodyListener = null;
      continueConnection();
      if (listener != null) {
        listener.onEnd();
      }
    }
  }

  private void interruptBody() {
    abandonBody();
    continueConnection();
    BodyListener listener = bodyListener;
    bodyListener = null;
    if (listener != null) {
      listener.onInterruption();
    }
  }

  private StringBuilder startHead(int status) {
    lastStatus = status;
    var head = new StringBuilder(128).append("HTTP/1.1 ").append(status).append(' ');
    head.append(HttpResponseStatus.valueOf(status).reasonPhrase()).append("\r\n");
    head.append(responseHeaders);
    responseHeaders = "";
    if (!keepAlive) {
      head.append("connection: close\r\n");
    } else if (isHttp10) {
      head.append("connection: keep-alive\r\n");
    }
    return head;
  }

  private void writeHead(int status) {
    writeText(startHead(status).append("\r\n").toString(), Unpooled.EMPTY_BUFFER, "");
  }

  /** One buffer makes one TLS record and one system call. */
  private ChannelFuture writeText(String prefix, ByteBuf content, String suffix) {
    idleMinuteCount = 0;
    ByteBuf output =
        channel.alloc().directBuffer(prefix.length() + content.readableBytes() + suffix.length());
    output.writeBytes(prefix.getBytes(ISO_8859_1)).writeBytes(content);
    output.writeCharSequence(suffix, ISO_8859_1);
    content.release();
    lastWrite = channel.writeAndFlush(output);
    return lastWrite;
  }

  private ChannelFuture endResponse(ChannelFuture written) {
    responseEnded = true;
    inputEndListener = null;
    continueConnection();
    return written;
  }

  /** A close with unread input would be a reset, which can discard the response. */
  private void continueConnection() {
    if (requestEnded && responseEnded) {
      if (keepAlive) {
        decoder.releaseHeaders();
        decoder.resumeDecoding();
        scheduleInputCheck();
      } else {
        lastWrite.addListener(ChannelFutureListener.CLOSE);
      }
    }
  }
}
