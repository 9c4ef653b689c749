package dev.surety.worker.fields;

import org.jspecify.annotations.Nullable;

/**
 * Compares the classes and declared identities of objects.
 *
 * @param convertsClasses whether all objects count as one class, as in a migration
 */
record ObjectIdentities(boolean convertsClasses) {
  /** The field that {@code withStableIdentity("[FIELD]")} names, and its value in one object. */
  record Identity(Class<?> baseClass, String field, @Nullable Object value) {}

  Class<?> getBaseClass(ValueNode object) {
    return convertsClasses ? Object.class : object.getBaseClass();
  }

  Identity getIdentity(ValueNode object, String field) {
    ValueNode member = object.members.get(field);
    return new Identity(
        getBaseClass(object),
        field,
        member == null || member.json.isNull() ? null : member.getContent());
  }
}
