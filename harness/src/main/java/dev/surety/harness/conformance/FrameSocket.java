package dev.surety.harness.conformance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.surety.protocol.WorkerFrames;
import dev.surety.protocol.WorkerProtocol;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** One end of a worker's connection. One thread reads, and any thread writes. */
final class FrameSocket implements AutoCloseable {
  private static final int MAX_HEAD_LENGTH = 16 << 10;

  private final Socket socket;
  private final DataInputStream input;
  private final WorkerFrames receivedFrames = new WorkerFrames();

  FrameSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Reads the start line and the headers of an HTTP message. */
  String readHead() throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      if (head.length() == MAX_HEAD_LENGTH) {
        throw new IOException("HTTP head: the limit is " + MAX_HEAD_LENGTH + " bytes");
      }
      head.append((char) input.readUnsignedByte());
    }
    return head.toString();
  }

  void writeHead(String head) {
    writeBytes(head.getBytes(ISO_8859_1));
  }

  /** Throws IOException at the end of the connection, and RuleViolation for an invalid frame. */
  <T> T readMessage(Parser<T> parser) throws IOException {
    int length = input.readInt();
    Rule.FRAMING.require(
        length >= 0 && length <= WorkerProtocol.MAX_MESSAGE_BYTES,
        "length: expected at most 64 MiB, actual " + Integer.toUnsignedString(length));
    var bytes = new byte[length];
    input.readFully(bytes);
    try {
      return receivedFrames.parseMessage(parser, ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      throw new RuleViolation(Rule.FRAMING, "invalid message: " + e.getMessage());
    }
  }

  /** Consumes one byte. Returns false if the connection ends first. */
  boolean awaitByte() {
    try {
      return input.read() >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether the other end sends checksums. */
  boolean hasChecksums() {
    return receivedFrames.hasChecksums();
  }

  /** Adds a checksum if the other end sends them. */
  synchronized void writeMessage(MessageLite message) {
    writeBytes(WorkerFrames.encodeFrame(message, hasChecksums()));
  }

  synchronized void writeBytes(byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException _) {
      // The reader reports the end of the connection, after the messages that have arrived.
    }
  }

  void shutDownOutput() {
    try {
      socket.shutdownOutput();
    } catch (IOException _) {
      // The connection has ended already.
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // The descriptor is released even so.
    }
  }
}
