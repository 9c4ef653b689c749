package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static dev.surety.protocol.RefusalScope.REFUSAL_SCOPE_ACCOUNT;
import static dev.surety.protocol.RefusalScope.REFUSAL_SCOPE_CALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.core.port.ProviderGateway;
import dev.surety.protocol.Evidence;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResolverTest {
  private static final ConnectorRegistry REGISTRY = ConnectorRegistry.load(List.of());
  private static final String HTTP =
      "connector: http, url: $URL, success: {statuses: [200]}, contract: {key_retention: 1h}";

  @AutoClose private final GatewayFixture fixture = new GatewayFixture(REGISTRY);
  @AutoClose private final ScriptedServer resolver = new ScriptedServer();
  @TempDir Path directory;
  private String credentials;

  ResolverTest() throws IOException {}

  @BeforeEach
  void configure() throws IOException {
    credentials =
        ", credentials: {url: '%s/tokens', token: 'file:%s', cache_ttl: 1h}"
            .formatted(
                resolver.getUrl(), Files.writeString(directory.resolve("t"), "resolver-secret"));
    fixture.configure(HTTP + credentials);
    fixture.request.setAccount("acme/eu");
  }

  @Test
  void usesOneTokenUntilShortlyBeforeItExpires() {
    addToken("first-token", "T1", ",\"expires_at\":\"" + Instant.now().plusSeconds(1_000) + '"');
    assertThat(fixture.hasCredentials()).isFalse();

    assertThat(fixture.resolveCredentials()).isEmpty();
    assertThat(sendForToken()).isEqualTo("first-token");
    assertThat(sendForToken()).isEqualTo("first-token");

    assertThat(resolver.requests).hasSize(1);
    assertThat(resolver.requests.getFirst().line()).isEqualTo("GET /tokens/acme%2Feu HTTP/1.1");
    assertThat(resolver.requests.getFirst().headers())
        .containsEntry("Authorization", "Bearer resolver-secret");
    advanceSeconds(945);
    addToken("second-token", "T1", "");
    assertThat(sendForToken()).isEqualTo("second-token");
    advanceSeconds(3_600);
    assertThat(fixture.hasCredentials()).as("after cache_ttl").isFalse();
  }

  @Test
  void renewsATokenThatIsInUseBeforeItsEnd() throws InterruptedException {
    addToken("first-token", "T1", "");
    sendForToken();
    advanceSeconds(3_000);
    var requested = new CountDownLatch(1);
    resolver.addAction(socket -> requested.countDown());

    assertThat(sendForToken()).isEqualTo("first-token");

    assertThat(requested.await(60, SECONDS)).isTrue();
    assertThat(fixture.hasCredentials()).isTrue();
  }

  @Test
  void resolvesAgainAfterA401AndPausesOnlyIfTheNewTokenFailsToo() {
    addToken("first-token", "T1", "");
    addToken("second-token", "T1", "");
    addToken("third-token", "T1", "");

    Evidence first = fixture.runCall(CALL_KIND_SEND, 401, "bad: first-token");
    Evidence second = fixture.runCall(CALL_KIND_SEND, 401, "bad: second-token, first-token");

    assertThat(first.getScope()).isEqualTo(REFUSAL_SCOPE_CALL);
    assertThat(second.getScope()).isEqualTo(REFUSAL_SCOPE_ACCOUNT);
    assertThat(second.getMessage()).isEqualTo("HTTP 401: bad: [redacted], [redacted]");
    assertThat(sendForToken()).isEqualTo("third-token");
    assertThat(fixture.runCall(CALL_KIND_SEND, 401, "").getScope()).isEqualTo(REFUSAL_SCOPE_CALL);
  }

  @Test
  void pinsADoubtToTheAccountIdAndNotToTheToken() {
    assertThat(fixture.readCredentialFingerprint())
        .isEqualTo(ProviderGateway.UNREADABLE_CREDENTIALS);
    addToken("first-token", "T1", "");
    fixture.resolveCredentials();
    fixture.credentialFingerprint = fixture.readCredentialFingerprint();
    advanceSeconds(3_600);
    addToken("second-token", "T1", "");
    assertThat(sendForToken()).isEqualTo("second-token");
    assertThat(fixture.hasPinnedSecrets()).isTrue();
    advanceSeconds(3_600);
    addToken("other-token", "T2", "");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(evidence.getMessage()).contains("another account_id");
    assertThat(fixture.server.requests).hasSize(1);
    assertThat(fixture.readCredentialFingerprint())
        .isPositive()
        .isNotEqualTo(fixture.credentialFingerprint);
    assertThat(fixture.hasPinnedSecrets()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({".", ".."})
  void failsAnAccountThatNoUrlCanNameWithoutARequest(String account) {
    fixture.request.setAccount(account);
    assertThat(fixture.hasCredentials()).as("nothing to wait for").isTrue();
    assertThat(fixture.readCredentialFingerprint()).isZero();

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("INVALID");
    assertThat(evidence.getMessage()).contains("account: ", '"' + account + '"');
    assertThat(resolver.requests).isEmpty();
    assertThat(fixture.server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          503 | SECRET | answered HTTP 503
          404 | SECRET | answered HTTP 404
          302 | SECRET | answered HTTP 302
          200 | {"token":"SECRET", | is not JSON
          200 | {"access_token":"SECRET"} | has no "token"
          200 | {"token":"SECRET\\r\\nX: y","account_id":1} | has no "token"
          200 | {"token":"SECRET"} | has no "account_id"
          200 | {"token":"SECRET","account_id":1,"expires_at":"SECRET"} | no RFC 3339 time
          200 | {"token":"SECRET","account_id":1,"expires_at":1900000000} | no RFC 3339 time
          200 | {"token":"SECRET","account_id":1,"expires_at":"2001-01-01T01:00:00+01:00"} | expired at 2001-01-01T00:00:00Z
          """)
  void namesTheCauseOfABadReplyWithoutQuotingIt(int status, String body, String cause) {
    resolver.addResponse(status, body);

    assertThat(fixture.resolveCredentials()).contains(cause).doesNotContain("SECRET");

    addToken("first-token", "T1", "");
    assertThat(fixture.resolveCredentials()).isEmpty();
    assertThat(fixture.hasCredentials()).isTrue();
  }

  @Test
  void quotesNoMalformedOrOversizedResponse() {
    resolver.addRawResponse("SECRET\r\n\r\n");
    assertThat(fixture.resolveCredentials())
        .contains("no valid HTTP response")
        .doesNotContain("SECRET");

    resolver.addResponse(200, "SECRET".repeat(100_000));
    assertThat(fixture.resolveCredentials()).contains("exceeds 65536 bytes");
  }

  @Test
  void keepsTheSecretOfAListedAccount() throws IOException {
    Path file = Files.writeString(directory.resolve("own"), "own-token");
    fixture.configure(HTTP + credentials + ", accounts: {acme/eu: {token: 'file:" + file + "'}}");

    assertThat(sendForToken()).isEqualTo("own-token");
    assertThat(resolver.requests).isEmpty();
  }

  @Test
  void sharesOneRequestAndEvictsTheLeastRecentlyUsedToken() throws InterruptedException {
    var cache = new TokenCache(2_000);
    ResolverSettings settings = ResolverSettings.of(fixture.provider);
    for (int index = 0; index < 20; index++) {
      var done = new CountDownLatch(3);
      for (int count = 0; count < 3; count++) {
        cache.resolveToken(settings, "account-" + index, fixture, done::countDown);
      }
      addToken("token-" + index, "T" + index, "");
      assertThat(done.await(60, SECONDS)).isTrue();
      assertThat(cache.getStatus(settings, "account-0", fixture).isUsable()).isTrue();
    }

    assertThat(resolver.requests).hasSize(20);
    assertThat(cache.getByteCount()).isLessThanOrEqualTo(2_000);
    assertThat(cache.getStatus(settings, "account-1", fixture).isUsable()).isFalse();
    assertThat(cache.getStatus(settings, "account-19", fixture).isUsable()).isTrue();
  }

  @Test
  void standsInForAVendorsRequiredToken() {
    fixture.configure(
        "connector: slack, url: $URL, contract: {request_lifetime: 1m, lookup_lag: 1s}"
            + credentials);
    fixture.request.setTarget("C0123456789");
    fixture.setPayload("{\"text\":\"a\"}");
    addToken("first-token", "T1", "");

    Evidence evidence =
        fixture.runCall(CALL_KIND_SEND, 200, "{\"ok\":false,\"error\":\"token_expired\"}");

    assertThat(fixture.getLastRequest().headers())
        .containsEntry("Authorization", "Bearer first-token");
    assertThat(evidence.getScope()).isEqualTo(REFUSAL_SCOPE_CALL);
    assertThat(fixture.hasCredentials()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cache_ttl: 5m                 | credentials.url: is required
          url: $URL, token: abc         | credentials.token: expected a reference
          url: $URL, cache_ttl: 0s      | credentials.cache_ttl: expected at least 1s
          url: $URL, setting: api_key   | credentials.setting: expected the connector's secret
          url: ftp://a                  | credentials.url: expected http
          """)
  void refusesABadSection(String entries, String message) {
    assertThatThrownBy(() -> fixture.configure(HTTP + ", credentials: {" + entries + "}"))
        .hasMessageContaining(message);
  }

  @Test
  void redactsATokenThatOnlyAnotherProcessHasHad() {
    String lostToken = "xoxb-lost/token+0123456789";
    addToken("xoxb-current-token", "T1", "");
    fixture.resolveCredentials();
    fixture.secretDigests =
        Stream.concat(
                SecretDigests.listDigests(List.of(lostToken)).stream(),
                fixture.listSecretDigests().stream())
            .toList();

    for (String echo :
        List.of(
            lostToken,
            lostToken.replace("/", "\\/"),
            lostToken.replace("+", "\\u002B"),
            lostToken.replace("/", "&#x2F;").replace("+", "&#43;"),
            URLEncoder.encode(lostToken, UTF_8),
            HexFormat.of().formatHex(lostToken.getBytes(UTF_8)),
            Base64.getEncoder().encodeToString(("a:" + lostToken).getBytes(UTF_8)))) {
      Evidence evidence = fixture.runCall(CALL_KIND_SEND, 200, "{\"a\":\"Bearer " + echo + "\"}");
      assertThat(evidence.getResultJson().toStringUtf8())
          .as(echo)
          .matches("\\{\"a\":\"Bearer \\w{0,3}\\[redacted][\\w=]{0,3}\"}");
    }
  }

  @Test
  void omitsTheTextOfAReplyThatCanHaveAnUnknownToken() {
    addToken("xoxb-current-token", "T1", "");
    fixture.hasUnknownToken = true;

    Evidence success = fixture.runCall(CALL_KIND_SEND, 200, "{\"a\":\"xoxb-lost-token\"}");
    Evidence error = fixture.runCall(CALL_KIND_SEND, 500, "xoxb-lost-token");

    assertThat(success.getResultJson().toStringUtf8()).isEmpty();
    assertThat(success.getResultAbridged()).isTrue();
    assertThat(error.getMessage()).startsWith("HTTP 500").doesNotContain("xoxb");
  }

  @Test
  void sendsNoTokenWhoseDigestTheAttemptLacks() {
    addToken("xoxb-renewed-token", "T1", "");
    fixture.secretDigests = SecretDigests.listDigests(List.of("xoxb-committed-token"));
    fixture.server.addResponse(200, "{}");

    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage()).contains("renewed after the attempt");
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void pinsADoubtToAStaticTokenBesideAResolvedSigningSecret() throws IOException {
    String entries =
        HTTP
            + credentials.replace("cache_ttl", "setting: secret, cache_ttl")
            + ", token: 'file:%s'";
    Path tokenFile = Files.writeString(directory.resolve("token"), "first-account");
    fixture.configure(entries.formatted(tokenFile));
    addToken("whsec_" + "A".repeat(32), "T1", "");
    fixture.resolveCredentials();
    fixture.credentialFingerprint = fixture.readCredentialFingerprint();

    Files.writeString(tokenFile, "second-account");
    fixture.configure(entries.formatted(tokenFile));

    assertThat(fixture.readCredentialFingerprint()).isNotEqualTo(fixture.credentialFingerprint);
    assertThat(sendForToken()).isEqualTo("first-account");
  }

  @Test
  void hasTheSecretsOfADoubtOfThePreviousReleaseWithoutAStaticToken() {
    pinFingerprintOfPreviousRelease("");

    assertThat(fixture.hasPinnedSecrets()).isTrue();
  }

  /** A doubt whose pinned secrets are missing waits as outdated_settings. */
  @Test
  @ExpectedToFail(
      value = "The fingerprint of release 0.4.0 omits the static token, so it never matches",
      withExceptions = AssertionError.class)
  void hasTheSecretsOfADoubtOfThePreviousReleaseWithAnUnchangedStaticToken() throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "first-account");
    pinFingerprintOfPreviousRelease(", token: 'file:%s'".formatted(tokenFile));

    assertThat(fixture.hasPinnedSecrets()).isTrue();
  }

  /** With a resolver, release 0.4.0 hashed only the account_id. */
  private void pinFingerprintOfPreviousRelease(String furtherEntries) {
    fixture.configure(
        HTTP + credentials.replace("cache_ttl", "setting: secret, cache_ttl") + furtherEntries);
    addToken("whsec_" + "A".repeat(32), "T1", "");
    fixture.resolveCredentials();
    if (!fixture.hasCredentials()) {
      throw new IllegalStateException("the signing secret was not resolved");
    }
    fixture.credentialFingerprint =
        Secrets.computeFingerprint(new TreeMap<>(Map.of("account_id", "T1")));
  }

  @Test
  void renewsATokenAfterARefusalAndUsesItMeanwhile() throws InterruptedException {
    addToken("first-token", "T1", "");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 400, ""))).isEqualTo("REFUSED");
    advanceSeconds(9);
    var requested = new CountDownLatch(1);
    resolver.addAction(socket -> requested.countDown());

    assertThat(sendForToken()).isEqualTo("first-token");

    assertThat(requested.await(20, SECONDS)).isTrue();
  }

  private void advanceSeconds(long seconds) {
    long nextNs = fixture.getMonotonicNs() + SECONDS.toNanos(seconds);
    fixture.monotonicNs = nextNs;
  }

  private void addToken(String token, String accountId, String furtherFields) {
    resolver.addResponse(
        200,
        "{\"token\":\"%s\",\"account_id\":\"%s\"%s}".formatted(token, accountId, furtherFields));
  }

  private String sendForToken() {
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, ""))).isEqualTo("APPLIED");
    return fixture.getLastRequest().headers().get("Authorization").replace("Bearer ", "");
  }
}
