package dev.surety.sdk.json;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A declared path in a state value, as {@code StateKey.withRemovedFields} describes it.
 *
 * @param segments JSON names, with their backslashes, or wildcards. Collections add no segment
 * @param identityField the name in a final {@code [FIELD]}, or null
 * @param arrayIndexes the indexes of the segments that {@code []} follows. -1 is the value itself
 */
public record FieldPath(
    List<String> segments, @Nullable String identityField, Set<Integer> arrayIndexes) {
  /** In place of an identity field: the name of the state key, or the map key. */
  public static final String KEY_IDENTITY = "@key";

  private static final String NAME = "(?:[^.\\[\\]*\\\\]|\\\\.)++";
  private static final Pattern SEGMENT =
      Pattern.compile(
          "(\\*\\*?|"
              + NAME
              + "|(?=\\[))((?:\\[\\*?])*+)(?:\\[("
              + NAME
              + ")]\\z)?(?:\\z|\\.(?=.))",
          Pattern.DOTALL);
  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[.:\\[\\]*\\\\]");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  /** Parses the path of a field. */
  public static FieldPath parseFieldPath(String text) {
    FieldPath path = parseObjectPath(text);
    if (path.segments.isEmpty() || path.identityField != null) {
      throw createSyntaxError(text, "the path of a field, such as \"fee\" or \"items[].note\"");
    }
    return path;
  }

  /** Parses the path of an object, which can be empty, and can end in {@code [FIELD]}. */
  public static FieldPath parseObjectPath(String text) {
    List<String> segments = new ArrayList<>();
    Set<Integer> arrayIndexes = new HashSet<>();
    String identityField = null;
    Matcher matcher = SEGMENT.matcher(text);
    for (int index = 0; index < text.length(); index = matcher.end()) {
      if (!matcher.region(index, text.length()).lookingAt()) {
        throw createSyntaxError(text, "JSON names between dots, such as \"items[].product\"");
      }
      if (!matcher.group(1).isEmpty()) {
        segments.add(matcher.group(1));
      }
      if (!matcher.group(2).isEmpty()) {
        arrayIndexes.add(segments.size() - 1);
      }
      if (matcher.group(3) != null) {
        identityField = unescapeName(matcher.group(3));
      }
    }
    return new FieldPath(List.copyOf(segments), identityField, Set.copyOf(arrayIndexes));
  }

  /** Returns the segment that matches {@code name}. */
  public static String escapeName(String name) {
    return name.isEmpty() ? "*" : SPECIAL_CHARACTER.matcher(name).replaceAll("\\\\$0");
  }

  /** Returns whether {@code []} follows the segment that is {@code stepCount} before the last. */
  public boolean namesElements(int stepCount) {
    return arrayIndexes.contains(segments.size() - 1 - stepCount);
  }

  /** Returns whether this path selects the member that {@code names} lead to from the value. */
  public boolean matchesNames(List<String> names) {
    return matchesSuffix(0, names, 0);
  }

  private boolean matchesSuffix(int segmentIndex, List<String> names, int nameIndex) {
    boolean hasName = nameIndex < names.size();
    if (segmentIndex == segments.size()) {
      return !hasName;
    }
    String segment = segments.get(segmentIndex);
    if (segment.equals("**")) {
      return matchesSuffix(segmentIndex + 1, names, nameIndex)
          || (hasName && matchesSuffix(segmentIndex, names, nameIndex + 1));
    }
    return hasName
        && (segment.equals("*") || unescapeName(segment).equals(names.get(nameIndex)))
        && matchesSuffix(segmentIndex + 1, names, nameIndex + 1);
  }

  private static String unescapeName(String segment) {
    return segment.indexOf('\\') < 0 ? segment : ESCAPE.matcher(segment).replaceAll("$1");
  }

  private static IllegalArgumentException createSyntaxError(String text, String expected) {
    return new IllegalArgumentException("path: expected " + expected + ", actual \"" + text + '"');
  }
}
