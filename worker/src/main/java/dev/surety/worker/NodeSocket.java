package dev.surety.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerMessage;
import dev.surety.protocol.WorkerProtocol;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A blocking socket to one node, upgraded from HTTP to length-prefixed messages. */
final class NodeSocket implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final int MAX_RESPONSE_HEAD_BYTES = 16 << 10;

  private final Socket tcpSocket;
  private final DataInputStream input;
  private final OutputStream output;
  private final FrameBuffer readBuffer = new FrameBuffer();
  private final FrameBuffer writeBuffer = new FrameBuffer();
  private final WorkerFrames receivedFrames = new WorkerFrames();
  private String nodeId = "";
  private int featureVersion;

  private NodeSocket(Socket tcpSocket, InputStream input, OutputStream output) {
    this.tcpSocket = tcpSocket;
    this.input = new DataInputStream(input);
    this.output = output;
  }

  /**
   * @param tls null for plain HTTP
   */
  static NodeSocket open(URI url, String token, @Nullable TlsContext tls) throws IOException {
    return open(url, List.of(InetAddress.getAllByName(url.getHost())), token, tls);
  }

  /** Returns the connection to the first of {@code addresses} at which a node answers. */
  static NodeSocket open(
      URI url, List<InetAddress> addresses, String token, @Nullable TlsContext tls)
      throws IOException {
    try {
      return openAddress(url, addresses.getFirst(), token, tls);
    } catch (IOException firstError) {
      for (InetAddress address : addresses.subList(1, addresses.size())) {
        try {
          return openAddress(url, address, token, tls);
        } catch (IOException e) {
          firstError.addSuppressed(e);
        }
      }
      throw selectError(firstError);
    }
  }

  /** An address without a listener says less than one that refuses the token or certificate. */
  private static IOException selectError(IOException firstError) {
    for (Throwable error : firstError.getSuppressed()) {
      if (firstError instanceof SocketException
          && error instanceof IOException other
          && !(error instanceof SocketException)) {
        return other;
      }
    }
    return firstError;
  }

  private static NodeSocket openAddress(
      URI url, InetAddress address, String token, @Nullable TlsContext tls) throws IOException {
    int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
    var tcpSocket = new Socket(Proxy.NO_PROXY);
    try {
      tcpSocket.setTcpNoDelay(true);
      tcpSocket.setSoTimeout(WorkerProtocol.READ_TIMEOUT_MS);
      tcpSocket.connect(new InetSocketAddress(address, port), CONNECT_TIMEOUT_MS);
      NodeSocket result;
      if (tls == null) {
        var input = new BufferedInputStream(tcpSocket.getInputStream(), 64 << 10);
        result = new NodeSocket(tcpSocket, input, tcpSocket.getOutputStream());
      } else {
        TlsStreams streams = tls.startSession(tcpSocket, url.getHost());
        result = new NodeSocket(tcpSocket, streams.input, streams.output);
      }
      result.upgradeProtocol(url, token);
      return result;
    } catch (IOException | RuntimeException | Error e) {
      tcpSocket.close();
      throw e;
    }
  }

  String getNodeId() {
    return nodeId;
  }

  /** Returns the cluster's feature version, or 0 if the node does not state it. */
  int getFeatureVersion() {
    return featureVersion;
  }

  /** Throws SocketTimeoutException if the node is silent. One thread at a time may call this. */
  NodeMessage readMessage() throws IOException {
    int length = input.readInt();
    if (length < 0 || length > WorkerProtocol.MAX_MESSAGE_BYTES) {
      throw new IOException(
          "message length: the limit is "
              + WorkerProtocol.MAX_MESSAGE_BYTES
              + ", actual "
              + length);
    }
    int startLength = Math.min(length, WorkerFrames.CHECKSUM_FIELD_BYTES);
    byte[] start = new byte[startLength];
    input.readFully(start);
    receivedFrames.verifyLength(length, ByteBuffer.wrap(start));
    byte[] bytes = readBuffer.getArray(length);
    System.arraycopy(start, 0, bytes, 0, startLength);
    input.readFully(bytes, startLength, length - startLength);
    return receivedFrames.parseMessage(NodeMessage.parser(), ByteBuffer.wrap(bytes, 0, length));
  }

  /** One thread at a time may call this. */
  void writeMessage(WorkerMessage message) throws IOException {
    int length = WorkerFrames.measureFrame(message, /* hasChecksum= */ true);
    byte[] bytes = writeBuffer.getArray(length);
    WorkerFrames.writeFrame(message, /* hasChecksum= */ true, bytes);
    output.write(bytes, 0, length);
  }

  /** Ends the output without the reset that closing a socket with unread input causes. */
  void shutDownOutput() throws IOException {
    tcpSocket.shutdownOutput();
  }

  /** Unblocks a reader and a writer. Closing the TLS socket would wait for the writer instead. */
  @Override
  public void close() {
    try {
      tcpSocket.close();
    } catch (IOException e) {
      Log.logWarning("Cannot close the connection to " + nodeId + ": " + e);
    }
  }

  private void upgradeProtocol(URI url, String token) throws IOException {
    String request =
        String.join(
            "\r\n",
            "GET " + WorkerProtocol.PATH + " HTTP/1.1",
            "Host: " + url.getRawAuthority(),
            "Authorization: Bearer " + token,
            "Connection: Upgrade",
            "Upgrade: " + WorkerProtocol.UPGRADE_TOKEN,
            "\r\n");
    output.write(request.getBytes(UTF_8));
    String[] lines = readResponseHead().split("\r\n", -1);
    if (lines[0].startsWith("HTTP/1.1 401") || lines[0].startsWith("HTTP/1.1 403")) {
      throw new RefusedException(
          "the token is invalid or lacks the scope worker (" + lines[0] + ")");
    }
    if (!lines[0].startsWith("HTTP/1.1 101")) {
      throw new IOException("response: expected status 101, actual \"" + lines[0] + "\"");
    }
    nodeId = findHeader(lines, WorkerProtocol.NODE_ID_HEADER, "");
    featureVersion =
        Integer.parseInt(findHeader(lines, WorkerProtocol.FEATURE_VERSION_HEADER, "0"));
    if (nodeId.isEmpty()) {
      throw new IOException("response: lacks the header " + WorkerProtocol.NODE_ID_HEADER);
    }
  }

  private static String findHeader(String[] lines, String name, String defaultValue) {
    for (String line : lines) {
      if (line.regionMatches(/* ignoreCase= */ true, 0, name + ':', 0, name.length() + 1)) {
        return line.substring(name.length() + 1).strip();
      }
    }
    return defaultValue;
  }

  private String readResponseHead() throws IOException {
    byte[] head = readBuffer.getArray(MAX_RESPONSE_HEAD_BYTES);
    int length = 0;
    for (int lastBytes = 0; lastBytes != 0x0d0a0d0a; length++) {
      int nextByte = input.read();
      if (nextByte < 0 || length == MAX_RESPONSE_HEAD_BYTES) {
        throw new IOException("no HTTP response. Check the URL's port, and http against https");
      }
      head[length] = (byte) nextByte;
      lastBytes = lastBytes << 8 | nextByte;
    }
    return new String(head, 0, length, ISO_8859_1);
  }
}
