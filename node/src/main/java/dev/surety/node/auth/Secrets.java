package dev.surety.node.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;

/** Generates tokens and computes the digests that are stored instead of them. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Looking up the algorithm takes three times as long as a digest. */
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Secrets::createSha256);

  private Secrets() {}

  /** Returns 256 random bits, behind a prefix that secret scanners can match. */
  public static String generateToken() {
    return "surety_" + Base64.getUrlEncoder().withoutPadding().encodeToString(generateBytes(32));
  }

  public static byte[] generateBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  public static ByteString computeDigest(String secret) {
    return UnsafeByteOperations.unsafeWrap(SHA_256.get().digest(secret.getBytes(UTF_8)));
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform has SHA-256", e);
    }
  }
}
