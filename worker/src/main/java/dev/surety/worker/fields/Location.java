package dev.surety.worker.fields;

import static dev.surety.sdk.json.FieldPath.KEY_IDENTITY;

import dev.surety.sdk.StateKey;
import dev.surety.sdk.json.FieldPath;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A position in one state value, and what its key declares for it.
 *
 * @param names the JSON names that lead to it
 * @param path the declaration that selects it, with {@code *} for a map key
 */
record Location(Declarations declarations, List<String> names, String path) {
  /**
   * @param isOutdated whether release 0.3.0 stored the value for a lower version
   */
  record Declarations(
      String processorId,
      String keyName,
      List<FieldPath> removed,
      List<FieldPath> stable,
      boolean isOutdated) {}

  static Location createRoot(String processorId, StateKey<?> key, boolean isOutdated) {
    return new Location(
        new Declarations(
            processorId,
            key.name(),
            key.removedFields().stream().map(FieldPath::parseFieldPath).toList(),
            key.stableIdentities().stream().map(FieldPath::parseObjectPath).toList(),
            isOutdated),
        List.of(),
        "");
  }

  Location enterMember(ValueNode parent, String name) {
    List<String> memberNames = new ArrayList<>(names);
    memberNames.add(name);
    String segment = parent.isMap() ? "*" : FieldPath.escapeName(name);
    return new Location(declarations, memberNames, path.isEmpty() ? segment : path + '.' + segment);
  }

  Location enterElement() {
    return new Location(declarations, names, path + "[]");
  }

  /** Whether the unknown field here is dropped. Release 0.3.0 let a higher version drop any. */
  boolean isRemoved() {
    List<String> objectNames = names.subList(0, names.size() - 1);
    return declarations.removed.stream().anyMatch(each -> each.matchesNames(names))
        || (declarations.isOutdated
            && declarations.stable.stream()
                .noneMatch(each -> each.matchesNames(objectNames) || each.matchesNames(names)));
  }

  /** Whether an index identifies the element that is {@code stepCount} names above here. */
  boolean hasStableIndex(int stepCount) {
    return declarations.stable.stream()
        .anyMatch(
            each ->
                each.identityField() == null
                    && each.namesElements(stepCount)
                    && each.matchesNames(names));
  }

  /** Whether this position alone identifies an entity. */
  boolean isStable() {
    return declarations.stable.stream()
            .anyMatch(each -> each.identityField() == null && each.matchesNames(names))
        || isIdentifiedByKey();
  }

  /** Whether an object under another state key or map key is another entity. */
  boolean isIdentifiedByKey() {
    return hasKey()
        && declarations.stable.stream()
            .anyMatch(
                each -> KEY_IDENTITY.equals(each.identityField()) && each.matchesNames(names));
  }

  /** Returns the declared identity field of {@code object}, or null unless that has a value. */
  @Nullable String findIdentityField(ValueNode object) {
    return declarations.stable.stream()
        .filter(each -> each.matchesNames(names))
        .map(FieldPath::identityField)
        .filter(Objects::nonNull)
        .filter(object.json::hasNonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the paths that would keep the fields of a changed object here, with their meanings. */
  Map<String, String> describeStableObject() {
    return Map.of(path, "that object always describes the same entity");
  }

  /** Like {@link #describeStableObject}, for an object that the event removes from here. */
  Map<String, String> describeIdentities() {
    boolean isElement = path.endsWith("[]");
    Map<String, String> meanings = new LinkedHashMap<>();
    if (isElement && !hasStableIndex(0)) {
      meanings.put(path, "the list is only edited in place and appended to");
    }
    meanings.put(
        (isElement ? path.substring(0, path.length() - 2) : path) + "[ID_FIELD]",
        "ID_FIELD identifies the entity");
    if (hasKey()) {
      meanings.put(path + '[' + KEY_IDENTITY + ']', "each key describes another entity");
    }
    return meanings;
  }

  /**
   * Creates the failure of an event that would lose or misplace the unknown field here.
   *
   * @param stablePaths the declarations that would keep it, with their meanings
   */
  IllegalStateException createFailure(String reason, Map<String, String> stablePaths) {
    var message =
        new StringBuilder(
            ("state key \"%s\", field \"%s\": is stored, but this code's class lacks it, and %s."
                    + " Deploy code that has the field, or declare"
                    + " StateKey.withRemovedFields(\"%s\") to drop it")
                .formatted(declarations.keyName, path, reason, path));
    var options = new StringJoiner(" or ").add(formatOption(FieldOption.REMOVED_FIELDS, path));
    stablePaths.forEach(
        (stablePath, meaning) -> {
          message.append(", or withStableIdentity(\"%s\") if %s".formatted(stablePath, meaning));
          options.add(formatOption(FieldOption.STABLE_IDENTITY, stablePath));
        });
    return new IllegalStateException(
        message + ". Without a new build, restart the workers with " + options + ", and retry");
  }

  private boolean hasKey() {
    return path.isEmpty() || path.equals("*") || path.endsWith(".*");
  }

  /** The value is quoted for a shell. */
  private String formatOption(String name, String declaredPath) {
    String keyName = declarations.keyName;
    int slashIndex = keyName.indexOf('/');
    String keyPattern = slashIndex < 0 ? keyName : keyName.substring(0, slashIndex + 1) + '*';
    String value = String.join(":", declarations.processorId, keyPattern, declaredPath);
    return name + " '" + value.replace("'", "'\\''") + '\'';
  }
}
