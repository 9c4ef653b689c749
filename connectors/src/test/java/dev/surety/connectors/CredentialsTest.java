package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.Evidence;
import dev.surety.protocol.Limits;
import dev.surety.protocol.RefusalScope;
import dev.surety.sdk.connector.ProviderRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final String PROVIDER =
      "connector: http, success: {statuses: [200, 201, 204]}, url: '$URL', contract: {key_retention: 1h}, ";
  private static final String TOKEN = "sk_live_Zm9v/YmFy+0123456789";

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
  }

  @Test
  void pausesWhileASecretIsMissingAndThenFollowsItsRotation() throws Exception {
    Path file = directory.resolve("token");
    fixture.configure(PROVIDER + "token: 'file:" + file + "'");
    Evidence refusal = fixture.runCall(CALL_KIND_SEND);
    assertThat(getKindName(refusal)).isEqualTo("MISCONFIGURED");
    assertThat(refusal.getMessage()).contains("token", file.toString());
    assertThat(fixture.server.requests).isEmpty();

    Files.writeString(file, "\uFEFFfirst\r\n");
    assertThat(sendForAuthorization()).isEqualTo("Bearer first");

    Files.writeString(file, "second");
    for (int index = 0; index < 300 && !sendForAuthorization().equals("Bearer second"); index++) {
      Thread.sleep(100);
    }
    assertThat(sendForAuthorization()).isEqualTo("Bearer second");
  }

  @Test
  void makesAPinnedCallOnlyWithTheSecretThatItIsPinnedTo() throws Exception {
    fixture.configure(PROVIDER + "token: " + createReference("token", "first"));
    long first = fixture.readCredentialFingerprint();
    fixture.configure(PROVIDER + "token: " + createReference("token", "second"));
    assertThat(fixture.readCredentialFingerprint()).isPositive().isNotEqualTo(first);

    fixture.credentialFingerprint = first;
    assertThat(sendForAuthorization()).isEqualTo("Bearer first");
    assertThat(fixture.hasPinnedSecrets()).isTrue();

    fixture.credentialFingerprint = first + 1;
    assertThat(fixture.hasPinnedSecrets()).isFalse();
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("MISCONFIGURED");
    assertThat(fixture.server.requests).hasSize(1);
  }

  @Test
  void sendsNoRetainedSecretToAnotherUrlOrForAnotherReference() throws Exception {
    String token = "token: " + createReference("token", "first");
    fixture.configure(PROVIDER + token);
    fixture.credentialFingerprint = fixture.readCredentialFingerprint();
    createReference("token", "second");

    fixture.configure(PROVIDER.replace("$URL", "$URL/other") + token);
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, ""))).isEqualTo("MISCONFIGURED");
    fixture.configure(PROVIDER + "token: " + createReference("other", "third"));
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, ""))).isEqualTo("MISCONFIGURED");
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void namesAnUnsetEnvironmentVariable() {
    fixture.configure(PROVIDER + "token: 'env:SURETY_TEST_UNSET_VARIABLE'");

    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage())
        .isEqualTo("token: env:SURETY_TEST_UNSET_VARIABLE is unset or empty");
  }

  @Test
  void removesAnEchoedSecretInEveryEncoding() throws IOException {
    fixture.configure(PROVIDER + "token: " + createReference("token", TOKEN));
    String encoded = ProviderRequest.encodeComponent(TOKEN);
    String base64 = Base64.getEncoder().encodeToString(TOKEN.getBytes(UTF_8));
    String escaped = TOKEN.replace("/", "\\/").replace("Z", "\\u005a");
    String body = "{\"%s\":[\"%s\",\"%s\",\"%s\"]}".formatted(TOKEN, escaped, encoded, base64);
    String redacted = "{\"[redacted]\":[\"[redacted]\",\"[redacted]\",\"[redacted]==\"]}";

    assertThat(fixture.runCall(CALL_KIND_SEND, 200, body).getResultJson().toStringUtf8())
        .isEqualTo(redacted);
    assertThat(fixture.runCall(CALL_KIND_SEND, 400, body).getMessage())
        .isEqualTo("HTTP 400: " + redacted);
    String straddling = "x".repeat(Limits.MAX_MESSAGE_LENGTH - 25) + TOKEN + "x".repeat(50);
    assertThat(fixture.runCall(CALL_KIND_SEND, 500, straddling).getMessage())
        .hasSize(Limits.MAX_MESSAGE_LENGTH)
        .doesNotContain("sk_live");
  }

  @Test
  void refusesASecretThatWouldAddAHeader() throws IOException {
    fixture.configure(PROVIDER + "token: " + createReference("token", "hidden\r\nInjected: 1"));

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(evidence.getMessage()).contains("Authorization").doesNotContain("hidden");
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void usesEachAccountsOwnCredentialsAndNoneForAnUnknownOne() throws IOException {
    String shared = "token: " + createReference("shared", "shared-token");
    fixture.configure(
        PROVIDER + shared + ", accounts: {a: {token: " + createReference("a", "a-token") + "}}");
    assertThat(sendForAuthorization()).isEqualTo("Bearer shared-token");
    fixture.request.setAccount("a");
    assertThat(sendForAuthorization()).isEqualTo("Bearer a-token");

    fixture.request.setAccount("b");
    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage())
        .contains("account \"b\" is not listed");
    fixture.configure(PROVIDER + shared);
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("MISCONFIGURED");
    assertThat(fixture.server.requests).hasSize(2);
  }

  @Test
  void doesNotPauseOtherAccountsForAnObligationThatNamesNone() {
    fixture.configure(
        "connector: http, success: {statuses: [200, 201, 204]}, contract: {key_retention: 1h}, accounts: {a: {url: '$URL'}}");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND);

    assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
    assertThat(evidence.getScope()).isEqualTo(RefusalScope.REFUSAL_SCOPE_TARGET);
  }

  private String createReference(String name, String value) throws IOException {
    return "'file:" + Files.writeString(directory.resolve(name), value) + "'";
  }

  private String sendForAuthorization() {
    fixture.runCall(CALL_KIND_SEND, 200, "");
    return fixture.getLastRequest().headers().get("authorization");
  }
}
