package dev.surety.archive.store;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A parsed {@code s3://} URL. It is stored and shown, so it cannot have credentials, and no error
 * repeats it.
 *
 * @param prefix empty, or ending with a slash
 */
record S3Location(String bucket, String prefix, @Nullable URI endpoint, @Nullable String region) {
  private static final Set<String> PARAMETER_NAMES = Set.of("endpoint", "region");

  static S3Location parseUrl(String url) {
    URI uri = parseUri(url, "URL");
    String bucket = uri.getRawAuthority();
    if (bucket == null || !bucket.matches("[\\w.-]{3,255}") || uri.getRawFragment() != null) {
      throw createInvalid("expected s3://BUCKET/PREFIX, with no credentials, port or fragment");
    }
    String prefix = uri.getPath().replaceAll("^/|/$", "");
    if (!prefix.isEmpty()
        && Arrays.stream(prefix.split("/", -1)).anyMatch(name -> name.matches("\\.{0,2}"))) {
      throw createInvalid("the prefix has a segment that is empty, . or ..");
    }
    Map<String, String> parameters = parseQuery(uri.getQuery());
    String endpoint = parameters.get("endpoint");
    String region = parameters.get("region");
    if (region != null && !region.matches("[\\w-]+")) {
      throw createInvalid("expected a region such as eu-west-1");
    }
    return new S3Location(
        bucket,
        prefix.isEmpty() ? "" : prefix + "/",
        endpoint == null ? null : parseEndpoint(endpoint),
        region);
  }

  private static Map<String, String> parseQuery(@Nullable String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (parts.length != 2
          || !PARAMETER_NAMES.contains(parts[0])
          || parameters.put(parts[0], parts[1]) != null) {
        throw createInvalid(
            "the only parameters are endpoint=URL and region=NAME, once each. Credentials come"
                + " from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile or a role");
      }
    }
    return parameters;
  }

  private static URI parseEndpoint(String text) {
    URI endpoint = parseUri(text, "endpoint");
    if (!text.matches("https?://[^@?#]+") || endpoint.getHost() == null) {
      throw createInvalid("expected an endpoint such as https://HOST:PORT, with no credentials");
    }
    return endpoint;
  }

  private static URI parseUri(String text, String name) {
    try {
      return new URI(text);
    } catch (URISyntaxException e) {
      throw createInvalid("%s at index %d of the %s".formatted(e.getReason(), e.getIndex(), name));
    }
  }

  private static IllegalArgumentException createInvalid(String detail) {
    return new IllegalArgumentException("the archive's URL is invalid: " + detail);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix + (endpoint == null ? "" : " at " + endpoint);
  }
}
