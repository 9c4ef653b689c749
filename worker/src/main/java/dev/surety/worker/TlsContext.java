package dev.surety.worker;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/** TLS by BoringSSL. The JDK's ciphers are slow until the optimizing compiler has reached them. */
final class TlsContext {
  private final List<X509Certificate> trusted;
  private volatile SslContext context;

  /**
   * @param trusted empty for the JDK's trust store
   */
  TlsContext(List<X509Certificate> trusted) throws SSLException {
    this.trusted = trusted;
    context = createContext(SslProvider.OPENSSL);
  }

  private SslContext createContext(SslProvider provider) throws SSLException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .endpointIdentificationAlgorithm("HTTPS");
    return (trusted.isEmpty() ? builder : builder.trustManager(trusted)).build();
  }

  /** A failure is reported by the constructor. */
  static void loadLibrary() {
    var unused = OpenSsl.isAvailable();
  }

  /** Verifies that the peer's certificate is for {@code host}. */
  TlsStreams startSession(Socket socket, String host) throws IOException {
    String name = host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    try {
      return new TlsStreams(
          context.newEngine(UnpooledByteBufAllocator.DEFAULT, name, socket.getPort()), socket);
    } catch (SSLException e) {
      // BoringSSL offers no signature algorithm for a P-521 key. The next connection uses the JDK.
      if (String.valueOf(e.getMessage()).contains("_ALERT_")) {
        context = createContext(SslProvider.JDK);
      }
      throw e;
    }
  }
}
