package dev.surety.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link SuretyClient}. A token is required. */
public final class ClientBuilder {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final List<String> nodeUrls;
  private @Nullable Supplier<String> token;
  private @Nullable SSLContext sslContext;
  private Duration requestTimeout = Duration.ofSeconds(10);
  private Duration retryTimeout = Duration.ofSeconds(60);
  private int maxBufferedBytes = 64 << 20;
  private boolean discoverLeaders = true;

  ClientBuilder(List<String> nodeUrls) {
    if (nodeUrls.isEmpty()) {
      throw new IllegalArgumentException("nodeUrls: expected at least one URL");
    }
    this.nodeUrls = nodeUrls.stream().map(ClientBuilder::normalizeUrl).toList();
  }

  public ClientBuilder token(String value) {
    String checked = TokenFile.requireToken(value);
    return token(() -> checked);
  }

  /** Calls {@code supplier} for each request, so that the token can be rotated. */
  public ClientBuilder token(Supplier<String> supplier) {
    token = supplier;
    return this;
  }

  /**
   * Reads the first line of {@code file} that is not blank, now and then up to once a second.
   * Replace the file by a rename, because a part of a token gets 401. A pipe is read only once.
   */
  public ClientBuilder tokenFile(Path file) {
    return token(new TokenFile(file));
  }

  /** Trusts the authorities in a PEM file instead of the JDK's. */
  public ClientBuilder certificateAuthority(Path pemFile) {
    try (InputStream input = Files.newInputStream(pemFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new IllegalArgumentException("certificate authority: " + pemFile + " is empty");
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return sslContext(context);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "certificate authority: cannot read " + pemFile + ": " + e, e);
    }
  }

  public ClientBuilder sslContext(SSLContext context) {
    sslContext = context;
    return this;
  }

  /**
   * Limits how long one attempt on one node waits for the next byte. Default 10 s.
   *
   * <p>Four fifths of it limit a connection and its TLS handshake. It doubles with each timeout of
   * a body over 64 KiB, and is extended while large uploads share the link.
   */
  public ClientBuilder requestTimeout(Duration timeout) {
    requestTimeout = timeout;
    return this;
  }

  /** No attempt starts later than this after a request's first. Default 60 s. */
  public ClientBuilder retryTimeout(Duration timeout) {
    retryTimeout = timeout;
    return this;
  }

  /** Limits the events that are not acknowledged yet; past it, appends block. Default 64 MiB. */
  public ClientBuilder maxBufferedBytes(int byteCount) {
    if (byteCount <= 0) {
      throw new IllegalArgumentException("maxBufferedBytes: must be positive, actual " + byteCount);
    }
    maxBufferedBytes = byteCount;
    return this;
  }

  /**
   * Turn this off behind a proxy or a tunnel, where the nodes' own URLs are not reachable.
   *
   * <p>Give the client several URLs then. With one, it leaves a silent node only after the request
   * timeout, or after 15 s for a tail.
   */
  public ClientBuilder discoverLeaders(boolean enabled) {
    discoverLeaders = enabled;
    return this;
  }

  public SuretyClient build() {
    if (token == null) {
      throw new IllegalStateException("token: is required");
    }
    HttpClient.Builder http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            // The default pool wakes a platform thread for each step of each request.
            .executor(Thread::startVirtualThread)
            // It ends before the attempt does, and so proves that nothing was sent.
            .connectTimeout(requestTimeout.multipliedBy(4).dividedBy(5));
    if (sslContext != null) {
      http.sslContext(sslContext);
    }
    HttpClient client = http.build();
    var nodes = new NodeDirectory(nodeUrls, url -> sendProbe(client, url));
    var transport = new Transport(client, nodes, token, requestTimeout, retryTimeout);
    return new SuretyClient(transport, nodes, maxBufferedBytes, discoverLeaders);
  }

  private static CompletableFuture<Integer> sendProbe(HttpClient http, String url) {
    HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/health/ready")).build();
    var response = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    return response
        .thenApply(HttpResponse::statusCode)
        .orTimeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((status, failure) -> response.cancel(true));
  }

  private static String normalizeUrl(String url) {
    String base = url.strip().replaceFirst("/+$", "");
    if (!NodeDirectory.isUsableUrl(base)) {
      throw new IllegalArgumentException(
          "node URL: expected http://HOST:PORT or https://HOST:PORT, actual \"" + url + '"');
    }
    return base;
  }
}
