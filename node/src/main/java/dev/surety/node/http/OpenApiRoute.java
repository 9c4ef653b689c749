package dev.surety.node.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.node.http.event.MediaTypes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;

/** Serves the resource openapi.yaml as JSON. */
public final class OpenApiRoute {
  private OpenApiRoute() {}

  public static Route createRoute() {
    return Route.get(
        "/openapi.json",
        Route.Access.ANY_TOKEN,
        exchange ->
            exchange.whenComplete(
                CompletableFuture.supplyAsync(OpenApiRoute::renderDocument, Exchange.BACKGROUND),
                document -> exchange.sendBody(MediaTypes.JSON, document)));
  }

  static byte[] renderDocument() {
    var options = new LoaderOptions();
    options.setMaxAliasesForCollections(Integer.MAX_VALUE);
    try (InputStream input = OpenApiRoute.class.getResourceAsStream("openapi.yaml")) {
      Object document = new Yaml(new SafeConstructor(options)).load(input);
      return new ObjectMapper().writeValueAsBytes(document);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
