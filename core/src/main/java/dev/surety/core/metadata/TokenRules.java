package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.EarlierSecret;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.RotateToken;
import dev.surety.protocol.Rule;
import dev.surety.protocol.TokenRecord;
import java.util.List;

/** Changes of scoped tokens. */
final class TokenRules {
  private static final int MAX_TOKEN_COUNT = 10_000;
  private static final int MAX_GRACE_SECRET_COUNT = 16;

  private TokenRules() {}

  static void createToken(ClusterMetadata.Builder state, TokenRecord token) {
    int index = MetadataRules.findIndex(state.getTokensList(), TokenRecord::getId, token.getId());
    if (index >= 0) {
      if (!state.getTokens(index).equals(token)) {
        throw MetadataRules.createConflict("Token '" + token.getId() + "' already exists");
      }
    } else if (state.getTokensCount() < MAX_TOKEN_COUNT) {
      state.addTokens(token);
    } else {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_TOO_LARGE, "A cluster has at most " + MAX_TOKEN_COUNT + " tokens");
    }
  }

  static void rotateToken(ClusterMetadata.Builder state, RotateToken command, int featureVersion) {
    TokenRecord.Builder token =
        state.getTokensBuilder(
            MetadataRules.requireIndex(
                state.getTokensList(), TokenRecord::getId, command.getId(), "token"));
    if (!token.getSecretSha256().equals(command.getSecretSha256())) {
      if (Rule.EARLIER_TOKEN_SECRETS.holdsAt(featureVersion)) {
        keepEarlierSecrets(token, command);
      }
      token
          .setPreviousSecretSha256(token.getSecretSha256())
          .setPreviousExpiresAtMs(command.getPreviousExpiresAtMs())
          .setSecretSha256(command.getSecretSha256());
    }
  }

  /** Each earlier secret keeps its grace, but no longer than that of {@code command}. */
  private static void keepEarlierSecrets(TokenRecord.Builder token, RotateToken command) {
    token
        .addEarlierSecretsBuilder()
        .setSha256(token.getPreviousSecretSha256())
        .setExpiresAtMs(token.getPreviousExpiresAtMs());
    List<EarlierSecret> secrets = List.copyOf(token.getEarlierSecretsList());
    token.clearEarlierSecrets();
    for (EarlierSecret secret : secrets) {
      long expiresAtMs = Math.min(secret.getExpiresAtMs(), command.getPreviousExpiresAtMs());
      if (expiresAtMs > command.getTimeMs()) {
        token.addEarlierSecrets(secret.toBuilder().setExpiresAtMs(expiresAtMs));
      }
    }
    if (token.getEarlierSecretsCount() >= MAX_GRACE_SECRET_COUNT) {
      throw MetadataRules.createConflict(
          "Token '%s' has %d secrets in their grace; wait for one to expire, or end all with a grace of 0"
              .formatted(token.getId(), MAX_GRACE_SECRET_COUNT));
    }
  }

  /**
   * A recovery may have lost the revocation or rotation of any token. Before feature version 2, no
   * command could confirm a token, and nodes of the previous release would accept it anyway.
   */
  static void markUnconfirmed(ClusterMetadata.Builder state) {
    if (Rule.TOKEN_CONFIRMATION.holdsAt(FeatureVersions.getCommitted(state.getConfiguration()))) {
      state.getTokensBuilderList().forEach(token -> token.setUnconfirmed(true));
    }
  }

  static void confirmToken(ClusterMetadata.Builder state, String id) {
    int index = MetadataRules.requireIndex(state.getTokensList(), TokenRecord::getId, id, "token");
    state.getTokensBuilder(index).clearUnconfirmed();
  }

  /** An unknown id is accepted, because the command may be a repetition. */
  static void revokeToken(ClusterMetadata.Builder state, String id) {
    int index = MetadataRules.findIndex(state.getTokensList(), TokenRecord::getId, id);
    if (index >= 0) {
      state.removeTokens(index);
    }
  }
}
