package dev.surety.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** A blocking client of the public HTTP API, for control requests. Thread-safe. */
public final class ClusterClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

  static {
    // The default of 5 idle connections a node is too few for the checker's readers.
    System.setProperty("http.maxConnections", "384");
  }

  private final List<URI> nodeUrls;
  private final String token;
  private final @Nullable Path caFile;
  private final @Nullable SslContext tlsContext;
  // HttpsURLConnection reuses a connection only for the same factory instance.
  private final @Nullable SSLSocketFactory socketFactory;
  private final AtomicInteger nextNodeIndex = new AtomicInteger();
  private volatile @Nullable Function<String, JsonNode> goneHandler;

  public ClusterClient(List<URI> nodeUrls, String token) {
    this(nodeUrls, token, null);
  }

  /** {@code caFile} has the authority of {@code https} nodes; null uses the JDK's trust store. */
  public ClusterClient(List<URI> nodeUrls, String token, @Nullable Path caFile) {
    this.nodeUrls = List.copyOf(nodeUrls);
    this.token = token;
    this.caFile = caFile;
    boolean usesTls = nodeUrls.stream().anyMatch(ClusterClient::usesTls);
    tlsContext = usesTls ? createTlsContext(SslContext.defaultClientProvider(), caFile) : null;
    socketFactory =
        usesTls
            ? ((JdkSslContext) createTlsContext(SslProvider.JDK, caFile))
                .context()
                .getSocketFactory()
            : null;
  }

  /** Returns the context for connections to {@code nodeUrl}, or null if they are plaintext. */
  public @Nullable SslContext findTlsContext(URI nodeUrl) {
    return usesTls(nodeUrl) ? tlsContext : null;
  }

  /** Opens a blocking connection to {@code nodeUrl}, with TLS if its scheme is https. */
  public Socket openSocket(URI nodeUrl) throws IOException {
    return socketFactory != null && usesTls(nodeUrl)
        ? socketFactory.createSocket(nodeUrl.getHost(), nodeUrl.getPort())
        : new Socket(nodeUrl.getHost(), nodeUrl.getPort());
  }

  public List<URI> getNodeUrls() {
    return nodeUrls;
  }

  public @Nullable Path getCaFile() {
    return caFile;
  }

  public String getToken() {
    return token;
  }

  /** Returns {@code /v1/streams/STREAM} with the name percent-encoded. */
  public static String getStreamPath(String stream) {
    return "/v1/streams/" + URLEncoder.encode(stream, UTF_8).replace("+", "%20");
  }

  /**
   * {@code handler} gets the path of each {@link #getJson(String)} with status 410, and answers it.
   */
  public void setGoneHandler(Function<String, JsonNode> handler) {
    goneHandler = handler;
  }

  /** Sends one GET request to one node, without a retry. */
  public JsonNode getJson(URI nodeUrl, String path, Duration timeout) throws IOException {
    return exchange(nodeUrl, "GET", path, new byte[0], timeout).parseJson();
  }

  public JsonNode getJson(String path) {
    return sendJson("GET", path, new byte[0]);
  }

  /** Returns the provider's entry in {@code GET /v1/providers}. */
  public JsonNode getProviderStatus(String provider) {
    return getJson("/v1/providers")
        .path("providers")
        .valueStream()
        .filter(entry -> entry.path("name").asText().equals(provider))
        .findAny()
        .orElseThrow(() -> new ClusterException("The cluster has no provider named " + provider));
  }

  /** Sends an idempotent request, and repeats it on other nodes while they are unavailable. */
  public JsonNode sendJson(String method, String path, byte[] body) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      URI nodeUrl = nodeUrls.get(Math.floorMod(nextNodeIndex.getAndIncrement(), nodeUrls.size()));
      boolean retryable = true;
      try {
        Reply reply = exchange(nodeUrl, method, path, body, REQUEST_TIMEOUT);
        Function<String, JsonNode> handler = goneHandler;
        if (reply.status == 410 && method.equals("GET") && handler != null) {
          return handler.apply(path);
        }
        retryable = reply.status == 429 || reply.status >= 500;
        return reply.parseJson();
      } catch (IOException e) {
        if (!retryable || System.nanoTime() - deadlineNanos > 0) {
          throw new ClusterException(method + " " + nodeUrl + path + " failed: " + e, e);
        }
      }
      Waits.sleep(Duration.ofMillis(50));
    }
  }

  /** Sends one request to the next node, and returns its status, or 0 without a reply. */
  public int sendOnce(String method, String path, byte[] body) {
    URI nodeUrl = nodeUrls.get(Math.floorMod(nextNodeIndex.getAndIncrement(), nodeUrls.size()));
    try {
      return exchange(nodeUrl, method, path, body, REQUEST_TIMEOUT).status;
    } catch (IOException e) {
      return 0;
    }
  }

  private Reply exchange(URI nodeUrl, String method, String path, byte[] body, Duration timeout)
      throws IOException {
    var connection =
        (HttpURLConnection) nodeUrl.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(socketFactory);
    }
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    connection.setRequestMethod(method);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Accept", "application/json");
    if (!method.equals("GET")) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      connection.getOutputStream().write(body);
    }
    int status = connection.getResponseCode();
    try (InputStream input =
        status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
      return new Reply(status, input == null ? new byte[0] : input.readAllBytes());
    }
  }

  private static boolean usesTls(URI nodeUrl) {
    return "https".equals(nodeUrl.getScheme());
  }

  private static SslContext createTlsContext(SslProvider provider, @Nullable Path caFile) {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(provider);
    // Like the JDK's TLS. A post-quantum key share would add to the nodes' measured work.
    builder.option(OpenSslContextOption.GROUPS, new String[] {"x25519", "secp256r1"});
    try {
      return (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ClusterException(
          "--ca-file: cannot read PEM certificates from " + caFile + ": " + e, e);
    }
  }

  private static final class Reply {
    private final int status;
    private final byte[] body;

    Reply(int status, byte[] body) {
      this.status = status;
      this.body = body;
    }

    JsonNode parseJson() throws IOException {
      if (status / 100 != 2) {
        throw new IOException("status " + status + ": " + new String(body, UTF_8));
      }
      return JSON.readTree(body);
    }
  }
}
