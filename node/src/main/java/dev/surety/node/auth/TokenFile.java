package dev.surety.node.auth;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The root tokens: one, or several on separate lines during a rotation. Thread-safe. */
public final class TokenFile {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);
  private static final Pattern TOKEN = Pattern.compile("[!-~]{1,1024}");

  private final Path path;
  private volatile List<String> tokens;
  private boolean failing;

  private TokenFile(Path path, List<String> tokens) {
    this.path = path;
    this.tokens = tokens;
  }

  public static TokenFile open(Path path) throws IOException {
    return new TokenFile(path, readTokens(path));
  }

  /** Returns at least one token. Each is accepted, and the first is the one to present. */
  public List<String> getTokens() {
    return tokens;
  }

  /** Reads the file again. While it is missing or invalid, the last tokens stay in force. */
  public synchronized void reloadTokens() {
    try {
      List<String> newTokens = readTokens(path);
      if (!newTokens.equals(tokens)) {
        LOG.info("Reloaded the token file {}: token count {}", path, newTokens.size());
        tokens = newTokens;
      }
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Keeping the previous root tokens: {}", e.getMessage());
      }
      failing = true;
    }
  }

  private static List<String> readTokens(Path path) throws IOException {
    String content;
    try {
      content = Files.readString(path);
    } catch (IOException e) {
      throw new IOException("token file " + path + ": cannot be read as UTF-8 text: " + e, e);
    }
    List<String> tokens =
        content.replace("\uFEFF", "").lines().map(String::strip).filter(s -> !s.isEmpty()).toList();
    if (tokens.isEmpty() || !tokens.stream().allMatch(TOKEN.asMatchPredicate())) {
      throw new IOException(
          "token file "
              + path
              + ": expected a token of 1 to 1024 printable ASCII characters, without spaces");
    }
    return tokens;
  }
}
