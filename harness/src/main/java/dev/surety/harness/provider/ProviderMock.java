package dev.surety.harness.provider;

import io.vertx.core.http.HttpServerRequest;

/** One provider, served under {@code /NAME} on the port of the mock process. */
public interface ProviderMock {
  MockContext getContext();

  /**
   * Returns the provider's settings in the cluster's YAML configuration, without its name and
   * without indentation. They are empty if the mock is no provider.
   *
   * @param baseUrl such as {@code http://127.0.0.1:9001/NAME}
   */
  String getYaml(String baseUrl);

  /**
   * Handles a request. Called concurrently from several event loops, so it must not block.
   *
   * @param path the request's path after {@code /NAME}, still percent-encoded
   */
  void handle(HttpServerRequest request, String path, byte[] body);
}
