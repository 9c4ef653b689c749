package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Recognizes a secret that only another process has had, without storing it. A digest has the
 * secret's length, a rolling checksum with which a text is searched in linear time, and a hash.
 */
final class SecretDigests {
  /** A shorter secret could be found by trying each value. */
  static final int MIN_LENGTH = 12;

  private static final int MAX_LENGTH = 0xffff;
  private static final int LENGTH_SHIFT = 48;
  private static final int CHECKSUM_SHIFT = 32;
  private static final int CHECKSUM_FACTOR = 0x9E3779B1;

  private SecretDigests() {}

  static List<Long> listDigests(Collection<String> secrets) {
    return secrets.stream()
        .filter(secret -> secret.length() >= MIN_LENGTH && secret.length() <= MAX_LENGTH)
        .map(SecretDigests::computeDigest)
        .distinct()
        .toList();
  }

  /** Returns the parts of {@code text} that have one of {@code digests}. */
  static List<String> findSecrets(String text, Set<Long> digests) {
    Set<Integer> lengths =
        digests.stream().map(digest -> (int) (digest >>> LENGTH_SHIFT)).collect(Collectors.toSet());
    List<String> secrets = new ArrayList<>();
    for (int length : lengths) {
      if (length <= text.length()) {
        secrets.addAll(findSecrets(text, digests, length));
      }
    }
    return secrets;
  }

  private static Set<String> findSecrets(String text, Set<Long> digests, int length) {
    var checksums = new BitSet();
    digests.stream()
        .filter(digest -> digest >>> LENGTH_SHIFT == length)
        .forEach(digest -> checksums.set((int) (digest >>> CHECKSUM_SHIFT) & 0xffff));
    int firstWeight = 1;
    for (int index = 0; index < length; index++) {
      firstWeight *= CHECKSUM_FACTOR;
    }
    Set<String> secrets = new HashSet<>();
    int sum = 0;
    for (int index = 0; index < text.length(); index++) {
      sum -= index < length ? 0 : text.charAt(index - length) * firstWeight;
      sum = (sum + text.charAt(index)) * CHECKSUM_FACTOR;
      if (index >= length - 1 && checksums.get(sum >>> 16)) {
        String candidate = text.substring(index + 1 - length, index + 1);
        if (digests.contains(computeDigest(candidate))) {
          secrets.add(candidate);
        }
      }
    }
    return secrets;
  }

  private static long computeDigest(String secret) {
    int sum = 0;
    for (int index = 0; index < secret.length(); index++) {
      sum = (sum + secret.charAt(index)) * CHECKSUM_FACTOR;
    }
    long hash = UUID.nameUUIDFromBytes(secret.getBytes(UTF_8)).getMostSignificantBits() >>> 32;
    return ((long) secret.length() << LENGTH_SHIFT)
        | ((long) (sum >>> 16) << CHECKSUM_SHIFT)
        | hash;
  }
}
