package dev.surety.worker;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * Blocking streams over an engine and a socket. One thread may read while another writes. The
 * engine gets direct buffers, because it would allocate one for each record in a heap buffer.
 */
final class TlsStreams {
  /** Holds several records, so that one system call transfers them all. */
  private static final int BUFFER_BYTES = 128 << 10;

  private static final int MAX_PLAINTEXT_BYTES = 16 << 10;

  /** Holds the largest record with its overhead. */
  private static final int RECORD_BYTES = 2 * MAX_PLAINTEXT_BYTES;

  private final SSLEngine engine;
  private final InputStream socketInput;
  private final OutputStream socketOutput;
  private final byte[] socketReadBuffer = new byte[BUFFER_BYTES];
  private final ByteBuffer received = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
  private final ByteBuffer decrypted = ByteBuffer.allocateDirect(RECORD_BYTES).flip();
  private final ByteBuffer plaintext = ByteBuffer.allocateDirect(MAX_PLAINTEXT_BYTES);
  private final ByteBuffer encrypted = ByteBuffer.allocateDirect(RECORD_BYTES);
  private final ByteBuffer unsent = ByteBuffer.allocate(BUFFER_BYTES);

  final InputStream input =
      new InputStream() {
        @Override
        public int read() throws IOException {
          return awaitPlaintext() ? Byte.toUnsignedInt(decrypted.get()) : -1;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          if (length > 0 && !awaitPlaintext()) {
            return -1;
          }
          int count = Math.min(length, decrypted.remaining());
          decrypted.get(bytes, offset, count);
          return count;
        }
      };

  final OutputStream output =
      new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          writeRecords(bytes, offset, length);
        }
      };

  /** Returns after the handshake. */
  TlsStreams(SSLEngine engine, Socket socket) throws IOException {
    this.engine = engine;
    socketInput = socket.getInputStream();
    socketOutput = socket.getOutputStream();
    engine.beginHandshake();
    while (engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
      switch (engine.getHandshakeStatus()) {
        case NEED_WRAP -> writeRecords(new byte[0], 0, 0);
        case NEED_TASK -> engine.getDelegatedTask().run();
        default -> {
          if (!readRecord()) {
            throw new EOFException("The node closed the connection during the TLS handshake");
          }
        }
      }
    }
  }

  /** Returns false at the end of the input. */
  private boolean awaitPlaintext() throws IOException {
    boolean open = true;
    while (open && !decrypted.hasRemaining()) {
      open = readRecord();
    }
    return decrypted.hasRemaining();
  }

  /** Decrypts a record, or reads more of it. Returns false at the end of the input. */
  private boolean readRecord() throws IOException {
    SSLEngineResult result = engine.unwrap(received, decrypted.compact());
    decrypted.flip();
    if (result.getStatus() != Status.BUFFER_UNDERFLOW) {
      return result.getStatus() == Status.OK;
    }
    received.compact();
    int count = socketInput.read(socketReadBuffer, 0, received.remaining());
    received.put(socketReadBuffer, 0, Math.max(0, count)).flip();
    return count > 0;
  }

  private void writeRecords(byte[] bytes, int offset, int length) throws IOException {
    int position = offset;
    int end = offset + length;
    do {
      plaintext.clear().put(bytes, position, Math.min(end - position, MAX_PLAINTEXT_BYTES)).flip();
      if (engine.wrap(plaintext, encrypted.clear()).getStatus() == Status.CLOSED) {
        throw new SSLException("The TLS session is closed");
      }
      position += plaintext.position();
      unsent.put(encrypted.flip());
      if (position == end || unsent.remaining() < RECORD_BYTES) {
        socketOutput.write(unsent.array(), 0, unsent.position());
        unsent.clear();
      }
    } while (position < end);
  }
}
