package dev.surety.worker.fields;

import dev.surety.protocol.Declarations;
import dev.surety.sdk.StateKey;
import java.util.Comparator;
import java.util.List;

/**
 * An operator's declaration for the state keys of a processor, which adds to what its code
 * declares.
 *
 * @param optionName {@link #REMOVED_FIELDS} or {@link #STABLE_IDENTITY}
 * @param keyPattern an exact name, or a prefix that ends in {@code *}
 */
public record FieldOption(String optionName, String processorId, String keyPattern, String path) {
  public static final String REMOVED_FIELDS = "--removed-fields";
  public static final String STABLE_IDENTITY = "--stable-identity";

  /** Parses {@code PROCESSOR:KEY:PATH}, whose PROCESSOR is one of {@code processorIds}. */
  public static FieldOption parseOption(String optionName, String text, List<String> processorIds) {
    String processorId =
        processorIds.stream()
            .filter(id -> text.startsWith(id + ':'))
            .max(Comparator.comparingInt(String::length))
            .orElse("");
    int keyIndex = processorId.length() + 1;
    int colonIndex = text.replace("\\:", "__").lastIndexOf(':');
    if (processorId.isEmpty() || colonIndex <= keyIndex) {
      throw new IllegalArgumentException(
          "%s: expected PROCESSOR:KEY:PATH with one of the processors %s, actual \"%s\""
              .formatted(optionName, processorIds, text));
    }
    var option =
        new FieldOption(
            optionName,
            processorId,
            text.substring(keyIndex, colonIndex),
            text.substring(colonIndex + 1));
    try {
      var unused = option.addDeclaration(StateKey.of(option.keyPattern, Object.class));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(optionName + ": " + e.getMessage(), e);
    }
    return option;
  }

  /** Returns {@code key} with this declaration, if that is for its name. */
  StateKey<?> applyToKey(StateKey<?> key) {
    return Declarations.matchesPattern(keyPattern, key.name()) ? addDeclaration(key) : key;
  }

  private StateKey<?> addDeclaration(StateKey<?> key) {
    return optionName.equals(REMOVED_FIELDS)
        ? key.withRemovedFields(path)
        : key.withStableIdentity(path);
  }
}
