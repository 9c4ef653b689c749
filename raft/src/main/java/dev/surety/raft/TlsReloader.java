package dev.surety.raft;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is built from a node's TLS files, and built again after they have changed. All nodes
 * can get new files at once, so those must first pass a handshake with themselves. Thread-safe.
 */
public final class TlsReloader<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(TlsReloader.class);
  private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Reads the files. */
  public interface Loader<T> {
    T loadValue() throws IOException;
  }

  private final PeerTls files;
  private final String purpose;
  private final Loader<T> loader;
  private volatile T value;
  private List<ByteBuffer> loadedContents;
  private String lastError = "";

  /**
   * @param purpose names the value in the log
   */
  public TlsReloader(PeerTls files, String purpose, Loader<T> loader) throws IOException {
    this.files = files;
    this.purpose = purpose;
    this.loader = loader;
    loadedContents = readContents();
    value = loader.loadValue();
    var reference = new WeakReference<TlsReloader<?>>(this);
    Thread.ofPlatform().name("tls-reloader").daemon().start(() -> pollFiles(reference));
  }

  /** Never waits for a file. */
  @Override
  public T get() {
    return value;
  }

  /**
   * Runs until the reloader is garbage collected. It does not wait for a call of {@link #get},
   * because the next connection can come days after a change.
   */
  private static void pollFiles(WeakReference<TlsReloader<?>> reference) {
    while (!reference.refersTo(null)) {
      LockSupport.parkNanos(CHECK_INTERVAL_NS);
      Optional.ofNullable(reference.get()).ifPresent(TlsReloader::checkFiles);
    }
  }

  synchronized void checkFiles() {
    try {
      List<ByteBuffer> contents = readContents();
      if (!contents.equals(loadedContents)) {
        verifyHandshake();
        T loaded = loader.loadValue();
        if (contents.equals(readContents())) {
          value = loaded;
          loadedContents = contents;
          LOG.info("Reloaded {} for {}", files.certificateFile(), purpose);
        }
      }
      lastError = "";
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(lastError)) {
        lastError = e.toString();
        LOG.warn("Keeping the previous TLS files for {}: {}", purpose, lastError);
      }
    }
  }

  private List<ByteBuffer> readContents() throws IOException {
    return List.of(
        ByteBuffer.wrap(Files.readAllBytes(files.certificateFile())),
        ByteBuffer.wrap(Files.readAllBytes(files.keyFile())),
        ByteBuffer.wrap(Files.readAllBytes(files.authorityFile())));
  }

  /** Throws unless the key fits the certificate, which the authority accepts for both roles. */
  private void verifyHandshake() throws IOException {
    SslHandler server =
        createHandler(
            SslContextBuilder.forServer(files.certificateFile().toFile(), files.keyFile().toFile())
                .clientAuth(ClientAuth.REQUIRE));
    SslHandler client =
        createHandler(
            SslContextBuilder.forClient()
                .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
                .endpointIdentificationAlgorithm(null));
    var serverChannel = new EmbeddedChannel(server);
    var clientChannel = new EmbeddedChannel(client);
    try {
      while (!clientChannel.outboundMessages().isEmpty()) {
        transferMessages(clientChannel, serverChannel);
        transferMessages(serverChannel, clientChannel);
      }
      if (!server.handshakeFuture().isSuccess() || !client.handshakeFuture().isSuccess()) {
        throw new IOException(files.certificateFile() + ": the handshake did not complete");
      }
    } finally {
      for (EmbeddedChannel channel : List.of(serverChannel, clientChannel)) {
        var unused = channel.pipeline().close();
        channel.releaseOutbound();
      }
    }
  }

  private SslHandler createHandler(SslContextBuilder builder) throws IOException {
    return builder
        .sslProvider(SslProvider.JDK)
        .trustManager(files.authorityFile().toFile())
        .build()
        .newHandler(ByteBufAllocator.DEFAULT);
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object message; (message = source.readOutbound()) != null; ) {
      target.writeInbound(message);
    }
  }
}
