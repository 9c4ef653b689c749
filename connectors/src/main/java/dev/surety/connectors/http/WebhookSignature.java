package dev.surety.connectors.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderRequest;
import java.security.GeneralSecurityException;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The symmetric signature of the Standard Webhooks specification. */
final class WebhookSignature {
  private static final String ALGORITHM = "HmacSHA256";
  private static final String SECRET_PREFIX = "whsec_";

  private WebhookSignature() {}

  static void signRequest(ProviderRequest request, String secret, String messageId, long nowMs) {
    String timestamp = Long.toString(nowMs / 1000);
    byte[] signature;
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(decodeSecret(secret));
      signature =
          mac.doFinal((messageId + '.' + timestamp + '.' + request.getBody()).getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
    request
        .setHeader("webhook-id", messageId)
        .setHeader("webhook-timestamp", timestamp)
        .setHeader("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature));
  }

  private static SecretKeySpec decodeSecret(String secret) {
    String encoded =
        secret.substring(secret.startsWith(SECRET_PREFIX) ? SECRET_PREFIX.length() : 0);
    try {
      return new SecretKeySpec(Base64.getDecoder().decode(encoded), ALGORITHM);
    } catch (IllegalArgumentException e) {
      throw new InvalidSettingException("secret: expected \"whsec_\" followed by base64");
    }
  }
}
