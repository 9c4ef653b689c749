package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;

class SecretUrlTest extends NodeTestBase {
  private static final String SECRET = "token: 'env:TOKEN'";
  private static final String FIRST_URL = "url: 'http://127.0.0.1:1/first'";
  private static final String SECOND_URL = "url: 'http://127.0.0.1:1/second'";

  @Test
  void onlyTheRootTokenChoosesTheUrlsThatGetSecrets() throws Exception {
    var created = api.post("/v1/tokens", "{\"name\":\"operator\",\"scopes\":[\"admin\"]}").json();
    ApiCaller scoped = api.withToken(created.get("token").asText());

    assertThat(applyProvider(scoped, FIRST_URL + ", " + SECRET)).isEqualTo(403);
    assertThat(applyProvider(scoped, FIRST_URL)).isEqualTo(200);
    assertThat(setAccount(scoped, SECRET)).isEqualTo(403);

    assertThat(applyProvider(api, FIRST_URL + ", " + SECRET)).isEqualTo(200);
    assertThat(applyProvider(scoped, FIRST_URL + ", concurrency: 2, " + SECRET)).isEqualTo(200);
    assertThat(applyProvider(scoped, SECOND_URL + ", " + SECRET)).isEqualTo(403);
    assertThat(setAccount(scoped, SECOND_URL)).as("inherits the secret").isEqualTo(403);
    assertThat(setAccount(scoped, "token: 'file:/run/secrets/acme'")).isEqualTo(200);
    assertThat(applyProvider(scoped, SECOND_URL)).as("the account is kept").isEqualTo(403);
    assertThat(applyProvider(api, SECOND_URL)).isEqualTo(200);
  }

  private int applyProvider(ApiCaller caller, String settings) throws Exception {
    String yaml =
        node.configuration
            + "  guarded: {connector: http, success: {statuses: [200, 201, 204]}, contract: {key_retention: 24h}, %s}\n"
                .formatted(settings);
    return caller.send("PUT", "/v1/providers", BodyPublishers.ofString(yaml)).status();
  }

  private static int setAccount(ApiCaller caller, String settings) throws Exception {
    var body = BodyPublishers.ofString("{" + settings + "}");
    return caller.send("PUT", "/v1/providers/guarded/accounts/acme", body).status();
  }
}
