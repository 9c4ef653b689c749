package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.connector.ProviderRequest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Removes secrets from text, in the encodings in which a provider is likely to echo them. */
final class Redactor {
  static final Redactor NONE = new Redactor(List.of());

  private static final String REPLACEMENT = "[redacted]";
  private static final int MIN_SUFFIX_LENGTH = 16;

  /** A shorter part of a secret's base64 could occur in ordinary text. */
  private static final int MIN_FRAGMENT_LENGTH = 8;

  /** Of JSON text that is nested in strings up to three times. */
  private static final int MAX_BACKSLASH_COUNT = 7;

  /** Bounds by how much escapes and nested base64 lengthen a secret. */
  private static final long MAX_EXPANSION_FACTOR = 32;

  /** Base64 of base64 is searched, and no deeper nesting. */
  private static final int MAX_DECODING_DEPTH = 2;

  /** Either alphabet, with the line breaks and the escapes that its transport can add. */
  private static final Pattern BASE64_RUN =
      Pattern.compile(
          "(?:[\\w+/-]++|\\\\{1,7}+(?:/|u002[bBfF])|%2[bBfF]|\\r?\\n|(?:\\\\r)?\\\\n)++");

  private static final Pattern BASE64_ESCAPE =
      Pattern.compile("(?:%|\\\\u00)2[bBfF]|\\\\[rn]|[%\\\\]");

  /** An entity, whose ampersand may be escaped again. The groups are hexadecimal and decimal. */
  private static final Pattern HTML_ENTITY =
      Pattern.compile(
          "&(?:amp;){0,2}(?:#x0*([0-9a-f]{1,4})|#0*([0-9]{1,5})|[a-z]{2,8});",
          Pattern.CASE_INSENSITIVE);

  /** A percent, JSON or numeric HTML escape. The groups are hexadecimal, decimal and literal. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?:%(?:25)?|\\\\{1,7}+u00|&(?:amp;){0,2}#x0{0,2}(?=..;))(\\p{XDigit}{2})(?:(?<=#x..|#x0..|#x00..);)?"
              + "|&(?:amp;){0,2}#0*+(\\d{2,3});|\\\\{1,7}+(/)");

  private static final Pattern HEX_RUN =
      Pattern.compile("\\p{XDigit}{%d,}+".formatted(2 * SecretDigests.MIN_LENGTH));

  private final List<String> secrets;
  private final List<Long> digests;
  private final List<String> encodedSecrets;

  /** No shorter run of base64 can hold a secret. */
  private final int minRunLength;

  Redactor(Collection<String> secrets) {
    this.secrets = List.copyOf(secrets);
    digests = SecretDigests.listDigests(secrets);
    encodedSecrets =
        secrets.stream()
            .flatMap(Redactor::listEncodings)
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
    minRunLength =
        encodedSecrets.stream()
            .filter(secret -> secret.length() >= MIN_FRAGMENT_LENGTH)
            .mapToInt(secret -> secret.length() * 4 / 3)
            .min()
            .orElse(Integer.MAX_VALUE);
  }

  List<Long> getDigests() {
    return digests;
  }

  /** Returns a redactor that also knows each secret in {@code text} with one of the digests. */
  Redactor addEchoedSecrets(String text, List<Long> sentDigests) {
    if (digests.containsAll(sentDigests)) {
      return this;
    }
    Set<Long> unknownDigests = new HashSet<>(sentDigests);
    digests.forEach(unknownDigests::remove);
    Set<String> all = new HashSet<>(secrets);
    collectSecrets(text, unknownDigests, MAX_DECODING_DEPTH, all);
    return new Redactor(all);
  }

  private static void collectSecrets(String text, Set<Long> digests, int depth, Set<String> found) {
    found.addAll(SecretDigests.findSecrets(text, digests));
    String unescaped = ESCAPE.matcher(text).replaceAll(Redactor::decodeCharacter);
    if (unescaped.length() < text.length()) {
      found.addAll(SecretDigests.findSecrets(unescaped, digests));
    }
    Matcher digits = HEX_RUN.matcher(text);
    while (digits.find()) {
      for (int startIndex = digits.start(); startIndex < digits.start() + 2; startIndex++) {
        byte[] data =
            HexFormat.of()
                .parseHex(text, startIndex, digits.end() - (digits.end() - startIndex) % 2);
        found.addAll(SecretDigests.findSecrets(new String(data, US_ASCII), digests));
      }
    }
    Matcher run = BASE64_RUN.matcher(text);
    while (depth > 0 && run.find()) {
      if (run.end() - run.start() >= SecretDigests.MIN_LENGTH * 4 / 3) {
        for (String data : decodeRun(run.group(), SecretDigests.MIN_LENGTH)) {
          collectSecrets(data, digests, depth - 1, found);
        }
      }
    }
  }

