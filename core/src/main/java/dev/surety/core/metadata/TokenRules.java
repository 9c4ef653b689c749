package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.RotateToken;
import dev.surety.protocol.TokenRecord;

/** Changes of scoped tokens. */
final class TokenRules {
  private static final int MAX_TOKEN_COUNT = 10_000;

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

  static void rotateToken(ClusterMetadata.Builder state, RotateToken command) {
    TokenRecord.Builder token =
        state.getTokensBuilder(
            MetadataRules.requireIndex(
                state.getTokensList(), TokenRecord::getId, command.getId(), "token"));
    if (!token.getSecretSha256().equals(command.getSecretSha256())) {
      token
          .setPreviousSecretSha256(token.getSecretSha256())
          .setPreviousExpiresAtMs(command.getPreviousExpiresAtMs())
          .setSecretSha256(command.getSecretSha256());
    }
  }

  /** An unknown id is accepted, because the command may be a repetition. */
  static void revokeToken(ClusterMetadata.Builder state, String id) {
    int index = MetadataRules.findIndex(state.getTokensList(), TokenRecord::getId, id);
    if (index >= 0) {
      state.removeTokens(index);
    }
  }
}
