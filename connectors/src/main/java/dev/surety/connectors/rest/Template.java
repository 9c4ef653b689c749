package dev.surety.connectors.rest;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Text with placeholders in braces. A value is never parsed as a template.
 *
 * @param literals the text before each placeholder, and after the last
 */
record Template(List<String> literals, List<String> placeholders) {
  static final String KEY = "key";
  static final String TOKEN = "token";
  static final String NOT_AFTER = "not_after_ms";
  static final String PAYLOAD_PREFIX = "payload.";

  private static final Set<String> NAMES =
      Set.of(KEY, TOKEN, NOT_AFTER, "target", "account", "stream");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]*)}");
  private static final Pattern PAYLOAD_FIELD = Pattern.compile("payload(\\.[^.\\s]+)+");

  /** Throws IllegalArgumentException. */
  static Template parse(String text) {
    List<String> literals = new ArrayList<>();
    List<String> placeholders = new ArrayList<>();
    Matcher matcher = PLACEHOLDER.matcher(text);
    int index = 0;
    while (matcher.find()) {
      String name = matcher.group(1);
      if (!NAMES.contains(name) && !PAYLOAD_FIELD.matcher(name).matches()) {
        throw new IllegalArgumentException(
            "unknown placeholder {%s}, expected payload.FIELD or one of %s"
                .formatted(name, new TreeSet<>(NAMES)));
      }
      if (text.startsWith("$", matcher.start() - 1)) {
        throw new IllegalArgumentException(
            "expected {%s} without \"$\", which would be sent. In a path, write a literal one as %%24"
                .formatted(name));
      }
      literals.add(text.substring(index, matcher.start()));
      placeholders.add(name);
      index = matcher.end();
    }
    literals.add(text.substring(index));
    if (literals.stream().anyMatch(literal -> literal.contains("{") || literal.contains("}"))) {
      throw new IllegalArgumentException("has a brace that belongs to no placeholder");
    }
    return new Template(List.copyOf(literals), List.copyOf(placeholders));
  }

  String render(UnaryOperator<String> getEncodedValue) {
    var text = new StringBuilder(literals.getFirst());
    for (int index = 0; index < placeholders.size(); index++) {
      text.append(getEncodedValue.apply(placeholders.get(index))).append(literals.get(index + 1));
    }
    return text.toString();
  }
}
