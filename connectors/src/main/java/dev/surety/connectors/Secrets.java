package dev.surety.connectors;

import static dev.surety.protocol.SecretReferences.ENVIRONMENT_PREFIX;
import static dev.surety.protocol.SecretReferences.FILE_PREFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.connector.InvalidSettingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.UUID;

/** Resolves the references {@code env:NAME} and {@code file:PATH}. */
final class Secrets {
  private static final long MAX_FILE_BYTES = 64 << 10;

  private Secrets() {}

  /** The error does not quote {@code text}, which may be the secret itself. */
  static void validateReference(String text) {
    boolean valid =
        text.matches("env:[A-Za-z_][A-Za-z0-9_]*")
            || (text.startsWith(FILE_PREFIX)
                && isAbsolutePath(text.substring(FILE_PREFIX.length())));
    if (!valid) {
      throw new ConfigurationException(
          "expected a reference to the secret, env:NAME or file:/ABSOLUTE/PATH, not its value");
    }
  }

  private static boolean isAbsolutePath(String text) {
    try {
      return Path.of(text).isAbsolute();
    } catch (InvalidPathException e) {
      return false; // Its message quotes the text.
    }
  }

  /** Returns the value without a byte order mark and surrounding white space. */
  static String readSecret(String name, String reference, TimedFileReader reader) {
    validateReference(reference);
    String value =
        reference.startsWith(ENVIRONMENT_PREFIX)
            ? System.getenv().getOrDefault(reference.substring(ENVIRONMENT_PREFIX.length()), "")
            : readFile(name, Path.of(reference.substring(FILE_PREFIX.length())), reader);
    value = value.replace("\uFEFF", "").strip();
    if (value.isEmpty()) {
      throw new InvalidSettingException(name + ": " + reference + " is unset or empty");
    }
    return value;
  }

  /** Accepts only a small regular file, because an event loop waits for the result. */
  static String readFile(String name, Path file, TimedFileReader reader) {
    return reader.readFile(name, file, () -> readSmallFile(name, file));
  }

  private static String readSmallFile(String name, Path file) {
    try {
      if (!Files.isRegularFile(file) || Files.size(file) > MAX_FILE_BYTES) {
        throw new InvalidSettingException(
            "%s: %s is missing, or is not a regular file of at most %d bytes"
                .formatted(name, file, MAX_FILE_BYTES));
      }
      return Files.readString(file);
    } catch (IOException e) {
      throw new InvalidSettingException(name + ": cannot read " + file + " as UTF-8: " + e);
    }
  }

  /** Returns a positive hash, or 0 if {@code secrets} is empty. */
  static long computeFingerprint(SortedMap<String, String> secrets) {
    if (secrets.isEmpty()) {
      return 0;
    }
    UUID hash = UUID.nameUUIDFromBytes(secrets.toString().getBytes(UTF_8));
    return hash.getMostSignificantBits() >>> 1;
  }
}
