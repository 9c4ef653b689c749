package dev.surety.raft.net;

import dev.surety.raft.PeerTls;
import dev.surety.raft.TlsReloader;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECPublicKey;

/**
 * The TLS contexts of the peer port. BoringSSL accepts no signature of a P-521 key, so a node uses
 * the JDK's TLS if it or its authority has one, or once a peer has ended a handshake. Thread-safe.
 */
final class PeerTlsContexts {
  private static final int P521_BITS = 521;

  private record Contexts(SslContext server, SslContext client) {}

  private record Providers(Contexts preferred, Contexts fallback) {}

  private final TlsReloader<Providers> providers;
  private volatile boolean usesFallback;

  PeerTlsContexts(PeerTls tls) throws IOException {
    providers = new TlsReloader<>(tls, "the peer port", () -> loadProviders(tls));
  }

  private static Providers loadProviders(PeerTls tls) throws IOException {
    try {
      Contexts fallback = createContexts(tls, SslProvider.JDK);
      return new Providers(
          hasP521Key(tls.certificateFile()) || hasP521Key(tls.authorityFile())
              ? fallback
              : createContexts(tls, SslContext.defaultServerProvider()),
          fallback);
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot load the peer TLS files: " + e.getMessage(), e);
    }
  }

  SslContext getContext(boolean isServer) {
    Contexts current = usesFallback ? providers.get().fallback() : providers.get().preferred();
    return isServer ? current.server() : current.client();
  }

  /** A dialed peer sends this alert if it can sign with none of the offered algorithms. */
  void handleDialFailure(String reason) {
    if (reason.contains("ALERT_HANDSHAKE_FAILURE") || reason.contains("ALERT_INTERNAL_ERROR")) {
      usesFallback = true;
    }
  }

  private static Contexts createContexts(PeerTls tls, SslProvider provider) throws IOException {
    File certificate = tls.certificateFile().toFile();
    File key = tls.keyFile().toFile();
    return new Contexts(
        buildContext(
            SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE),
            tls,
            provider),
        buildContext(
            SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .endpointIdentificationAlgorithm(null),
            tls,
            provider));
  }

  private static SslContext buildContext(
      SslContextBuilder builder, PeerTls tls, SslProvider provider) throws IOException {
    return builder
        .sslProvider(provider)
        .trustManager(tls.authorityFile().toFile())
        .protocols("TLSv1.3")
        .build();
  }

  private static boolean hasP521Key(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .anyMatch(
              certificate ->
                  certificate.getPublicKey() instanceof ECPublicKey key
                      && key.getParams().getCurve().getField().getFieldSize() == P521_BITS);
    } catch (CertificateException e) {
      return false; // Netty has read the file, which may also contain a key.
    }
  }
}