  private static String decodeCharacter(MatchResult escape) {
    if (escape.group(3) != null) {
      return escape.group(3);
    }
    int code =
        escape.group(1) != null
            ? Integer.parseInt(escape.group(1), 16)
            : Integer.parseInt(escape.group(2));
    return Matcher.quoteReplacement(Character.toString(code));
  }

  String redactText(String text) {
    return redactPrefix(text, Integer.MAX_VALUE);
  }

  /** Like {@link #redactText}, for a caller that keeps only {@code keptLength} characters. */
  String redactPrefix(String text, int keptLength) {
    String result = text;
    for (int index = 0; index < encodedSecrets.size(); index++) {
      result = replaceSecret(result, encodedSecrets.get(index));
    }
    return redactBase64(result, MAX_DECODING_DEPTH, keptLength);
  }

  private static String replaceSecret(String text, String secret) {
    return text.length() < secret.length()
        ? text
        : replaceEscaped(text.replace(secret, REPLACEMENT), secret);
  }

  /** Replaces each run of base64 whose data has a secret in any of its encodings. */
  private String redactBase64(String text, int depth, int keptLength) {
    if (depth == 0 || text.length() < minRunLength) {
      return text;
    }
    long searchedLength = keptLength + MAX_EXPANSION_FACTOR * encodedSecrets.getFirst().length();
    var result = new StringBuilder();
    int copiedLength = 0;
    Matcher run = BASE64_RUN.matcher(text);
    while (run.find() && result.length() + run.start() - copiedLength < keptLength) {
      int length = (int) Math.min(run.end() - run.start(), searchedLength);
      if (length >= minRunLength
          && decodeRun(text.substring(run.start(), run.start() + length)).stream()
              .anyMatch(data -> hasSecret(data, depth - 1))) {
        result.append(text, copiedLength, run.start()).append(REPLACEMENT);
        copiedLength = run.end();
      }
    }
    return copiedLength == 0 ? text : result.append(text, copiedLength, text.length()).toString();
  }

  private boolean hasSecret(String data, int depth) {
    // A shorter secret could occur in the random bytes of a wrong alignment.
    return encodedSecrets.stream()
            .filter(secret -> secret.length() >= MIN_FRAGMENT_LENGTH)
            .anyMatch(secret -> !replaceSecret(data, secret).equals(data))
        || !redactBase64(data, depth, Integer.MAX_VALUE).equals(data);
  }

  /**
   * Returns the text in the data of {@code run}, at each alignment, since other text can precede
   * the base64. An escaped secret is printable, so binary data costs no search.
   */
  List<String> decodeRun(String run) {
    return decodeRun(run, minRunLength * 3 / 4);
  }

