package dev.surety.node.http;

import dev.surety.protocol.TokenScope;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API. A token's stream prefix is checked against the path's {@code {stream}}
 * or {@code {obligation}}. A route with neither refuses a token that has a prefix, unless its
 * access says otherwise.
 *
 * @param queryNames the query parameters that are accepted
 */
public record Route(
    HttpMethod method,
    String template,
    Access access,
    List<String> queryNames,
    Consumer<Exchange> handler) {
  public enum Access {
    PUBLIC(null, true),
    ANY_TOKEN(null, true),
    APPEND(TokenScope.TOKEN_SCOPE_APPEND, false),
    /** The handler refuses the streams outside the token's prefix. */
    APPEND_FILTERED(TokenScope.TOKEN_SCOPE_APPEND, true),
    READ(TokenScope.TOKEN_SCOPE_READ, false),
    /** The handler omits the streams outside the token's prefix. */
    READ_FILTERED(TokenScope.TOKEN_SCOPE_READ, true),
    WORKER(TokenScope.TOKEN_SCOPE_WORKER, false),
    ADMIN(TokenScope.TOKEN_SCOPE_ADMIN, false);

    final @Nullable TokenScope scope;
    final boolean allowsPrefix;

    Access(@Nullable TokenScope scope, boolean allowsPrefix) {
      this.scope = scope;
      this.allowsPrefix = allowsPrefix;
    }
  }

  public static Route get(
      String template, Access access, Consumer<Exchange> handler, String... query) {
    return new Route(HttpMethod.GET, template, access, List.of(query), handler);
  }

  public static Route post(
      String template, Access access, Consumer<Exchange> handler, String... query) {
    return new Route(HttpMethod.POST, template, access, List.of(query), handler);
  }

  public static Route put(
      String template, Access access, Consumer<Exchange> handler, String... query) {
    return new Route(HttpMethod.PUT, template, access, List.of(query), handler);
  }

  public static Route delete(
      String template, Access access, Consumer<Exchange> handler, String... query) {
    return new Route(HttpMethod.DELETE, template, access, List.of(query), handler);
  }
}
