package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.surety.sdk.connector.ProviderRequest;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Removes secrets from text, in the encodings in which a provider is likely to echo them. */
final class Redactor {
  static final Redactor NONE = new Redactor(List.of());

  private static final String REPLACEMENT = "[redacted]";
  private static final int MIN_SUFFIX_LENGTH = 16;

  private final List<String> encodedSecrets;

  Redactor(Collection<String> secrets) {
    encodedSecrets =
        secrets.stream()
            .flatMap(Redactor::listEncodings)
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  String redactText(String text) {
    String result = text;
    for (int index = 0; index < encodedSecrets.size(); index++) {
      result = result.replace(encodedSecrets.get(index), REPLACEMENT);
    }
    return result;
  }

  private static Stream<String> listEncodings(String secret) {
    String escaped = new String(JsonStringEncoder.getInstance().quoteAsString(secret));
    // Without a well-known prefix such as "whsec_", the rest is still the secret.
    String suffix = secret.substring(secret.lastIndexOf('_') + 1);
    return Stream.of(
        secret,
        suffix.length() >= MIN_SUFFIX_LENGTH ? suffix : secret,
        escaped,
        escaped.replace("/", "\\/"),
        ProviderRequest.encodeComponent(secret),
        Base64.getEncoder().withoutPadding().encodeToString(secret.getBytes(UTF_8)));
  }
}
