package dev.surety.connectors;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.core.effect.Resolvers;
import dev.surety.sdk.Json;
import dev.surety.sdk.connector.InvalidObligationException;
import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderRequest;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Makes the requests to one resolver. No error has any part of a response. Thread-safe. */
final class ResolverClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_RESPONSE_BYTES = 64 << 10;
  private static final Pattern TOKEN = Pattern.compile("[!-~]{1,16384}");
  private static final TimedFileReader READER = new TimedFileReader(Duration.ofSeconds(1));

  /** Connections are replaced after this time, so that they follow a name to its new address. */
  private static final long CLIENT_LIFETIME_NS = TimeUnit.MINUTES.toNanos(1);

  /** The body of a successful response. */
  record Reply(String token, String accountId, Optional<Instant> expiresAt) {
    @Override
    public String toString() {
      return "Reply[expiresAt=" + expiresAt + "]";
    }
  }

  /** A request has given no token. */
  static final class ResolverException extends Exception {
    private static final long serialVersionUID = 1;

    /** The requests for other accounts probably fail too. */
    final boolean isOutage;

    ResolverException(String message, boolean isOutage) {
      super(message);
      this.isOutage = isOutage;
    }
  }

  private final ResolverSettings settings;
  private @Nullable HttpClient client;
  private long clientStartNs;

  ResolverClient(ResolverSettings settings) {
    this.settings = settings;
  }

  /** Blocks for up to the timeout. */
  Reply requestToken(String account) throws ResolverException {
    var body = new ByteArrayOutputStream();
    HttpResponse<Void> response;
    try {
      response = sendRequest(createRequest(account), body);
    } catch (InvalidSettingException | ConfigurationException e) {
      throw new ResolverException(String.valueOf(e.getMessage()), true);
    } catch (RuntimeException e) {
      throw new ResolverException("cannot call the resolver: " + describeError(e), true);
    }
    int status = response.statusCode();
    if (status != 200) {
      throw new ResolverException(
          "the resolver answered HTTP " + status, status >= 500 || status == 429 || status == 401);
    }
    if (body.size() > MAX_RESPONSE_BYTES) {
      throw createBadReply("exceeds " + MAX_RESPONSE_BYTES + " bytes");
    }
    return parseReply(body.toByteArray());
  }

  private HttpRequest createRequest(String account) throws ResolverException {
    String separator = settings.url().endsWith("/") ? "" : "/";
    HttpRequest.Builder request;
    try {
      String url = settings.url() + separator + ProviderRequest.encodeComponent(account);
      request = HttpRequest.newBuilder(URI.create(url));
    } catch (InvalidObligationException e) {
      throw new ResolverException("account: " + e.getMessage(), false);
    }
    if (!settings.tokenReference().isEmpty()) {
      String token = Secrets.readSecret(Resolvers.TOKEN, settings.tokenReference(), READER);
      request.header("Authorization", "Bearer " + token);
    }
    return request.header("Accept", "application/json").header("Cache-Control", "no-store").build();
  }

  private HttpResponse<Void> sendRequest(HttpRequest request, ByteArrayOutputStream body)
      throws ResolverException {
    CompletableFuture<HttpResponse<Void>> response =
        getClient()
            .sendAsync(
                request,
                BodyHandlers.ofByteArrayConsumer(
                    chunk ->
                        chunk
                            .filter(bytes -> body.size() <= MAX_RESPONSE_BYTES)
                            .ifPresent(body::writeBytes)));
    try {
      return response.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      throw new ResolverException(
          "the resolver did not answer within " + TIMEOUT.toSeconds() + "s", true);
    } catch (ExecutionException e) {
      throw new ResolverException(
          "the request to the resolver failed: " + describeError(e.getCause()), true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ResolverException("the request to the resolver was interrupted", true);
    } finally {
      response.cancel(true);
    }
  }

  private synchronized HttpClient getClient() {
    if (client == null || System.nanoTime() - clientStartNs > CLIENT_LIFETIME_NS) {
      HttpClient next = createClient();
      if (client != null) {
        // A request that is shut down before it has a connection would fail.
        CompletableFuture.delayedExecutor(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .execute(client::shutdown);
      }
      client = next;
      clientStartNs = System.nanoTime();
    }
    return client;
  }

  private HttpClient createClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(TIMEOUT);
    if (!settings.caFile().isEmpty()) {
      String pem = Secrets.readFile(Resolvers.CA_FILE, Path.of(settings.caFile()), READER);
      builder.sslContext(
          ((JdkSslContext) ProviderDialer.createTlsContext(pem, SslProvider.JDK)).context());
    }
    return builder.build();
  }

  /** Other errors can quote a header or a malformed response. */
  private static String describeError(@Nullable Throwable error) {
    if (error instanceof SSLException) {
      return "TLS: " + error.getMessage();
    }
    if (error instanceof ConnectException) {
      return "cannot connect";
    }
    return "no valid HTTP response ("
        + (error == null ? "" : error.getClass().getSimpleName())
        + ")";
  }

  private static Reply parseReply(byte[] body) throws ResolverException {
    JsonNode reply;
    try {
      reply = Json.decodeTree("body", body);
    } catch (IllegalArgumentException e) {
      throw createBadReply("is not JSON");
    }
    JsonNode token = reply.path("token");
    if (!token.isTextual() || !TOKEN.matcher(token.textValue()).matches()) {
      throw createBadReply("has no \"token\" of 1 to 16384 ASCII characters without spaces");
    }
    JsonNode accountId = reply.path("account_id");
    if (!(accountId.isTextual() || accountId.isIntegralNumber()) || accountId.asText().isEmpty()) {
      throw createBadReply("has no \"account_id\", which identifies the account at the provider");
    }
    JsonNode expiresAt = reply.path("expires_at");
    try {
      return new Reply(
          token.textValue(),
          accountId.asText(),
          expiresAt.isMissingNode() || expiresAt.isNull()
              ? Optional.empty()
              : Optional.of(OffsetDateTime.parse(expiresAt.asText()).toInstant()));
    } catch (DateTimeParseException e) {
      throw createBadReply("has an \"expires_at\" that is no RFC 3339 time");
    }
  }

  static ResolverException createBadReply(String problem) {
    return new ResolverException("the resolver's reply " + problem, false);
  }
}
