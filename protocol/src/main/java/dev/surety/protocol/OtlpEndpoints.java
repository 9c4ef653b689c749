package dev.surety.protocol;

import java.net.URI;

/** Parses the option --otlp-endpoint of nodes and workers. */
public final class OtlpEndpoints {
  private static final String TRACES_PATH = "/v1/traces";

  private OtlpEndpoints() {}

  /** Returns the URL to which spans are posted. Throws IllegalArgumentException. */
  public static URI parseEndpoint(String text) {
    String error =
        "--otlp-endpoint: expected the http or https URL of an OTLP/HTTP collector, such as http://127.0.0.1:4318, without credentials or a query";
    String base = text.replaceFirst("/+$", "");
    URI url;
    try {
      url = URI.create(base.endsWith(TRACES_PATH) ? base : base + TRACES_PATH);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(error, e);
    }
    if (!text.matches("https?://[^/?#@][^?#@]*")
        || url.getHost() == null
        || url.getPort() > 65_535) {
      throw new IllegalArgumentException(error);
    }
    return url;
  }
}
