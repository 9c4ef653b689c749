package dev.surety.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The token on the first line of a file that is not blank. Thread-safe. */
final class TokenFile implements Supplier<String> {
  private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(1);

  private final Path file;
  private volatile String token;
  private volatile long readNs = System.nanoTime();

  /** Throws IllegalArgumentException if {@code file} has no token. */
  TokenFile(Path file) {
    this.file = file;
    token = readToken();
  }

  /** Returns {@code value} without surrounding white space, or throws if it is no token. */
  static String requireToken(String value) {
    String stripped = value.strip();
    if (!stripped.matches("[!-~]+")) {
      throw new IllegalArgumentException("token: expected printable ASCII without spaces");
    }
    return stripped;
  }

  @Override
  public String get() {
    if (System.nanoTime() - readNs >= MAX_AGE_NS) {
      try {
        if (Files.isRegularFile(file)) { // A second read of a named pipe or a terminal would block.
          token = readToken();
        }
      } catch (IllegalArgumentException e) {
        // The file is being replaced. The last token stays in use.
      }
      readNs = System.nanoTime();
    }
    return token;
  }

  private String readToken() {
    try {
      String content = Files.readString(file).replace("\uFEFF", "").strip();
      return requireToken(content.lines().findFirst().orElse(""));
    } catch (IOException e) {
      throw new IllegalArgumentException("token file: cannot read " + file + ": " + e, e);
    }
  }
}
