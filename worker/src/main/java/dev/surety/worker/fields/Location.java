package dev.surety.worker.fields;

import dev.surety.sdk.StateKey;
import dev.surety.sdk.json.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A position in one state value, and what its key declares for it.
 *
 * @param names the JSON names that lead to it
 * @param path the declaration that selects it, with {@code *} for a map key
 */
record Location(Declarations declarations, List<String> names, String path) {
  record Declarations(
      String processorId, String keyName, List<FieldPath> removed, List<FieldPath> stable) {}

  static Location createRoot(String processorId, StateKey<?> key) {
    return new Location(
        new Declarations(
            processorId,
            key.name(),
            key.removedFields().stream().map(FieldPath::parseFieldPath).toList(),
            key.stableIdentities().stream().map(FieldPath::parseObjectPath).toList()),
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

  boolean isRemoved() {
    return declarations.removed.stream().anyMatch(each -> each.matchesNames(names));
  }

  /** Whether this position alone identifies an entity. */
  boolean isStable() {
    return declarations.stable.stream()
        .anyMatch(each -> each.identityField() == null && each.matchesNames(names));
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

  /** Returns the path that declares an identity field for the object here. */
  String formatIdentityPath() {
    return (path.endsWith("[]") ? path.substring(0, path.length() - 2) : path) + "[ID_FIELD]";
  }

  /**
   * Creates the failure of an event that would lose or misplace the unknown field here.
   *
   * @param stablePath the declaration that would keep it, or null if none does
   */
  IllegalStateException createFailure(String reason, @Nullable String stablePath) {
    String keyName = declarations.keyName;
    int slashIndex = keyName.indexOf('/');
    String keyPattern = slashIndex < 0 ? keyName : keyName.substring(0, slashIndex + 1) + '*';
    String scope = declarations.processorId + ':' + keyPattern + ':';
    String message =
        ("state key \"%s\", field \"%s\": is stored, but this code's class lacks it, and %s. Deploy"
                + " code that has the field, or declare StateKey.withRemovedFields(\"%s\") to drop it")
            .formatted(keyName, path, reason, path);
    String options = FieldOption.REMOVED_FIELDS + " '" + scope + path + '\'';
    if (stablePath != null) {
      message +=
          ", or withStableIdentity(\"%s\") to keep it if %s"
              .formatted(
                  stablePath,
                  stablePath.endsWith("[ID_FIELD]")
                      ? "a field identifies the object's entity"
                      : "that object always describes the same entity");
      options += " or " + FieldOption.STABLE_IDENTITY + " '" + scope + stablePath + '\'';
    }
    return new IllegalStateException(
        message + ". Without a new build, restart the workers with " + options + ", and retry");
  }
}
