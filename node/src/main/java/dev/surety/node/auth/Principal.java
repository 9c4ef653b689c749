package dev.surety.node.auth;

import com.google.protobuf.ByteString;
import dev.surety.protocol.TokenScope;
import java.util.Set;

/**
 * The holder of one secret.
 *
 * @param name the token's name, which is recorded as the operator of an action
 * @param streamPrefix empty if the token is valid for every stream
 * @param unconfirmed whether the token predates a recovery, and no operator has confirmed it since
 */
public record Principal(
    String name,
    Set<TokenScope> scopes,
    String streamPrefix,
    ByteString secretDigest,
    long expiresAtMs,
    boolean unconfirmed) {
  /** The name of the tokens in the token file. */
  public static final String ROOT_NAME = "root";

  public boolean isRoot() {
    return name.equals(ROOT_NAME);
  }

  /** The admin scope includes the others. */
  public boolean hasScope(TokenScope scope) {
    return scopes.contains(scope) || scopes.contains(TokenScope.TOKEN_SCOPE_ADMIN);
  }

  public boolean canAccessStream(String stream) {
    return stream.startsWith(streamPrefix);
  }
}
