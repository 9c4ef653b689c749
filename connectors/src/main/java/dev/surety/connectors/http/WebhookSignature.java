package dev.surety.connectors.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.connector.InvalidSettingException;
import dev.surety.sdk.connector.ProviderRequest;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The symmetric signature of the Standard Webhooks specification. */
final class WebhookSignature {
  private static final String ALGORITHM = "HmacSHA256";
  private static final String SECRET_PREFIX = "whsec_";

  private WebhookSignature() {}

  /** Adds one signature for each entry of {@code settings} that {@code secretNames} selects. */
  static void signRequest(
      ProviderRequest request,
      Map<String, String> settings,
      List<String> secretNames,
      String messageId,
      long nowMs) {
    String timestamp = Long.toString(nowMs / 1000);
    var signatures = new StringJoiner(" ");
    for (String name : secretNames) {
      String secret = settings.get(name);
      if (secret != null) {
        signatures.add(
            signText(
                decodeSecret(name, secret), messageId + '.' + timestamp + '.' + request.getBody()));
      }
    }
    if (signatures.length() > 0) {
      request
          .setHeader("webhook-id", messageId)
          .setHeader("webhook-timestamp", timestamp)
          .setHeader("webhook-signature", signatures.toString());
    }
  }

  private static String signText(SecretKeySpec key, String text) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }

  private static SecretKeySpec decodeSecret(String name, String secret) {
    String encoded =
        secret.substring(secret.startsWith(SECRET_PREFIX) ? SECRET_PREFIX.length() : 0);
    try {
      return new SecretKeySpec(Base64.getDecoder().decode(encoded), ALGORITHM);
    } catch (IllegalArgumentException e) {
      throw new InvalidSettingException(name + ": expected \"whsec_\" followed by base64");
    }
  }
}