  private static List<String> decodeRun(String run, int minTextLength) {
    String digits =
        run.indexOf('%') < 0 && run.indexOf('\\') < 0
            ? run
            : BASE64_ESCAPE.matcher(run).replaceAll(escape -> decodeEscape(escape.group()));
    digits = digits.replace('-', '+').replace('_', '/').replace("\r", "").replace("\n", "");
    List<String> texts = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      String padding = "A".repeat(-(count + digits.length()) & 3);
      byte[] data = Base64.getDecoder().decode("A".repeat(count) + digits + padding);
      for (int startIndex = 0, index = 0; index <= data.length; index++) {
        if (index == data.length
            || (data[index] < ' ' && data[index] != '\n' && data[index] != '\r')) {
          if (index - startIndex >= minTextLength) {
            texts.add(new String(data, startIndex, index - startIndex, US_ASCII));
          }
          startIndex = index + 1;
        }
      }
    }
    return texts;
  }

  /** Returns the base64 digit that {@code escape} stands for, or nothing for a line break. */
  private static String decodeEscape(String escape) {
    return escape.length() < 3
        ? ""
        : Character.toString(HexFormat.fromHexDigits(escape, escape.length() - 2, escape.length()));
  }

  private static Stream<String> listEncodings(String secret) {
    // Without a well-known prefix such as "whsec_", the rest is still the secret.
    String suffix = secret.substring(secret.lastIndexOf('_') + 1);
    return Stream.of(secret, suffix.length() >= MIN_SUFFIX_LENGTH ? suffix : secret)
        .distinct()
        .flatMap(
            text ->
                Stream.concat(
                    Stream.of(text, text.replace(' ', '+'), ProviderRequest.encodeComponent(text)),
                    Stream.concat(
                        listHexEncodings(text.getBytes(UTF_8)),
                        listBase64Encodings(text.getBytes(UTF_8)))));
  }

  private static Stream<String> listHexEncodings(byte[] secret) {
    return Stream.of(HexFormat.of(), HexFormat.of().withUpperCase())
        .map(format -> format.formatHex(secret))
        .filter(text -> secret.length >= MIN_FRAGMENT_LENGTH);
  }

  /** Covers both alphabets, and every position of the secret within the encoded data. */
  private static Stream<String> listBase64Encodings(byte[] secret) {
    Stream<String> fragments =
        IntStream.range(0, 3)
            .mapToObj(offset -> encodeFragment(secret, offset))
            .filter(fragment -> fragment.length() >= MIN_FRAGMENT_LENGTH);
    return Stream.concat(
            Stream.of(Base64.getEncoder().withoutPadding().encodeToString(secret)), fragments)
        .flatMap(text -> Stream.of(text, text.replace('+', '-').replace('/', '_')));
  }

  /** Returns the base64 characters that depend only on {@code secret}, at byte {@code offset}. */
  private static String encodeFragment(byte[] secret, int offset) {
    byte[] data = new byte[offset + secret.length];
    System.arraycopy(secret, 0, data, offset, secret.length);
    return Base64.getEncoder()
        .encodeToString(data)
        .substring(Math.ceilDiv(offset * 8, 6), data.length * 8 / 6);
  }

  /** Replaces each occurrence in which characters are escaped, or lines are wrapped. */
  private static String replaceEscaped(String text, String secret) {
    if (text.indexOf('%') < 0
        && text.indexOf('&') < 0
        && text.indexOf('\\') < 0
        && text.indexOf('\n') < 0) {
      return text;
    }
    var result = new StringBuilder();
    int copiedLength = 0;
    for (int index = 0; index < text.length(); index++) {
      int endIndex = index < copiedLength ? -1 : matchSecret(text, index, secret);
      if (endIndex >= 0) {
        result.append(text, copiedLength, index).append(REPLACEMENT);
        copiedLength = endIndex;
      }
    }
    return copiedLength == 0 ? text : result.append(text, copiedLength, text.length()).toString();
  }

  /** Returns the index after {@code secret}, or -1 if it does not start at {@code startIndex}. */
  private static int matchSecret(String text, int startIndex, String secret) {
    int index = startIndex;
    for (int secretIndex = 0; secretIndex < secret.length() && index >= 0; secretIndex++) {
      char expected = secret.charAt(secretIndex);
      int endIndex = matchCharacter(text, index, expected);
      index =
          endIndex < 0 && secretIndex > 0
              ? matchCharacter(text, skipLineBreak(text, index), expected)
              : endIndex;
    }
    return index;
  }

  private static int skipLineBreak(String text, int index) {
    return Stream.of("\r\n", "\n", "\\r\\n", "\\n")
        .filter(lineBreak -> text.startsWith(lineBreak, index))
        .findFirst()
        .map(lineBreak -> index + lineBreak.length())
        .orElse(index);
  }

  /** Returns the index after {@code expected} or its percent, HTML or JSON escape, or -1. */
  private static int matchCharacter(String text, int index, char expected) {
    if (index >= text.length()) {
      return -1;
    }
    if (text.charAt(index) == '%') {
      int digitIndex = expected != '%' && text.startsWith("25", index + 1) ? index + 3 : index + 1;
      if (hasHexDigits(text, digitIndex, 2, expected)) {
        return digitIndex + 2;
      }
    } else if (text.charAt(index) == '&') {
      Matcher entity = HTML_ENTITY.matcher(text).region(index, text.length());
      if (entity.lookingAt() && mayStandFor(entity, expected)) {
        return entity.end();
      }
    } else if (text.charAt(index) == '\\') {
      int nextIndex = index + 1;
      while (expected != '\\'
          && nextIndex < index + MAX_BACKSLASH_COUNT
          && text.startsWith("\\", nextIndex)) {
        nextIndex++;
      }
      if (text.startsWith("u", nextIndex) && hasHexDigits(text, nextIndex + 1, 4, expected)) {
        return nextIndex + 5;
      }
      int escapeIndex = "\"\\/\b\f\n\r\t".indexOf(expected);
      if (escapeIndex >= 0 && text.regionMatches(nextIndex, "\"\\/bfnrt", escapeIndex, 1)) {
        return nextIndex + 1;
      }
    }
    return text.charAt(index) == expected ? index + 1 : -1;
  }

  /** A named entity counts as any character but an ASCII letter or digit, which have no name. */
  private static boolean mayStandFor(Matcher entity, char expected) {
    if (entity.group(1) != null) {
      return Integer.parseInt(entity.group(1), 16) == expected;
    }
    return entity.group(2) != null
        ? Integer.parseInt(entity.group(2)) == expected
        : expected > 'z' || !Character.isLetterOrDigit(expected);
  }

  private static boolean hasHexDigits(String text, int index, int digitCount, char expected) {
    String digits = HexFormat.of().toHexDigits(expected);
    return text.regionMatches(true, index, digits, digits.length() - digitCount, digitCount);
  }
}
