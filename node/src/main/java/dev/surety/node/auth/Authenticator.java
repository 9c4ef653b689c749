package dev.surety.node.auth;

import com.google.protobuf.ByteString;
import dev.surety.core.port.TimeRange;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.EarlierSecret;
import dev.surety.protocol.TokenRecord;
import dev.surety.protocol.TokenScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the principal of a bearer token, and ends long-lived sessions whose token is no longer
 * valid. Only digests are compared, so timing reveals nothing about a secret. Thread-safe.
 */
public final class Authenticator {
  private final Supplier<TimeRange> timeRange;
  private final Map<Runnable, Principal> sessions = new ConcurrentHashMap<>();
  private List<String> rootTokens = List.of();
  private List<TokenRecord> scopedTokens = List.of();
  private volatile long metadataVersion;
  private volatile Map<ByteString, Principal> principals = Map.of();

  public Authenticator(Supplier<TimeRange> timeRange) {
    this.timeRange = timeRange;
  }

  /**
   * The caller must refuse a result that is {@link Principal#unconfirmed} or {@link
   * #mayHaveExpired}.
   */
  public @Nullable Principal findPrincipal(String token) {
    return findByDigest(Secrets.computeDigest(token));
  }

  /** Returns the current state of {@code principal}, or null if it is revoked or has expired. */
  public @Nullable Principal refreshPrincipal(Principal principal) {
    return findByDigest(principal.secretDigest());
  }

  /** Whether the upper bound of the time has reached the expiry of {@code principal}. */
  public boolean mayHaveExpired(Principal principal) {
    return timeRange.get().latestMs() >= principal.expiresAtMs();
  }

  private boolean isValid(Principal principal) {
    Principal current = refreshPrincipal(principal);
    return current != null && !current.unconfirmed() && !mayHaveExpired(current);
  }

  public synchronized void setRootTokens(List<String> tokens) {
    if (!tokens.equals(rootTokens)) {
      rootTokens = tokens;
      rebuildIndex();
    }
  }

  /** Takes the scoped tokens of {@code metadata}, unless it has those of a later version. */
  public void updateScopedTokens(ClusterMetadata metadata) {
    if (metadata.getVersion() > metadataVersion) {
      setScopedTokens(metadata);
    }
  }

  /** Runs {@code terminate} once the secret of {@code principal} is revoked or has expired. */
  public void addSession(Principal principal, Runnable terminate) {
    sessions.put(terminate, principal);
  }

  public void removeSession(Runnable terminate) {
    sessions.remove(terminate);
  }

  /** A revocation calls this by itself. An expiry needs a periodic call. */
  public void terminateInvalidSessions() {
    sessions.forEach(
        (terminate, principal) -> {
          if (!isValid(principal) && sessions.remove(terminate) != null) {
            terminate.run();
          }
        });
  }

  private synchronized void setScopedTokens(ClusterMetadata metadata) {
    if (metadata.getVersion() > metadataVersion && !metadata.getTokensList().equals(scopedTokens)) {
      scopedTokens = metadata.getTokensList();
      rebuildIndex();
    }
    metadataVersion = Math.max(metadataVersion, metadata.getVersion());
  }

  private @Nullable Principal findByDigest(ByteString digest) {
    Principal principal = principals.get(digest);
    return principal != null && timeRange.get().earliestMs() < principal.expiresAtMs()
        ? principal
        : null;
  }

  private void rebuildIndex() {
    Map<ByteString, Principal> index = new HashMap<>();
    for (TokenRecord token : scopedTokens) {
      long expiresAtMs = token.hasExpiresAtMs() ? token.getExpiresAtMs() : Long.MAX_VALUE;
      addSecret(
          index,
          token,
          token.getPreviousSecretSha256(),
          Math.min(expiresAtMs, token.getPreviousExpiresAtMs()));
      for (EarlierSecret earlier : token.getEarlierSecretsList()) {
        addSecret(
            index, token, earlier.getSha256(), Math.min(expiresAtMs, earlier.getExpiresAtMs()));
      }
      addSecret(index, token, token.getSecretSha256(), expiresAtMs);
    }
    Set<TokenScope> rootScopes = Set.of(TokenScope.TOKEN_SCOPE_ADMIN);
    for (String token : rootTokens) {
      ByteString digest = Secrets.computeDigest(token);
      index.put(
          digest,
          new Principal(
              Principal.ROOT_NAME,
              rootScopes,
              "",
              digest,
              Long.MAX_VALUE,
              /* unconfirmed= */ false));
    }
    principals = index;
    terminateInvalidSessions();
  }

  private static void addSecret(
      Map<ByteString, Principal> index, TokenRecord token, ByteString digest, long expiresAtMs) {
    if (!digest.isEmpty()) {
      Set<TokenScope> scopes = Set.copyOf(token.getScopesList());
      index.put(
          digest,
          new Principal(
              token.getName(),
              scopes,
              token.getStreamPrefix(),
              digest,
              expiresAtMs,
              token.getUnconfirmed()));
    }
  }
}
